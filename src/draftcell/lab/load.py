"""A process full of simulated phones, each on connections of its own through its cell's shaper."""

import asyncio
import contextlib
import gc
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate

from draftcell.client.tls import phone_tls
from draftcell.history import History
from draftcell.lab.preamble import Address, through_shaper
from draftcell.lab.rider import Rider, cell_urls
from draftcell.lab.scenario import PhoneSpec, Scenario
from draftcell.lab.wheel import Wheel
from draftcell.net.credentials import Credentials
from draftcell.net.websocket import WebSocketNetwork
from draftcell.ports import Clock
from draftcell.settings import Fleet

PROBE_EVERY_S = 0.01
FLUSH_EVERY_S = 0.25
GOODBYE_S = 0.1
# Phones make many short-lived objects and hardly any cycles, and a full collection would stall them all.
COLLECT_AFTER = (50_000, 20, 100)


class Lateness:
    """How late the loop runs a timer. Where this is large, the run measures the load generator, not the cell."""

    def __init__(self, clock: Clock, start: float) -> None:
        self._clock = clock
        self._counts: Counter[float] = Counter()
        self._due = max(start, clock.time())
        self._timer = clock.call_at(self._due, self._probe)

    def stop(self) -> dict[str, float]:
        self._timer.cancel()
        late_ms = sorted(self._counts)
        below = list(zip(late_ms, accumulate(self._counts[value] for value in late_ms), strict=True))
        probes = self._counts.total()
        figures = {
            f"late_{name}_ms": next((value for value, count in below if count >= fraction * probes), 0.0)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        }
        mean_ms = sum(value * count for value, count in self._counts.items()) / max(probes, 1)
        return {"probes": probes, "late_mean_ms": round(mean_ms, 2), **figures}

    def _probe(self) -> None:
        # Probes keep to a fixed grid, so a long stall counts once for each that it held up.
        self._counts[round((self._clock.time() - self._due) * 1000, 1)] += 1
        self._due += PROBE_EVERY_S
        self._timer = self._clock.call_at(self._due, self._probe)


async def run_phones(
    scenario: Scenario,
    specs: Sequence[PhoneSpec],
    fleet: Fleet,
    shapers: Mapping[int, Address],
    start: float,
    history: History,
    stop: asyncio.Event,
) -> None:
    """Run from `start` until the scenario ends or `stop` is set. Then every phone that is still there leaves."""
    clock = Wheel()
    credentials, tls = Credentials(fleet.secret_file), phone_tls(fleet.tls.ca) if fleet.tls else None
    urls = {cell: cell_urls(fleet, cell) for cell in shapers}
    riders = []
    for spec in specs:
        name = str(spec.phone)
        credential = credentials.issue("phone", name)
        opener = through_shaper(shapers[spec.cell], name, spec.channel, spec.round_trip_ms, credential)
        network = WebSocketNetwork(tls, opener=opener)
        riders.append(Rider(spec, scenario.seed, clock, network, urls[spec.cell], credential, history.add, start))
    gc.freeze()
    gc.set_threshold(*COLLECT_AFTER)
    lateness = Lateness(clock, start)

    while not stop.is_set() and (left_s := start + scenario.duration_s - clock.time()) > 0:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), min(left_s, FLUSH_EVERY_S))
        history.flush()

    history.add(clock.time(), "load", phones=len(riders), **lateness.stop())
    for rider in riders:
        rider.leave()
    history.flush()
    clock.close()
    await asyncio.sleep(GOODBYE_S)
