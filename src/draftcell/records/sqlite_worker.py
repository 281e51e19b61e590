"""The only process that locks the records file: one JSON line in, one out. It needs the standard library alone.

No lock is held while it waits for its server. The file is opened afresh for each question, and keeps no
write-ahead log, so a file that was deleted or replaced is seen for what it now is.

A restore would take any mark inside the file back with it. So a file beside it has each row's era, and what these
workers last found or left in that row. A note has the time at which they last changed that file, which no copy can
carry along. A row that anything else has changed begins a new era, and so does every row if the note is wrong.
"""

import fcntl
import hashlib
import json
import os
import secrets
import signal
import sqlite3
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

BUSY_RETRY_S = 0.002
NOTE_BYTES, DATE_BYTES = 128, 8
UNSEEN_S = 3600  # for how long servers may have gone on since their last call
ERASURE_SUMS = -3  # as in `store`

Eras = dict[str, tuple[str, str]]  # by row: its era, and a digest of its value


class StoreCall(NamedTuple):
    """A read, or with `new` a swap. Values are in hex."""

    until: float
    guards: list[tuple[int, str | None]]  # rows that must hold these values
    cell: int
    old: str | None = None
    new: str | None = None
    era: str | None = None
    parts: Sequence[int] = ()  # of the erasures, to read as well
    erasures: Sequence[str] = ()  # to add with the swap


def has_table(db: sqlite3.Connection, name: str) -> bool:
    return db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone() is not None


def erasures_in(db: sqlite3.Connection, parts: Sequence[int]) -> str:
    query = "SELECT erasure FROM erasures WHERE erasure GLOB ?"
    listed = parts if parts and has_table(db, "erasures") else ()
    return "".join(row[0] for part in listed for row in db.execute(query, (f"{part:02x}" + "[0-9a-f]" * 38,)))


def current(db: sqlite3.Connection, cell: int) -> str | None:
    if not has_table(db, "records"):
        return None
    row = db.execute("SELECT lower(hex(value)) FROM records WHERE cell = ?", (cell,)).fetchone()
    return None if row is None else str(row[0])


def transact(path: str, eras: Eras, question: StoreCall) -> dict[str, object]:
    _, guards, cell, old, new, era, parts, erasures = question
    with closing(sqlite3.connect(path, isolation_level=None, timeout=0)) as db:
        # EXTRA also syncs the folder after the journal is deleted, which is the moment of commit.
        writing = "PRAGMA synchronous = EXTRA; BEGIN EXCLUSIVE"
        db.executescript("BEGIN" if new is None else writing)
        if any(current(db, key) != value for key, value in guards):
            return {"other": True}
        value = current(db, cell)
        found, left = eras.get(str(cell), ("", ""))
        if left != digest(value):
            found = secrets.token_hex(8)
            eras[str(cell)] = found, digest(value)
        if new is None:
            return {"era": found, "value": value, "sums": current(db, ERASURE_SUMS), "erasures": erasures_in(db, parts)}
        db.execute("CREATE TABLE IF NOT EXISTS records (cell INTEGER PRIMARY KEY, value BLOB NOT NULL)")
        db.execute("INSERT OR REPLACE INTO records VALUES (?, ?)", (cell, bytes.fromhex(new)))
        if value != old or era not in (None, found):  # only now, so that a probe meets a full disk too
            return {"value": False}
        if erasures:
            db.execute("CREATE TABLE IF NOT EXISTS erasures (erasure TEXT PRIMARY KEY) WITHOUT ROWID")
            db.executemany("INSERT OR IGNORE INTO erasures VALUES (?)", zip(erasures, strict=True))
        db.execute("COMMIT")
        eras[str(cell)] = found, digest(new)
        return {"value": True}


def digest(value: object) -> str:
    return hashlib.blake2b(repr(value).encode(), digest_size=16).hexdigest()


def make_for_owner(path: str) -> None:
    """Root's files would lock the servers out, so new ones go to the owner of the store, or of its folder."""
    owner = (store if (store := Path(path)).exists() else store.parent).stat()
    for name in (path, f"{path}-era", f"{path}-rows"):
        with suppress(OSError), os.fdopen(os.open(name, os.O_CREAT | os.O_EXCL, 0o600)) as made:
            os.fchown(made.fileno(), owner.st_uid, owner.st_gid)


@contextmanager
def noting(path: str) -> Iterator[Eras]:
    """The eras, which the block may change. No other worker has them meanwhile."""
    rows = Path(f"{path}-rows")

    def seal() -> str:
        found = rows.stat()
        return f"{found.st_ino} {found.st_ctime_ns} {digest(rows.read_bytes())}".ljust(NOTE_BYTES)

    with os.fdopen(os.open(f"{path}-era", os.O_RDWR | os.O_CREAT, 0o600), "r+", errors="replace") as note:
        fcntl.flock(note, fcntl.LOCK_EX | fcntl.LOCK_NB)
        before = json.loads(rows.read_bytes()) if rows.exists() and note.read(NOTE_BYTES) == seal() else {}
        yield (eras := dict(before))
        if eras != before:
            rows.write_text(json.dumps(eras))
            note.seek(0)
            note.write(seal())


def date(path: str) -> float:
    """For dating an erasure, it must not be earlier than any session's birth. Call while `noting`.

    The servers and the command all have this machine's date, so no other shows that it was ahead and has been put back.
    The note therefore ends with the latest date that a worker has seen.
    """
    now = time.time()
    with Path(f"{path}-era").open("r+b", buffering=0) as note:
        seen = int.from_bytes(os.pread(note.fileno(), DATE_BYTES, NOTE_BYTES))
        if int(now) > seen:
            with suppress(OSError):  # a full disk can still be read
                os.pwrite(note.fileno(), int(now).to_bytes(DATE_BYTES), NOTE_BYTES)
    return now if now >= seen else seen + UNSEEN_S


def answer(path: str, *fields: Any, **named: Any) -> dict[str, object]:
    question = StoreCall(*fields, **named)
    # SQLite's own waiting backs off to 100 ms, which a takeover would feel.
    while time.monotonic() < question.until:
        try:
            if os.geteuid() == 0:
                make_for_owner(path)
            with noting(path) as eras:
                found = transact(path, eras, question)
                return found | {"date": date(path)} if question.new is None else found
        except BlockingIOError:
            pass
        except OSError as error:
            return {"error": str(error)}
        except sqlite3.Error as error:
            if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY:
                return {"error": str(error)}
        time.sleep(BUSY_RETRY_S)
    return {"error": "the file stayed locked or the disk is slow"}


def main(path: str) -> None:
    os.umask(0o077)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # a server that is told to stop needs its records to drain
    try:
        for line in sys.stdin.buffer:
            question = json.loads(line)
            number = question.pop("number")
            print(json.dumps({"number": number, **answer(path, **question)}), flush=True)
    except (OSError, ValueError):
        os._exit(0)  # the server died in the middle of a line


if __name__ == "__main__":
    main(sys.argv[1])
