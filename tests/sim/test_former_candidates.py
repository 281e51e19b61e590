"""A cell's home is moved so far that none of its new candidates has ever held it."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from sim.test_doubt import reaches_the_mark
from simulated import LONG, Probe, doubts, flowing, running

from draftcell.cell.former import FormerCandidates
from draftcell.protocol.peer import Member, Record
from draftcell.replication.census import Census
from draftcell.replication.claims import EpochClaim
from draftcell.server.candidates_file import FILE_NAME, former_candidates
from draftcell.sessions.lines import stamp_of


def at_home(fleet, name):
    return replace(fleet, cells=(replace(fleet.cells[0], home=name),))


def with_a_reply(**keys):
    sim = running(1, **keys)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    probe.link.close()
    return sim, probe


def awaited(sim):
    statuses = (machine.status(0) for machine in sim.machines.values())
    return {name for status in statuses if status for name in status.awaited}


@pytest.mark.parametrize("store_down_s", [0, 20])
def test_a_cell_whose_record_is_lost_is_not_founded_again_at_a_far_home(store_down_s):
    sim, probe = with_a_reply(servers=16, retention_s=15)
    wakes = [sim.faults.inject("pause", sim.machines[f"s{number}"]) for number in range(8)]
    recover = sim.faults.inject("lose_record")
    mend = sim.store.cut_off(None)
    sim.reload(at_home(sim.fleet, "s8"))
    sim.run_for(store_down_s)
    mend()
    sim.run_for(5)
    assert not sim.store.values and awaited(sim) == {f"s{number}" for number in range(8)}
    for wake in wakes:
        wake()
    recover()
    sim.run_until(lambda: sim.serving() and sim.primary().name == "s8", 30, "the move to the new home")
    reaches_the_mark(sim, probe)


def moved_to_blank_servers(sim, home):
    """The record is lost in the same edit. The servers that are no longer candidates sleep, until the repairs."""
    fleet = at_home(sim.fleet, home)
    blank = fleet.candidates(fleet.cells[0])
    wakes = [sim.faults.inject("pause", machine) for name, machine in sim.machines.items() if name not in blank]
    starts = [sim.faults.inject("wipe", sim.machines[name]) for name in blank]
    sim.faults.inject("lose_record")
    sim.reload(fleet)
    for start in starts:
        start()
    return wakes


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize(("servers", "home"), [(16, "s8"), (9, "s1")])
def test_nor_is_it_founded_again_on_eight_new_servers(servers, home, restarted):
    sim, probe = with_a_reply(servers=servers)
    sim.watch.give_up()  # it expects a whole copy among the record's servers
    wakes = moved_to_blank_servers(sim, home)
    sim.run_for(5)
    if len(wakes) == 1:
        doubts(sim, "s0")
    else:
        assert not sim.store.values and awaited(sim) >= {f"s{number}" for number in range(int(home[1:]))}
    for wake in wakes:
        wake()
    if restarted:  # so that none is the primary, or remembers the earlier fleet file
        sim.faults.inject("power_cut")()
    sim.run_for(5)
    for name in sim.fleet.candidates(sim.fleet.cells[0]):  # as `recover` does
        sim.machines[name].node.recover(0)
    sim.run_until(lambda: sim.serving() and sim.primary().name == home, 30, "the move to the new home")
    reaches_the_mark(sim, probe)


def with_a_station(fleet, number):
    server = replace(fleet.servers[0], name=f"s{number}", port=6000, peer_port=6001, admin_port=6002)
    cell = replace(fleet.cells[0], id=1, home=server.name, shaper="127.0.0.1:6003")
    return replace(fleet, servers=(*fleet.servers, server), cells=(*fleet.cells, cell))


def test_a_station_is_added_although_a_far_server_is_dead():
    sim = running(1, servers=12, for_s=1)
    sim.faults.inject("kill", sim.machines["s9"])
    sim.reload(with_a_station(sim.fleet, 12))
    sim.run_until(lambda: sim.serving(1), 5, "the new cell")
    assert 1 not in sim.machines["s10"].node.cells


def test_a_station_is_added_although_a_far_server_is_dead_and_the_others_have_restarted():
    sim = running(1, servers=12, for_s=1)
    dead = sim.machines["s9"]
    sim.faults.inject("kill", dead)
    sim.reload(with_a_station(sim.fleet, 12))
    for start in [sim.faults.inject("kill", machine) for machine in sim.machines.values() if machine is not dead]:
        start()
    sim.run_for(10)
    assert sim.serving(1)


def test_a_founding_leaves_no_link_to_a_far_server():
    sim = running(1, servers=12, for_s=3)
    assert not sim.machines["s9"].host.ends and not sim.machines["s9"].node.cells


@pytest.mark.parametrize("returns", [False, True])
def test_a_founding_is_in_doubt_until_a_far_server_answers_or_is_given_up(returns):
    sim = running(1, servers=12, for_s=1)
    sim.watch.give_up()
    start_far = sim.faults.inject("kill", sim.machines["s9"])
    starts = [sim.faults.inject("wipe", machine) for name, machine in sim.machines.items() if name != "s9"]
    sim.faults.inject("lose_record")
    for start in starts:
        start()
    doubts(sim, "s9")
    start_far() if returns else sim.faults.go_on_without("s9")
    sim.run_until(sim.whole, 5, "the doubt to end")
    assert not sim.machines["s9"].node.cells


def test_a_cell_counts_as_added_only_while_it_has_its_first_candidates():
    fleet, former, seen = running(servers=9, for_s=0).fleet, FormerCandidates(), []
    grown = with_a_station(fleet, 9)
    moved = replace(grown, cells=(grown.cells[0], replace(grown.cells[1], home="s0")))
    for each in (fleet, grown, grown, moved, grown):
        former.reload(each)
        seen.append((bool(former.added_with(0)), bool(former.added_with(1))))
    assert seen == [(False, False), (False, True), (False, True), (False, False), (False, False)]


def test_a_former_home_is_merged_when_every_server_of_the_record_has_lost_its_disk():
    sim, probe = with_a_reply(servers=9)
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 30, "the old home to be dropped")
    sim.run_for(1)
    sim.watch.give_up()  # it expects a whole copy among the record's servers
    for start in [sim.faults.inject("wipe", sim.machines[name]) for name in sim.record(0).holders]:
        start()
    sim.run_until(sim.serving, 5, "a recovery")
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("served_s", [0, 35])
def test_a_recovery_waits_for_a_former_candidate_only_while_its_text_could_be_alive(served_s):
    sim = running(servers=9, retention_s=20)
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 15, "the old home to be dropped")
    sim.run_for(served_s)
    sim.faults.inject("kill", sim.machines["s0"])
    for start in [sim.faults.inject("kill", sim.machines[name]) for name in sim.record(0).holders]:
        start()
    if not served_s:
        doubts(sim, "s0", for_s=30)
        sim.faults.go_on_without("s0")
    sim.run_for(5)
    assert flowing(sim)


def test_a_server_that_restarts_on_an_edited_file_remembers_the_last_one(tmp_path):
    fleet = running(servers=9, for_s=0).fleet

    def start(home):
        (former := former_candidates(tmp_path)).reload(at_home(fleet, home))
        return former.of(0)

    assert [start("s0"), start("s1"), start("s2")] == [(), ("s0",), ("s1",)]
    (tmp_path / FILE_NAME).write_bytes(b"\xff{")
    assert start("s2") == ()


def test_a_list_of_the_last_release_opens_and_is_kept_across_restarts_until_the_text_expires(tmp_path):
    fleet = at_home(running(servers=9, for_s=0).fleet, "s1")
    (tmp_path / FILE_NAME).write_bytes(b'{"0":["s1","s2","s3","s4","s5","s6","s7","s8","s0"]}')

    def start(line, second):
        (former := former_candidates(tmp_path)).reload(fleet)
        former.served(0, stamp_of(line, second), {line: (second, max(second - 15, 0))})
        return former.of(0)

    assert [start(1, 5), start(2, 100), start(2, 115), start(2, 116)] == [("s0",)] * 3 + [()]


@pytest.mark.parametrize("removed", [("s0",), ()])
def test_a_server_that_the_fleet_file_lacks_is_awaited_unless_an_edit_removed_it(removed):
    fleet, former = running(servers=9, for_s=0).fleet, FormerCandidates()
    former.reload(fleet)
    former.reload(replace(at_home(fleet, "s1"), servers=fleet.servers[1:], removed=removed))
    assert former.of(0) == (() if removed else ("s0",))


def test_a_drained_server_forgets_a_former_candidate_too():
    sim = running(servers=9, retention_s=15)
    sim.machines["s1"].node.drain()
    sim.run_until(lambda: not sim.machines["s1"].node.copies[0].table, 60, "its copy to expire")
    first, second, *rest, last = sim.fleet.servers
    sim.reload(replace(sim.fleet, servers=(first, second, last, *rest)))
    assert sim.machines["s1"].node.cells[0].context.former() == ("s7",)
    sim.run_for(45)
    sim.faults.inject("kill", sim.machines["s7"])
    for start in [sim.faults.inject("kill", sim.machines[name]) for name in sim.record(0).holders]:
        start()
    sim.run_for(5)
    assert flowing(sim)


def test_a_damaged_list_of_candidates_is_logged_and_a_missing_one_is_not(tmp_path, caplog):
    former_candidates(tmp_path)
    assert not caplog.text
    (tmp_path / FILE_NAME).write_bytes(b"\xff{")
    former_candidates(tmp_path)
    assert f"cannot read {tmp_path / FILE_NAME}" in caplog.text


def test_a_former_candidate_that_a_census_left_out_is_merged_by_the_next():
    """Only other servers remembered it, and the record that was claimed does not name it."""
    me, other = Member("s0", 1), Member("s1", 1)
    context = Mock(me=me, candidates=["s0", "s1"], former=tuple, longest_round_trip_s=lambda names: 0)
    census = Census(context, EpochClaim(Record(1, 1, me, (other,)), "", former=("s9",)))
    census.merged(other)
    census.want(0, 1, silent=lambda name: True)
    census.answered(other, context.send.call_args.args[1].poll)
    census.want(0, 1.1, silent=lambda name: True)
    assert census.left_out == ("s9",)
    census.want(2, 3)
    assert census.to_merge == ["s9"]


def only_the_sleeper_remembers(sim):
    """The old home has the last copy, and only s8 knows that it was a candidate. Returns what wakes s8."""
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 30, "the old home to be dropped")
    sim.run_for(1)
    wake = sim.faults.inject("pause", sim.machines["s8"])
    for start in [sim.faults.inject("wipe", sim.machines[f"s{number}"]) for number in range(1, 8)]:
        start()
    sim.watch.give_up()  # the other rider's last tokens are gone
    return wake


def test_a_doubt_ends_only_after_the_merge_of_a_former_candidate_that_the_missing_server_remembers():
    sim, probe = with_a_reply(servers=9)
    wake = only_the_sleeper_remembers(sim)
    doubts(sim, "s8")
    wake()
    reaches_the_mark(sim, probe)


def test_so_does_a_recovery_whose_missing_server_answers_just_after_the_claim():
    sim, probe = with_a_reply(servers=9)
    wake = only_the_sleeper_remembers(sim)
    sim.run_until(lambda: sim.record(0).unmerged, 5, "a claim without the sleeper", step_s=0.001)
    wake()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize(("down_s", "dead"), [(None, ()), (None, ("s10", "s11")), (0.5, ("s10",)), (6, ())])
def test_a_former_home_is_merged_although_every_candidate_has_lost_its_disk(down_s, dead):
    sim, probe = with_a_reply(servers=12)
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 30, "the old home to be dropped")
    sim.run_for(1)
    sim.watch.give_up()  # the other rider's last tokens are gone
    for start in [sim.faults.inject("wipe", sim.machines[f"s{number}"]) for number in range(1, 9)]:
        start()
    for name in dead:
        sim.faults.inject("kill", sim.machines[name])
    if down_s is not None:
        start = sim.faults.inject("kill", sim.machines["s0"])
        sim.run_for(down_s)
        start()
    sim.run_until(sim.serving, 5, "a recovery")
    reaches_the_mark(sim, probe)
