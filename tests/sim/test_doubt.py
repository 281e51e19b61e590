"""A cell that cannot be sure of its copy, or of being the only one, waits. Engines waver here, so a loss would show."""

from contextlib import nullcontext

import msgspec
import pytest
from msgspec.structs import replace
from planted import planted
from sim.test_differing import LONG_REPLIES, wavering
from sim.test_skip import between
from simulated import LONG, Probe, acks_sent, doubts, events, flowing, running, stored

from draftcell.lab.sim.records import RecordClient
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Record

EVERYONE = set(range(6))


def rider(sim):
    probe = Probe(sim)
    probe.ask(LONG)
    return probe


def reaches_the_mark(sim, probe):
    """A resume from the very start gets all that was ever shown in its first ack, within 5 s."""
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 4, "the cell to be served with no doubt")
    again = Probe(sim)
    again.resume(LONG, 0)
    sim.run_until(again.tokens, 1, "the saved tokens", step_s=0.001)
    assert probe.tokens()  # of which a return home sends all again
    for ack in probe.all(wire.Ack):
        assert again.tokens()[ack.position :][: len(ack.tokens)] == ack.tokens


def skip(sim, name):
    """Acks do without this standby for a while, and the record goes on listing it. Returns the repair."""
    sim.store.swap_late = lambda *swap: None
    repairs = [sim.store.cut_off(None), sim.faults.inject("partition", sim.machines[name])]
    assert flowing(sim, 6) == EVERYONE
    return lambda: [repair() for repair in repairs]


@pytest.mark.parametrize("damage", ["wipe", "rollback"])
def test_a_skipped_standby_and_a_forgetful_primary_wait_for_the_whole_copy(damage):
    sim = wavering(LONG_REPLIES)
    probe, mend = rider(sim), skip(sim, "s2")
    wake = sim.faults.inject("pause", sim.machines["s1"])
    sim.faults.inject(damage)()
    mend()
    doubts(sim, "s1", for_s=8)
    wake()
    reaches_the_mark(sim, probe)
    sim.conclude(waits_from_s=sim.now_s + 3)


@pytest.mark.parametrize("old", [["s0"], ["s0", "s2"]])
def test_old_disks_after_a_power_cut_wait_for_the_whole_copy_and_give_no_error(old):
    sim = wavering(LONG_REPLIES)
    probe, mend = rider(sim), skip(sim, "s2")
    starts = {
        name: sim.faults.inject("rollback" if name in old else "kill", each) for name, each in sim.machines.items()
    }
    mend()
    starts["s0"]()
    starts["s2"]()
    doubts(sim, "s1")
    early = Probe(sim, sim.machines["s0"])
    early.resume(LONG, len(probe.tokens()))
    sim.run_for(3)
    assert not early.all(wire.Error | wire.Admit)
    starts["s1"]()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("drained", [False, True])
def test_the_reserve_keeps_the_last_copy_of_a_stopped_cell(drained):
    sim = running(servers=4, retention_s=15)
    probe, reserve = rider(sim), sim.machines[sim.record(0).reserve.name]
    sim.run_for(1)
    starts = [sim.faults.inject("wipe", machine) for machine in sim.members()]
    if drained:
        reserve.node.drain()
    sim.run_for(40)
    assert not reserve.node.drained()
    for start in starts:
        start()
    reaches_the_mark(sim, probe)


def test_a_primary_whose_disk_fills_as_it_recovers_in_doubt_stands_aside():
    sim = running(2, servers=4, for_s=3)
    sim.faults.inject("kill", sim.machines["s3"])
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.record(0).unmerged, 5, "a claim without s3", step_s=0.001)
    sim.faults.inject("full_disk")
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 2


def split_and_restore(side):
    """The others go on without these two, which hear nothing. Then the store goes back to before that."""
    sim = wavering(LONG_REPLIES, servers=4)
    sim.store.swap_late = lambda *swap: None  # or the primary might unlist one of the others as it is cut off
    snapshot, others = dict(sim.store.values), [name for name in sim.machines if name not in side]
    heal = sim.faults.cut(between(side, others))
    reconnect = [sim.faults.cut_from_records(sim.machines[name]) for name in side]
    sim.run_until(lambda: not set(side) & set(sim.record(0).names) and sim.serving(), 5, "the others to go on")
    probe = rider(sim)
    sim.run_for(1)
    acks = [acks_sent(sim, sim.machines[name]) for name in side]
    mend = [sim.faults.cut_from_records(sim.machines[name]) for name in others]
    sim.store.restore(snapshot)
    for repair in reconnect:
        repair()
    sim.run_for(8)
    if any(acks) or any(sim.machines[name].status(0).serving for name in side):
        raise ViolationError("both pairs served")
    for repair in (heal, *mend):
        repair()
    sim.settle()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("bug", [None, "a store that is believed after any break"])
@pytest.mark.parametrize("side", [("s0", "s3"), ("s1", "s2")])
def test_a_restored_store_allows_no_second_primary(side, bug):
    with planted(bug) if bug else nullcontext(), pytest.raises(ViolationError) if bug else nullcontext():
        split_and_restore(side)


def unlist_both_unawares(sim, monkeypatch):
    """The swap by which s0 unlists the last of its standbys lands, but s0 is cut off before the answer comes."""
    swap, repairs = RecordClient.swap, []

    def unanswered(client, cell, old, new, done, failed):
        if not repairs and not {"s1", "s2"} & set(msgspec.json.decode(new, type=Record).names):
            sim.store.swap(cell, old, new)
            repairs.extend(sim.faults.cut_from_records(sim.machines[name]) for name in ("s0", "s3"))
        swap(client, cell, old, new, done, failed)

    monkeypatch.setattr(RecordClient, "swap", unanswered)
    sim.run_until(lambda: repairs, 5, "the swap")
    return repairs


def restore_after_a_lost_answer(seen, first, monkeypatch):
    """Each pair reaches the restored store in turn. Neither can tell whether the other went on, so neither may."""
    sim, leaders, standbys = wavering(LONG_REPLIES, servers=4), ("s0", "s3"), ("s1", "s2")
    probe = rider(sim)
    sim.run_for(1)
    snapshot = dict(sim.store.values)
    heal = sim.faults.cut(between(leaders, standbys))
    reconnect = {"standbys": [sim.faults.cut_from_records(sim.machines[name]) for name in standbys]}
    reconnect["primary"] = unlist_both_unawares(sim, monkeypatch)
    if seen:  # the standbys read the record that unlists them
        for repair in reconnect["standbys"]:
            repair()
        assert not flowing(sim, 3)
        reconnect["standbys"] = [sim.faults.cut_from_records(sim.machines[name]) for name in standbys]
    sim.store.restore(snapshot)
    acks = {name: acks_sent(sim, machine) for name, machine in sim.machines.items()}
    for repairs in (reconnect.pop(first), *reconnect.values()):
        for repair in repairs:
            repair()
        sim.run_for(8)
    if any(acks.values()):
        raise ViolationError("a pair served by itself")
    heal()
    sim.settle()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("bug", [None, "a store that is believed after any break"])
@pytest.mark.parametrize(("seen", "first"), [(False, "primary"), (False, "standbys"), (True, "primary")])
def test_nor_does_one_that_has_forgotten_a_swap_whose_answer_was_lost(seen, first, bug, monkeypatch):
    with planted(bug) if bug else nullcontext(), pytest.raises(ViolationError) if bug else nullcontext():
        restore_after_a_lost_answer(seen, first, monkeypatch)


def test_a_store_that_restarts_costs_the_next_failover_nothing():
    sim = running(servers=4)
    sim.faults.inject("etcd_down")()
    sim.run_for(4)
    sim.faults.inject("kill")
    assert sim.run_until(lambda: sim.record(0).epoch > 1 and sim.serving(), 1, "a takeover") < 0.5
    sim.conclude()


def test_three_wiped_founders_and_an_empty_store_do_not_found_the_cell_again():
    sim = running(servers=5)
    founders = sim.members()
    starts = []
    for machine in founders:
        starts.append(sim.faults.inject("wipe", machine))
        sim.run_for(3)
    probe = rider(sim)
    heal = sim.faults.cut(between(["s0", "s1", "s2"], ["s3", "s4"]))
    mend = [sim.faults.cut_from_records(sim.machines[name]) for name in ("s3", "s4")]
    sim.store.restore({})
    for start in starts:
        start()
    sim.run_for(8)
    assert sim.store.values == {}
    assert founders[0].status(0).awaited == ["s3", "s4"]
    for repair in (heal, *mend):
        repair()
    sim.settle()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("servers", [3, 5])
def test_an_operator_goes_on_without_a_server_whose_later_return_does_no_harm(servers):
    sim = wavering(LONG_REPLIES, servers=servers)
    sim.run_for(1)
    starts = {name: sim.faults.inject("kill", machine) for name, machine in sim.machines.items()}
    start_gone = starts.pop("s0")
    for start in starts.values():
        start()
    doubts(sim, "s0")
    sim.faults.go_on_without("s0")
    sim.run_until(sim.serving, 2, "a recovery")
    probe = rider(sim)
    assert flowing(sim, 3) == EVERYONE
    start_gone()
    sim.settle()
    reaches_the_mark(sim, probe)
    sim.conclude(waits_from_s=sim.now_s)


def test_the_operators_word_does_not_apply_to_a_later_fault():
    sim = running()
    for machine in sim.machines.values():
        machine.node.recover(0, ["s2"])
    sim.run_for(6)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in ("s0", "s2")]
    starts[0]()
    doubts(sim, "s2")


@pytest.mark.parametrize("ailment", ["hang_verifier", "full_disk", "cut_from_records"])
@pytest.mark.parametrize("after_its_claim", [False, True])
def test_a_home_that_cannot_serve_leaves_the_recovery_to_the_others(ailment, after_its_claim):
    sim = running(servers=4)
    probe, home = rider(sim), sim.machines["s0"]
    sim.run_for(1)
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: home.process.alive, 2, "its start", step_s=0.0001)
    if after_its_claim:
        sim.run_until(lambda: sim.record(0).quorum, 2, "its claim", step_s=0.0001)
    sim.faults.inject(ailment, home)
    sim.run_until(lambda: sim.serving() and sim.primary() is not home, 5, "another server to serve")
    reaches_the_mark(sim, probe)


def test_nothing_expires_under_a_primary_whose_verifier_has_not_started():
    sim = running(retention_s=15)
    probe, home = rider(sim), sim.machines["s0"]
    sim.run_for(1)
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: home.process.alive, 2, "its start", step_s=0.0001)
    wake = sim.faults.inject("hang_verifier", home)
    sim.run_until(lambda: sim.record(0).epoch > 1 and not sim.record(0).quorum, 2, "its standbys", step_s=0.001)
    mend = sim.store.cut_off(None)
    assert not flowing(sim, 25)
    wake()
    mend()
    reaches_the_mark(sim, probe)


def test_both_standbys_restart_while_the_store_is_down():
    sim = running()
    sim.faults.inject("etcd_down")
    for start in [sim.faults.inject("kill", machine) for machine in sim.members()[1:]]:
        start()
    sim.run_for(2)
    assert flowing(sim) == EVERYONE


def test_a_cell_that_is_put_back_after_its_copies_were_dropped_serves_again():
    sim = running(3, 3, retention_s=15)
    fleet = sim.fleet
    probe = rider(sim)
    probe.link.close()
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(20)
    sim.reload(fleet)
    sim.run_until(sim.serving, 5, "the cell to be served")
    assert stored(sim, LONG) is None


def test_a_stop_that_was_not_the_leaders_fault_gives_it_no_reason_to_hand_over():
    sim = running(servers=4, station_round_trip_ms=30)
    sim.store.swap_late = lambda *swap: None
    mend, primary, delays_s = sim.store.cut_off(None), sim.primary().node.cells[0].replica.role, []
    for standby in sim.members()[1:]:
        sim.faults.inject("kill", standby)
    assert not flowing(sim, 4)
    mend()
    sim.run_until(lambda: "s3" in primary.membership.record.names, 3, "the reserve to be listed", step_s=0.001)
    for _ in range(200):
        delays_s.append(primary.unconfirmed_s(sim.primary().process.time()))
        sim.run_for(0.001)
    assert max(delays_s) < 0.3
    assert flowing(sim, 4) == EVERYONE
    assert sim.record(0).epoch == 1


def test_a_deposed_primary_goes_on_without_its_successor_only_in_a_later_epoch():
    sim = wavering(LONG_REPLIES)
    sim.store.swap_late = lambda *swap: None
    old, heal = sim.primary(), sim.faults.inject("partition")
    reconnect = sim.faults.cut_from_records(old)
    sim.run_until(lambda: sim.primary().name == "s1" and sim.serving(), 4, "a takeover")
    sim.run_for(1)
    epoch, start_gone = sim.record(0).epoch, sim.faults.inject("kill")
    sim.faults.inject("wipe", sim.machines["s2"])()
    reconnect_blank = sim.faults.cut_from_records(sim.machines["s2"])
    sim.watch.give_up()
    for end in list(old.host.ends):  # or it would still hear what its successor had sent
        end.broken()
    heal()
    sim.run_until(lambda: old.status(0).awaited == ["s1"], 5, "it to miss its successor")
    sim.faults.go_on_without("s1")
    assert not flowing(sim, 5)
    reconnect()
    reconnect_blank()
    doubts(sim, "s1")
    sim.faults.go_on_without("s1")
    sim.run_until(sim.serving, 5, "a recovery")
    assert sim.record(0).epoch > epoch
    # A probe does not repeat its ask in a new epoch, as a phone must, so it cannot ask during the return home.
    sim.run_until(lambda: sim.serving() and sim.primary() is old, 5, "the cell to return home")
    probe = rider(sim)
    sim.run_for(1)
    start_gone()
    sim.settle()
    reaches_the_mark(sim, probe)


def test_a_standby_that_died_while_the_store_was_down_is_replaced_with_no_operator():
    sim = wavering(LONG_REPLIES, servers=4)
    sim.store.swap_late = lambda *swap: None
    mend = sim.faults.inject("etcd_down")
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(3)
    mend()
    sim.run_for(3)  # to list new standbys, and for them to see the record change, which takes up to 0.5 s more
    assert sim.whole() and "s1" not in sim.record(0).names
    sim.faults.inject("kill")
    assert flowing(sim) == EVERYONE


def test_a_phone_whose_session_only_the_missing_server_has_keeps_its_share_until_it_is_told_to_wait():
    sim = running({"count": 6, "reply_tokens": 3000}, servers=4)
    repairs = [sim.faults.kill(machine) for machine in sim.machines.values()]
    for name in "s0", "s1", "s2":
        sim.machines[name].folder.contents = {}
    for repair in repairs[:3]:
        repair()
    refused_s = sim.now_s
    while len({row["phone"] for row in events(sim, "wait", refused_s)}) < 6:
        assert len(sim.stations[0].table.shares) == 6 and sim.now_s < refused_s + 6
        sim.run_for(0.01)


def test_a_cell_that_is_soon_put_back_does_not_wait_for_a_dead_spare():
    sim = running(3, 3, servers=6)
    fleet = sim.fleet
    sim.faults.inject("kill", sim.machines["s5"])
    sim.run_for(2)
    assert "s5" not in sim.record(0).holders
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(3)
    sim.reload(fleet)
    sim.run_until(sim.serving, 3, "the cell to be served")


def test_a_serving_primary_does_not_step_down_for_a_recovery_that_the_store_would_refuse(monkeypatch):
    sim = running(servers=4)
    sim.faults.inject("kill", sim.machines["s1"])
    sim.faults.inject("power_cut")()
    doubts(sim, "s1")
    monkeypatch.setattr(RecordClient, "probe", lambda client, done: done("it is over its quota"))
    monkeypatch.setattr(RecordClient, "swap", lambda client, *swap: sim.world.after(0.01, lambda: swap[-1]("quota")))
    sim.run_for(8)
    assert sim.primary().status(0).awaited == ["s1"]
    assert any("over its quota" in concern.text for concern in sim.primary().node.concerns())
    sim.faults.go_on_without("s1")
    sim.run_for(2)
    assert flowing(sim) == EVERYONE


@pytest.mark.parametrize(("servers", "gap_s"), [(3, 0.2), (4, 0)])
def test_the_only_listed_process_leaves_the_cell_to_restarted_servers_if_its_disk_is_full(servers, gap_s):
    sim = running(standbys=1, servers=servers)
    old, heir = sim.members()
    sim.faults.inject("full_disk", heir)
    sim.run_for(gap_s)
    sim.faults.inject("kill", old)()
    sim.run_for(4)
    assert flowing(sim) == EVERYONE


@pytest.mark.parametrize("listed_late", [False, True])
def test_a_primary_that_reaches_only_a_spare_keeps_nobody_from_recovering(listed_late):
    sim = running(servers=5)
    if not listed_late:
        sim.store.swap_late = lambda *swap: None
    record, spare = sim.record(0), next(name for name in sim.machines if name not in sim.record(0).holders)
    sim.faults.cut_from_records(sim.primary())
    sim.faults.cut([path for each in record.backers for path in (("s0", each.name), (each.name, "s0"))])
    starts = [sim.faults.kill(sim.machines[member.name]) for member in record.backers]
    sim.run_until(lambda: sim.machines[spare].node.cells[0].replica.role.in_step, 3, "the spare to follow it")
    for start in starts:
        start()
    sim.run_until(lambda: sim.record(0).primary.name != "s0" and sim.serving(), 4, "a recovery")
