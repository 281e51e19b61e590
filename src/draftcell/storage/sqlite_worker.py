"""The only process that locks the records file: one JSON line in, one out. It needs the standard library alone.

No lock is held while it waits for its server. The file is opened afresh for each question, and keeps no
write-ahead log, so a file that was deleted or replaced is seen for what it now is.

A restore would take any mark inside the file back with it. So a note beside the file has the time at which these
workers last changed it, which no copy can carry along. Any other change begins a new era.
"""

import fcntl
import json
import os
import secrets
import signal
import sqlite3
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

BUSY_RETRY_S = 0.002
NOTE_BYTES = 64

Guards = list[tuple[int, str | None]]  # rows that must hold these values


def current(db: sqlite3.Connection, cell: int) -> str | None:
    if db.execute("SELECT 1 FROM sqlite_master WHERE name = 'records'").fetchone() is None:
        return None
    row = db.execute("SELECT lower(hex(value)) FROM records WHERE cell = ?", (cell,)).fetchone()
    return None if row is None else str(row[0])


def transact(path: str, guards: Guards, cell: int, old: str | None, new: str | None) -> dict[str, object]:
    with closing(sqlite3.connect(path, isolation_level=None, timeout=0)) as db:
        # EXTRA also syncs the folder after the journal is deleted, which is the moment of commit.
        writing = "PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; BEGIN EXCLUSIVE"
        db.executescript("BEGIN" if new is None else writing)
        if any(current(db, key) != value for key, value in guards):
            return {"other": True}
        if new is None:
            return {"value": current(db, cell)}
        if current(db, cell) != old:
            return {"value": False}
        db.execute("CREATE TABLE IF NOT EXISTS records (cell INTEGER PRIMARY KEY, value BLOB NOT NULL)")
        db.execute("INSERT OR REPLACE INTO records VALUES (?, ?)", (cell, bytes.fromhex(new)))
        db.execute("COMMIT")
        return {"value": True}


@contextmanager
def noting(path: str, writing: bool) -> Iterator[str]:
    """The file's era. If `writing`, a change to the file inside this block is these workers' own doing."""

    def changed() -> str:
        found = Path(path).stat()
        return f"{found.st_ino}:{found.st_ctime_ns}"

    with os.fdopen(os.open(f"{path}-era", os.O_RDWR | os.O_CREAT, 0o600), "r+", errors="replace") as note:
        fcntl.flock(note, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.close(os.open(path, os.O_RDONLY | os.O_CREAT, 0o600))
        era, _, last = note.read(NOTE_BYTES).strip().partition(" ")
        if last != (found := changed()):
            era = secrets.token_hex(8)
        yield era
        if last != (now := changed() if writing else found):
            note.seek(0)
            note.write(f"{era} {now}".ljust(NOTE_BYTES))


def answer(
    path: str,
    until: float,
    guards: Guards,
    cell: int,
    old: str | None = None,
    new: str | None = None,
    era: str | None = None,
) -> dict[str, object]:
    # SQLite's own waiting backs off to 100 ms, which a takeover would feel.
    while time.monotonic() < until:
        try:
            with noting(path, writing=new is not None) as found:
                said = transact(path, guards, cell, old, new) if era in (None, found) else {"value": False}
                return {"era": found, **said}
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
