"""The processes that hold the phones, so that their load does not delay the faults or the proxies."""

import asyncio
import gc
import itertools
import os
import random
import resource
import time

import aiohttp
import uvloop

from .credentials import trust
from .phone import Phone
from .radio import cut_of
from .record import Recorder
from .rider import Rider
from .target import END, reply
from .texts import spellings

TICK_S = 0.1


def early_enders(model_seed):
    """Requests whose replies hit the end token soon; chance alone gives one in 32,000 tokens."""
    replies = ((seed, reply(model_seed, "last stop", seed, 40)) for seed in itertools.count())
    found = (("last stop", seed, len(tokens)) for seed, tokens in replies if tokens[-1] == END and len(tokens) > 1)
    return list(itertools.islice(found, 4))


class Crowd:
    def __init__(self, urls, folder, layout, seed, record, part):
        self.layout, cell_weights = layout, layout.phones
        self._folder, self._names_at, self.names, self.spellings = folder, 0, [], spellings()
        self.urls, self.cell_weights, self.model_seed, self.record = urls, cell_weights, seed, record
        self.early_enders = early_enders(seed)
        self.radio_up, self.reading_back, self.recent_lag_s = True, False, 0.0
        cells = [cell for cell, count in enumerate(cell_weights) for _ in range(count)]
        mine = list(enumerate(cells))[part :: layout.crowds]
        self.riders = [Rider(Phone(n, cell, self, random.Random(f"{seed} {n}"))) for n, cell in mine]
        self.link_ids = itertools.count(part, layout.crowds)

    def _renew(self, ssl):
        """Take the credentials and authorities that the operator has handed out."""
        path = self._folder / "names"
        if (changed_at := path.stat().st_mtime_ns) != self._names_at:
            self._names_at, self.names = changed_at, path.read_text().split()
            if ssl is not True:
                ssl.load_verify_locations(self._folder / "ca.pem")

    async def run(self, ssl, radio, read_back):
        parent, cut, train = os.getppid(), radio.state(), radio.last_train()
        connector = aiohttp.TCPConnector(limit=0, ssl=ssl)
        async with aiohttp.ClientSession(connector=connector) as self.http, asyncio.TaskGroup() as self.tasks:
            lives = [self.tasks.create_task(rider.live()) for rider in self.riders]
            while not all(life.done() for life in lives):
                if os.getppid() != parent:
                    raise SystemExit("the driver has gone")
                due = time.monotonic() + TICK_S
                await asyncio.sleep(TICK_S)
                self.recent_lag_s = time.monotonic() - due
                if self.recent_lag_s > TICK_S:
                    self.record("lag", late_s=round(self.recent_lag_s, 3))
                self.radio_up, self.reading_back = not radio.down.is_set(), read_back.is_set()
                self._renew(ssl)
                if train != (train := radio.last_train()):
                    for rider in self.riders:
                        rider.board(*train[:3])
                if cut != (cut := radio.state()):
                    for rider in self.riders:
                        rider.phone.set_cut(cut_of(rider.phone.number, cut))
                for rider in self.riders:
                    rider.phone.tick()
            for rider in self.riders:
                rider.phone.online = False
                rider.phone.hang_up()


def run_crowd(folder, origin, urls, layout, seed, radio, read_back, part):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    # A full collection would show as a wait that the servers did not cause.
    gc.set_threshold(50_000, 50, 1000)
    record = Recorder(folder / f"phones{part}.jsonl", origin)
    try:
        uvloop.run(Crowd(urls, folder, layout, seed, record, part).run(trust(folder), radio, read_back))
    finally:
        record.close()
