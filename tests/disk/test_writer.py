"""The writer process can fail, end or stand still at any moment, and no write is lost, repeated or misreported."""

import asyncio
import resource
import subprocess
import sys
from contextlib import closing
from functools import partial

import psutil
import pytest
from folders import no_restart, pause, reopened

from draftcell.disk import cell_queue
from draftcell.disk.folder import DataFolder
from draftcell.disk.writer import PROGRAM

ENTRIES = [bytes([number]) * 3000 for number in range(60)]


def writer_of(process):
    (writer,) = [child for child in process.children() if str(PROGRAM) in child.cmdline()]
    return writer


def run(path, steps):
    """Returns the entries that were reported saved, and those that a new start finds."""
    saved = []

    async def write():
        with closing(DataFolder(path, 900, no_restart)) as folder:

            def append(entries):
                for entry in entries:
                    folder.append(0, [entry], partial(saved.append, entry))

            async def until_saved(count):
                async with asyncio.timeout(20):
                    while len(saved) < count:
                        await asyncio.sleep(0.001)

            first = asyncio.Event()  # the thread makes the first write, which begins the log
            folder.append(0, [b"first"], first.set)
            await first.wait()
            await steps(psutil.Process(folder._writer.process.pid), append, until_saved, saved)

    async def load():
        with closing(DataFolder(path, 900, no_restart)) as folder:
            return folder.load()[0].entries[1:]

    asyncio.run(write())
    return saved, asyncio.run(load())


def test_nothing_is_reported_saved_while_it_stands_still(tmp_path):
    async def steps(writer, append, until_saved, saved):
        pause(writer)
        append(ENTRIES)
        await asyncio.sleep(0.2)
        assert not saved
        writer.resume()
        await until_saved(len(ENTRIES))

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


def test_a_write_that_it_fails_at_is_made_again_in_its_place(tmp_path):
    async def steps(writer, append, until_saved, saved):
        limits = writer.rlimit(resource.RLIMIT_FSIZE)
        for count, entry in enumerate(ENTRIES, 1):
            writer.rlimit(resource.RLIMIT_FSIZE, (1, limits[1]) if count % 3 else limits)
            append([entry])
            await until_saved(count)
        assert writer.is_running()

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


def test_writes_go_on_if_it_ends_between_two(tmp_path):
    async def steps(writer, append, until_saved, saved):
        append(ENTRIES[:10])
        await until_saved(10)
        writer.kill()
        while writer.status() != psutil.STATUS_ZOMBIE:
            await asyncio.sleep(0.001)
        append(ENTRIES[10:])
        await until_saved(len(ENTRIES))

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


@pytest.mark.parametrize("written", [False, True])
def test_a_write_during_which_it_ends_is_saved_once(tmp_path, monkeypatch, written):
    async def steps(writer, append, until_saved, saved):
        if written:  # but its answer is lost
            monkeypatch.setattr(cell_queue, "ANSWER_BYTES", 0)
        else:
            pause(writer)
        append(ENTRIES)
        if not written:
            writer.kill()
        await until_saved(len(ENTRIES))

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


def test_closing_finishes_the_writes_behind_its_own(tmp_path):
    async def steps(writer, append, until_saved, saved):
        append(ENTRIES)

    assert run(tmp_path, steps) == ([], ENTRIES)


SERVER = """
import asyncio, pathlib, sys
from draftcell.disk.folder import DataFolder
async def main():
    folder = DataFolder(pathlib.Path(sys.argv[1]), 900, sys.exit)
    print(flush=True)
    await asyncio.sleep(100)
asyncio.run(main())
"""


@pytest.mark.parametrize("paused", [False, True])
def test_it_ends_with_a_killed_server_and_frees_the_folder(tmp_path, paused):
    with subprocess.Popen([sys.executable, "-c", SERVER, tmp_path], stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        if paused:
            writer_of(psutil.Process(server.pid)).suspend()
        server.kill()
    assert reopened(tmp_path) == {}
