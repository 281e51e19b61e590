"""A backup that is copied slowly can have an old index beside a new log, and pass every checksum."""

import asyncio
import sqlite3
from contextlib import closing

import pytest
from folders import fill, opened, piece

from draftcell.protocol.peer import Compare
from draftcell.replication.catch_up import holdings
from draftcell.storage.entries import FILE_NAME, CorruptError, check_structure

PIECES = [piece(number, touched=number // 10, prompt=f"<{number}>".ljust(10_000)) for number in range(100)]


@pytest.mark.parametrize("lost", [0, 1, 10])
def test_a_catch_up_is_told_of_the_sessions_that_the_index_lacks(tmp_path, lost):
    async def compared(sums=None):
        async with opened(tmp_path) as (_, copy):
            differing = holdings(copy.table, True, 1, Compare(0, 1, 1, 0, sums or {}, 0, 1000, 0, {})).seconds
            return copy.table.sums(), (copy.whole, len(copy.table), differing)

    fill(tmp_path, PIECES)
    sums, _ = asyncio.run(compared())
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as db, db:
        db.executemany("DELETE FROM sessions WHERE id = ?", [(each.session,) for each in PIECES[20 : 20 + lost]])
    assert asyncio.run(compared(sums))[1] == (not lost, 100 - lost, [2] if lost else [])


def test_rows_that_are_out_of_order_are_damage(tmp_path):
    with closing(sqlite3.connect(path := tmp_path / FILE_NAME)) as db, db:
        db.execute("CREATE TABLE sessions (id TEXT PRIMARY KEY) WITHOUT ROWID")
        db.execute("INSERT INTO sessions VALUES ('row 1'), ('row 2'), ('row 3')")
    path.write_bytes(path.read_bytes().replace(b"row 3", b"row 1"))
    with closing(sqlite3.connect(path)) as db, pytest.raises(CorruptError, match="order"):
        check_structure(db)
