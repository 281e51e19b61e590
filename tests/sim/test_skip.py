"""A standby fails while the record store cannot unlist it. Acks skip it, and no takeover may lose by that."""

import pytest
from planted import planted
from simulated import acks_sent, doubts, flowing, longest_gap_s, running
from warm import shared

from draftcell.lab.sim.world import ViolationError

EVERYONE = set(range(6))
KINDS = ["kill", "power_loss", "pause", "partition", "mute", "deafen", "wipe", "rollback", "full_disk", "slow_disk"]


def without_records(**keys):
    """Returns the fleet and the repair. No swap that is tried meanwhile ever lands."""
    sim = running(**keys)
    sim.store.swap_late = lambda *swap: None
    return sim, sim.faults.inject("etcd_down")


def out_of_reach_of_records(**keys):
    """The same, but the connections to the store hold, so a standby may take over afterwards."""
    sim = running(**keys)
    sim.store.swap_late = lambda *swap: None
    return sim, sim.store.cut_off(None)


def between(one_side, other_side):
    return [path for one in one_side for other in other_side for path in ((one, other), (other, one))]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("servers", [3, 5])
def test_each_standby_fails_in_turn_while_the_records_are_down(servers, kind):
    sim, mend_records = shared(without_records, servers=servers)
    for name in ("s1", "s2", "s1"):
        repair = sim.faults.inject(kind, sim.machines[name])
        sim.run_for(3)
        repair()
        sim.run_for(4)
    assert sim.record(0).names == ["s0", "s1", "s2"]
    mend_records()
    sim.settle()
    assert sim.conclude().waits.longest_s[0] < 1
    assert sim.record(0).epoch == 1


@pytest.mark.parametrize(("servers", "lost"), [(3, ("s1", "s2")), (4, ("s1", "s2")), (4, ("s1", "s3"))])
def test_no_ack_does_without_two_servers_of_the_record(servers, lost):
    sim, _ = without_records(servers=servers)
    repairs = [sim.faults.pause(sim.machines[name]) for name in lost]
    assert not flowing(sim, 3)
    for repair in repairs:
        repair()
    assert flowing(sim) == EVERYONE


def skip_then_lose(sim, mend_records, *lost):
    """Acks skip s2. Then others are lost, so that s2 is the only listed process left."""
    heal = sim.faults.cut(between(["s2", "s4"], sim.machines))
    assert flowing(sim, 3) == EVERYONE
    repairs = [getattr(sim.faults, kind)(sim.machines[name]) for kind, name in lost]
    heal()
    mend_records()
    return repairs


def a_skipped_standby_takes_over_from_the_reserve():
    sim, mend_records = out_of_reach_of_records(servers=5)
    skip_then_lose(sim, mend_records, ("kill", "s0"), ("kill", "s1"))
    unstick = sim.faults.full_disk(sim.machines["s3"])  # so that a server with no copy is the first to follow
    sim.run_for(6)
    unstick()
    sim.conclude(waits_from_s=sim.now_s + 3)
    assert sim.primary().name == "s2"


def a_skipped_standby_waits_for_the_disk_that_was_not_rolled_back():
    sim, mend_records = out_of_reach_of_records(for_s=8)
    start_old, start_good = skip_then_lose(sim, mend_records, ("rollback", "s0"), ("kill", "s1"))
    heir = sim.machines["s2"]  # while it cannot reach the store, s0 would recover the cell and nobody take it over
    sim.run_until(lambda: "no other server confirms" in heir.status(0).waiting_for, 5, "s2 to read the record")
    start_old()
    sim.run_for(3)
    doubts(sim, "s1")
    start_good()
    sim.conclude(waits_from_s=sim.now_s + 3)


def a_skipped_standby_dies_between_its_claim_and_its_merge():
    sim, mend_records = out_of_reach_of_records()
    (start_good,) = skip_then_lose(sim, mend_records, ("kill", "s0"))
    unstick = sim.faults.full_disk(sim.machines["s1"])
    reconnect = sim.faults.cut_from_records(sim.machines["s1"])
    sim.run_until(lambda: sim.primary().name == "s2", 5, "a claim", step_s=0.0001)
    reconnect()
    sim.faults.inject("kill")()
    sim.faults.wipe(sim.machines["s1"])()
    unstick()
    sim.run_for(5)
    start_good()
    sim.conclude(waits_from_s=sim.now_s + 4)


def the_reserve_and_a_standby_are_cut_off():
    sim, _ = without_records(servers=4)
    sim.faults.cut(between(["s0", "s1"], ["s2", "s3"]))
    sim.run_for(3)


def both_standbys_of_three_are_late():
    sim, _ = without_records(servers=5, standbys=3)
    sim.faults.cut(between(["s0"], ["s2", "s3"]))
    sim.run_for(3)


def a_wiped_standby_has_forgotten_the_next_epoch():
    """s2 takes over with s1, out of the old primary's hearing. Then s1 is wiped, and follows the old primary."""
    sim = running()
    old = sim.primary()
    sim.store.swap_late = lambda *swap: None
    sim.faults.cut_from_records(old)
    sim.faults.cut_from_records(sim.machines["s1"])
    sim.faults.cut(between(["s0"], ["s2"]))
    heal = sim.faults.cut(between(["s0"], ["s1"]))
    sim.run_until(lambda: sim.primary().name == "s2" and sim.serving(), 4, "a takeover")
    acks = acks_sent(sim, old)
    sim.run_for(1)
    sim.faults.cut(between(["s1"], ["s2"]))
    sim.faults.wipe(sim.machines["s1"])()
    heal()
    sim.run_for(8)
    if acks or old.status(0).serving:
        raise ViolationError("the deposed primary served again")


@pytest.mark.parametrize(
    ("bug", "script"),
    [
        ("a takeover that merges nothing", a_skipped_standby_takes_over_from_the_reserve),
        ("a takeover that trusts a restarted disk", a_skipped_standby_waits_for_the_disk_that_was_not_rolled_back),
        ("a recovery that is content with two disks", a_skipped_standby_dies_between_its_claim_and_its_merge),
        ("a skip without the reserve", the_reserve_and_a_standby_are_cut_off),
        ("a skip of every late standby", both_standbys_of_three_are_late),
        ("a restarted server that counts at once", a_wiped_standby_has_forgotten_the_next_epoch),
    ],
)
def test_a_script_holds_and_catches_a_planted_bug(bug, script):
    script()
    with planted(bug), pytest.raises(ViolationError):
        script()


def test_a_skipped_standby_does_not_take_a_cell_that_is_served_beyond_a_split():
    sim = running(servers=5)
    sim.store.swap_late = lambda *swap: None
    sim.faults.cut_from_records(sim.primary())
    sim.faults.cut(between(["s0", "s1", "s3"], ["s2", "s4"]))
    sim.run_for(5)
    assert "needs s0 or s1 or s3" in sim.machines["s2"].status(0).waiting_for
    sim.conclude()
    assert sim.record(0).epoch == 1


@pytest.mark.parametrize("out", ["kill", "pause", "drain"])
def test_acks_skip_a_standby_although_the_only_other_server_is_out(out):
    sim = running(servers=4)
    sim.faults.inject(out, sim.machines["s3"])
    sim.run_for(6)
    since_s = sim.now_s
    sim.faults.inject("etcd_down")
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(6)
    assert len(flowing(sim)) == 6 and longest_gap_s(sim, since_s) < 2


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("servers", "order"), [(3, ("s1", "s2", "s1")), (4, ("s2", "s1"))])
def test_the_reserve_stands_in_for_the_only_standby_while_the_records_are_down(servers, order, kind):
    sim, mend_records = shared(without_records, servers=servers, standbys=1)
    for name in order:
        repair = sim.faults.inject(kind, sim.machines[name])
        sim.run_for(3)
        repair()
        sim.run_for(3)
    assert sim.record(0).names == ["s0", "s1"]
    mend_records()
    sim.settle()
    assert sim.conclude().waits.longest_s[0] < 1


def test_the_only_standby_was_skipped_and_waits_for_the_reserve():
    sim, mend_records = out_of_reach_of_records(servers=4, standbys=1)
    heal = sim.faults.cut(between(["s1", "s3"], sim.machines))
    assert flowing(sim, 3) == EVERYONE
    sim.faults.kill(sim.machines["s0"])
    wake = sim.faults.pause(sim.machines["s2"])
    heal()
    mend_records()
    assert not flowing(sim, 4)
    assert "needs s0 or s2" in sim.machines["s1"].status(0).waiting_for
    wake()
    sim.run_for(3)
    assert flowing(sim) == EVERYONE
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("out", ["kill", "pause", "drain", "full_disk"])
def test_the_only_standby_does_not_depend_on_a_reserve_that_is_out(out):
    sim = running(servers=4, standbys=1)
    sim.faults.inject(out, sim.machines["s2"])
    sim.run_for(1.5)
    assert "s2" not in sim.record(0).holders
    sim.faults.inject("kill")
    sim.run_for(3)
    assert flowing(sim) == EVERYONE
