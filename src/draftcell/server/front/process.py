"""The front's own process. It decides nothing and keeps no session, and it ends when its server does."""

import asyncio
import ctypes
import gc
import os
import select
import signal
import socket
import sys
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from time import monotonic

import msgspec
import uvloop

from draftcell.errors import UserError
from draftcell.net.origins import may_be_phone
from draftcell.net.process import crash, prepare
from draftcell.net.tls import renew, server_context
from draftcell.net.websocket import listen
from draftcell.ports import Link
from draftcell.server.front import wire
from draftcell.server.front.downloads import Downloads, LoadedFile, hold
from draftcell.server.front.wire import AWAY, CLOSE, MESSAGE, OPEN, OPTIONS, PAUSE, PING, READ, Down, FrontOptions, Up

PR_SET_PDEATHSIG = 1
NAP_MS = 10  # an arrival is timed to within half of this, which the estimates of links allow for
CROWD = 32  # events in one absence of the server, from which more than one is likely in each millisecond
BRIEF_NAP_MS, BRIEF_NAPS_S = 1, 0.012  # after such an absence, until the server should have announced the next

decode = msgspec.msgpack.Decoder(list[Down]).decode


class ServerEnd(asyncio.Protocol):
    """Owns the links of one process's phones, and does to them what it says."""

    def __init__(self) -> None:
        self.links: dict[int, Link] = {}
        self._events: list[Up] = []
        self._away_until = 0.0
        self._frames = wire.Frames()

    def tell(self, kind: int, number: int, data: bytes = b"") -> None:
        raise NotImplementedError

    def data_received(self, data: bytes) -> None:
        links = self.links
        for body in self._frames.cut(data):
            for kind, number, content in decode(body):
                if kind == OPTIONS:
                    self._take_options(content)
                elif kind == AWAY:
                    self._away_until = number / 1e6
                elif (link := links.get(number)) is None:
                    continue
                elif kind == MESSAGE:
                    link.send(content)
                elif kind in (PAUSE, READ):
                    link.read(kind == READ)
                elif kind == PING:
                    link.ping(partial(self.tell, PING, number, content))
                else:
                    links.pop(number).close(content.decode())

    def _take_options(self, content: bytes) -> None:
        raise NotImplementedError("only the process that started a front gives it options")


class PhoneLinks(ServerEnd):
    """Owns the port, and what phones have said that the server has not been told.

    Waking costs more than reading a message. So while the server is away, this reads many links at once between naps.
    Under a crowd it also takes brief naps while the server plans and commits. See journal/flat-profiles.md.
    """

    def __init__(self, down: socket.socket, up: socket.socket) -> None:
        super().__init__()
        self._up = up
        self._loop = asyncio.get_running_loop()
        self._server = select.poll()
        self._server.register(down, select.POLLIN)
        self._waited_s = 0.0  # the mean, for what came during the last nap
        self._crowded_until = 0.0
        self._turn: asyncio.Handle | None = None
        self._opened = 0
        self._options: FrontOptions
        self._downloads = Downloads()
        self._texts: dict[str, LoadedFile] = {}
        self._listener: asyncio.Server | None = None
        self._configuring: asyncio.Task[None] | None = None  # the server waits for each answer

    def tell(self, kind: int, number: int, data: bytes = b"") -> None:
        if self._turn is None:
            self._turn = self._loop.call_soon(self._end_turn)
        self._events.append((kind, number, data, monotonic() - self._waited_s))

    def _end_turn(self) -> None:
        """After a nap the loop looks at every link, and comes back here."""
        began = monotonic()
        nap_ms = min(int(1000 * (self._away_until - began)), NAP_MS)
        if nap_ms <= 0:
            if len(self._events) >= CROWD:
                self._crowded_until = self._away_until + BRIEF_NAPS_S
            if self._events:
                self.flush()
            nap_ms = BRIEF_NAP_MS if began < self._crowded_until else 0
        if nap_ms:
            self._server.poll(nap_ms)
            self._waited_s = (monotonic() - began) / 2
            self._turn = self._loop.call_soon(self._end_turn)
        else:
            self._waited_s, self._turn = 0.0, None

    def flush(self) -> None:
        """This blocks, so a server that has stopped reading stops its front too."""
        events, self._events = self._events, []
        try:
            self._up.sendall(wire.frame(events))
        except OSError:
            os._exit(0)

    def _take_options(self, content: bytes) -> None:
        self._configuring = self._loop.create_task(self._configure(msgspec.msgpack.decode(content, type=FrontOptions)))

    def connection_lost(self, error: Exception | None) -> None:
        os._exit(0)

    async def _configure(self, options: FrontOptions) -> None:
        problem, files = "", {}
        if options.only_origins:
            self._options = msgspec.structs.replace(self._options, origins=options.origins)
            self.tell(OPTIONS, 0, wire.encode(wire.OptionsAnswer()))
            return
        try:
            tls = server_context(options.tls)
            self._texts |= {name: await asyncio.to_thread(hold, name, data) for name, data in options.texts.items()}
            files = {name: await asyncio.to_thread(hold, name, Path(path)) for name, path in options.publish.items()}
            files = self._texts | files
            self._options, self._downloads.bytes_s = options, options.download_mbit_s * 1e6 / 8
            self._downloads.files = {held.file.sha256: held for held in files.values()}
            if self._listener is not None:
                renew(self._listener, tls)
            else:
                self._listener = await listen(
                    options.host,
                    options.port,
                    self._accept,
                    tls=tls,
                    most_bytes=options.most_bytes,
                    page_allowed=lambda origin: may_be_phone(origin, self._options.origins, self._options.needs_token),
                    divert=self._downloads.protocol,
                    by_radio=True,
                    shared=options.workers.count > 1,
                )
        except UserError as error:
            problem = str(error)
        self.tell(
            OPTIONS, 0, wire.encode(wire.OptionsAnswer(problem, {name: held.file for name, held in files.items()}))
        )

    def _accept(self, link: Link) -> "PhoneReceiver":
        self._opened += 1
        self.links[self._opened] = link
        self.tell(OPEN, self._opened, link.address.encode())
        return PhoneReceiver(self, self._opened)


class PhoneReceiver:
    """The receiver of one link."""

    __slots__ = ("_number", "_phones")

    def __init__(self, phones: ServerEnd, number: int) -> None:
        self._phones = phones
        self._number = number

    def received(self, data: bytes) -> None:
        self._phones.tell(MESSAGE, self._number, data)

    def closed(self, reason: str) -> None:
        self._phones.links.pop(self._number, None)
        self._phones.tell(CLOSE, self._number, reason.encode())


async def run(down: socket.socket, up: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(crash)
    phones = PhoneLinks(down, up)
    await loop.create_unix_connection(lambda: phones, sock=down)
    await beat_for_ever(phones.flush)


async def beat_for_ever(beat: Callable[[], object]) -> None:
    """A task that slept would take two more turns of the loop for each beat, which is all that an idle front does."""
    loop = asyncio.get_running_loop()

    def again() -> None:
        loop.call_later(wire.until_beat_s(), again)
        beat()

    again()
    await loop.create_future()


def main(run: Callable[..., Coroutine[None, None, None]], files: list[str]) -> None:
    """For any child of a server. `run` is given the sockets with those numbers."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # these are for the server, which may need to drain
        signal.signal(number, signal.SIG_IGN)
    # A paused front would not see its server end, and would hold the port.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    prepare()
    gc.freeze()
    sockets = [socket.socket(fileno=int(file)) for file in files]
    for each in sockets:
        each.set_inheritable(False)
    uvloop.run(run(*sockets))


if __name__ == "__main__":
    main(run, sys.argv[1:])
