"""What opening a large data folder costs: `python benchmarks/opening.py FOLDER`

The first run fills the folder with a million small sessions. Each later run opens it with the page cache emptied.
Another release's Python can run this too. A folder that it filled is converted when this one opens it.
"""

import asyncio
import os
import random
import sys
import time
from contextlib import closing
from pathlib import Path

import psutil

from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.protocol.peer import Head, Piece
from draftcell.protocol.phone import Finish, Request
from draftcell.replication.session_log import SessionLog
from draftcell.server.host import DataFolder

SECONDS, SESSIONS_A_SECOND, SEARCHES = 800, 1250, 2000


async def fill(path):
    rng = random.Random(1)
    with closing(DataFolder(path, 900, sys.exit)) as folder:
        copy = SessionLog(0, folder, RealClock(), Stored([]), 900)
        for second in range(SECONDS):
            heads = (Head(f"owner{n}", Request(rng.randbytes(100).hex(), n, 10)) for n in range(SESSIONS_A_SECOND))
            pieces = (Piece(rng.randbytes(12), second, 0, rng.randbytes(40), Finish.LENGTH, head) for head in heads)
            copy.save(list(filter(copy.table.merge, pieces)))
            while copy.synced < copy.written:
                await asyncio.sleep(0.001)


async def measure(path):
    for each in filter(Path.is_file, path.rglob("*")):
        with each.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    before_bytes, began = psutil.Process().memory_info().rss, time.monotonic()
    with closing(DataFolder(path, 900, sys.exit)) as folder:
        table = SessionLog(0, folder, RealClock(), folder.load()[0], 900).table
        opened, grown_mb = time.monotonic(), (psutil.Process().memory_info().rss - before_bytes) / 1e6
        for _ in range(SEARCHES):
            table.get(os.urandom(12))
        search_us = (time.monotonic() - opened) * 1e6 / SEARCHES
        print(
            f"{len(table):,} sessions: {opened - began:.2f} s, {grown_mb:.0f} MB, {search_us:.0f} us a search;", end=" "
        )
        print(f"load average {psutil.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    asyncio.run((measure if (folder := Path(sys.argv[1])).exists() else fill)(folder))
