"""Disks and record stores that come back old. A reply may wait, but never fails while its tokens exist."""

import pytest
from simulated import LONG, Probe, acks_sent, doubts, flowing, running, stored, waits_for
from warm import shared

from draftcell.protocol import phone as wire

EVERYONE = set(range(6))
LONG_REPLIES = {"count": 6, "reply_tokens": [100, 400]}


def cut_power(sim):
    """Returns each server's repair."""
    sim.faults.inject("power_cut")
    return {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}


def roll_back_two_disks(sim, good):
    repairs = cut_power(sim)
    for name in repairs.keys() - {good}:
        sim.faults.rollback(sim.machines[name])
    for name in sorted(repairs.keys() - {good}):
        repairs[name]()
    return repairs[good]


@pytest.mark.parametrize("good", ["s0", "s1", "s2"])
@pytest.mark.parametrize("late_s", [2, 20])
def test_two_disks_are_rolled_back_and_the_good_one_is_late(good, late_s):
    sim = shared(running, LONG_REPLIES, for_s=8)
    start_good = roll_back_two_disks(sim, good)
    doubts(sim, good, for_s=late_s)
    start_good()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_a_server_that_restarts_again_also_waits_for_the_late_disk():
    sim = shared(running, LONG_REPLIES, for_s=8)
    start_good = roll_back_two_disks(sim, "s2")
    sim.run_for(4)
    sim.faults.inject("kill")()
    doubts(sim, "s2", for_s=5)
    start_good()
    sim.conclude(waits_from_s=sim.now_s + 3)


def move_on_from_a_snapshot(sim, stale_for_s=4):
    """s0 and s1 die together, so neither knows that the cell went on without them. Returns the record before that."""
    snapshot = sim.store.values[0]
    sim.faults.inject("kill", sim.machines["s0"])
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(stale_for_s)
    assert sim.record(0).names == ["s2", "s3", "s4"]
    return snapshot


@pytest.mark.parametrize("first", [("s0", "s1"), ("s0", "s1", "s5"), ("s1", "s3"), ("s3", "s4")])
@pytest.mark.parametrize("late_s", [3, 10])
def test_the_store_is_restored_and_some_servers_are_up_first(first, late_s):
    sim = shared(running, LONG_REPLIES, servers=6)
    snapshot = move_on_from_a_snapshot(sim)
    repairs = cut_power(sim)
    sim.store.values[0], sim.store.tampered = snapshot, True
    for name in first:
        repairs.pop(name)()
    sim.run_for(late_s)
    for repair in repairs.values():
        repair()
    sim.conclude(waits_from_s=sim.now_s + 4)


def former_members_go_on(sim):
    waits_for(sim, "s2", "s3", "s4")
    sim.watch.give_up()
    sim.faults.go_on_without("s2", "s3", "s4")
    sim.run_until(lambda: sim.primary().name != "s2" and sim.serving(), 5, "the former members to serve")


def test_no_two_servers_serve_one_epoch_after_the_store_is_restored():
    sim = running(1, servers=5)
    snapshot = move_on_from_a_snapshot(sim)
    forgotten = sim.record(0)
    repairs = cut_power(sim)
    sim.store.values[0], sim.store.tampered = snapshot, True
    repairs["s0"]()
    repairs["s1"]()
    former_members_go_on(sim)
    assert sim.record(0).epoch > forgotten.epoch


def test_the_old_side_of_a_split_never_serves_again_after_the_store_is_restored():
    sim = running(LONG_REPLIES, servers=5)
    snapshot, old = sim.store.values[0], sim.primary()
    heal = sim.faults.cut([p for a in ("s0", "s1") for b in ("s2", "s3", "s4") for p in ((a, b), (b, a))])
    wake = sim.faults.pause(old)
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 5, "the other side to take over")
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    probe.link.close()
    reconnect = [sim.faults.cut_from_records(sim.machines[name]) for name in ("s2", "s3", "s4")]
    sim.store.values[0], sim.store.tampered = snapshot, True
    wake()
    sim.run_for(0.1)
    acks, back = acks_sent(sim, old), Probe(sim, old)
    back.resume(LONG, len(probe.tokens()))
    sim.run_for(8)
    assert not (acks or old.status(0).serving or back.all(wire.Error | wire.Admit))
    for repair in (heal, *reconnect):
        repair()
    sim.run_for(5)
    sim.settle()
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()
    assert flowing(sim) == EVERYONE
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("servers", [3, 6])
def test_one_dead_server_does_not_hold_up_the_error_for_a_session_that_never_was(servers):
    sim = running(servers=servers)
    sim.faults.inject("kill")
    sim.run_for(2)
    probe = Probe(sim)
    probe.resume(LONG, 0)
    assert probe.wait_for(wire.Error, within_s=0.2).code == "unknown_session"


def test_a_resume_gets_no_error_until_a_lost_disk_is_given_up():
    sim = running(1, retention_s=15)
    repairs = cut_power(sim)
    repairs["s0"]()
    repairs["s1"]()
    doubts(sim, "s2", for_s=22)
    early = Probe(sim)
    early.resume(LONG, 0)
    sim.run_for(3)
    assert not early.all(wire.Error)
    sim.faults.go_on_without("s2")
    sim.run_until(sim.serving, 3, "a recovery")
    late = Probe(sim)
    late.resume(LONG, 0)
    assert late.wait_for(wire.Error).code == "unknown_session"


@pytest.mark.parametrize("late_s", [2.5, 6])
def test_replies_begun_on_old_disks_outlive_the_later_clock_of_the_good_ones(late_s):
    sim = shared(running, {"count": 1, "reply_tokens": 3000}, servers=5, retention_s=15)
    snapshot = move_on_from_a_snapshot(sim, stale_for_s=40)
    repairs = cut_power(sim)
    sim.store.values[0], sim.store.tampered = snapshot, True
    repairs.pop("s0")()
    repairs.pop("s1")()
    former_members_go_on(sim)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(late_s)
    probe.link.close()
    for repair in repairs.values():
        repair()
    sim.run_for(6)
    assert len(probe.tokens()) > 0
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


@pytest.mark.parametrize("missed_s", [0.1, 3])
@pytest.mark.parametrize("outdated", ["s0", "s2"])
def test_an_outdated_server_restarts_alone_and_the_others_follow(outdated, missed_s):
    sim = shared(running, for_s=8)
    repair = sim.faults.inject("rollback", sim.machines[outdated])
    sim.run_for(missed_s)
    starts = cut_power(sim)
    repair()
    starts.pop(outdated)()
    assert not flowing(sim, 6)
    for start in starts.values():
        start()
    assert flowing(sim, 3) == EVERYONE
    sim.conclude(waits_from_s=sim.now_s)


def test_the_shaper_takes_shares_after_the_store_and_every_disk_have_gone_back():
    sim = running(1)
    snapshot, folders = dict(sim.store.values), {name: each.folder.copy() for name, each in sim.machines.items()}
    for _ in range(3):
        sim.faults.inject("kill")()
        sim.run_for(1)
        sim.settle()
    sim.watch.give_up()
    for start in [sim.faults.restore(each, folders[name]) for name, each in sim.machines.items()]:
        start()
    sim.store.restore(snapshot)
    sim.run_for(3)
    Probe(sim).ask(LONG)
    sim.run_for(5)
    assert "probe" in sim.stations[0].table.shares


def test_a_server_that_only_the_restored_record_names_still_works_for_a_recovery():
    """It remembers a later record without it, and the server that took its place has forgotten that."""
    sim = running(standbys=1)
    snapshot = dict(sim.store.values)
    sim.machines["s1"].node.drain()
    sim.run_for(3)
    assert sim.machines["s1"].node.copies[0].record.names == ["s0", "s2"]
    starts = cut_power(sim)
    sim.faults.wipe(sim.machines["s2"])
    sim.store.restore(snapshot)
    starts["s1"]()
    starts["s2"]()
    doubts(sim, "s0")
    starts["s0"]()
    sim.settle()
    sim.conclude(waits_from_s=sim.now_s)


def test_a_lost_record_is_rebuilt_at_home_whichever_server_hears_first():
    sim = running()
    starts = cut_power(sim)
    sim.faults.inject("lose_record")
    for start in starts.values():
        start()
    sim.run_for(5)
    for name in ("s2", "s1", "s0"):
        sim.machines[name].node.recover(0)
        sim.run_for(0.2)
    sim.run_until(sim.serving, 3, "the recovery")
    assert sim.primary().name == "s0"
