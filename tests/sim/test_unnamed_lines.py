"""Copies and records of the last release name no lines, and their epochs and seconds may come again."""

import json
from math import inf

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, SHORT, ask_and_leave, backups, erase, from_old_disks, restart_from, resumable
from simulated import running

from draftcell.protocol.peer import Holdings, Join, encode
from draftcell.protocol.phone import session_id
from draftcell.replication.inheritance import Inheritance
from draftcell.replication.log_format import entries
from draftcell.replication.standby import Standby
from draftcell.sessions import lines


def unnamed(folder):
    for held in folder.values():
        held.logs = [[encode(replace(entries.decode(entry), lines=None)) for entry in log] for log in held.logs]
    return folder


def unnamed_records(sim):
    return {cell: json.dumps(json.loads(value) | {"lines": {}}).encode() for cell, value in sim.store.values.items()}


@pytest.mark.parametrize("returns", ["a disk", "a snapshot", "a snapshot from before"])
def test_a_cell_that_is_founded_again_after_an_upgrade_keeps_its_replies(returns):
    sim = running(QUIET, retention_s=20)
    sim.run_for(45)
    erase(sim, "gone")
    sim.store.restore(before := unnamed_records(sim))
    restart_from(sim, map(unnamed, backups(sim)))
    sim.run_for(3)
    disk, after = backups(sim)[-1], dict(sim.store.values)
    starts = [sim.faults.restore(machine, {}) for machine in sim.machines.values()]
    sim.store.restore({})
    for start in starts:
        start()
    sim.run_until(sim.whole, 8, "the founding")
    ask_and_leave(sim)
    if returns == "a disk":
        sim.faults.restore(sim.machines["s2"], disk)()
    else:
        sim.store.restore(after if returns == "a snapshot" else before)
        sim.faults.inject("power_cut")()
    sim.run_for(9)
    assert resumable(sim)


def test_a_blank_primary_that_merges_only_the_last_releases_copies_has_followed_what_they_did():
    sim = running(QUIET)
    context = sim.primary().node.cells[0].context
    table, record = context.copy.table, replace(sim.record(0), epoch=9, quorum=3)
    table.clock, table.lines, stale = 100, {}, {f"4.7{lines.MIXED}": 20}
    inheritance = Inheritance(context, record)
    inheritance.merged(record.standbys[0], Holdings(0, 9, 1, True, 100, 0, [], {}, False, {}))
    assert inheritance.review(True, inheritance.began_at)
    assert lines.behind(lines.Summary(stale, 30, {}), table) is None
    assert any(line.endswith(lines.MIXED) for line in table.lines)


@pytest.mark.parametrize("erased", [False, True])
def test_a_standby_of_the_last_release_takes_a_lines_clock_and_sessions_in_one_write(monkeypatch, erased):
    """It may take over after any message, and its mark would then expire whatever had been left behind."""
    reply, meet, receive, ages_s = Standby._reply, Standby._meet, Standby.receive, []

    def old(standby):
        return standby._context.me.name == "s1"

    def jump(standby, theirs, erase):
        if not old(standby):
            return meet(standby, theirs, erase)
        standby._copy.table.clock = max(standby._copy.table.clock, theirs.clock)
        return True

    def nameless(standby, primary, pieces, message):
        stripped = old(standby) and isinstance(message, Holdings)
        if old(standby) and isinstance(message, Join):
            message = replace(message, moves_lines=False)
        reply(standby, primary, pieces, replace(message, lines=None) if stripped else message)

    def watched(standby, *args):
        receive(standby, *args)
        if old(standby):
            session = (table := standby._copy.table).get(session_id("probe", SHORT))
            ages_s.append(table.clock - session.touched if session else inf)

    monkeypatch.setattr(Standby, "_meet", jump)
    monkeypatch.setattr(Standby, "_reply", nameless)
    sim, start_newer = from_old_disks()
    if erased:
        erase(sim)
    ask_and_leave(sim)
    sim.run_for(10)
    monkeypatch.setattr(Standby, "receive", watched)
    start_newer()
    sim.run_for(3)
    assert sim.machines["s1"].node.copies[0].table.clock > 200
    assert max(ages_s) < 20
