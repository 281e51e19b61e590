"""A cell that is put back into the fleet file has each session whole, or not at all."""

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import ask_and_leave, backups, holders, resumable
from simulated import Probe, running

from draftcell.protocol import phone as wire
from draftcell.replication.primary import Primary
from draftcell.server.keeping_up import KeepingUp
from draftcell.server.later import EditionProgress
from draftcell.sessions.lines import line_of

LONG = wire.Request("All the stops, please", seed=5, max_tokens=900)


def without_the_cell(fleet):
    return replace(fleet, cells=fleet.cells[1:])


def shown_without(sim, name):
    """That server is paused in mid-reply, and the reply goes on. Returns what wakes it."""
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    wake = sim.faults.inject("pause", sim.machines[name])
    sim.run_for(3)
    probe.link.close()
    return wake


@pytest.mark.parametrize("away", ["s0", "s2"])
@pytest.mark.parametrize("then", ["", "restart", "wipe"])
def test_the_short_copy_of_a_server_that_was_away_expires_with_the_others(away, then):
    sim = running(1, 1, retention_s=15)
    fleet, wake = sim.fleet, shown_without(sim, away)
    sim.reload(without_the_cell(fleet))
    sim.run_for(20)
    assert holders(sim, LONG) == [away]
    if then:
        sim.faults.inject("power_cut" if then == "restart" else then, sim.machines["s1"])()
    sim.reload(fleet)
    wake()
    sim.run_until(sim.whole, 8, "the cell to be served with no doubt")
    probe = Probe(sim)
    probe.resume(LONG, 0)
    sim.run_for(3)
    assert [error.code for error in probe.all(wire.Error)] == ["unknown_session"]
    assert holders(sim, LONG) == []


def test_one_wrong_fleet_file_drops_no_copy_of_a_stopped_cell():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    starts = [sim.faults.inject("wipe", sim.machines[name]) for name in ("s0", "s1")]
    odd = sim.machines["s2"]
    odd.node.reload(without_the_cell(sim.fleet))
    sim.run_for(25)
    for start in starts:
        start()
    odd.node.reload(sim.fleet)
    sim.run_until(sim.serving, 8, "the cell to be served")
    assert resumable(sim)


@pytest.mark.parametrize("told", [["s1", "s2"], ["s2"]])
def test_servers_that_have_missed_a_longer_retention_drop_no_copy_early(told):
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    sim.reload(without_the_cell(sim.fleet))
    for name in told:
        sim.machines[name].node.reload(replace(sim.fleet, retention_s=25))
    sim.run_for(20)
    assert holders(sim) == ["s0", "s1", "s2"]
    sim.run_for(10)
    assert holders(sim) == []


def test_nor_do_they_if_only_a_server_with_no_copy_has_the_longer_retention():
    sim = running(1, 1, servers=5, retention_s=15)
    ask_and_leave(sim)
    sim.reload(without_the_cell(sim.fleet))
    sim.machines["s4"].node.reload(replace(sim.fleet, retention_s=25))
    sim.run_for(20)
    assert holders(sim) == ["s0", "s1", "s2", "s3"]
    sim.run_for(10)
    assert holders(sim) == []


def test_a_dropped_copy_expires_nothing_once_others_have_served_on():
    sim = running(1, 1, servers=5, retention_s=15)
    fleet, dropping = sim.fleet, sim.machines["s2"]
    wakes = [sim.faults.inject("pause", sim.machines[name]) for name in ("s0", "s1")]
    sim.reload(without_the_cell(fleet))
    sim.run_for(1)
    dropping.node.copies[0].discard(removed=True)
    sim.run_for(1)
    start = sim.faults.kill(dropping)
    sim.reload(fleet)
    for wake in wakes:
        wake()
    sim.run_until(sim.serving, 8, "the cell to be served")
    ask_and_leave(sim)
    for each in [start, *(sim.faults.kill(each) for each in sim.machines.values() if each.process.alive)]:
        each()
    sim.run_for(1)
    sim.run_until(sim.serving, 8, "a recovery")
    assert resumable(sim)


def asleep_through_a_removal(*sleepers, **keys):
    """They are paused, and never see the fleet file that lacks the cell. Returns what wakes them, and the folders."""
    sim = running(1, 1, retention_s=15, **keys)
    ask_and_leave(sim)
    wakes = [sim.faults.inject("pause", sim.machines[name]) for name in sleepers]
    awake = [machine.node for name, machine in sim.machines.items() if name not in sleepers]
    for node in awake:
        node.reload(without_the_cell(sim.fleet))
    sim.run_for(20)
    assert holders(sim) == list(sleepers)
    folders = backups(sim)
    for node in awake:
        node.reload(sim.fleet)
    return sim, wakes, folders


@pytest.mark.parametrize("keys", [{}, {"servers": 5}, {"standbys": 1}], ids=str)
@pytest.mark.parametrize("restarts", [False, True])
def test_a_primary_that_slept_through_a_removal_serves_nothing_again(keys, restarts):
    sim, [wake], _ = asleep_through_a_removal("s0", **keys)
    if restarts:
        sim.faults.inject("kill", sim.machines["s0"])()
    else:
        wake()
    sim.run_for(5)
    assert not resumable(sim)
    assert holders(sim) == []


@pytest.mark.parametrize("sleepers", [["s0"], ["s0", "s1"]], ids=str)
def test_the_notes_of_a_removal_that_return_on_old_disks_expire_nothing_that_was_served_since(sleepers):
    sim, wakes, folders = asleep_through_a_removal(*sleepers, servers=3 + 2 * (len(sleepers) - 1))
    for wake in wakes:
        wake()
    sim.run_for(5)
    sim.run_until(sim.whole, 5, "the cell to be whole")
    ask_and_leave(sim, name="since")
    sim.faults.inject("kill", sim.machines["s0"])()
    for machine, folder in list(zip(sim.machines.values(), folders, strict=True))[1:]:
        sim.faults.restore(machine, folder)()
    sim.watch.give_up()  # in the other cell
    sim.run_for(5)
    assert resumable(sim, name="since")


def test_two_that_slept_and_served_on_lose_nothing_to_the_note_of_a_third():
    sim, wakes, _ = asleep_through_a_removal("s0", "s1", servers=7)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in ("s2", "s3")]
    for wake in wakes:
        wake()
    sim.run_for(3)
    ask_and_leave(sim, name="since")
    for start in starts:
        start()
    sim.run_for(5)
    assert resumable(sim, name="since")


def test_two_that_slept_through_a_removal_keep_the_text_for_one_retention_at_most():
    sim, wakes, _ = asleep_through_a_removal("s0", "s1", servers=7)
    for name in ("s2", "s3"):
        sim.faults.inject("kill", sim.machines[name])
    for wake in wakes:
        wake()
    sim.run_for(18)
    assert holders(sim) == []


@pytest.mark.parametrize(("servers", "kept_s"), [(3, 5), (2, 19)])
def test_a_primary_with_one_standby_that_reads_both_fleet_files_as_it_wakes_drops_the_text(servers, kept_s):
    """With no reserve a takeover takes no census, so the removal looks like a pause."""
    sim = running(1, 1, retention_s=15, standbys=1, servers=servers)
    fleet = sim.fleet
    ask_and_leave(sim)
    wake = sim.faults.inject("pause", sim.machines["s0"])
    sim.reload(without_the_cell(fleet))
    sim.run_for(20)
    sim.reload(fleet)
    wake()
    sim.run_for(kept_s)
    assert not resumable(sim)


def power_cut(sim):
    """Of the servers that are running."""
    for start in [sim.faults.kill(each) for each in sim.machines.values() if each.process.alive]:
        start()
    sim.run_for(1)
    sim.run_until(sim.serving, 8, "a recovery")


def answer_to(sim, request, vouch=False):
    """The code of the error, or else whether it is served. Only with a vouch may it be new."""
    probe = Probe(sim, name="since" if request != LONG else "probe")
    if vouch:
        probe.send(wire.Ask(1, request, vouch=probe.wait_for(wire.Status).doubt))
    else:
        probe.resume(request, 0)
    sim.run_for(1)
    probe.link.close()
    return next((error.code for error in probe.all(wire.Error)), bool(probe.all(wire.Admit)))


@pytest.mark.parametrize("meanwhile", ["", "a takeover", "a recovery", "a recovery with it"])
def test_a_short_copy_expires_when_the_only_note_returns_to_a_cell_in_doubt(meanwhile):
    sim, since = running(1, 1, servers=4, retention_s=15), replace(LONG, seed=6)
    fleet, wake = sim.fleet, shown_without(sim, "s2")
    sim.reload(without_the_cell(fleet))
    sim.run_for(20)
    start = sim.faults.kill(sim.machines["s0"])
    for name in ("s1", "s3"):
        sim.faults.inject("wipe", sim.machines[name])()
    sim.reload(fleet)
    wake()
    sim.run_until(sim.serving, 8, "the cell to be served in doubt")
    assert (answer_to(sim, LONG), answer_to(sim, since, vouch=True)) == (False, True)
    if meanwhile == "a takeover":
        restart = sim.faults.kill(sim.primary())
        sim.run_for(1)
        restart()
    elif meanwhile == "a recovery":
        power_cut(sim)
    start()
    if meanwhile == "a recovery with it":
        power_cut(sim)
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 4, "the doubt to end")
    assert (answer_to(sim, LONG), answer_to(sim, since)) == ("unknown_session", True)


def test_a_note_that_returns_to_a_cell_in_doubt_expires_nothing_that_was_served_after_it():
    sim, wakes, _ = asleep_through_a_removal("s0", "s1", servers=7)
    start = sim.faults.kill(sim.machines["s2"])
    sim.faults.inject("wipe", sim.machines["s3"])()
    line = sim.machines["s0"].node.copies[0].table.line
    for wake in wakes:
        wake()
    sim.run_for(3)
    ask_and_leave(sim, name="since")
    assert sim.primary().node.copies[0].table.line == line
    power_cut(sim)
    assert sim.record(0).unmerged == ("s2",)
    start()
    sim.run_until(lambda: not sim.record(0).unmerged, 4, "the doubt to end")
    assert resumable(sim, name="since")


def test_notes_expire_nothing_that_only_the_missing_server_has_served_since():
    sim, wakes, _ = asleep_through_a_removal("s0", "s1", servers=7)
    starts = [sim.faults.kill(sim.machines[name]) for name in ("s2", "s3")]
    for wake in wakes:
        wake()
    ask_and_leave(sim, name="since")
    missing = sim.faults.kill(sim.machines["s0"])
    for start in (sim.faults.inject("wipe", sim.machines["s1"]), *starts):
        start()
    sim.run_until(sim.serving, 8, "the cell to be served in doubt")
    missing()
    sim.run_until(lambda: not sim.record(0).unmerged, 4, "the doubt to end")
    assert resumable(sim, name="since")


@pytest.mark.parametrize(("missing", "then"), [("s2", "returns"), ("s2", "restarts"), ("s0", "returns"), ("s0", "")])
def test_a_short_copy_expires_once_the_missing_server_has_no_better_or_is_given_up(missing, then):
    sim = running(1, 1, servers=4, retention_s=15)
    fleet, wake = sim.fleet, shown_without(sim, "s2")
    sim.reload(without_the_cell(fleet))
    sim.run_for(20)
    start = sim.faults.kill(sim.machines[missing])
    sim.faults.inject("wipe", sim.machines["s1"])()
    sim.reload(fleet)
    wake()
    sim.run_until(sim.serving, 8, "the cell to be served in doubt")
    power_cut(sim)
    assert answer_to(sim, LONG) is False and "s2" in holders(sim, LONG)
    start() if then else sim.faults.go_on_without(missing)
    if then == "restarts":
        power_cut(sim)
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 4, "the doubt to end")
    assert answer_to(sim, LONG) == "unknown_session"


def put_back_without_its_note(two_lines=False):
    """s2 slept with a short copy, and s1 may have one from an earlier line. Returns what starts s0, with the note."""
    sim, old = running(1, 1, servers=4, retention_s=15), {}
    if two_lines:
        (probe := Probe(sim)).ask(LONG)
        sim.run_for(0.5)
        probe.link.close()
        old = sim.machines["s1"].folder.copy()
        power_cut(sim)
        sim.run_until(sim.whole, 5, "the cell to be whole")
    fleet, wake = sim.fleet, shown_without(sim, "s2")
    sim.reload(without_the_cell(fleet))
    sim.run_for(20)
    start = sim.faults.kill(sim.machines["s0"])
    sim.faults.restore(sim.machines["s1"], old)()
    sim.faults.inject("wipe", sim.machines["s3"])()
    sim.watch.give_up()  # in the other cell
    sim.reload(fleet)
    wake()
    return sim, start


def assert_gone_after_the_doubt(sim):
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 4, "the doubt to end")
    assert answer_to(sim, LONG) == "unknown_session"
    assert holders(sim, LONG) == []


@pytest.mark.parametrize("power_fails", [False, True])
@pytest.mark.parametrize("kept_by", ["a request", "a request for longer than the retention", "two lines"])
def test_a_short_copy_that_took_a_new_stamp_in_the_doubt_does_not_outlast_it(kept_by, power_fails):
    (sim, start), since = put_back_without_its_note(kept_by == "two lines"), replace(LONG, prompt="And now?")
    sim.run_until(sim.serving, 8, "the cell to be served in doubt")
    for _ in range({"a request": 1, "two lines": 0}.get(kept_by, 20)):
        for position in (1, 899):  # the second keeps the line's age from clearing it
            Probe(sim).resume(LONG, position)
            sim.run_for(0.5)
    assert answer_to(sim, since, vouch=True) is True
    assert "s2" in holders(sim, LONG)
    start()
    if power_fails:
        power_cut(sim)
    assert_gone_after_the_doubt(sim)
    assert answer_to(sim, since) is True


def has_a_new_stamp(table):
    """Two lines' stamps meet in the present line, or in a joint one if both have aged (`lines.joint`)."""
    return any(line_of(stamp) in {table.line, *table.joint_lines} for stamp in table.stamps())


MOMENTS = {
    "two copies have met": lambda primary: has_a_new_stamp(primary.table),
    "its census is over": lambda primary: primary.doubt.found,
    "it is in step": lambda primary: primary._copy.in_step_epoch == primary.epoch,
    "it has met the note": lambda primary: primary.doubt.found and primary.doubt.found.short,
}


@pytest.mark.parametrize(
    ("moment", "two_lines"), [(moment, True) for moment in MOMENTS] + [("its census is over", False)]
)
def test_a_short_copy_does_not_outlast_a_doubt_whose_primary_dies(moment, two_lines):
    sim, start = put_back_without_its_note(two_lines)
    if late := moment == "it has met the note":
        sim.run_until(sim.serving, 8, "the cell to be served in doubt")
        start()

    def leader():
        roles = ((each, each.node.cells[0].replica.role) for each in sim.machines.values() if each.process.alive)
        return next((each for each, role in roles if isinstance(role, Primary) and MOMENTS[moment](role)), None)

    sim.run_until(leader, 8, moment, step_s=0.0001)
    heal = sim.faults.cut_from_records(leader())
    sim.run_for(0.1)
    heal()
    power_cut(sim)
    late or start()
    assert_gone_after_the_doubt(sim)


def test_a_longer_retention_that_comes_just_as_the_doubt_ends_lets_no_short_copy_be_served():
    sim, start = put_back_without_its_note(two_lines=True)
    sim.run_until(sim.serving, 8, "the cell to be served in doubt")
    sim.run_for(1)
    probe, (leader, *standbys) = Probe(sim), sim.members()
    start()
    sim.run_until(lambda: not leader.node.cells[0].replica.role.doubt.missing, 5, "the doubt to end", step_s=0.0001)
    wakes = list(map(sim.faults.pause, standbys))
    leader.node.reload(replace(sim.fleet, retention_s=900))
    sim.run_for(0.15)
    probe.resume(LONG, 0)
    for wake in wakes:
        wake()
    assert isinstance(probe.wait_for(wire.Admit | wire.Error), wire.Error)
    assert_gone_after_the_doubt(sim)


def test_restarts_do_not_put_off_the_end_of_a_removed_cell():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    sim.reload(without_the_cell(sim.fleet))
    for _ in range(3):
        assert holders(sim)
        sim.run_for(7)
        sim.faults.inject("power_cut")()
    assert holders(sim) == []


@pytest.mark.parametrize("missed", [False, True])
def test_the_count_starts_again_if_the_cell_was_put_back_or_may_have_been(missed):
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    whole = sim.fleet
    sim.reload(replace(without_the_cell(whole), edition="1-a"))
    sim.run_for(12)
    if not missed:
        sim.reload(replace(whole, edition="2-b"))
        sim.run_for(1)
    start = sim.faults.inject("power_cut")
    sim.fleet = replace(without_the_cell(whole), edition="3-c" if missed else "2-c")
    start()
    sim.run_for(12)
    sim.reload(replace(whole, edition="4-d"))
    sim.run_until(sim.serving, 8, "the cell to be served")
    assert resumable(sim)


def test_no_time_counts_while_a_later_edition_may_have_put_the_cell_back():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    sim.reload(without_the_cell(sim.fleet))
    for obeyed, kept in (1, 3), (0, 0):
        for machine in sim.machines.values():
            KeepingUp(machine.node, None)._progress = EditionProgress(obeyed, stuck=True)
            machine.node.editions.on_news()
        sim.run_for(20)
        assert len(holders(sim)) == kept


def test_a_rider_who_moved_waits_for_a_removed_cell_by_seconds_of_service():
    sim = running(1, 1, retention_s=15)
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(1)
    sim.reload(without_the_cell(sim.fleet))
    probe = Probe(sim, cell=1)
    for _ in range(3):
        probe.resume(LONG, 1, from_cell=0)
        sim.run_for(2)
        sim.faults.inject("clock_jump", sim.primary(1))
    assert probe.all(wire.Wait) and not probe.all(wire.Error)
