"""A process full of simulated phones, each on connections of its own through its cell's shaper."""

import asyncio
import contextlib
import socket
from collections.abc import Mapping, Sequence
from functools import partial

from draftcell.client.tls import phone_tls
from draftcell.history import History
from draftcell.lab.phones.lateness import SLOT_S, Lateness, collect_seldom
from draftcell.lab.phones.rider import Rider
from draftcell.lab.scenario.moves import moves
from draftcell.lab.scenario.spec import PhoneSpec, Scenario
from draftcell.lab.shaper.preamble import Address, through_shaper
from draftcell.net.credentials import Credentials
from draftcell.net.websocket import WebSocketNetwork
from draftcell.net.wheel import Wheel
from draftcell.settings import Fleet, cell_urls

FLUSH_EVERY_S = 0.25
GOODBYE_S = 0.1


class PhoneRadio:
    """Owns which cell's shaper a phone's new connections go through."""

    def __init__(self, spec: PhoneSpec, shapers: Mapping[int, Address], credential: str) -> None:
        self._cell = spec.cell
        self._shapers = shapers
        self._preamble = str(spec.phone), spec.channel, spec.round_trip_ms, credential, spec.fading, spec.seed

    async def open(self, host: str, port: int) -> socket.socket:
        return await through_shaper(self._shapers[self._cell], *self._preamble)(host, port)

    def move(self, rider: Rider, servers: Sequence[str], cell: int) -> None:
        self._cell = cell
        rider.move(servers, cell)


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
    clock = Wheel(SLOT_S)
    credentials, tls = Credentials(fleet.secret_file), phone_tls(fleet.tls.ca) if fleet.tls else None
    urls = {cell: cell_urls(fleet, cell) for cell in shapers}
    riders, cells = [], scenario.cells
    if any(spec.phone == 0 for spec in specs):  # so once in a run, however its phones are spread
        for name, text in scenario.prefixes.items():
            history.add(start, "prefix", name=name, text=text)
    for spec in specs:
        credential = credentials.issue("phone", str(spec.phone), staff=spec.group.staff)
        radio = PhoneRadio(spec, shapers, credential)
        network = WebSocketNetwork(tls, opener=radio.open)
        riders.append(Rider(spec, scenario, clock, network, urls[spec.cell], credential, history.add, start))
        for at_s, cell in moves(spec, cells, scenario.duration_s):
            clock.call_at(start + at_s, partial(radio.move, riders[-1], urls[cell], cell))
    posting = None
    if scenario.notice_bytes:
        from draftcell.lab.phones.publisher import publish_notices  # with aiohttp, which phones do not otherwise need

        posting = asyncio.create_task(publish_notices(scenario, {s.phone for s in specs}, fleet, clock, start, history))
    collect_seldom()
    lateness = Lateness(clock, start)

    while not stop.is_set() and (left_s := start + scenario.duration_s - clock.time()) > 0:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), min(left_s, FLUSH_EVERY_S))
        history.flush()

    if posting is not None and not posting.cancel():
        posting.result()
    history.add(clock.time(), "load", phones=len(riders), **lateness.stop())
    for rider in riders:
        rider.leave()
    history.flush()
    clock.close()
    await asyncio.sleep(GOODBYE_S)
