"""What one real phone sends in a cell of 0.1 Mbit/s, with no privileges, whether or not a lab shaper stands beside it.

    python benchmarks/binding.py [SECONDS [SRC]]

SRC is the `src` folder of another release, whose client is then used.
"""

import asyncio
import os
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from draftcell.lab.cluster.fleet import FLEET_FILE, RealCluster
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.lab.scenario.spec import fleet_for, load_scenario
from draftcell.settings import ControlSettings, cell_urls, save_fleet

CAPACITY_MBIT_S = 0.1
CASES = [("drafts", 0, False), ("drafts", 500, False), ("prompts", 0, False), ("flood", 0, False), ("flood", 0, True)]


async def measure(kind, padding, shaper, seconds="20", source=None):
    with tempfile.TemporaryDirectory() as name, closing(Ports()) as ports:
        folder = Path(name)
        fleet = fleet_for(load_scenario("quiet", 1), ControlSettings(), ports)
        cell = replace(fleet.cells[0], capacity_mbit_s=CAPACITY_MBIT_S, bytes_per_draft_token=padding)
        save_fleet(folder / FLEET_FILE, replace(fleet, cells=(cell if shaper else replace(cell, shaper=None),)))
        with closing(Children(folder / "logs")) as children:
            cluster = RealCluster(folder, children, ports)
            async with cluster.admin:
                await cluster.start()
                phone = await asyncio.create_subprocess_exec(
                    *(sys.executable, Path(__file__).with_name("one_phone.py"), kind, seconds, "ada"),
                    *cell_urls(fleet, 0),
                    env=os.environ | ({"PYTHONPATH": source} if source else {}),
                    stdout=asyncio.subprocess.PIPE,
                )
                said, _ = await phone.communicate()
    print(f"{kind}, {padding} bytes of padding, {'a' if shaper else 'no'} shaper: {said.decode().strip()}")


async def main():
    await asyncio.gather(*(measure(*case, *sys.argv[1:]) for case in CASES))


asyncio.run(main())
