"""The SQLite file in a data folder: checksummed entries, in the order written."""

import os
import sqlite3
import struct
import zlib
from pathlib import Path
from typing import NamedTuple

from draftcell.errors import UserError

FORMAT = 1
HEAD = struct.Struct("<qq?q")
WAL_KEPT_BYTES = 16 << 20

# The trigger does a fold's deleting, so that any group of writes is a single statement.
SCHEMA = [
    "CREATE TABLE entries (id INTEGER PRIMARY KEY, cell INTEGER, clock INTEGER, mark INTEGER, crc INTEGER, body BLOB)",
    "CREATE TRIGGER fold AFTER INSERT ON entries WHEN new.mark IS NOT NULL BEGIN "
    "DELETE FROM entries WHERE cell = new.cell AND id < new.id AND (clock IS NULL OR clock < new.mark); END",
]


class CorruptError(Exception):
    """The file does not hold what was written to it."""


class Entry(NamedTuple):
    id: int
    cell: int
    body: bytes
    clock: int | None = None  # only a cold entry has one
    mark: int | None = None  # only the first entry of a fold has one

    def checksum(self) -> int:
        return zlib.crc32(self.body, zlib.crc32(HEAD.pack(self.id, self.cell, self.clock is None, self.clock or 0)))

    def sql(self) -> str:
        clock, mark = ("NULL" if number is None else f"{number:d}" for number in (self.clock, self.mark))
        return f"({self.id:d},{self.cell:d},{clock},{mark},{self.checksum():d},x'{self.body.hex()}')"


class EntryFile:
    def __init__(self, path: Path) -> None:
        # SQLite gives its log the mode of the main file.
        os.close(os.open(path, os.O_CREAT | os.O_RDWR, 0o600))
        self._path = path
        self._db = sqlite3.connect(path, isolation_level=None, check_same_thread=False, timeout=0)

    def start(self) -> list[Entry]:
        """Check the whole file, make it ready for writing and return what it holds."""
        try:
            self._prepare()
            entries = self._read()
        except (UnicodeError, struct.error, TypeError) as error:
            raise CorruptError("an entry is garbled") from error
        except sqlite3.DatabaseError as error:
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
            if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY):
                raise CorruptError(str(error)) from error
            raise
        # The last process may have died between a write and its sync. Copying the log out makes all of it durable.
        self.scrub()
        return entries

    def write(self, values: list[str]) -> None:
        """Commit and sync. Call it again after an error: that rewrites the same pages, where a second fsync would not.

        A script lets go of the GIL once, and a statement with parameters several times. Each time costs a wait
        for the busy loop thread.
        """
        self._db.executescript(f"INSERT OR REPLACE INTO entries VALUES {','.join(values)}")

    def scrub(self) -> None:
        """Deleted pages are zeroed, but SQLite's own log keeps older versions of them until it is emptied."""
        self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def close(self) -> None:
        self._db.close()

    def _prepare(self) -> None:
        self._db.execute("PRAGMA locking_mode = EXCLUSIVE")
        (version,) = self._db.execute("PRAGMA user_version").fetchone()
        if version > FORMAT:
            raise UserError(
                f"{self._path.parent}: the data folder has format {version}, and this draftcell reads up to {FORMAT}: "
                "upgrade draftcell, or start with an empty folder"
            )
        self._db.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
            f"PRAGMA secure_delete = ON; PRAGMA journal_size_limit = {WAL_KEPT_BYTES};"
        )
        if version < FORMAT:
            self._db.executescript(f"BEGIN; {';'.join(SCHEMA)}; PRAGMA user_version = {FORMAT}; COMMIT")
        self._db.execute("DELETE FROM entries WHERE 0")  # a damaged header can let SQLite read but not write

    def _read(self) -> list[Entry]:
        (verdict,) = self._db.execute("PRAGMA quick_check(1)").fetchone()
        if verdict != "ok":
            raise CorruptError(" ".join(verdict.split()))
        if [sql for (sql,) in self._db.execute("SELECT sql FROM sqlite_master")] != SCHEMA:
            raise CorruptError("its schema has changed")
        entries = []
        for crc, *fields in self._db.execute("SELECT crc, id, cell, body, clock FROM entries ORDER BY id"):
            entry = Entry(*fields)
            if entry.checksum() != crc:
                raise CorruptError(f"entry {entry.id} fails its checksum")
            entries.append(entry)
        return entries
