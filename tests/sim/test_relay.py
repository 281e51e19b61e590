"""A phone that reaches a standby and not the primary is served through that standby."""

import pytest
from simulated import LONG, Probe, by_two_ways, epochs, events, flowing, longest_gap_s, running, target, without_relays

from draftcell.cell.relay import Relay
from draftcell.protocol import phone as wire

RIDERS = {"count": 20, "reply_tokens": 3000}


def cut_some(monkeypatch, cut_off, riders=RIDERS, **keys):
    by_two_ways(monkeypatch, lambda phone: phone >= cut_off)
    sim = running(riders, max_batch=64, **keys)
    return sim, sim.faults.inject("cut_from_phones")


def relayed(sim):
    return sim.primary().node.cells[0].service.relayed()


@pytest.mark.parametrize("padding", [0, 500])
@pytest.mark.parametrize("cut_off", [1, 9])
def test_a_minority_is_relayed_for_as_long_as_it_is_cut_off_and_the_cell_stays(monkeypatch, cut_off, padding):
    sim, repair = cut_some(monkeypatch, cut_off, uplink={"capacity_mbit_s": 40, "bytes_per_draft_token": padding})
    since_s = sim.now_s
    sim.run_for(15)
    assert len(relayed(sim)) == cut_off
    assert f"{cut_off} phones of cell 0 reach this server only through" in sim.primary().node.concerns()[0].text
    assert longest_gap_s(sim, since_s) < 3
    repair()
    sim.run_until(lambda: not relayed(sim), 20, "the phones to use their own links again")
    sim.conclude()
    assert epochs(sim) == 1


@pytest.mark.parametrize("cut_off", [1, 9])
def test_a_minority_that_asks_for_no_relay_is_given_one(monkeypatch, cut_off):
    without_relays(monkeypatch)
    sim, _ = cut_some(monkeypatch, cut_off)
    sim.conclude()
    assert epochs(sim) == 1


def test_a_rider_who_asks_for_no_relay_resumes_in_a_cell_whose_primary_it_has_never_reached(monkeypatch):
    without_relays(monkeypatch)
    by_two_ways(monkeypatch, lambda phone: phone > 0)
    riders = RIDERS | {"draft_tokens_s": 5}
    sim = running(riders | {"cell": 1, "count": 1}, riders | {"cell": 0, "count": 10}, servers=6)
    sim.faults.cut_from_phones(sim.primary(0))
    sim.move(0, 0)
    sim.conclude()


def test_a_relay_that_was_not_asked_for_closes_no_spare_link(monkeypatch):
    without_relays(monkeypatch)
    sim, _ = cut_some(monkeypatch, 1)
    spares = [machine.node.cells[0].connections["0"][-1] for machine in sim.members()[1:]]
    sim.run_until(lambda: relayed(sim), 10, "the phone to be relayed")
    assert [link.host is not None for link in spares] == [True, True]


def test_a_phone_with_frequent_turns_is_relayed_within_the_usual_wait(monkeypatch):
    sim, _ = cut_some(monkeypatch, 9)
    since_s = sim.now_s
    sim.run_for(4)
    assert len(relayed(sim)) == 9
    assert longest_gap_s(sim, since_s) < 1.8


def test_a_cell_moves_once_if_most_phones_are_relayed_although_the_rest_reach_its_home(monkeypatch):
    sim, repair = cut_some(monkeypatch, 12)
    sim.run_for(60)
    assert epochs(sim) == 2
    assert not relayed(sim)
    repair()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("phones", [3, 40])
def test_a_cut_is_mended_in_time_among_long_prompts_and_padded_drafts(phones):
    riders = {"count": phones, "prompt_bytes": 16384, "reply_tokens": [30, 60], "think_s": 0, "channel": [0.2, 0.6]}
    sim = running(riders, max_batch=64, for_s=30, uplink={"capacity_mbit_s": 1.6, "bytes_per_draft_token": 500})
    sim.faults.inject("cut_from_phones")
    sim.run_for(10)
    sim.conclude()


@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
@pytest.mark.parametrize("victim", ["relay", "primary"])
def test_a_relayed_phone_rides_out_the_loss_of_either_server(monkeypatch, victim, fault):
    sim, _ = cut_some(monkeypatch, 1)
    sim.run_for(8)
    (relay,), since_s = relayed(sim).values(), sim.now_s
    getattr(sim.faults, fault)(sim.machines[relay] if victim == "relay" else sim.primary())
    sim.run_for(5)
    assert len(flowing(sim)) == 20
    assert longest_gap_s(sim, since_s) < 3


def test_phones_that_lie_about_a_cut_get_their_replies_and_do_not_move_the_cell():
    sim = running(RIDERS, max_batch=64)
    liars = [Probe(sim, sim.members()[1], name=f"liar{number}") for number in range(8)]
    for liar in liars:
        liar.send(wire.Alive(lost=True))
    sim.run_for(0.3)
    for liar in liars:
        assert liar.all(wire.Status)[-1].relayed
        liar.ask(LONG)
    for _ in range(15):
        for liar in liars:
            liar.send(wire.Alive(lost=True))
        sim.run_for(2)
    assert epochs(sim) == 1
    assert len(tokens := liars[0].tokens()) > 100
    assert tokens == target(LONG)[: len(tokens)]


def test_a_lying_majority_moves_the_cell_ever_less_often(monkeypatch):
    def claimed(service):
        return {"a": "s1", "b": "s1"} if service.primary.membership.record.primary.name == "s0" else {}

    monkeypatch.setattr("draftcell.cell.service.Service.relayed", claimed)
    monkeypatch.setattr("draftcell.cell.relay.RelayedPhones.__bool__", lambda phones: True)
    sim = running({"count": 3, "reply_tokens": 8000}, for_s=100)
    early = epochs(sim)
    sim.run_for(100)
    assert early > 2
    assert epochs(sim) - early <= 2
    sim.conclude()


def test_a_phone_that_is_cut_off_before_it_has_a_spare_link_opens_one():
    sim = running({"count": 6, "reply_tokens": 3000, "channel": 0.1, "join_s": 0}, for_s=0)
    sim.run_until(lambda: len(events(sim, "admit")) == 6, 3, "the phones to be admitted")
    since_s = sim.now_s
    sim.faults.inject("cut_from_phones")
    sim.run_for(6)
    assert len(flowing(sim)) == 6
    assert longest_gap_s(sim, since_s) < 3


def test_a_relay_that_drains_costs_its_phones_no_time(monkeypatch):
    sim, _ = cut_some(monkeypatch, 6)
    sim.run_for(8)
    since_s = sim.now_s
    sim.faults.drain(sim.machines[next(iter(relayed(sim).values()))])
    sim.run_for(8)
    assert len(flowing(sim)) == 20
    assert longest_gap_s(sim, since_s) < 1


def test_phones_that_change_links_in_a_full_cell_do_not_pass_older_waits():
    riders = {"count": 760, "join_s": [0, 3], "draft_tokens_s": [3, 20], "round_trip_ms": [10, 100]}
    sim = running(RIDERS | riders, max_batch=64, fixed_ms=100, for_s=4.4)
    repair = sim.faults.inject("cut_from_phones")
    sim.run_for(1.5)
    repair()
    assert sim.conclude().waits.longest_without_fault_s < 1.75


def test_a_relay_that_has_missed_some_acks_passes_on_no_later_ones(monkeypatch):
    sim, repair = cut_some(monkeypatch, 1)
    sim.run_until(lambda: relayed(sim), 5, "a relay")
    sim.run_for(1)
    with monkeypatch.context() as lossy:
        lossy.setattr(Relay, "receive", lambda *_: None)
        sim.run_for(0.3)
    sim.run_for(4)
    assert 0 in flowing(sim)
    repair()
    sim.conclude()
