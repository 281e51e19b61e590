"""One loaded model serves the cells of two workers."""

import asyncio

import psutil
import pytest
from model_tools import generate
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.server.hub import WORKER
from draftcell.settings import CellSettings, ModelSettings

pytestmark = [pytest.mark.models, pytest.mark.cluster]

HELP = "Be brief, and name the platform.\n"
PROMPTS = [f"{start}Next train to {place}?" for start in ("", HELP) for place in ("Kenton", "Harrow", "Euston", "Bank")]


def test_two_workers_give_the_reference_replies(tiny, tmp_path):
    async def ask(number):
        async with fleet.client(f"rider{number}", cell=number % 2) as client:
            async for _ in (reply := client.ask(Request(PROMPTS[number], number, 40))):
                pass
            return reply.tokens

    async def ask_all():
        return await asyncio.gather(*map(ask, range(len(PROMPTS))))

    cells, model = (
        (CellSettings(id=0, home="a"), CellSettings(id=1, home="a")),
        ModelSettings(name=tiny.name, threads=1),
    )
    settings = {"cells": cells, "model": model, "prefixes": {"help": HELP}}
    with real_fleet(tmp_path, "ab", start_s=180, workers={"a": 2}, **settings) as fleet:
        fleet.settled("a", 1)
        assert asyncio.run(ask_all()) == generate(tiny.name, PROMPTS, 40)
        workers = [
            each for each in psutil.Process(fleet.servers["a"].process.pid).children() if WORKER in each.cmdline()
        ]
        assert [any("torch" in file.path for file in each.memory_maps()) for each in workers] == [False, False]
