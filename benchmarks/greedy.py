"""What one greedy phone, or one reload, does to 50 riders on real servers.

    python benchmarks/greedy.py [HABIT | nothing | reload | arrivals]...

`reload` changes 250 kB of named prefixes with 2,400 links open. In `arrivals`, 800 new phones dial at once.
"""

import asyncio
import multiprocessing
import sys
import time
from itertools import count, pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from msgspec.structs import replace

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from real_fleet import front_of, real_fleet

from draftcell.client import Client, Request
from draftcell.lab.phones.greedy import HABITS, GreedyPhone
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.process import prepare
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol import phone as wire
from draftcell.settings import ModelSettings

RIDERS, WARM_UP_S, FOR_S = 50, 8, 20
CROWDS = {"reload": 2400, "arrivals": 800}
MODEL = ModelSettings(per_token_ms=0.05, prefill_token_ms=0.1, cache_tokens=2_000_000, max_batch_tokens=8192)


def prefixes(letter):
    return {"one": letter * 125_000, "two": letter * 124_000}


class Idle:
    def received(self, data):
        pass

    def closed(self, reason):
        pass


async def long_reply(url):
    """The greedy phone's first session, so that it has a long reply to quote."""
    async with Client([url], "greedy", drafter=HashDrafter(RealClock(), 1, 1, 3000.0, 1.0)) as client:
        print(f"The reply has {len([token async for token in client.ask(Request('?', 0, 8192))])} tokens", flush=True)


async def misbehave(kind, url, ready, go):
    network, links = WebSocketNetwork(), []
    if kind == "quotes":
        await long_reply(url)
    if kind != "reload":
        ready.set()
        await asyncio.to_thread(go.wait)
    if kind in HABITS:
        GreedyPhone(RealClock(), network.dial, url, 0, "greedy", kind)
    for number in range(CROWDS.get(kind, 0)):
        links.append(network.dial(url, Idle()))
        links[-1].send(wire.encode(wire.Hello(wire.VERSION, 0, f"idle-{number}", prefixes=0)))
        await asyncio.sleep(0.004 * (kind == "reload"))
    ready.set()
    await asyncio.Event().wait()


def misbehaving(*arguments):
    asyncio.run(misbehave(*arguments))


async def measure(fleet, kind, go):
    async def ride(number, times):
        async with fleet.client(f"rider-{number}", drafter=HashDrafter(RealClock(), 1, number, 30.0, 0.7)) as client:
            for seed in count():
                async for _ in client.ask(Request("Next train?", 1000 * number + seed, 2000)):
                    times.append(time.monotonic())

    riders = [[] for _ in range(RIDERS)]
    tasks = [asyncio.create_task(ride(*rider)) for rider in enumerate(riders)]
    processes = psutil.Process(fleet.servers["a"].process.pid), front_of(fleet, "a")
    await asyncio.sleep(WARM_UP_S)
    began, epoch, memory = time.monotonic(), fleet.cell("a")["epoch"], 0
    go.set()
    if kind == "reload":
        fleet.write(replace(fleet.settings, prefixes=prefixes("b")))
        tasks.append(asyncio.create_task(asyncio.to_thread(fleet.run, "reload")))
    while time.monotonic() < began + FOR_S:
        memory = max(memory, sum(process.memory_info().rss for process in processes))
        await asyncio.sleep(0.1)
    waits = (b - a for times in riders for a, b in pairwise([*times, time.monotonic()]) if b > began)
    rate = sum(at > began for times in riders for at in times) / FOR_S
    epochs = "a new epoch" if fleet.cell("a")["epoch"] != epoch else "same epoch"
    print(
        f"{kind:<9}{max(waits):6.2f} s longest wait {rate:6.0f} tokens/s {memory / 1e6:6.0f} MB  {epochs}", flush=True
    )
    for task in tasks:
        task.cancel()


prepare()
for kind in sys.argv[1:] or ("nothing", *HABITS, *CROWDS):
    with TemporaryDirectory() as name, real_fleet(Path(name), model=MODEL, prefixes=prefixes("a")) as fleet:
        ready, go = multiprocessing.Event(), multiprocessing.Event()
        url = fleet.settings.phone_url(fleet.settings.server("a"))
        other = multiprocessing.Process(target=misbehaving, args=(kind, url, ready, go), daemon=True)
        other.start()
        ready.wait()
        asyncio.run(measure(fleet, kind, go))
        other.kill()
