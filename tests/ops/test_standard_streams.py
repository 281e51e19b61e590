"""A process goes on, and stops when it must, whatever has become of its standard streams."""

import os
import re
import subprocess
import sys
from contextlib import closing, contextmanager, suppress

import pytest
from real_fleet import real_fleet, riders, until

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.net.process import CRASHED

pytestmark = pytest.mark.cluster

PROCESS = """
import asyncio, logging, pathlib, sys, warnings
import uvloop
from draftcell.history import History
from draftcell.net.process import crash, prepare
prepare()
async def main():
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(crash)
    {}
    await asyncio.sleep(0.1)
uvloop.run(main())
"""
CHATTER = """for number in range(30_000): logging.getLogger("draftcell").info("line %d", number)
    warnings.warn("from a library"); print("went on", flush=True); sys.stdin.read()"""


@contextmanager
def running(*command, **streams):
    with subprocess.Popen([*map(str, command)], **streams) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def full_pipe():
    """Yields the end to read from, and the end to write to."""
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n")
    os.set_blocking(writer, True)
    with closing(os.fdopen(reader, "rb")) as reading, closing(os.fdopen(writer, "wb")) as writing:
        yield reading, writing


def test_a_log_that_is_not_read_holds_nothing_up_and_later_says_what_it_dropped(tmp_path):
    with full_pipe() as (reading, writing), (tmp_path / "out").open("wb") as out:
        streams = {"stdin": subprocess.PIPE, "stdout": out, "stderr": writing}
        with running(sys.executable, "-c", PROCESS.format(CHATTER), **streams) as process:
            until(lambda: b"went on" in (tmp_path / "out").read_bytes())
            numbers = []
            while not (dropped := re.match(rb"(\d+) lines were dropped", line := reading.readline())):
                numbers += map(int, re.findall(rb"line (\d+)", line))
            assert numbers == sorted(numbers) and numbers[0] == 0 and len(numbers) + int(dropped[1]) == 30_001
            process.stdin.close()
            assert process.wait(30) == 0


@pytest.mark.parametrize(("step", "status"), [("logging.error('a line')", 0), ("loop.call_soon(int, 'x')", CRASHED)])
def test_a_process_ends_although_its_log_is_not_read(step, status):
    with full_pipe() as (_, writing), running(sys.executable, "-c", PROCESS.format(step), stderr=writing) as process:
        assert process.wait(30) == status


@pytest.mark.parametrize(
    ("step", "status"),
    [
        ("loop.call_soon(History, pathlib.Path('no such folder/file'))", CRASHED),
        ("loop.create_future().set_exception(ConnectionResetError())", 0),
    ],
    ids=["ours", "a library's"],
)
def test_an_error_of_the_system_stops_a_server_if_it_cut_our_code_short(tmp_path, step, status):
    done = subprocess.run([sys.executable, "-c", PROCESS.format(step)], cwd=tmp_path, capture_output=True, timeout=60)
    assert (done.returncode, b"FileNotFoundError" in done.stderr) == (status, bool(status))


def serve(fleet, name):
    return *DRAFTCELL, "serve", "--fleet", fleet.file, "--name", name, "--data", fleet.folder / name


def test_a_server_whose_log_is_not_read_takes_over(tmp_path):
    with real_fleet(tmp_path) as fleet, full_pipe() as (_, writing):
        for name in "bc":
            fleet.kill(name)
        with running(*serve(fleet, "b"), stderr=writing), running(*serve(fleet, "c"), stderr=writing):
            until(lambda: all(fleet.cell(name).get("role") == "standby" for name in "bc"))
            fleet.settled("a")
            fleet.kill("a")
            until(lambda: any(fleet.cell(name).get("serving") for name in "bc"))
            with riders(fleet, "p") as times:
                until(lambda: len(times) > 50)


@pytest.mark.parametrize("closed", ["<&-", "<&- >&- 2>&-"])
def test_a_server_with_closed_streams_stops_cleanly(tmp_path, closed):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("c")
        with running("sh", "-c", f'exec "$@" {closed}', "sh", *serve(fleet, "c")) as server:
            until(lambda: fleet.cell("c").get("role") == "standby")
            server.terminate()
            assert server.wait(60) == 0
