"""A session lasts the retention from when it was last served, by the clock of the primaries that served it."""

from itertools import product

import pytest
from msgspec.structs import replace
from simulated import Probe, read_and_leave, running

from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Head
from draftcell.replication.catch_up import CHUNK_SESSIONS
from draftcell.replication.primary import Primary
from draftcell.sessions import lines
from draftcell.sessions.erasures import owner

SHORT = wire.Request("Which platform?", seed=5, max_tokens=8)
QUIET = {"count": 1, "reply_tokens": 2, "think_s": 300}
RETENTION_S = 90


def ask_and_leave(sim, request=SHORT, name="probe"):
    probe = read_and_leave(sim, request, name)
    probe.link.close()


def resumable(sim, request=SHORT, name="probe", machine=None):
    probe = Probe(sim, machine, name)
    probe.resume(request, request.max_tokens)
    sim.run_until(lambda: probe.all(wire.Admit | wire.Error), 5, "an answer to the resume")
    probe.link.close()
    return bool(probe.all(wire.Admit))


def test_a_resume_that_an_ask_follows_at_once_renews_an_archived_session():
    sim = running(3, retention_s=60)
    ask_and_leave(sim)
    sim.run_for(50)
    session = wire.session_id("probe", SHORT)
    assert session in sim.primary().folder.contents[0].archived
    again = Probe(sim)
    again.ask(wire.Request("And the time?", seed=6, max_tokens=2))
    again.finish()
    again.send(wire.Resume(2, session, 0))
    again.send(wire.Ask(3, wire.Request("And the fare?", seed=7, max_tokens=2)))
    sim.run_for(30)
    assert [ack for ack in again.all(wire.Ack) if ack.ticket == 2 and len(ack.tokens) == 8]
    assert resumable(sim)


def holders(sim, request=SHORT):
    return [name for name, each in sim.machines.items() if request.prompt.encode() in each.folder.dump()]


def from_old_disks(servers=3):
    """The cell goes on from disks that are 200 s old, without the last server. Returns what starts that again."""
    sim = running(QUIET, servers=servers, retention_s=RETENTION_S)
    ask_and_leave(sim, name="long ago")
    sim.run_for(3)
    old = backups(sim)[:-1]
    sim.run_for(190)
    ask_and_leave(sim, name="lately")
    sim.run_for(10)
    return sim, without_the_last(sim, old, within_s=5, for_s=6)


@pytest.mark.parametrize("restarted", ["", "s0", "s0 s1"])
def test_a_returning_copys_mark_leaves_each_session_its_age(restarted):
    sim, start_newer = from_old_disks()
    for name in ("kept", "left to expire"):
        ask_and_leave(sim, name=name)
    sim.run_for(65)
    for start in [start_newer, *(sim.faults.kill(sim.machines[name]) for name in restarted.split())]:
        start()
    sim.run_for(8)
    assert [resumable(sim, name=name) for name in ("kept", "lately", "long ago")] == [True, True, False]
    sim.run_for(30)
    assert not resumable(sim, name="left to expire")
    sim.run_for(RETENTION_S)
    assert holders(sim) == []


@pytest.mark.parametrize("stale", ["s0", "s2"])
def test_the_rest_of_a_line_follows_when_a_stale_copy_of_it_has_met_the_newer_one(stale):
    sim, start_newer = from_old_disks(servers=4)
    start_stale = sim.faults.kill(sim.machines[stale])
    sim.run_for(20)
    ask_and_leave(sim)
    starts = [sim.faults.kill(each) for each in sim.machines.values() if each.process.alive]
    start_stale()
    start_newer()
    sim.run_for(1)
    sim.watch.give_up()
    for name in (stale, "s3"):
        sim.machines[name].node.recover(0, {"s0", "s1", "s2"} - {stale})
    sim.run_until(sim.serving, 5, "the two to serve")
    sim.run_for(10)
    for start in starts:
        start()
    sim.run_for(10)
    assert resumable(sim)


def test_an_erasure_holds_when_a_newer_copy_and_then_a_stale_one_return():
    sim, start_newer = from_old_disks(servers=4)
    ask_and_leave(sim)
    start_stale = sim.faults.kill(sim.machines["s2"])
    sim.run_for(3)
    erase(sim)
    for start in (start_newer, start_stale):
        sim.run_for(8)
        start()
    sim.run_for(8)
    assert not resumable(sim)


@pytest.mark.parametrize("apart", ["split", "suspended"])
def test_a_copy_that_is_merely_behind_brings_nothing_back(apart):
    sim = running(1, servers=4, retention_s=30)
    ask_and_leave(sim)
    sim.run_for(5)
    process, began_s = sim.machines["s2"].process, sim.now_s
    if apart == "split":
        sim.store.swap_late = lambda *swap: None  # or s0 may drop s2 through the cut, and neither side could serve
        repairs = [sim.faults.cut([*product(["s0", "s1"], ["s2", "s3"]), *product(["s2", "s3"], ["s0", "s1"])])]
        repairs += [sim.faults.cut_from_records(sim.machines[name]) for name in ("s0", "s1")]
    else:
        process.pause()
        repairs = [lambda: process.jump(began_s - sim.now_s), process.resume]
    sim.run_for(60)
    assert not resumable(sim, machine=sim.machines["s2" if apart == "split" else "s0"])
    for repair in repairs:
        repair()
    sim.run_for(10)
    assert not resumable(sim)


def test_a_drained_server_that_keeps_running_drops_its_text():
    sim = running(1, servers=5, retention_s=15)
    ask_and_leave(sim)
    drained = sim.machines["s1"]
    sim.call(drained, drained.node.drain)
    sim.run_until(drained.node.drained, 10, "the drain")
    assert "s1" in holders(sim)
    sim.run_for(25)
    assert holders(sim) == []


@pytest.mark.parametrize("sleeper", ["s2", "s0"])
def test_a_server_that_slept_while_its_cell_was_removed_brings_nothing_back(sleeper):
    sim = running(1, 1, retention_s=15)
    fleet = sim.fleet
    ask_and_leave(sim)
    wake = sim.faults.inject("pause", sim.machines[sleeper])
    sim.run_for(3 if sleeper == "s2" else 0)  # with no time for a failover, the primary's copy stays the furthest
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(20)
    sim.reload(fleet)
    wake()
    sim.run_until(sim.serving, 8, "the cell to be served")
    assert not resumable(sim)


def test_one_servers_wrong_fleet_file_expires_nothing_in_a_cell_that_waits_for_it():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    odd = sim.machines["s2"]
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: odd.process.alive, 2, "its start", step_s=0.0001)
    odd.node.reload(replace(sim.fleet, cells=sim.fleet.cells[1:]))
    mend = sim.store.cut_off(None)  # or it would be served without that server, and its sessions would age
    sim.run_for(25)
    assert not sim.serving()
    mend()
    odd.node.reload(sim.fleet)
    sim.run_until(sim.whole, 5, "the cell to be served")
    assert resumable(sim)


def erase(sim, name="probe"):
    """The command reaches only the primary, which passes it on."""
    sim.erasures.begin(name)
    sim.primary().node.erasures.add(owner(name) + sim.world.rng.getrandbits(63).to_bytes(8))
    sim.run_for(4)


def without_the_last(sim, folders, within_s=8, for_s=4):
    """The others go on from these folders. Returns what starts the last server again."""
    *others, last = sim.machines.values()
    start = sim.faults.kill(last)
    for machine, folder in zip(others, folders, strict=True):
        sim.faults.restore(machine, folder)()
    sim.run_for(1)
    sim.watch.give_up()
    sim.faults.go_on_without(last.name)
    sim.run_until(sim.serving, within_s, "the others to serve")
    sim.run_for(for_s)
    return start


def backups(sim):
    return [machine.folder.copy() for machine in sim.machines.values()]


def restart_from(sim, folders):
    for start in [sim.faults.restore(*each) for each in zip(sim.machines.values(), folders, strict=True)]:
        start()
    sim.watch.give_up()
    sim.run_for(1)
    sim.run_until(sim.serving, 8, "the restored disks to serve")


def test_a_copy_that_returns_to_blank_disks_erases_nothing_that_was_asked_since():
    sim = running(QUIET, retention_s=RETENTION_S)
    sim.run_for(3)
    erase(sim)
    start = without_the_last(sim, [{}, {}])
    ask_and_leave(sim)
    sim.run_for(20)
    start()
    sim.run_for(5)
    assert resumable(sim)


def test_an_erasure_from_the_record_does_not_move_with_the_line_that_inherited_it():
    sim = running(QUIET, retention_s=RETENTION_S)
    old = backups(sim)[:-1]
    sim.run_for(3)
    erase(sim)
    ask_and_leave(sim)
    sim.run_for(25)
    without_the_last(sim, old)()
    sim.run_for(5)
    assert resumable(sim)


@pytest.mark.parametrize("served_s", [15, 50])
def test_an_erasure_that_only_the_returning_copy_knew_wins_and_the_rider_can_ask_again(served_s):
    sim = running(QUIET, retention_s=RETENTION_S)
    sim.run_for(3)
    old, records = backups(sim)[:-1], dict(sim.store.values)
    sim.run_for(30)
    erase(sim)
    sim.store.restore(records)
    start = without_the_last(sim, old)
    ask_and_leave(sim)
    sim.run_for(served_s)
    start()
    sim.run_for(5)
    assert not resumable(sim)
    ask_and_leave(sim)
    assert resumable(sim)


@pytest.mark.parametrize("returning", ["s0", "s2"])
@pytest.mark.parametrize("served_s", [0, 40])
def test_a_disk_from_before_an_erasure_brings_nothing_back_although_it_ran_on(returning, served_s):
    sim = running(QUIET, retention_s=RETENTION_S)
    old = backups(sim)
    sim.run_for(25)
    ask_and_leave(sim)
    later = sim.machines[returning].folder.copy()
    restart_from(sim, old)
    erase(sim)
    sim.run_for(served_s)
    sim.faults.restore(sim.machines[returning], later)()
    sim.run_for(8)
    assert not resumable(sim)
    assert holders(sim) == []


@pytest.mark.parametrize("waited_s", [0, RETENTION_S + 40])
@pytest.mark.parametrize("recovered", [False, True])
def test_a_store_that_is_restored_twice_applies_no_other_lines_marks_to_fresh_sessions(waited_s, recovered):
    sim = running(QUIET, retention_s=RETENTION_S)
    sim.run_for(3)
    old, first = backups(sim), dict(sim.store.values)
    if recovered:
        restart_from(sim, backups(sim))
    sim.run_for(30)
    erase(sim, "another")
    sim.run_for(waited_s)
    second = dict(sim.store.values)
    sim.store.restore(first)
    restart_from(sim, old)
    ask_and_leave(sim)
    sim.run_for(2)
    sim.store.restore(second)
    restart_from(sim, backups(sim))
    assert resumable(sim)


@pytest.mark.parametrize("stopped", [False, True])
def test_a_copy_that_returns_after_the_record_was_lost_too_brings_back_nothing_that_was_erased_since(stopped):
    sim = running(QUIET, retention_s=RETENTION_S)
    sim.run_for(30)
    ask_and_leave(sim)
    sim.store.restore({})
    start = without_the_last(sim, [{}, {}])
    erase(sim)
    if stopped:
        sim.faults.inject("power_cut")()
    start()
    sim.run_for(5)
    assert not resumable(sim)


def test_one_servers_wrong_fleet_file_does_not_keep_the_text_of_a_cell_that_others_serve():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    odd = sim.machines["s2"]
    odd.node.reload(replace(sim.fleet, cells=sim.fleet.cells[1:]))
    sim.run_for(45)
    assert sim.serving()
    assert holders(sim) == []


@pytest.mark.parametrize("stopped", [["s1"], ["s0", "s1"]])
def test_one_servers_wrong_fleet_file_expires_nothing_in_a_cell_that_has_dropped_it_and_stopped(stopped):
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    odd = sim.machines["s2"]
    odd.node.reload(replace(sim.fleet, cells=sim.fleet.cells[1:]))
    sim.run_until(lambda: "s2" not in sim.record(0).holders, 2, "it to be dropped")
    wakes = [sim.faults.inject("pause", sim.machines[name]) for name in stopped]
    sim.run_for(25)
    odd.node.reload(sim.fleet)
    for wake in wakes:
        wake()
    sim.run_for(4)
    assert resumable(sim)


@pytest.mark.parametrize("blank", [False, True])
def test_an_erasure_from_a_copy_that_ran_on_ages_nothing_in_a_cell_that_is_out_of_the_fleet_file(blank):
    sim = running(QUIET, QUIET, retention_s=30)
    fleet, old = sim.fleet, [{}, {}] if blank else backups(sim)[:-1]
    sim.run_for(40)
    ask_and_leave(sim, name="lately")
    start = without_the_last(sim, old)
    ask_and_leave(sim)
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    start()
    sim.run_for(1)
    sim.erasures.begin("lately")
    for machine in sim.machines.values():
        machine.node.erasures.add(owner("lately") + bytes(8))
    sim.run_for(1)
    sim.reload(fleet)
    sim.run_for(8)
    assert [resumable(sim, name=name) for name in ("probe", "lately")] == [True, False]


def test_a_copy_that_returns_during_a_takeover_brings_back_nothing_that_was_erased_since():
    sim = running(QUIET, retention_s=RETENTION_S)
    sim.run_for(30)
    ask_and_leave(sim)
    sim.store.restore({})
    start = without_the_last(sim, [{}, {}])
    erase(sim)
    sim.faults.kill(sim.primary())
    sim.store.delay_s = 0.05  # so the copy is met before the claim is read back
    start()
    sim.run_for(5)
    assert not resumable(sim)


def test_a_spare_drops_its_text_although_each_census_sets_its_clock():
    sim = running(QUIET, servers=5, retention_s=20)
    start = sim.faults.kill(sim.machines["s3"])
    sim.run_for(5)
    ask_and_leave(sim)
    start()
    sim.run_for(3)
    assert "s4" in holders(sim)
    for _ in range(4):
        sim.faults.inject("power_cut")()
        sim.run_for(14)
    assert holders(sim) == []


def backed_up_with_a_reply():
    sim = running(QUIET, retention_s=15)
    ask_and_leave(sim)
    sim.run_for(3)
    return sim, backups(sim)


def test_a_record_that_was_rebuilt_still_keeps_an_erased_reply_from_returning_on_old_disks():
    sim, folders = backed_up_with_a_reply()
    erase(sim)
    sim.run_for(25)
    sim.store.restore({})
    sim.faults.inject("power_cut")()
    sim.run_for(2)
    sim.faults.go_on_without()
    sim.run_until(sim.whole, 8, "the record to be rebuilt")
    restart_from(sim, folders)
    assert not resumable(sim)


def test_a_reply_that_returns_because_every_disk_is_old_expires_within_its_retention():
    sim, folders = backed_up_with_a_reply()
    sim.run_for(25)
    restart_from(sim, folders)
    assert holders(sim)
    sim.run_for(17)
    assert holders(sim) == []


def found_again(sim):
    sim.store.restore({})
    restart_from(sim, [{} for _ in sim.machines])


@pytest.mark.parametrize("returning", ["s0", "s2"])
@pytest.mark.parametrize("stopped", [False, True])
@pytest.mark.parametrize(("first_s", "second_s"), [(12, 70), (70, 0), (70, 12)])
def test_a_disk_of_another_founding_takes_nothing_from_a_replys_retention(first_s, second_s, stopped, returning):
    sim = running(QUIET, retention_s=30, for_s=first_s)
    old = sim.machines[returning].folder.copy()
    found_again(sim)
    sim.run_for(second_s)
    ask_and_leave(sim)
    sim.run_for(16)
    others = [sim.faults.kill(each) for name, each in sim.machines.items() if stopped and name != returning]
    for start in [sim.faults.restore(sim.machines[returning], old), *others]:
        start()
    sim.run_for(13)
    assert len(holders(sim)) == 3
    sim.run_for(9)
    assert holders(sim) == []


@pytest.mark.parametrize("current", range(3))
def test_stale_copies_from_two_lines_bring_nothing_back_beside_one_current_disk(current):
    sim, folders = running(QUIET, retention_s=15), []
    for _ in range(2):
        ask_and_leave(sim)
        folders.append(backups(sim)[0])
        restart_from(sim, backups(sim))
    sim.run_for(20)
    folders.insert(current, backups(sim)[current])
    sim.faults.cut_from_records(sim.machines[f"s{current}"])  # so a stale disk leads
    sim.machines[f"s{current}"].folder.sync_s = 0.1  # and the other answers it first
    restart_from(sim, folders)
    assert not resumable(sim)


def test_a_copy_of_a_line_that_nobody_knows_is_not_served_once_the_retention_has_passed():
    sim, folders = backed_up_with_a_reply()
    found_again(sim)
    restart_from(sim, backups(sim))  # so the old disk's epoch deposes nobody
    sim.run_for(20)
    start, probe = sim.faults.restore(sim.machines["s2"], folders[2]), Probe(sim)
    sim.run_for(2)
    sim.machines["s1"].folder.sync_s = 0.2
    start()
    table = sim.primary().node.copies[0].table
    sim.run_until(lambda: table.get(wire.session_id("probe", SHORT)), 3, "the copy to be merged", step_s=0.001)
    probe.resume(SHORT, 0)
    assert probe.wait_for(wire.Error).code == "unknown_session"
    sim.run_for(3)
    assert holders(sim) == []


def test_a_primary_whose_line_was_closed_elsewhere_keeps_every_session():
    sim = running(3, retention_s=30)
    ask_and_leave(sim)
    sim.run_for(20)
    table, odd = sim.primary().node.copies[0].table, sim.machines["s2"]
    closed = table.line
    sim.faults.kill(odd)()
    sim.run_until(lambda: odd.process.alive, 2, "its start", step_s=0.0001)
    odd.node.copies[0].table.meet({closed: (0, lines.CLOSED)})
    sim.run_for(3)
    assert table.marks[closed] == lines.CLOSED and len(holders(sim)) == 3
    sim.faults.inject("power_cut")()
    sim.run_for(3)
    assert resumable(sim)
    sim.conclude(waits_from_s=sim.now_s)


def test_no_write_holds_every_session_of_a_line_that_was_closed_elsewhere(monkeypatch):
    sim = running(QUIET, retention_s=30)
    primary = sim.primary().node.cells[0].replica.role
    for rider in range(riders := CHUNK_SESSIONS + 1):
        primary.table.open(rider.to_bytes(12), Head(str(rider), SHORT)).touched = primary.table.clock
    sizes, write = [], Primary.write
    monkeypatch.setattr(Primary, "write", lambda self, *args: sizes.append(len(args[0])) or write(self, *args))
    sim.call(sim.primary(), lambda: primary.ageing.meet({primary.table.line: (0, lines.CLOSED)}, {}))
    assert max(sizes) < riders <= sum(sizes)


@pytest.mark.parametrize("speaks", [False, True])
def test_the_finished_replies_of_a_crowd_that_has_gone_expire_whether_or_not_another_phone_speaks(speaks):
    sim = running(QUIET, retention_s=15)
    crowd = [Probe(sim, name=f"rider{n}") for n in range(8)]
    sessions = [each.ask(SHORT) for each in crowd]
    for each in crowd:
        each.finish()
    for each in crowd:
        each.link.close()
    sim.run_for(7.5)
    if speaks:
        Probe(sim).send(wire.Alive())
    sim.run_for(20)
    assert not any(map(sim.primary().node.copies[0].table.get, sessions))
