"""The wires between servers. A cut wire holds its bytes back silently, as a lossy network does under TCP."""

import asyncio
import contextlib
from collections import Counter, defaultdict


class Wires:
    def __init__(self):
        self._cut = set()
        self._healed = asyncio.Event()
        self._writers = defaultdict(set)
        self._listeners = []
        self._addresses = Counter()
        self.dials = Counter()

    async def lay(self, source, sink, host, via, port, ssl=None):
        """`source` dials `via` to reach `sink`, which listens at `port`."""

        async def carry(reader, writer):
            self._writers[source, sink].add(writer)
            self.dials[source] += 1
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                await self._passable(source, sink)
                far_reader, far_writer = await asyncio.open_connection(host, port)
                await asyncio.gather(
                    self._pump(reader, far_writer, source, sink), self._pump(far_reader, writer, sink, source)
                )
            self._writers[source, sink].discard(writer)

        self._listeners.append(await asyncio.start_server(carry, host, via, ssl=ssl))

    def cut(self, pairs):
        self._cut.update(pairs)

    def heal(self, reset):
        """Deliver what was held back; or, with `reset`, first break the connections that were cut."""
        for source, sink in self._cut if reset else ():
            for writer in self._writers[source, sink] | self._writers[sink, source]:
                writer.transport.abort()
        self._cut.clear()
        self._healed.set()
        self._healed = asyncio.Event()

    def change_address(self, end):
        """Its connections that are open now fall silent for good, and new ones pass."""
        self._addresses[end] += 1

    def close(self):
        for listener in self._listeners:
            listener.close()

    async def _passable(self, source, sink):
        while (source, sink) in self._cut:
            await self._healed.wait()

    async def _pump(self, reader, writer, source, sink):
        addresses = self._addresses[source], self._addresses[sink]
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 18)
                await self._passable(source, sink)
                if addresses != (self._addresses[source], self._addresses[sink]):
                    await asyncio.sleep(3600)
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()
