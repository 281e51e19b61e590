"""The SQLite file of a data folder, and the cells' logs in it.

Each log is a table that only grows and is dropped whole. Deleting rows would let SQLite move the others about, and a
move can leave stray copies of their text.
"""

import errno
import os
import re
import sqlite3
import struct
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from draftcell.errors import UserError

FILE_NAME = "entries.sqlite"
FORMAT = 2
PLACE = struct.Struct("<qqq")
WAL_KEPT_BYTES = 16 << 20
READERS_WITHIN_S = 0.02  # that emptying SQLite's log waits for a read
WRITING = (  # for each connection that writes
    "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;"
    f"PRAGMA recursive_triggers = ON; PRAGMA journal_size_limit = {WAL_KEPT_BYTES};"
)
OPEN_LOG = "SELECT count(*) FROM sqlite_master"  # SQLite opens its log by name, and only at the first read
LOG_NAME = re.compile(r"log_(\d+)_(\d+)")
CORRUPT_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY)


class Place(NamedTuple):
    """Of an entry. Within a cell, later ones sort later."""

    cell: int
    log: int
    number: int


class CorruptError(Exception):
    """A file does not hold what was written to it."""


@contextmanager
def checking() -> Iterator[None]:
    """Turn the errors that damaged bytes cause into `CorruptError`."""
    try:
        yield
    except (UnicodeError, struct.error, TypeError, OverflowError) as error:
        raise CorruptError("a row is garbled") from error
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        if code & 0xFF in CORRUPT_CODES or code == sqlite3.SQLITE_IOERR_SHORT_READ:
            raise CorruptError(str(error)) from error
        raise


def connect(path: Path, timeout_s: float = 5.0) -> sqlite3.Connection:
    db = sqlite3.connect(path, isolation_level=None, check_same_thread=False, timeout=timeout_s)
    db.execute("PRAGMA temp_store = MEMORY")
    return db


def transaction(statements: list[str]) -> str:
    """The statements hold only numbers and hex, so no user's text becomes SQL."""
    return f"BEGIN;{';'.join(statements)};COMMIT"


def check_structure(db: sqlite3.Connection) -> None:
    """`quick_check` would pass rows that are out of order, as where old pages lie among new ones."""
    (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise CorruptError(" ".join(verdict.split()))


def check_schema(db: sqlite3.Connection, schema: list[str]) -> None:
    found = dict(db.execute("SELECT name, sql FROM sqlite_master"))
    if set(found.values()) != {*schema, *(_create(name) for name in found if LOG_NAME.fullmatch(name))}:
        raise CorruptError("its schema has changed")


class EntryFile:
    """Owns this process's one connection that writes."""

    def __init__(self, path: Path) -> None:
        # SQLite gives its log the mode of the main file.
        os.close(os.open(path, os.O_CREAT | os.O_RDWR, 0o600))
        self._path = path
        self.db = connect(path, READERS_WITHIN_S)

    def format(self) -> int:
        """0 if the file is new."""
        version: int = self.db.execute("PRAGMA user_version").fetchone()[0]
        if version > FORMAT:
            raise UserError(
                f"{self._path.parent}: the data folder has format {version}, and this draftcell reads up to {FORMAT}: "
                "upgrade draftcell, or start with an empty folder"
            )
        return version

    def start(self, schema: list[str]) -> None:
        """Make the file ready for writing. It must have these tables, besides the logs."""
        new = not self.format()
        self.db.executescript(WRITING)
        if new:
            self.write([*schema, f"PRAGMA user_version = {FORMAT}"])
        self.db.execute("DELETE FROM holes WHERE 0")  # a damaged header can let SQLite read but not write
        check_schema(self.db, schema)

    def write(self, statements: list[str]) -> None:
        """Commit and sync. Call it again after an error: that rewrites the same pages, where a second fsync would not.

        A script lets go of the GIL once, and a statement with parameters several times. Each time costs a wait
        for the busy loop thread.
        """
        try:
            self.db.executescript(transaction(statements))
        except sqlite3.Error:
            self.db.rollback()
            raise

    def checkpoint(self) -> bool:
        """Copy SQLite's own log out, and empty it of the old versions of pages. False if a read was in the way."""
        busy, _, _ = self.db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        return not busy

    def empty_log(self) -> None:
        if not self.checkpoint():
            raise OSError(errno.EBUSY, f"{self._path} is being read")

    def copy(self, to: Path, last: Place | None) -> None:
        """Copy what the open files hold, whatever their names are now. They must be sound, and hold that write."""
        to.touch(0o600)
        self.db.execute("PRAGMA shrink_memory")  # cached pages could hide that the files have gone back to older ones
        with checking(), closing(connect(to)) as db:
            self.db.backup(db)
            check_structure(db)
            (logs := Logs()).read(db)
        if not logs.reach(last):
            raise CorruptError(f"{FILE_NAME} has lost its last writes")


class Logs:
    """Owns the numbering of each cell's logs and entries, and makes the statements that change them."""

    def __init__(self) -> None:
        self._logs: dict[int, list[int]] = {}
        self._entries: dict[int, int] = {}  # in the cell's newest log

    def read(self, db: sqlite3.Connection) -> dict[int, list[bytes]]:
        bodies: dict[int, list[bytes]] = {}
        for cell, log in _logs_in(db):
            rows = db.execute(f"SELECT crc, body FROM log_{cell}_{log} ORDER BY id").fetchall()
            for number, (crc, body) in enumerate(rows, 1):
                if crc != _checksum(cell, log, number, body):
                    raise CorruptError(f"entry {number} of cell {cell} fails its checksum")
                bodies.setdefault(cell, []).append(body)
            self._logs.setdefault(cell, []).append(log)
            self._entries[cell] = len(rows)
        return bodies

    def end(self, cell: int) -> Place:
        return Place(cell, self._logs[cell][-1], self._entries[cell])

    def reach(self, place: Place | None) -> bool:
        return place is None or (place.cell in self._logs and self.end(place.cell) >= place)

    def append(self, cell: int, body: bytes, rotate: bool = False, trim: bool = False) -> str:
        logs, before = self._logs.setdefault(cell, []), ""
        if rotate or not logs:
            logs.append(logs[-1] + 1 if logs else 0)
            before, self._entries[cell] = _create(f"log_{cell:d}_{logs[-1]}") + ";", 0
        while trim and len(logs) > 1:
            before += f"DROP TABLE log_{cell:d}_{logs.pop(0)};"
        number = self._entries[cell] = self._entries[cell] + 1
        crc = _checksum(cell, logs[-1], number, body)
        return f"{before}INSERT INTO log_{cell:d}_{logs[-1]} VALUES ({number},{crc},x'{body.hex()}')"


def sound_entries(db: sqlite3.Connection) -> dict[int, list[bytes]]:
    """Of a damaged file: each cell's entries that can be reached, and pass their checksums."""
    bodies: dict[int, list[bytes]] = {}
    with suppress(CorruptError), checking():
        for cell, log in _logs_in(db):
            with suppress(CorruptError), checking():
                for number, crc, body in db.execute(f"SELECT id, crc, body FROM log_{cell}_{log} ORDER BY id"):
                    if isinstance(body, bytes) and crc == _checksum(cell, log, number, body):
                        bodies.setdefault(cell, []).append(body)
    return bodies


def _logs_in(db: sqlite3.Connection) -> list[tuple[int, int]]:
    names = (LOG_NAME.fullmatch(name) for (name,) in db.execute("SELECT name FROM sqlite_master").fetchall())
    return sorted((int(name[1]), int(name[2])) for name in names if name)


def _create(name: str) -> str:
    return f"CREATE TABLE {name} (id INTEGER PRIMARY KEY, crc INTEGER, body BLOB)"


def _checksum(cell: int, log: int, number: int, body: bytes) -> int:
    return zlib.crc32(body, zlib.crc32(PLACE.pack(cell, log, number)))
