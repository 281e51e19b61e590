"""One run: start a fleet and a crowd, play faults from a seed, cut the power, read every session back."""

import asyncio
import contextlib
import math
import multiprocessing
import os
import random
import time
from dataclasses import dataclass

from .callers import Gateway
from .changes import Changes
from .crowd import run_crowd
from .fleet import Fleet
from .radio import Radio
from .record import Recorder, read, write

READ_BACK_S = 90
TICK_S = 0.05
PHONES_A_PROCESS, TLS_PHONES_A_PROCESS = 200, 50


@dataclass(frozen=True)
class Layout:
    servers: int
    phones: tuple[int, ...]
    etcd: bool
    secure: bool = False
    retention_s: int = 900
    policy: str = "flow"
    lend: bool = False
    shaped: bool = True
    cache_tokens: int = 0
    slow: bool = False  # each verifier gives about 160 turns a second
    fast: bool = False  # batches are so short that they share writes
    wavers: bool = False  # the engine is not deterministic
    corpus: bool = False
    long_texts: bool = False  # so that no verifier could prefill a cell's text in time
    may_refuse: bool = False  # the cell cannot hold its crowd
    hub: bool = False  # one server is every cell's home, and runs workers
    provider: bool = False  # riders' tokens come from an identity provider
    site: bool = False  # the last server is the first cell's disk on site
    two_models: bool = False
    one_core: bool = False  # for the first server, and for nothing else
    callers: int = 0  # of a gateway that is given one URL
    released: str = ""  # an older release's command, from which the fleet is upgraded
    first_port: int = 24000

    @property
    def crowds(self):
        """How many processes hold the phones. They all shake hands at once after a power cut."""
        return math.ceil(sum(self.phones) / (TLS_PHONES_A_PROCESS if self.secure else PHONES_A_PROCESS))

    @property
    def expires(self):
        return self.retention_s < 100


async def run(layout, seed, for_s, folder, only=()):
    """Return the merged record, which is also left in the folder."""
    origin, rng = time.time(), random.Random(seed)
    record = Recorder(folder / "driver.jsonl", origin)
    keys = {"cached": bool(layout.cache_tokens)}
    spawn = multiprocessing.get_context("spawn")
    radio, read_back = Radio(spawn), spawn.Event()
    fleet = Fleet(layout, seed, folder)
    keys |= {"urls": fleet.urls, "retention_s": layout.retention_s, "full": layout.may_refuse, "shaped": layout.shaped}
    record("start", model_seed=seed, origin=origin, **keys)
    crowds, watch = [], asyncio.create_task(_watch_machine(record))
    try:
        await fleet.start(rng, record)
        arguments = (folder, origin, fleet.urls, layout, seed, radio, read_back)
        for part in range(layout.crowds):
            crowds.append(spawn.Process(target=run_crowd, args=(*arguments, part), daemon=True))
            crowds[-1].start()
        await asyncio.sleep(5)
        async with Gateway(fleet, record, origin) if layout.callers else contextlib.nullcontext():
            await _play(Changes(fleet, rng, record, radio), for_s, only)
        read_back.set()
        await asyncio.gather(*(asyncio.to_thread(crowd.join, READ_BACK_S) for crowd in crowds))
        if any(crowd.exitcode != 0 for crowd in crowds):
            raise RuntimeError(f"the phones did not finish; see {folder}")
    finally:
        watch.cancel()
        for crowd in crowds:
            crowd.kill()
        await fleet.stop()
        record.close()
    return _merge(folder, origin)


async def _watch_machine(record):
    """This process carries the wires between servers, so its own lateness is a fault that nobody drew."""
    while True:
        for _ in range(100):
            due = time.monotonic() + TICK_S
            await asyncio.sleep(TICK_S)
            if (late_s := time.monotonic() - due) > 2 * TICK_S:
                record("lag", who="wires", late_s=round(late_s, 3))
        record("machine", load=os.getloadavg()[0])


async def _play(faults, for_s, only):
    if faults.fleet.layout.released:
        await faults.upgrade()
    end, hand = time.monotonic() + for_s, []
    while time.monotonic() < end:
        if not hand:
            hand = list(only or faults.deck())
            faults.rng.shuffle(hand)
        if not await faults.play(hand.pop()):
            return
        # A restarted server takes a moment to be seen as gone and back.
        await faults.wait(1, 3)
    # What is read back has then come from the disks, and not from memory.
    await faults.play("power_cut_bad_disk")
    await faults.settle()
    await asyncio.sleep(3)
    await faults.look_for_old_text()


def _merge(folder, origin):
    parts = [folder / "driver.jsonl", *folder.glob("phones*.jsonl")]
    events = [event for part in parts for event in read(part)]
    for part in folder.glob("shares*.jsonl"):
        events += [event | {"t": round(event["t"] - origin, 6)} for event in read(part)]
    events.sort(key=lambda event: event["t"])
    write(folder / "record.jsonl", events)
    for part in parts:
        part.unlink()
    return events
