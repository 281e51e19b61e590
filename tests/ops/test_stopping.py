"""A stopping server goes on hearing from its peers and phones for a moment, and must not act on it."""

import signal
import sys

import pytest
from real_fleet import real_fleet, riders, until

pytestmark = pytest.mark.cluster

# The real server, which lingers after closing its folder, and fails if the folder is then used.
LINGERING = """
import asyncio
from draftcell.cli.main import main
from draftcell.storage.folder import DataFolder
from draftcell.storage.records import CellRecords

close_folder, close_records = DataFolder.close, CellRecords.close

def close(folder):
    close_folder(folder)
    folder._contents = None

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
        with riders(fleet, "pq"):
            server.send_signal(signal.SIGINT)
            assert server.wait(30) == 0, fleet.log("lingering")
