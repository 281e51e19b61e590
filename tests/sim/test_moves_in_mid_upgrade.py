"""A server of the last release moves no line, so it must never lead with the new clock and the old seconds."""

import pytest
from msgspec.structs import astuple, replace
from sim.test_expiry_by_line import QUIET, RETENTION_S, SHORT, ask_and_leave, backups, erase, from_old_disks, resumable
from sim.test_unnamed_lines import unnamed, unnamed_records
from simulated import running

from draftcell.cell.node import Node
from draftcell.protocol import peer
from draftcell.protocol.phone import session_id
from draftcell.replication.marks import Marks
from draftcell.replication.primary import Primary
from draftcell.replication.standby import Standby
from draftcell.replication.streams import Streams
from draftcell.sessions import lines
from draftcell.sessions.table import Table

RAN_ON_S = 200  # the returning copy's clock


class Nameless(Table):
    lines = property(lambda table: {}, lambda table, lines: None)


def on_the_last_release(monkeypatch, *old):
    """Those servers neither keep nor tell any line, and follow every primary."""
    send, hold, receive, apply = Node._send, Node._hold, Standby.receive, Marks.apply

    def nameless(node, settings):
        if node.me.name in old:
            node.copies[settings.id].table.__class__ = Nameless
        return hold(node, settings)

    def stripped(node, name, message):
        if (node.me.name in old or name in old) and hasattr(message, "lines"):
            message = replace(message, lines=None)
        elif node.me.name in old and isinstance(message, peer.Join):
            message = peer.Join(*astuple(message)[:5])
        send(node, name, message)

    def trusting(standby, sender, message):
        if standby._context.me.name in old and isinstance(message, peer.Compare):
            standby._copy.table.clock = max(standby._copy.table.clock, message.clock)
            message = replace(message, lines={}, serving=False)
        receive(standby, sender, message)

    def unmoved(marks, copy):
        apply(replace(marks, lines={}) if isinstance(copy.table, Nameless) else marks, copy)

    monkeypatch.setattr(Marks, "apply", unmoved)
    monkeypatch.setattr(Node, "_hold", nameless)
    monkeypatch.setattr(Node, "_send", stripped)
    monkeypatch.setattr(Standby, "receive", trusting)
    monkeypatch.setattr(lines, "begin", lambda *args, begin=lines.begin: begin(*args[:3], mixed=True))


def empty_and_stop(sim, name):
    """The last server that runs. Returns what starts it again."""
    copy = sim.machines[name].node.copies[0]
    erasures = copy.table.erasures
    copy.discard()
    copy.erase(erasures)  # as the first step of a catch-up does
    copy.save([])
    sim.run_for(0.2)
    start = sim.faults.kill(sim.machines[name])
    sim.run_for(RAN_ON_S)  # a line that is moved twice takes the clock past the time served, though not past this
    return start


def table_of(sim, name):
    return sim.machines[name].node.copies[0].table


def has_the_reply(sim, name):
    return table_of(sim, name).get(session_id("probe", SHORT)) is not None


def missing_the_move(monkeypatch, erased=False):
    """s1 runs the last release, and is paused while s0 moves its line. Returns what wakes it."""
    on_the_last_release(monkeypatch, "s1")
    sim, start_newer = from_old_disks()
    if erased:
        erase(sim)
    ask_and_leave(sim)
    sim.run_for(3)
    wake = sim.faults.inject("pause", sim.machines["s1"])
    sim.run_for(3)
    start_newer()
    sim.run_until(lambda: table_of(sim, "s0").clock > RAN_ON_S, 5, "the move", step_s=0.0002)
    return sim, wake


@pytest.mark.parametrize("erased", [False, True])
def test_a_standby_that_missed_a_move_is_unlisted_before_it_is_given_the_clock(monkeypatch, erased):
    sim, wake = missing_the_move(monkeypatch, erased)
    wake()
    sim.run_until(lambda: table_of(sim, "s1").clock > RAN_ON_S, 5, "it to take the clock", step_s=0.0002)
    assert "s1" not in sim.record(0).names
    sim.run_until(sim.whole, 5, "it to be listed again")
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(5)
    assert resumable(sim)


@pytest.mark.parametrize("erased", [False, True])
def test_a_copy_that_ran_on_does_not_follow_a_primary_that_cannot_move_its_line(monkeypatch, erased):
    sim, wake = missing_the_move(monkeypatch, erased)
    start = sim.faults.inject("kill", sim.machines["s0"])
    wake()
    sim.run_for(12)
    assert sim.primary().name == "s1"
    assert has_the_reply(sim, "s1")
    start()
    sim.run_until(sim.whole, 10, "all three to serve")
    assert resumable(sim)


def test_the_record_takes_no_erasure_that_moved_while_it_lists_a_standby_that_missed_the_move(monkeypatch):
    """That standby would set its clock by the erasure as it took over."""
    on_the_last_release(monkeypatch, "s1")
    sim, start_newer = from_old_disks()
    erase(sim)
    ask_and_leave(sim)
    carry, rejoins = Primary.carry, []

    def unheard(primary, *args):
        rejoins.append(sim.faults.cut([("s0", "s1"), ("s0", "s2")]))
        carry(primary, *args)

    monkeypatch.setattr(Primary, "carry", unheard)
    start_newer()
    sim.run_until(lambda: rejoins, 5, "the move")
    sim.run_for(0.2)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(8)
    assert sim.primary().name == "s1"
    assert has_the_reply(sim, "s1")


def test_a_new_primary_merges_a_listed_standby_of_the_last_release_before_it_moves(monkeypatch):
    on_the_last_release(monkeypatch, "s2")
    sim, start_newer = from_old_disks(servers=4)
    ask_and_leave(sim)
    sim.run_for(3)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_until(lambda: sim.primary().name == "s1", 5, "a takeover", step_s=0.0002)
    wake = sim.faults.inject("pause", sim.machines["s2"])
    start_newer()
    sim.run_for(3)
    wake()
    sim.run_until(lambda: table_of(sim, "s2").clock > RAN_ON_S, 5, "it to take the clock", step_s=0.0002)
    table = table_of(sim, "s2")
    assert "s2" not in sim.record(0).names or table.get(session_id("probe", SHORT)).touched > RAN_ON_S
    sim.run_for(5)
    assert resumable(sim)


@pytest.mark.parametrize("stopped", [False, True])
def test_a_line_moves_past_a_returning_copy_of_the_last_release(monkeypatch, stopped):
    on_the_last_release(monkeypatch, "s2")
    sim, start_newer = from_old_disks()
    ask_and_leave(sim)
    if stopped:
        sim.faults.inject("power_cut")()
    start_newer()
    sim.run_for(8)
    assert [resumable(sim, name=name) for name in ("probe", "lately", "long ago")] == [True, True, False]


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("old", [[], ["s1"], ["s2"]])
def test_a_line_that_the_last_release_began_catches_up_with_a_copy_that_ran_on(monkeypatch, old, failover):
    """The recovery names no line, as if that release had made it."""
    on_the_last_release(monkeypatch, *old)
    begin = lines.begin
    monkeypatch.setattr(lines, "begin", lambda table, *args: None if table.clock else begin(table, *args))
    sim, start_newer = from_old_disks()
    for name in ("kept", "left to expire"):
        ask_and_leave(sim, name=name)
    sim.run_for(60)
    start_newer()
    sim.run_until(lambda: table_of(sim, "s1").clock >= RAN_ON_S, 5, "it to take the clock", step_s=0.0002)
    if failover:
        sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(8)
    assert [resumable(sim, name=name) for name in ("kept", "lately")] == [True, True]
    sim.run_for(35)
    assert not resumable(sim, name="left to expire")
    sim.run_for(RETENTION_S + 10)
    assert not resumable(sim, name="long ago")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no folder of the last release says where a line began")
def test_a_line_that_only_the_last_release_has_held_moves_past_a_copy_that_ran_on():
    sim, start_newer = from_old_disks()
    ask_and_leave(sim)
    sim.run_for(3)
    folders = [unnamed(folder) for folder in backups(sim)[:-1]]
    sim.store.restore(unnamed_records(sim))
    for machine, folder in zip(sim.machines.values(), folders, strict=False):
        sim.faults.restore(machine, folder)()
    sim.watch.give_up()
    start_newer()
    sim.run_for(8)
    assert resumable(sim)


def test_a_reserve_that_ran_on_vouches_for_no_standby_that_the_next_primary_gave_half_a_move(monkeypatch):
    on_the_last_release(monkeypatch, "s2")
    sim, start_newer = from_old_disks(servers=4)
    ask_and_leave(sim)
    meet, carry = Streams._meet, Primary.carry

    def once_it_is_named(streams, follower, theirs, now):
        if follower.name != "s3" or sim.record(0).reserve == follower.member:
            return meet(streams, follower, theirs, now)
        return follower.restart(now)

    monkeypatch.setattr(Streams, "_meet", once_it_is_named)
    monkeypatch.setattr(Primary, "carry", lambda *args: sim.faults.cut([("s0", "s2")]) and carry(*args))
    start_newer()
    starts = []
    for lost, heir in (("s0", "s1"), ("s1", "s2")):
        sim.run_until(lambda heir=heir: table_of(sim, heir).clock > RAN_ON_S, 5, "it to take the clock", step_s=0.0002)
        starts.append(sim.faults.inject("kill", sim.machines[lost]))
    sim.run_for(8)
    assert sim.primary().name == "s2"
    assert has_the_reply(sim, "s2")
    monkeypatch.setattr(Streams, "_meet", meet)
    for start in [*starts, sim.faults.inject("kill", sim.machines["s2"])]:
        start()
    sim.run_for(5)
    assert resumable(sim)


def test_an_emptied_copy_of_the_last_release_moves_no_line_that_it_followed(monkeypatch):
    on_the_last_release(monkeypatch, "s2")
    sim, start_newer = from_old_disks()
    start_newer()
    sim.run_for(40)
    erase(sim)
    sim.run_for(4)
    ask_and_leave(sim)
    meet, met, clock = Streams._meet, [], table_of(sim, "s1").clock

    def emptied_first(streams, follower, theirs, now):
        if follower.name == "s2":
            met.append(streams._primary)
            return meet(streams, follower, replace(theirs, whole=False, in_step_epoch=0), now)
        return meet(streams, follower, theirs, now) if streams._primary in met else follower.restart(now)

    monkeypatch.setattr(Streams, "_meet", emptied_first)
    starts = [sim.faults.wipe(sim.machines["s0"]), *(sim.faults.kill(sim.machines[name]) for name in ("s1", "s2"))]
    for name in ("s1", "s2"):
        sim.faults.inject("cut_from_records", sim.machines[name])  # so that the blank disk leads
    for start in starts:
        start()
    sim.run_for(8)
    assert met and table_of(sim, "s0").clock < clock + 15
    assert resumable(sim)


@pytest.mark.parametrize("returns_after_s", [0, 3])
def test_an_emptied_copy_of_the_last_release_that_ran_on_ages_no_earlier_line(monkeypatch, returns_after_s):
    on_the_last_release(monkeypatch, "s2")
    sim, start_newer = from_old_disks()
    ask_and_leave(sim)
    sim.run_for(3)
    meet = Streams._meet

    def emptied(streams, follower, theirs, now):
        forgot = follower.name == "s2" and theirs.clock >= RAN_ON_S > streams._table.clock
        return meet(streams, follower, replace(theirs, whole=False, in_step_epoch=0) if forgot else theirs, now)

    monkeypatch.setattr(Streams, "_meet", emptied)
    starts = [sim.faults.kill(sim.machines[name]) for name in ("s0", "s1")]
    sim.run_for(20)
    for start in starts:
        start()
    if returns_after_s:
        sim.run_for(1)
        sim.faults.go_on_without("s2")
        sim.run_for(returns_after_s)
    start_newer()
    sim.run_for(8)
    assert table_of(sim, "s0").clock > RAN_ON_S
    assert resumable(sim)


def after_a_copy_was_given_up(monkeypatch, in_the_census, upgraded):
    """s1 has the only copy of a line. s2 followed it, and no longer says so. Also returns how far the clock went on."""
    on_the_last_release(monkeypatch, "s2", *([] if upgraded else ["s1"]))
    sim, start_newer = from_old_disks(servers=4)
    start_newer()
    sim.run_for(100)
    erase(sim)
    sim.run_for(4)
    ask_and_leave(sim)
    sim.run_for(40)
    clock, start_whole = table_of(sim, "s1").clock, sim.faults.kill(sim.machines["s1"])
    starts = [sim.faults.wipe(sim.machines[name]) for name in ("s0", "s3")]
    start_emptied = empty_and_stop(sim, "s2")
    for start in starts:
        start()
    if in_the_census:
        start_emptied()
    sim.run_for(20)
    sim.watch.give_up()  # the operator gives up the only copy
    sim.faults.go_on_without("s1", *([] if in_the_census else ["s2"]))
    sim.run_until(sim.serving, 5, "the blank disks to serve")
    ask_and_leave(sim, name="since")
    for start in [start_whole] if in_the_census else [start_emptied, start_whole]:
        start()
        sim.run_for(3)
    return sim, table_of(sim, "s0").clock - clock


@pytest.mark.parametrize("in_the_census", [False, True])
@pytest.mark.parametrize("upgraded", [False, True])
def test_an_emptied_copy_of_the_last_release_ages_no_reply_of_a_copy_that_was_given_up(
    monkeypatch, in_the_census, upgraded
):
    sim, went_on_s = after_a_copy_was_given_up(monkeypatch, in_the_census, upgraded)
    assert upgraded or went_on_s < 15
    assert resumable(sim)
    assert resumable(sim, name="since")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upgraded copy repeats the move on its later clock")
def test_a_line_that_moved_for_an_emptied_copy_takes_the_clock_no_further(monkeypatch):
    assert after_a_copy_was_given_up(monkeypatch, in_the_census=False, upgraded=True)[1] < 15


def after_an_emptied_copy_ran_on(monkeypatch, erased_by):
    """s2 and s3 ran on, and s2 was emptied. s0 and s1 serve two lines from old disks. Returns what starts s3."""
    on_the_last_release(monkeypatch, "s2")
    sim = running(QUIET, servers=4, retention_s=RETENTION_S)
    folders = backups(sim)[:2]
    sim.run_for(RAN_ON_S)
    ask_and_leave(sim, name="erased")
    records = dict(sim.store.values)
    if erased_by == "the copies that ran on":
        erase(sim)
        sim.store.restore(records)
    start_whole = sim.faults.kill(sim.machines["s3"])
    starts = [sim.faults.restore(sim.machines[name], each) for name, each in zip(("s0", "s1"), folders, strict=True)]
    start_emptied = empty_and_stop(sim, "s2")
    for line in range(2):
        for start in starts:
            start()
        sim.run_for(1)
        sim.watch.give_up()
        sim.faults.go_on_without("s2", "s3")
        sim.run_until(sim.serving, 10, "the old disks to serve")
        if not line:
            if erased_by == "the first line":
                erase(sim, "erased")
            ask_and_leave(sim)
            sim.run_for(30)
            starts = [sim.faults.kill(sim.machines[name]) for name in ("s0", "s1")]
    start_emptied()
    sim.run_until(lambda: table_of(sim, "s0").clock > RAN_ON_S, 5, "the move")
    sim.run_for(3)
    return sim, start_whole


def test_the_erasures_of_an_emptied_copy_of_the_last_release_take_no_later_reply(monkeypatch):
    sim, _ = after_an_emptied_copy_ran_on(monkeypatch, erased_by="the copies that ran on")
    assert resumable(sim)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="where the order of lines is unknown, erasures stay")
def test_an_erasure_reaches_a_copy_that_ran_on_after_an_emptied_one_has_returned(monkeypatch):
    sim, start_whole = after_an_emptied_copy_ran_on(monkeypatch, erased_by="the first line")
    start_whole()
    sim.run_for(8)
    if not resumable(sim):
        pytest.fail("a reply was lost")
    assert not resumable(sim, name="erased")
