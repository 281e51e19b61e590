"""The writer process can fail, end or stand still at any moment, and no write is lost, repeated or misreported."""

import asyncio
import resource
import subprocess
import sys
from contextlib import closing
from functools import partial

import psutil
import pytest
from folders import no_restart, reopened

from draftcell.errors import BrokenPromiseError
from draftcell.storage.folder import DataFolder
from draftcell.storage.writer import PROGRAM

ENTRIES = [bytes([number]) * 3000 for number in range(60)]


def writer_of(process, path):
    commands = ((child, child.cmdline()) for child in process.children() if child.status() != psutil.STATUS_ZOMBIE)
    (writer,) = [child for child, command in commands if str(PROGRAM) in command and str(path) in command[-1]]
    return writer


def run(path, steps):
    """Returns the entries that were reported saved, and those that a new start finds."""
    saved = []

    async def write():
        with closing(DataFolder(path, 900, no_restart)) as folder:

            def append(entries):
                for entry in entries:
                    folder.append(0, entry, partial(saved.append, entry))

            async def until_saved(count):
                async with asyncio.timeout(20):
                    while len(saved) < count:
                        await asyncio.sleep(0.001)

            await steps(writer_of(psutil.Process(), path), append, until_saved, saved)

    async def load():
        with closing(DataFolder(path, 900, no_restart)) as folder:
            return folder.load()[0].entries

    asyncio.run(write())
    return saved, asyncio.run(load())


def test_nothing_is_reported_saved_while_it_stands_still(tmp_path):
    async def steps(writer, append, until_saved, saved):
        writer.suspend()
        append(ENTRIES)
        await asyncio.sleep(0.2)
        assert not saved
        writer.resume()
        await until_saved(len(ENTRIES))

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux limits another process")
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
        while writer.is_running():
            await asyncio.sleep(0.001)
        append(ENTRIES[10:])
        await until_saved(len(ENTRIES))

    assert run(tmp_path, steps) == (ENTRIES, ENTRIES)


def test_the_server_stops_if_it_ends_during_a_write(tmp_path):
    async def steps(writer, append, until_saved, saved):
        loop = asyncio.get_running_loop()
        stopped = loop.create_future()
        loop.set_exception_handler(lambda _, context: stopped.set_result(context["exception"]))
        append(ENTRIES[:10])
        await until_saved(10)
        writer.suspend()
        append(ENTRIES[10:])
        writer.kill()
        assert isinstance(await asyncio.wait_for(stopped, 20), BrokenPromiseError)

    saved, found = run(tmp_path, steps)
    assert saved == ENTRIES[:10]
    assert found in (ENTRIES[:10], ENTRIES[:11])


def test_closing_finishes_the_writes_behind_its_own(tmp_path):
    async def steps(writer, append, until_saved, saved):
        append(ENTRIES)

    assert run(tmp_path, steps) == ([], ENTRIES)


SERVER = """
import asyncio, pathlib, sys
from draftcell.storage.folder import DataFolder
async def main():
    folder = DataFolder(pathlib.Path(sys.argv[1]), 900, sys.exit)
    print(flush=True)
    await asyncio.sleep(100)
asyncio.run(main())
"""


@pytest.mark.parametrize("paused", [False, True])
def test_it_ends_with_a_killed_server_and_frees_the_folder(tmp_path, paused):
    if paused and not psutil.LINUX:
        pytest.skip("only Linux ends a paused child with its parent")
    with subprocess.Popen([sys.executable, "-c", SERVER, tmp_path], stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        if paused:
            writer_of(psutil.Process(server.pid), tmp_path).suspend()
        server.kill()
    assert reopened(tmp_path) == {}
