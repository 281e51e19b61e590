"""The obvious archive, a row of SQLite for each session, beside the one in use: `python benchmarks/archive_rows.py`

Sessions are added a second's worth at a time, and expire a minute's worth at a time. One phone's are then erased.
"""

import os
import random
import re
import sqlite3
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from draftcell.ports import ArchiveChange, Compaction
from draftcell.protocol.peer import Head, Piece, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.storage.contents import Contents

KEPT_S, RUN_S, SPAN_S = 300, 600, 60
CASES = {"small": ((30, 300), 1000), "2 kB": ((1000, 3000), 200), "16 kB": ((16_000, 16_384), 100)}


class Rows:
    def __init__(self, folder):
        self.db = sqlite3.connect(folder / "rows.sqlite")
        self.db.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;"
            "CREATE TABLE sessions (id BLOB UNIQUE, touched INTEGER, body BLOB); CREATE INDEX age ON sessions (touched)"
        )

    def change(self, change, scrub):
        with self.db as db:
            db.executemany("DELETE FROM sessions WHERE id = ?", [(name,) for name, _ in change.removed])
            db.execute("DELETE FROM sessions WHERE touched < ?", (change.mark,))
            rows = [(p.session, p.touched, encode((p.head, p.finish, p.tokens))) for p in change.added]
            db.executemany("INSERT INTO sessions VALUES (?, ?, ?)", rows)
        if scrub:
            self.db.execute("PRAGMA wal_checkpoint(TRUNCATE)")


class SegmentFiles:
    def __init__(self, folder):
        self.contents = Contents(folder, os.open(folder, os.O_RDONLY))
        self.contents.open()
        self.contents.start()

    def change(self, change, scrub):
        self.contents.commit([self.contents.compacting(0, Compaction(change, False, b"", False, scrub))])
        if scrub:
            self.contents.scrub()
            self.contents.delete_files()


def measure(layout, folder, prompt_bytes, a_second):
    rng, archive, erased, stored, worst_s = random.Random(1), layout(folder), [], [], 0.0
    written = psutil.Process().io_counters().write_chars
    for second in range(RUN_S):
        added = []
        for _ in range(a_second):
            phone = rng.choice(["erased", "kept"])
            request = Request(f"<{phone}>".ljust(rng.randint(*prompt_bytes)), rng.getrandbits(60), 10)
            added.append(Piece(rng.randbytes(12), second, 0, bytes(40), Finish.LENGTH, Head(phone, request)))
        erased += [(piece.session, piece.head) for piece in added if piece.head.phone == "erased"]
        stored.append(len(encode(added)))
        began = time.monotonic()
        archive.change(ArchiveChange([], added, (second - KEPT_S) // SPAN_S * SPAN_S, SPAN_S), second % SPAN_S == 0)
        worst_s = max(worst_s, time.monotonic() - began)
    written = psutil.Process().io_counters().write_chars - written
    disk = sum(path.stat().st_size for path in folder.iterdir()) / sum(stored[-KEPT_S - SPAN_S :])
    archive.change(ArchiveChange(erased, [], 0, SPAN_S), scrub=True)
    left = sum(len(re.findall(b"<erased>", path.read_bytes())) for path in folder.iterdir())
    return f"{disk:14.2f}{written / sum(stored):14.1f}{worst_s * 1000:14.0f}{left:14}"


if __name__ == "__main__":
    print(f"{'':22}" + "".join(f"{head:>14}" for head in ("disk/data", "written/data", "worst ms", "erased, found")))
    for name, case in CASES.items():
        for layout in (Rows, SegmentFiles):
            with TemporaryDirectory(dir=".") as scratch:
                print(f"{name:8}{layout.__name__:14}{measure(layout, Path(scratch), *case)}", flush=True)
