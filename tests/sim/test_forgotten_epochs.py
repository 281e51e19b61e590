"""The store and every disk go back together, so that the cell goes on in an epoch before its latest."""

import pytest
from simulated import LONG, Probe, running, target

from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol.phone import Ask, Status
from draftcell.replication import quorum


def gone_back():
    """Nothing is shown after the backups, so they have every token."""
    sim = running({"count": 2, "reply_tokens": 10, "think_s": 100}, servers=6, for_s=0)
    Custody(sim, sound=True)
    sim.run_for(5)
    values, backups = dict(sim.store.values), {each: each.folder.copy() for each in sim.machines.values()}
    sim.faults.inject("kill")()
    sim.run_for(1)
    sim.settle()
    for _ in range(2):
        sim.faults.inject("kill")
        sim.run_for(3)
    latest = sim.record(0)
    starts = [sim.faults.restore(*each) for each in backups.items()]
    sim.store.restore(values)
    for start in starts:
        start()
    sim.run_for(5)
    assert sim.serving() and sim.record(0).epoch < latest.epoch and sim.record(0).names != latest.names
    return sim


def test_the_cell_is_judged_by_the_record_that_it_now_has():
    sim = gone_back()
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(3)
    assert probe.tokens() and probe.tokens() == target(LONG)[: len(probe.tokens())]


def test_an_ack_that_skips_the_standbys_of_that_record_is_caught(monkeypatch):
    sim = gone_back()
    _, *standbys = sim.members()
    monkeypatch.setattr(quorum, "_least", lambda followers, _: max(each.confirmed for each in followers.values()))
    sim.faults.etcd_down()
    for standby in standbys:
        sim.faults.full_disk(standby)
    with pytest.raises(ViolationError, match=f"the listed {standbys[0].name} and {standbys[1].name} has not synced"):
        Probe(sim).ask(LONG)


@pytest.mark.parametrize("skipping", [False, True])
def test_a_claim_that_died_with_its_process_and_the_store_is_not_judged_by(monkeypatch, skipping):
    sim = running({"count": 2}, servers=8, for_s=5)
    values, first = dict(sim.store.values), sim.record(0)
    wake = sim.faults.inject("pause")
    sim.run_until(lambda: sim.record(0).epoch > first.epoch, 5, "a claim to land", step_s=0.0001)
    sim.faults.inject("kill")
    sim.store.restore(values)
    wake()
    sim.run_for(3)
    sim.faults.inject("kill", sim.members()[1])
    sim.run_for(3)
    sim.faults.inject("kill", sim.members()[1])
    sim.run_for(3)
    assert sim.serving() and sim.record(0).primary == first.primary
    if skipping:
        monkeypatch.setattr(quorum, "_least", lambda followers, _: max(each.confirmed for each in followers.values()))
        sim.faults.etcd_down()
        for standby in sim.members()[1:]:
            sim.faults.full_disk(standby)
        with pytest.raises(ViolationError, match="has not synced"):
            sim.run_for(3)


@pytest.mark.parametrize("skipping", [False, True])
def test_an_epoch_that_only_the_missing_disk_knows_is_not_judged_by(monkeypatch, skipping):
    sim = running({"count": 2, "reply_tokens": 10, "think_s": 100}, servers=5, for_s=5)
    values, backups = dict(sim.store.values), {each: each.folder.copy() for each in sim.machines.values()}
    for late in ("s4", "s3"):  # each such recovery leaps a thousand epochs
        starts = {name: sim.faults.kill(each) for name, each in sim.machines.items()}
        last = starts.pop(late)
        for start in starts.values():
            start()
        sim.run_for(4)
        last()
        sim.run_for(4)
    latest = sim.record(0)
    sim.faults.kill(missing := sim.primary())
    starts = [sim.faults.restore(*each) for each in backups.items() if each[0] is not missing]
    sim.store.restore(values)
    for start in starts:
        start()
    sim.run_for(5)
    assert sim.record(0).epoch < latest.epoch and sim.record(0).unmerged == (missing.name,)
    probe = Probe(sim)
    sim.run_for(0.5)
    ask = Ask(1, LONG, vouch=probe.all(Status)[-1].doubt)
    if not skipping:
        probe.send(ask)
        sim.run_for(3)
        assert probe.tokens() and probe.tokens() == target(LONG)[: len(probe.tokens())]
        return
    _, *standbys = sim.members()
    monkeypatch.setattr(quorum, "_least", lambda followers, _: max(each.confirmed for each in followers.values()))
    sim.faults.etcd_down()
    for standby in standbys:
        sim.faults.full_disk(standby)
    probe.send(ask)
    with pytest.raises(ViolationError, match=f"the listed {standbys[0].name} and {standbys[1].name} has not synced"):
        sim.run_for(3)
