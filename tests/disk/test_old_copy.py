"""Copies that 0.4.0 and earlier releases stored, when they meet after their conversion."""

from array import array
from copy import deepcopy
from itertools import permutations

import msgspec
import pytest
from sim.test_expiry_by_line import QUIET, ask_and_leave, restart_from, resumable
from simulated import LONG, running, stored

from draftcell.disk.old_copy import OldCheckpoint, OldCopy, OldEntry, OldPiece
from draftcell.lab.sim.disk import Folder
from draftcell.lab.sim.records import RecordClient
from draftcell.lab.sim.world import World
from draftcell.ports import Stored
from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Head, Member, Record, encode
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.erasures import owner
from draftcell.sessions.lines import second_of

FOUNDED, RECOVERED = {"1.7": 0}, {"1.7": 0, "1004.8": 10}


def old(clock, text=None, touched=None, mark=0, lines=FOUNDED, epoch=1, erased_before=0):
    """A log of one entry."""
    tokens, session = array("I", text or []).tobytes(), wire.session_id("probe", LONG)
    pieces = [OldPiece(session, touched or clock, 0, tokens, wire.Finish.NOT_YET, Head("probe", LONG))] * bool(text)
    checkpoint = OldCheckpoint([], {}, {owner("probe"): erased_before} if erased_before else {}, False)
    record = Record(epoch, epoch, Member("s0", epoch), (Member("s1", 1), Member("s2", 1)))
    return OldCopy(0, [encode(OldEntry(record, True, clock, mark, pieces, {}, checkpoint, epoch, lines))], engine=1)


def converted(copy):
    world = World(1)
    folder = Folder(world, 0.001)
    new = SessionLog(0, folder, world, Stored([]), 900)
    new.whole = deepcopy(copy).write(new, [], bool)
    new.save([])
    world.run_to(world.now + 1)
    return folder.contents


def upgraded(*copies, record=None):
    sim = running(QUIET, for_s=1)
    sim.primary().node.erasures.add(b"".join(copy.erasures for copy in copies))
    sim.run_for(0.1)
    sim.store.restore({0: msgspec.json.encode(msgspec.json.decode(sim.store.values[0]) | (record or {}))})
    folders = [
        converted(copy) | beside_the_cells(each) for copy, each in zip(copies, sim.machines.values(), strict=True)
    ]
    restart_from(sim, folders)
    return sim


def beside_the_cells(machine):
    return {key: contents for key, contents in machine.folder.copy().items() if key != 0}


@pytest.mark.parametrize(
    ("copies", "kept"),
    [
        ([old(5, [1, 2, 3]), old(9, [1, 2], epoch=2), old(9, epoch=2)], [1, 2, 3]),
        ([old(5, [1, 2, 3]), old(9, [1, 7], epoch=2), old(4, [1])], [1, 7]),
        ([old(5, [1, 2]), old(9, [1, 7, 8], epoch=2), old(4, [1])], [1, 7, 8]),
        ([old(5, [1]), old(950, mark=50), old(5, [1])], None),
        ([old(30, [1]), old(920, mark=20, lines=RECOVERED), old(5)], None),
        ([old(2000, mark=1100), old(20, [1], lines=RECOVERED), old(5)], [1]),
        ([old(2000, mark=1100, lines=None), old(20, [1], lines=None, epoch=1004), old(5, lines=None)], [1]),
        ([old(950, mark=50, lines=None), old(5, [1], lines=None), old(5, lines=None)], None),
        ([old(5, [1]), old(9, erased_before=8), old(5, [1])], None),
        ([old(9, [1]), old(9, erased_before=8), old(5)], [1]),
        ([old(30, [1]), old(15, lines=RECOVERED, erased_before=14), old(5)], None),
    ],
    ids=[
        "a prefix loses",
        "a longer stale text loses",
        "a shorter stale text loses",
        "a mark holds in its line",
        "a line that had expired is closed",
        "a line that ran on ages no other",
        "nor does a copy with no lines",
        "unless both followed one primary",
        "an erasure reaches a stale copy",
        "and spares what was asked later",
        "and reaches all of a line that had ended",
    ],
)
def test_what_three_old_copies_keep_in_whichever_order(copies, kept):
    for order in permutations(copies):
        assert stored(upgraded(*order), LONG) == kept


def test_the_seconds_in_which_recoveries_began_do_not_age_a_reply():
    recovered = FOUNDED | {f"{epoch}.7": 4 + epoch for epoch in range(2, 12)}
    sim = upgraded(old(5, [1]), old(895, lines=recovered), old(5, [1]))  # after 880 s of service
    table = sim.primary().node.copies[0].table
    assert table.age_s(table.get(wire.session_id("probe", LONG)).touched) <= 880 + second_of(table.clock)


def test_an_erasure_that_only_the_old_record_has_takes_the_old_text_and_nothing_asked_since():
    sim = upgraded(old(5, [1]), old(5), old(5), record={"erasures": {owner("probe"): 8}})
    assert stored(sim, LONG) is None
    ask_and_leave(sim)
    sim.primary().node.erasures.add(old(900, erased_before=800).erasures)
    assert resumable(sim)


def test_the_record_keeps_its_old_erasures_until_the_store_has_them_as_keys(monkeypatch):
    monkeypatch.setattr(RecordClient, "write_erasures", lambda store, step, done, failed: failed("over its quota"))
    sim = upgraded(old(5, [1]), old(5), old(5), record={"erasures": {owner("probe"): 8}})
    assert b"erasures" in sim.store.values[0]
    monkeypatch.undo()
    sim.run_for(30)
    sim.faults.inject("kill")
    sim.run_for(3)
    assert b"erasures" not in sim.store.values[0]
