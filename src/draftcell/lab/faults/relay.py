"""The network between stations, for scenarios that delay or break it: `python -m draftcell.lab.faults.relay PLAN`.

Each line on standard input lists the directions that are now cut, as [from, to] pairs of names. A cut direction is
silent. Nothing passes, not even a close, and when it heals the bytes come through late, as TCP would resend them.
"""

import asyncio
import sys
from collections import defaultdict
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from draftcell.lab.cluster.processes import LOOPBACK
from draftcell.net.clock import RealClock
from draftcell.net.process import prepare

CHUNK_BYTES = 256 << 10
MOST_CHUNKS = 256  # on their way, in one direction of one connection
SYN_EVERY_S = 1.0


class Route(Struct):
    port: int  # where `source` dials instead of `target`
    source: str
    target: str
    target_port: int
    round_trip_ms: float = 0.0


class Forwarder:
    def __init__(self) -> None:
        self._clock = RealClock()
        self._open: defaultdict[tuple[str, str], asyncio.Event] = defaultdict(_set_event)

    def cut(self, directions: set[tuple[str, str]]) -> None:
        for direction in directions | self._open.keys():
            if direction in directions:
                self._open[direction].clear()
            else:
                self._open[direction].set()

    async def carry(self, route: Route, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        there, back = self._open[route.source, route.target], self._open[route.target, route.source]
        with suppress(OSError):
            first = await near_in.read(CHUNK_BYTES)
            # A handshake needs both directions, and a dialler that has given up by then was never heard of.
            while not (there.is_set() and back.is_set()) and not near_in.at_eof():
                await asyncio.sleep(SYN_EVERY_S)
            if not near_in.at_eof():
                far_in, far_out = await asyncio.open_connection(LOOPBACK, route.target_port)
                carry = partial(self._pass, route.round_trip_ms / 2000)
                await asyncio.gather(carry(first, near_in, far_out, there), carry(b"", far_in, near_out, back))
        near_out.close()

    async def _pass(
        self,
        delay_s: float,
        first: bytes,
        source: asyncio.StreamReader,
        sink: asyncio.StreamWriter,
        passable: asyncio.Event,
    ) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MOST_CHUNKS)

        async def read() -> None:
            with suppress(OSError):
                data = first or await source.read(CHUNK_BYTES)
                while data:
                    await chunks.put((self._clock.time() + delay_s, data))
                    data = await source.read(CHUNK_BYTES)
            await chunks.put((self._clock.time() + delay_s, b""))

        reading = asyncio.create_task(read())
        with suppress(OSError):
            while True:
                due, data = await chunks.get()
                while (left_s := due - self._clock.time()) > 0:
                    await asyncio.sleep(max(left_s, 0.001))
                await passable.wait()
                if not data or sink.is_closing():
                    break
                sink.write(data)
                await sink.drain()
        reading.cancel()
        sink.close()


def _set_event() -> asyncio.Event:
    event = asyncio.Event()
    event.set()
    return event


async def _run(routes: list[Route]) -> None:
    forwarder = Forwarder()
    servers = [await asyncio.start_server(partial(forwarder.carry, route), LOOPBACK, route.port) for route in routes]
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        forwarder.cut(msgspec.json.decode(line, type=set[tuple[str, str]]))
    for server in servers:
        server.close()


if __name__ == "__main__":
    prepare()
    uvloop.run(_run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=list[Route])))
