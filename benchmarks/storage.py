"""Time from a batch's write to its callback, while the loop thread is busy: python benchmarks/storage.py"""

import asyncio
import itertools
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import psutil
import uvloop

from draftcell.storage import entries
from draftcell.storage.folder import DataFolder

WRITES = 600
EVERY_S = 0.005
BATCH, LIVE_SESSIONS, KEPT_SESSIONS = 64, 800, 30_000


def with_parameters(file, values):
    file._db.execute("BEGIN")
    file._db.executemany("INSERT INTO entries (cell, crc, body) VALUES (0, 0, ?)", [(bytes(1500),) for _ in values])
    file._db.execute("COMMIT")


def row_for_each_session(file, values):
    rows = (random.randrange(LIVE_SESSIONS) * 37 for _ in range(BATCH * len(values)))
    chosen = ",".join(map(str, rows))
    file._db.executescript(f"UPDATE sessions SET tokens = randomblob(500) WHERE id IN ({chosen})")


def row_for_each_session_clustered(file, values):
    chosen = ",".join(str(random.randrange(LIVE_SESSIONS * 2)) for _ in range(BATCH * len(values)))
    file._db.executescript(f"UPDATE sessions SET tokens = randomblob(500) WHERE id IN ({chosen})")


def plain_file(file, values):
    if not hasattr(file, "fd"):
        file.fd = os.open(file._path.with_name("log"), os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    os.write(file.fd, bytes(1500 * len(values)))


LAYOUTS = {
    "log, one script": entries.EntryFile.write,
    "log, parameters": with_parameters,
    "session rows, by id": row_for_each_session,
    "session rows, by age": row_for_each_session_clustered,
    "plain file": plain_file,
    "log, in a process": None,
}


def with_sessions(path):
    folder = DataFolder(path)
    folder._file._db.executescript(
        "CREATE TABLE sessions (id INTEGER PRIMARY KEY, tokens BLOB);"
        f"WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {KEPT_SESSIONS})"
        "INSERT INTO sessions SELECT i, randomblob(500) FROM n; PRAGMA wal_checkpoint(RESTART)"
    )
    return folder


class WriterProcess:
    """The same log, written by a process, which shares no GIL with the loop."""

    def __init__(self, path):
        self._pipe, theirs = multiprocessing.Pipe()
        self._waiting = deque()
        self.writer = multiprocessing.get_context("spawn").Process(target=self.write_for_ever, args=(path, theirs))
        self.writer.start()
        self._pipe.recv()
        asyncio.get_running_loop().add_reader(self._pipe.fileno(), self._finish)

    @staticmethod
    def write_for_ever(path, pipe):
        file, ids = entries.EntryFile(path / "log"), itertools.count(1)
        pipe.send(file.start())
        while group := [pipe.recv_bytes()]:
            while pipe.poll():
                group.append(pipe.recv_bytes())
            file.write([entries.Entry(next(ids), 0, body).sql() for body in group])
            pipe.send(len(group))

    def append(self, cell, entry, done):
        self._waiting.append(done)
        self._pipe.send_bytes(entry)

    def close(self):
        asyncio.get_running_loop().remove_reader(self._pipe.fileno())
        self.writer.kill()

    def _finish(self):
        for _ in range(self._pipe.recv()):
            self._waiting.popleft()()


async def measure(path: Path, busy: float, make) -> str:
    folder, waits_ms = make(path), []
    writer = psutil.Process(folder.writer.pid if make is WriterProcess else None)
    written, begun = writer.io_counters().write_chars, time.monotonic()
    for number in range(WRITES):
        at = time.monotonic()
        folder.append(0, os.urandom(1500), lambda at=at: waits_ms.append((time.monotonic() - at) * 1000))
        while time.monotonic() < at + busy * EVERY_S:  # messages of 0.2 ms each, between which the loop polls
            until = time.monotonic() + 0.0002
            while time.monotonic() < until:
                pass
            await asyncio.sleep(0)
        await asyncio.sleep(max(0, begun + (number + 1) * EVERY_S - time.monotonic()))
    while len(waits_ms) < WRITES:
        await asyncio.sleep(0.01)
    written_kb = (writer.io_counters().write_chars - written) / WRITES / 1000
    folder.close()
    cuts = statistics.quantiles(waits_ms, n=100)
    return f"median {cuts[49]:5.1f} ms, p99 {cuts[98]:5.1f} ms, {written_kb:4.0f} kB a write"


if __name__ == "__main__":
    for busy, switch_s in [(0, 0.005), (0.9, 0.005), (0.9, 0.0005)]:
        sys.setswitchinterval(switch_s)
        print(f"loop {busy:.0%} busy, GIL switch interval {switch_s * 1000} ms")
        for name, write in LAYOUTS.items():
            entries.EntryFile.write = write
            with tempfile.TemporaryDirectory() as scratch:
                print(
                    f"  {name:22}", uvloop.run(measure(Path(scratch), busy, with_sessions if write else WriterProcess))
                )
