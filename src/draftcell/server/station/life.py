"""One life of one worker, as the station sees it."""

import asyncio
import socket
import subprocess
import sys
from contextlib import ExitStack
from typing import TYPE_CHECKING

import msgspec

from draftcell.models.base import Part
from draftcell.protocol.phone import File, Request
from draftcell.server.front.wire import encode
from draftcell.server.keeper import Order
from draftcell.server.station import WORKER
from draftcell.server.station.channel import Channel
from draftcell.server.station.peer_links import HeldLinks
from draftcell.settings import Fleet
from draftcell.verifier.messages import Demand, Slice

if TYPE_CHECKING:
    from draftcell.server.station.station import Station

decode = msgspec.msgpack.Decoder(Slice).decode


class Life:
    """Owns the process and its sockets."""

    def __init__(self, station: "Station", number: int, fronts: int) -> None:
        self.number = number
        self.channel = Channel(calls := Calls(station, self))
        self.peers = HeldLinks(self.channel)
        self.started = False  # it has a node, which other servers may call
        self.admin_port = 0  # until it takes phones
        self.silent_s = 0.0  # while the station itself was running
        self._station = station
        self._questions = Channel(calls)
        self._joined = False
        self._sockets, theirs = zip(*(socket.socketpair() for _ in range(3 + 2 * fronts)), strict=True)
        with ExitStack() as passed:
            files = [passed.enter_context(each).fileno() for each in theirs]
            command = sys.executable, "-P", "-m", WORKER, *map(str, (number, *files))
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=files)

    async def start(self) -> None:
        station = self._station
        await self.channel.open(self._sockets[0])
        await self._questions.open(self._sockets[1])
        tell = self.channel.tell
        station.owner.join(self.number, lambda done: tell("verified", encode(done)), lambda at: tell("invite", at))
        self._joined, brief = True, station.brief(self.number)
        await self.channel.ask("start", brief)
        self.started = True
        self.channel.tell("erased", station.erasures.known[len(brief.erasures) :])

    async def open(self, desks: list[socket.socket]) -> None:
        port = await self.channel.ask("open")
        for desk, down, up in zip(desks, self._sockets[3::2], self._sockets[4::2], strict=True):
            with down, up:
                socket.send_fds(desk, [bytes([self.number])], [down.fileno(), up.fileno()])
        self.admin_port = port

    async def bury(self) -> None:
        """Return once it and its writer have gone, so that neither can touch a file that the next worker has opened."""
        self.started, self.admin_port = False, 0
        self.process.kill()
        self.peers.close()
        await self.channel.closed.wait()
        if self._joined:
            self._station.owner.leave(self.number)
        (life := self._sockets[2]).setblocking(False)
        await asyncio.get_running_loop().sock_recv(life, 1)
        await asyncio.to_thread(self.process.wait)
        for each in self._sockets[2:]:
            each.close()


class Calls:
    """What a worker may ask of the station."""

    def __init__(self, station: "Station", life: Life) -> None:
        self._station = station
        self._life = life

    def submit(self, data: bytes) -> None:
        self._station.owner.submit(self._life.number, decode(data))

    def demand(self, demand: Demand) -> None:
        self._life.silent_s = 0.0
        self._life.channel.tell("adopt", self._station.owner.terms(self._life.number, demand))

    def peer_send(self, number: int, data: bytes) -> None:
        if (link := self._life.peers.links.get(number)) is not None:
            link.send(data)

    def peer_close(self, number: int, reason: str) -> None:
        if (link := self._life.peers.links.pop(number, None)) is not None:
            link.close(reason)

    async def save_erasures(self, packed: bytes) -> None:
        await self._station.erasures.save(packed)

    async def obey(self, order: Order, body: bytes) -> str:
        return await self._station.keeper.obey(order, body)

    async def take_on(self, fleet: Fleet) -> dict[str, File]:
        return await self._station.take_on(fleet)

    def text(self, name: str, *arguments: object) -> object:
        found = getattr(self._station.verifier.text, name)
        return found(*arguments) if arguments else found

    def objection(self, request: Request) -> str:
        return self._station.verifier.objection(request)

    def at_hand(self, request: Request) -> bool:
        return self._station.verifier.at_hand(request)

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return self._station.verifier.parts(session, request)

    def vet(self, request: Request) -> asyncio.Future[tuple[str, float]]:
        answer = asyncio.Future[tuple[str, float]]()
        self._station.verifier.vet(request, lambda problem, seconds: answer.set_result((problem, seconds)))
        return answer
