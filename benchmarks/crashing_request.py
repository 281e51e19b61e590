"""What one request that crashes engines costs other riders: `python benchmarks/crashing_request.py CELLS LOAD_S SICK`

Three servers run a plug-in that takes LOAD_S to load. Each of CELLS cells has ten riders. One more request, to the cell
of server a, ends the engine's process on the servers in SICK, such as `a` or `abc`.
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "tests"))
from real_fleet import real_fleet

from draftcell.client import Request, RequestError
from draftcell.settings import CellSettings, ModelSettings

CELLS, LOAD_S, SICK = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
ENGINE = f"""
import os, time, psutil
from draftcell.client import load_text
from draftcell.models.plugin import BlockingVerifier, Engine

class Verifier(BlockingVerifier):
    fingerprint, vocabulary = "crashing", 32000
    def forget(self, key): pass
    def verify(self, jobs):
        time.sleep(0.02)
        if any("crash" in job.request.text and job.position >= 20 for job in jobs):
            if set(psutil.Process(os.getppid()).cmdline()) & set({SICK!r}):
                os._exit(1)
        return list(map(self.check, jobs))
    def check(self, job):
        nodes, tokens = [-1], [100 + job.position]
        for node, edge in enumerate(zip(job.parents, job.draft)):
            if edge == (nodes[-1], tokens[-1]):
                nodes.append(node), tokens.append(tokens[-1] + 1)
        return tokens

class Crashing(Engine):
    text = load_text("hash")
    def __init__(self, argument): pass
    def verifier(self, settings):
        time.sleep({LOAD_S})
        return Verifier()
"""
waits_s = [0.0] * CELLS


async def ride(cell, number):
    async with fleet.client(f"rider{cell}-{number}", cell=cell) as client:
        last = None
        async for _ in client.ask(Request("Next train?", number, 4000)):
            now = time.monotonic()
            waits_s[cell], last = max(waits_s[cell], now - (last or now)), now


async def main():
    others = [asyncio.create_task(ride(cell, number)) for cell in range(CELLS) for number in range(10)]
    await asyncio.sleep(4)
    began, outcome = time.monotonic(), "finished"
    async with fleet.client("unlucky") as client:
        try:
            async for _ in client.ask(Request("crash", 1, 30)):
                pass
        except RequestError as error:
            outcome = f"ended with {error.code}"
    took_s = time.monotonic() - began
    await asyncio.sleep(2 * LOAD_S + 3)
    for task in others:
        if not task.cancel():
            task.result()
    restarts = [fleet.log(name).count("the engine is starting again") for name in "abc"]
    print(f"{outcome} after {took_s:.1f} s; restarts {restarts}; others waited {[round(s, 1) for s in waits_s]} s")


with tempfile.TemporaryDirectory() as name:
    (package := Path(name, "crashing-1.dist-info")).mkdir()
    (package / "METADATA").write_text("Name: crashing\nVersion: 1\n")
    (package / "entry_points.txt").write_text("[draftcell.engines]\ncrashing = crashing:Crashing\n")
    Path(name, "crashing.py").write_text(ENGINE)
    os.environ["PYTHONPATH"] = name
    cells = tuple(CellSettings(id=number, home="abc"[number]) for number in range(CELLS))
    with real_fleet(Path(name), cells=cells, model=ModelSettings(name="plugin:crashing")) as fleet:
        asyncio.run(main())
