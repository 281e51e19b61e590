"""One bad byte costs its own session, and taking back the others revives nothing."""

import asyncio
from contextlib import closing

import pytest
from folders import RECORD, everything, fill, no_restart, opened, piece, reopened, synced, take

from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.table import owner
from draftcell.storage.damaged import last_set_aside
from draftcell.storage.folder import DataFolder

PIECES = [piece(n, touched=n // 100 * 60, phone=f"rider {n % 2}", prompt=f"<{n}>".ljust(3000)) for n in range(300)]
SOUND = {each.session: each for each in PIECES[1:]}


@pytest.fixture
def path(tmp_path):
    fill(tmp_path, PIECES)
    return tmp_path


def spoil(path):
    (segment,) = path.glob("sessions-0-0-*")
    segment.write_bytes(segment.read_bytes().replace(b"<0>", b"<O>"))


def change(path, act):
    async def run():
        async with opened(path) as (_, copy):
            act(copy)
            copy.save([])
            return copy

    return asyncio.run(run())


def test_a_bad_byte_costs_one_session_and_keeps_the_copys_fence(path):
    spoil(path)
    assert reopened(path) == SOUND
    copy = change(path, lambda copy: None)
    assert (copy.record, copy.whole) == (RECORD, False)


def test_a_bad_byte_costs_another_cell_nothing(path):
    async def other_cell(*pieces):
        with closing(DataFolder(path, 900, no_restart)) as folder:
            copy = SessionLog(1, folder, RealClock(), folder.load().get(1, Stored([])), 900)
            take(copy, *pieces)
            await synced(copy)
            return everything(copy)

    saved = asyncio.run(other_cell(*PIECES))
    spoil(path)
    assert asyncio.run(other_cell()) == saved
    assert last_set_aside(path)


def test_sessions_that_had_moved_keep_their_new_seconds(path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("draftcell.sessions.table.Table.lift_moved", lambda table, most: [])
        patch.setattr(SessionLog, "_compaction_due", lambda copy: False)
        assert change(path, lambda copy: copy.table.move(60, 1000)).table.archive.moves
    spoil(path)
    assert {each.touched for each in reopened(path).values()} == {0, 1060, 1120}


@pytest.mark.parametrize(
    ("act", "left"),
    [
        (lambda copy: copy.erase({owner("rider 1"): 200}), 149),
        (lambda copy: copy.table.expire(120), 100),
        (lambda copy: copy.discard(), 0),
    ],
    ids=["erased", "expired", "emptied"],
)
def test_a_later_start_takes_back_nothing_that_has_gone_since(path, act, left):
    change(path, lambda copy: copy.in_step(RECORD.epoch, 1))
    spoil(path)
    change(path, act)
    assert last_set_aside(path)
    assert len(reopened(path)) == left
