"""A stopping server goes on hearing from its peers and phones for a moment, and must not act on it."""

import signal
import socket
import sys

import pytest
from real_fleet import real_fleet, riders, until

from draftcell.server.stopping import ask_for_time

pytestmark = pytest.mark.cluster

# The real server, which lingers after closing its folder, and fails if the folder is then used.
LINGERING = """
import asyncio
from draftcell.cli.main import main
from draftcell.disk.folder import DataFolder
from draftcell.records.client import CellRecords

close_folder, close_records = DataFolder.close, CellRecords.close

def close(folder):
    close_folder(folder)
    for queue in folder._queues.values():
        queue.files.segments = None
    folder._queues = None

async def linger(records):
    await asyncio.sleep(1.5)
    await close_records(records)

DataFolder.close, CellRecords.close = close, linger
main()
"""


@pytest.mark.parametrize("name", "ab", ids=["primary", "standby"])
def test_a_server_does_not_use_its_folder_after_closing_it(tmp_path, name):
    with real_fleet(tmp_path) as fleet:
        fleet.kill(name)
        options = "--fleet", fleet.file, "--name", name, "--data", tmp_path / name
        server = fleet.children.start("lingering", sys.executable, "-c", LINGERING, "serve", *options).process
        until(lambda: fleet.cell(name).get("role") == ("primary" if name == "a" else "standby"))
        until(lambda: "listening for phones" in fleet.log("lingering"))  # its start is over, and it handles signals
        with riders(fleet, "pq"):
            server.send_signal(signal.SIGINT)
            assert server.wait(30) == 0, fleet.log("lingering")


SLOW_TO_START = """
import asyncio
from draftcell.cli.main import main
from draftcell.server import process

async def wait(node):
    while not (node.cells[0].service and node.cells[0].serving):
        await asyncio.sleep(0.05)
    print("leading", flush=True)
    await asyncio.sleep(1)

process.until_placed = wait
main()
"""


def test_a_server_that_leads_before_its_start_is_over_still_drains_and_reloads(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("a")
        options = "--fleet", fleet.file, "--name", "a", "--data", tmp_path / "a"
        server = fleet.children.start("slow", sys.executable, "-c", SLOW_TO_START, "serve", *options).process
        until(lambda: "leading" in fleet.log("slow"))
        server.send_signal(signal.SIGHUP)
        server.send_signal(signal.SIGTERM)
        assert server.wait(30) == 0, fleet.log("slow")
        assert "a handed over, as it is draining" in fleet.log("b") + fleet.log("c")


def test_a_server_says_nothing_of_itself_until_phones_can_reach_it(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("a")
        options = "--fleet", fleet.file, "--name", "a", "--data", tmp_path / "a"
        fleet.children.start("slow", sys.executable, "-c", SLOW_TO_START, "serve", *options)
        until(lambda: fleet.cell("a"))
        socket.create_connection(("127.0.0.1", fleet.settings.server("a").port), timeout=5).close()


def test_a_stopping_server_asks_systemd_for_more_time(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # a socket's path must be short
    monkeypatch.setenv("NOTIFY_SOCKET", "notify")
    ask_for_time()  # nobody listens yet
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("notify")
        ask_for_time()
        assert manager.recv(100) == b"EXTEND_TIMEOUT_USEC=45000000"
