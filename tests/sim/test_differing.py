"""Engines that are not deterministic. Copies of a reply then differ, and the one that was shown must survive."""

from array import array

import pytest
from simulated import LONG, Probe, running, scenario, target

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import phone as wire
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import Session
from draftcell.settings import ControlSettings

LONG_REPLIES = {"count": 6, "reply_tokens": [2000, 3000]}


def wavering(*groups, **keys):
    sim = WaveringTrial(scenario(*groups, **keys), ControlSettings(), Hardware(), seed=1)
    sim.run_for(4)
    return sim


def texts(machine, cell=0):
    return {
        name: session.tokens.tolist() for name, session in machine.node.cells[cell].context.copy.table.sessions.items()
    }


def differing(one, other):
    return [name for name in one.keys() & other if one[name][: len(other[name])] != other[name][: len(one[name])]]


def leave_a_stale_disk(sim):
    """The primary saves tokens that nobody else hears of, and dies. Its successor then shows others in their place."""
    old, heal = sim.primary(), sim.faults.inject("partition")
    sim.run_for(0.3)
    stale, start = texts(old), sim.faults.inject("kill", old)
    heal()
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 5, "a takeover")
    sim.run_until(lambda: differing(stale, texts(sim.primary())), 3, "the texts to differ")
    sim.run_for(0.3)
    return old, start


def told(sim):
    return [c.text for m in sim.machines.values() if m.process.alive for c in m.node.concerns() if c.cause == "texts"]


def test_a_stale_disk_that_rejoins_gives_way_and_the_operator_is_told(caplog):
    sim = wavering(LONG_REPLIES)
    old, start = leave_a_stale_disk(sim)
    assert not told(sim)
    start()
    sim.run_until(sim.whole, 5, "it to catch up")
    assert not differing(texts(old), texts(sim.primary()))
    assert "an engine is not deterministic" in told(sim)[0]
    assert f"has another text in the copy on {old.name}; this server's text is kept" in caplog.text
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("stale_disk_leads", [True, False])
def test_a_recovery_keeps_what_was_shown_whichever_disk_leads_it(stale_disk_leads, caplog):
    """The record store is down, so acks skip the dead server while it is still listed."""
    sim = wavering(LONG_REPLIES, servers=4)
    old, heal = sim.primary(), sim.faults.inject("partition")
    sim.run_for(0.3)
    stale, start_old = texts(old), sim.faults.inject("kill", old)
    heal()
    sim.run_until(lambda: sim.primary() is not old, 5, "a claim", step_s=0.001)
    replica = sim.primary().node.cells[0].replica
    sim.run_until(lambda: sim.primary().status(0).role == "primary", 1, "its answer", step_s=0.0001)
    sim.run_until(lambda: replica.role.membership.read_back, 1, "it to be read back", step_s=0.0001)
    records = sim.faults.inject("etcd_down")
    sim.run_until(lambda: sim.serving() and differing(stale, texts(sim.primary())), 5, "the texts to differ")
    sim.run_for(0.3)
    assert old in sim.members()
    starts = [sim.faults.inject("kill", machine) for machine in sim.machines.values() if machine is not old]
    records()
    cut_off = [machine for machine in sim.machines.values() if (machine is old) != stale_disk_leads]
    repairs = [sim.faults.inject("cut_from_records", machine) for machine in cut_off]
    epoch = sim.record(0).epoch
    for start in (start_old, *starts):
        start()
    sim.run_until(lambda: sim.record(0).epoch > epoch and sim.serving(), 10, "a recovery")
    assert (sim.primary() is old) == stale_disk_leads
    assert ("the other text is kept" in caplog.text) == stale_disk_leads
    for repair in repairs:
        repair()
    sim.settle()
    assert not differing(texts(old), texts(sim.members()[1]))
    sim.conclude(waits_from_s=sim.now_s)


def test_the_judge_notices_texts_that_were_joined(monkeypatch):
    monkeypatch.setattr(Session, "contradicts", lambda *_: False)
    monkeypatch.setattr(Session, "begins_with", lambda session, length, _: length <= len(session.tokens))
    # Or a phone notices first.
    monkeypatch.setattr("draftcell.cell.handover.riders.HandedRiders.resume", lambda *_: None)
    sim = wavering(LONG_REPLIES)
    leave_a_stale_disk(sim)[1]()
    sim.settle()
    with pytest.raises(ViolationError, match="no engine made token"):
        sim.conclude()


def resume(sim, tokens, cell=0, from_cell=None):
    probe, text_hash = Probe(sim, cell=cell), hash_of(array("I", tokens))
    probe.send(wire.Resume(1, wire.session_id("probe", LONG), len(tokens), 0, from_cell, text_hash))
    return probe


def test_a_phone_that_has_another_text_is_told_so_and_its_session_stays():
    sim = running()
    Probe(sim).ask(LONG)
    sim.run_for(1)
    wrong = resume(sim, [*target(LONG)[:2], 9])
    assert wrong.wait_for(wire.Error).code == "text_differs"
    assert not wrong.tokens()
    right = resume(sim, target(LONG)[:3])
    sim.run_for(2)
    right.send(wire.Resume(1, wire.session_id("probe", LONG), 3, 0, None, hash_of(array("I", target(LONG)[:3]))))
    assert right.wait_for(wire.Ack).tokens[:2] == target(LONG)[3:5]


@pytest.mark.parametrize("says_hash", [True, False])
def test_a_rider_who_comes_back_gets_the_text_that_it_was_shown_elsewhere(says_hash):
    """The rider never hears the first cell admit it, and asks at the second too, so the two differ."""
    sim = wavering(1, 1)
    first, second = Probe(sim), Probe(sim, cell=1)
    first.send(wire.Ask(1, LONG))
    second.send(wire.Ask(1, LONG))
    sim.run_for(2)
    shown = second.tokens()
    second.send(wire.Leave())
    first.send(wire.Leave())
    sim.run_for(0.1)
    assert differing(texts(sim.primary(0)), texts(sim.primary(1), 1))
    back = Probe(sim)
    text_hash = hash_of(array("I", shown)) if says_hash else None
    back.send(move := wire.Resume(1, wire.session_id("probe", LONG), len(shown), 0, 1, text_hash))
    if not says_hash:  # it fits both texts, so the link must show that it is current
        back.wait_for(wire.Wait)
        back.send(move)
    back.wait_for(wire.Ack)
    sim.run_for(1)
    shown += back.tokens()
    for machine in sim.members():
        assert texts(machine)[wire.session_id("probe", LONG)][: len(shown)] == shown
    assert told(sim)
    sim.conclude()


def test_a_lender_that_keeps_losing_text_in_mid_batch_gives_no_wrong_token():
    sim = running(40, 1, 1, lend=True)
    lenders = [sim.primary(1), sim.primary(2)]
    before = sum(machine.node.lender.sequences for machine in lenders)
    for machine in lenders:
        sim.faults.inject("lose_guests", machine)
    sim.run_for(8)
    assert sum(machine.node.lender.sequences for machine in lenders) > before + 100
    sim.conclude()
