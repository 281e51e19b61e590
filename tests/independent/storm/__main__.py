"""Harm disks and the record store under riders, and demand every token back. See ../README.md."""

import argparse
import asyncio
import os
import random
import signal
import sys
import time
from pathlib import Path

from .changes import CHANGES
from .ledger import Ledger
from .rig import Rig
from .sites import SITES
from .storms import STORMS

STORMS = STORMS | {each.__name__: each for each in (*SITES, *CHANGES)}


async def check(rig, ledger):
    rig.wake()
    rig.start()
    ledger.riding.set()
    led = await rig.settle()
    for name in rig.names:
        if (code := rig.processes[name].exit_code()) is not None:
            ledger.fault(f"{name} exited with {code}: {(rig.folder / f'{name}.log').read_text()[-600:]}")
    if led is None:
        ledger.fault(f"the fleet did not settle: {(await rig.command('status'))[1]}")
        return False
    ledger.exposed.clear()
    await ledger.read_back(led)
    await ledger.read_notices(led)
    return True


async def run(options):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    rng = random.Random(options.seed)
    layout = options.servers, options.homes, options.retention_s, options.program, options.workers
    rig = Rig(options.folder.absolute(), options.port, *layout, options.site)
    if options.site:
        await rig.lay_backhaul()
    ledger = Ledger(rig, random.Random(options.seed), options.riders)
    riders = [asyncio.create_task(ledger.ride(name, n % 3 == 0)) for n, name in enumerate(ledger.riders)]
    riders += [asyncio.create_task(ledger.follow_apps(python)) for python in options.apps]
    if options.apps:
        rig.gateway.start()
        riders += [asyncio.create_task(ledger.call_gateway()) for _ in range(5)]
    try:
        while await check(rig, ledger) and time.monotonic() < ledger.began + options.seconds:
            await asyncio.sleep(1.5)
            for name in rig.processes:
                rig.back_up(name)
            await asyncio.sleep(1.5)
            ledger.say(storm := "upgrade" if rig.program == options.program else rng.choice(options.storms))
            ledger.counts[storm] += 1
            await STORMS[storm](rig, ledger, rng)
    finally:
        rig.kill(*rig.processes)
        rig.gateway.kill()
        rig.wires.close()
        for rider in riders:
            rider.result() if rider.done() else rider.cancel()
        await rig.http.close()
    for name in rig.names:
        if "Traceback" in (log := (rig.folder / f"{name}.log").read_text()) or "<rider" in log:
            ledger.fault(f"{name} logged a traceback or a rider's text")
    ledger.say(f"{len(ledger.faults)} faults at a load of {os.getloadavg()[0]:.0f}: {dict(ledger.counts)}")
    return bool(ledger.faults or not ledger.counts["read back"])


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("storms", nargs="+", choices=STORMS)
parser.add_argument("--homes", nargs="+", type=int, default=[0, 1])
parser.add_argument("--apps", nargs="+", default=[], metavar="PYTHON", help="these riders never rest")
parser.add_argument("--program", help="an earlier release's draftcell, to start with and upgrade from")
parser.add_argument("--workers", nargs="+", type=int, help="each start takes one of these")
parser.add_argument("--site", action="store_true", help="the last server is a disk on the site of s0")
for flag, default in {"seed": 1, "seconds": 120, "servers": 3, "riders": 12, "retention-s": 900, "port": 24000}.items():
    parser.add_argument(f"--{flag}", type=int, default=default)
sys.exit(asyncio.run(run(parser.parse_args())))
