"""Reads the folders of formats 1 and 2, as far as they are sound.

Format 1 had one table in SQLite, with every entry of every cell. Format 2 had a table for each log, and an index of
the `sessions-*` files, which held the sessions at rest end to end.
"""

import os
import re
import sqlite3
import struct
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path

import msgspec

from draftcell.disk.layout import SQLITE
from draftcell.disk.open_file import CorruptError, OpenFile
from draftcell.protocol.peer import Head, Piece
from draftcell.protocol.phone import Finish
from draftcell.sessions import texts

FORMAT_1_KEY, ENTRY_KEY, SESSION_KEY = struct.Struct("<qq?q"), struct.Struct("<qqq"), struct.Struct("<qq12sqq")
DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
# The parts of SQLite's header that were the same in every folder. It reads nothing if one bit of them is wrong.
HEADER = {0: b"SQLite format 3\0\x10\0\2\2\0\x40\x20\x20", 44: (4).to_bytes(4), 56: (1).to_bytes(4)}

_bodies = msgspec.msgpack.Decoder(tuple[Head, Finish, bytes])


class OldFolder:
    """Owns the connection. Closing it moves SQLite's own log into the main file."""

    def __init__(self, path: Path) -> None:
        self.intact = True  # so far
        self._path = path
        with suppress(FileNotFoundError), (path / SQLITE).open("r+b") as main:
            for place, right in HEADER.items():
                if os.pread(main.fileno(), len(right), place) != right:
                    os.pwrite(main.fileno(), right, place)
        self._db = sqlite3.connect(path / SQLITE, isolation_level=None)
        self._db.execute("PRAGMA writable_schema = ON")  # which also makes it pass over a damaged table

    def logs(self) -> dict[int, list[bytes]]:
        """Each cell's entries, oldest first."""
        logs: dict[int, list[bytes]] = {}
        names, ends = [], {}
        with self._skipping_damage():
            names = [name for (name,) in self._db.execute("SELECT name FROM sqlite_master") if isinstance(name, str)]
            self.intact &= self._db.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
        if "entries" in names:
            with self._skipping_damage():
                query = "SELECT id, cell, clock, crc, body FROM entries ORDER BY id"
                for number, cell, clock, crc, body in self._db.execute(query):
                    with self._skipping_damage():
                        _check(crc, FORMAT_1_KEY.pack(number, cell, clock is None, clock or 0), body)
                        logs.setdefault(cell, []).append(body)
        tables = (re.fullmatch(r"log_(\d+)_(\d+)", name) for name in names)
        for cell, log in sorted((int(table[1]), int(table[2])) for table in tables if table):
            with self._skipping_damage():
                rows = self._db.execute(f"SELECT id, crc, body FROM log_{cell}_{log} ORDER BY id")
                for expected, (number, crc, body) in enumerate(rows, 1):
                    with self._skipping_damage():
                        _check(crc, ENTRY_KEY.pack(cell, log, number), body)
                        logs.setdefault(cell, []).append(body)
                        ends[cell], self.intact = (log, number), self.intact and number == expected
        with suppress(FileNotFoundError, CorruptError, struct.error):  # the first folders had no such file
            note = (self._path / "last-write").read_bytes()
            _check(int.from_bytes(note[ENTRY_KEY.size :]), note[: ENTRY_KEY.size], b"")
            cell, log, number = ENTRY_KEY.unpack_from(note)
            self.intact &= ends.get(cell, (0, 0)) >= (log, number)
        return logs

    def archived(self, cell: int) -> Iterator[Piece]:
        """Its sessions at rest, with the seconds under which they were stored. Format 1 had none."""
        for path in sorted(self._path.glob(f"sessions-{cell}-*"), key=lambda path: (len(path.name), path.name)):
            with self._skipping_damage():
                yield from self._segment(OpenFile(path), int(path.name.rpartition("-")[2]))
        with suppress(sqlite3.DatabaseError):
            for span in self._db.execute("SELECT cell, since, until, id FROM segments WHERE cell = ?", (cell,)):
                self.intact &= (self._path / "-".join(map(str, ("sessions", *span)))).exists()

    def close(self) -> None:
        self._db.close()

    def _segment(self, file: OpenFile, number: int) -> Iterator[Piece]:
        @lru_cache
        def text(digest: str) -> str:
            query = "SELECT place, size FROM texts WHERE segment = ? AND digest = ?"
            found = file.read(*self._db.execute(query, (number, bytes.fromhex(digest))).fetchone()).decode()
            if texts.digest(found) != digest:
                raise CorruptError
            return found

        query = "SELECT id, touched, length, owner, place, size FROM sessions WHERE segment = ?"
        whole = file.read(0, file.size)
        for session, touched, length, owner, place, size in self._db.execute(query, (number,)):
            try:  # which costs a sound session nothing
                data = whole[place : place + size]
                key = SESSION_KEY.pack(number, owner, session, touched, length)
                _check(int.from_bytes(data[:4], "little"), key, data[4:])
                head, finish, tokens = _bodies.decode(data[4:])
                yield Piece(session, touched, 0, tokens, finish, texts.joined(head, text))
            except Exception:
                with self._skipping_damage():
                    raise

    @contextmanager
    def _skipping_damage(self) -> Iterator[None]:
        try:
            yield
        except (CorruptError, ValueError, TypeError, OverflowError, struct.error):
            self.intact = False
        except sqlite3.DatabaseError as error:
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
            if code & 0xFF not in DAMAGE_CODES and code != sqlite3.SQLITE_IOERR_SHORT_READ:
                raise
            self.intact = False


def _check(crc: int, key: bytes, body: bytes) -> None:
    if crc != zlib.crc32(body, zlib.crc32(key)):
        raise CorruptError
