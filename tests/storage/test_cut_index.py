"""No restart needs the index of SQLite's log, so a cut that kills the writer process with it must cost no session."""

import asyncio
import multiprocessing
import os
import select
import shutil
import signal

import pytest
from folders import RECORD, opened, piece, reopened, synced, take

from draftcell.storage.watch import SHM

ARCHIVED = piece(9, prompt="x" * 600_000)
RUNNING = [piece(number, stop=5) for number in range(3)]
IN_DOUBT, LATER = piece(50, stop=1), piece(51, stop=1)


async def live(path, committed, kept_bytes):
    restarted = asyncio.Event()
    async with opened(path, restart=restarted.set) as (folder, copy):
        copy.record = RECORD
        for each in (ARCHIVED, *RUNNING):
            take(copy, each)
            await synced(copy)
        writer = folder._writer
        if not committed:
            os.kill(writer._process.pid, signal.SIGSTOP)
        take(copy, IN_DOUBT)
        if committed:  # but its answer never comes
            assert select.select([writer._socket], [], [], 20)[0]
            assert writer._receive()
        os.truncate(path / SHM, kept_bytes)
        writer._process.kill()  # as the kernel does, when it next touches the index
        take(copy, LATER)
        async with asyncio.timeout(20):
            while not restarted.is_set() and copy.synced < copy.written:
                await asyncio.sleep(0.001)
        copy.synced = copy.written
        shutil.copytree(path, path.with_name("killed"))


@pytest.mark.parametrize("kept_bytes", [0, 200, 16384])
@pytest.mark.parametrize("committed", [False, True])
def test_the_write_in_doubt_is_saved_once_and_nothing_is_set_aside(tmp_path, committed, kept_bytes):
    path = tmp_path / "data"
    server = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(live(path, committed, kept_bytes)))
    server.start()
    server.join()
    assert server.exitcode == 0
    assert not list(path.glob("corrupt-*"))
    assert reopened(tmp_path / "killed") == {each.session: each for each in (ARCHIVED, *RUNNING, IN_DOUBT, LATER)}
