"""One life of one worker, as the parent sees it."""

import asyncio
import socket
import subprocess
import sys
from contextlib import ExitStack
from operator import attrgetter
from typing import TYPE_CHECKING, Any

import msgspec

from draftcell.cell.standing import ServerStanding
from draftcell.errors import UserError
from draftcell.net.rider_keys import KeysInUse
from draftcell.protocol.phone import File, Request
from draftcell.server.front.wire import encode
from draftcell.server.hub import DAMAGED, WORKER
from draftcell.server.hub.channel import Channel
from draftcell.server.hub.peer_links import HeldLinks
from draftcell.server.hub.reader import Declared, pieces_of
from draftcell.server.keeper import Order
from draftcell.settings import Fleet
from draftcell.verifier.messages import Slice, WorkerDemand

if TYPE_CHECKING:
    from draftcell.server.hub.parent import Parent

PROGRAM: tuple[str, ...] = sys.executable, "-P", "-m", WORKER

decode = msgspec.msgpack.Decoder(Slice).decode


class WorkerLife:
    """Owns the process and its sockets."""

    def __init__(self, parent: "Parent", number: int, fronts: int) -> None:
        self.number = number
        self.channel = Channel(calls := Calls(parent, self))
        self.peers = HeldLinks(self.channel)
        self.started = False  # it has a node, which other servers may call
        self.ready = False  # it takes phones and an operator's calls
        self.briefed = self.outdated = False
        self.standing = ServerStanding()
        self.coming: dict[bytes, Request] = {}  # the replies that it may have to take over
        self.drained = self.running_out = False  # in a drain
        self.silent_s = 0.0  # while the parent itself was running
        self._parent = parent
        self._questions = Channel(calls)
        self._sockets, theirs = zip(*(socket.socketpair() for _ in range(4 + 2 * fronts)), strict=True)
        with ExitStack() as passed:
            files = [passed.enter_context(each).fileno() for each in theirs]
            command = *PROGRAM, *map(str, (number, *files))
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=files)

    async def start(self) -> None:
        parent = self._parent
        await self.channel.open(self._sockets[0])
        await self._questions.open(self._sockets[1])
        tell = self.channel.tell
        parent.owner.join(self.number, lambda done: tell("verified", encode(done)), lambda at: tell("invite", at))
        self.briefed, brief = True, parent.brief(self.number, self.standing)
        await self.channel.ask("start", brief)
        self.started = True
        self.channel.tell("erased", parent.erasures.known[len(brief.erasures) :])

    async def open(self, desks: list[socket.socket]) -> None:
        await self.channel.ask("open")
        for desk, down, up in zip(desks, self._sockets[4::2], self._sockets[5::2], strict=True):
            with down, up:
                socket.send_fds(desk, [bytes([self.number])], [down.fileno(), up.fileno()])
        if self._parent.published:
            self.channel.tell("published", self._parent.fronts[0].files)
        self.ready = True

    def dial(self) -> socket.socket:
        """A connection for an operator's call. A worker has no port, so nobody else can make one."""
        ours, theirs = socket.socketpair()
        with ours, theirs:
            self._sockets[3].setblocking(False)
            socket.send_fds(self._sockets[3], [b"\0"], [theirs.fileno()])
            return ours.dup()

    async def ask_unless_ended(self, name: str, *arguments: object) -> Any:
        """For a change that the next life is told of at its start."""
        try:
            return await self.channel.ask(name, *arguments)
        except UserError:
            if self.channel.closed.is_set():
                return None
            raise

    async def found_damage(self) -> bool:
        """Whether it has ended for that."""
        if not self.channel.closed.is_set():
            return False
        self.process.kill()
        return await asyncio.to_thread(self.process.wait) == DAMAGED

    async def bury(self) -> None:
        """Return once it and its writer have gone, so that neither can touch a file that the next worker has opened."""
        self.started = self.ready = self.drained = False
        self.process.kill()
        self.peers.close()
        await self.channel.closed.wait()
        if self.briefed:
            self._parent.owner.leave(self.number)
        (life := self._sockets[2]).setblocking(False)
        await asyncio.get_running_loop().sock_recv(life, 1)
        await asyncio.to_thread(self.process.wait)
        for each in self._sockets[2:]:
            each.close()


class Calls:
    """What a worker may ask of the parent."""

    def __init__(self, parent: "Parent", life: WorkerLife) -> None:
        self._parent = parent
        self._life = life

    def submit(self, data: bytes) -> None:
        self._parent.owner.submit(self._life.number, decode(data))

    def demand(self, demand: WorkerDemand) -> None:
        self._life.silent_s = 0.0
        self._life.channel.tell("adopt", self._parent.owner.terms(self._life.number, demand))

    def stands(self, standing: ServerStanding, drained: bool, running_out: bool) -> None:
        self._life.standing, self._life.drained, self._life.running_out = standing, drained, running_out

    def has_keys(self, keys: KeysInUse) -> None:
        self._parent.take_keys(keys)

    def peer_send(self, number: int, data: bytes) -> None:
        if (link := self._life.peers.links.get(number)) is not None:
            link.send(data)

    def peer_close(self, number: int, reason: str) -> None:
        if (link := self._life.peers.links.pop(number, None)) is not None:
            link.close(reason)

    async def save_erasures(self, packed: bytes) -> None:
        await self._parent.erasures.save(packed)

    async def obey(self, order: Order, body: bytes) -> str:
        return await self._parent.keeper.obey(order, body)

    async def take_on(self, fleet: Fleet) -> dict[str, File]:
        return await self._parent.take_on(fleet)

    def verifier(self, name: str, *arguments: object) -> object:
        """The result of a method such as `parts` or `text.count`."""
        return attrgetter(name)(self._parent.verifier)(*arguments)

    def declared(self) -> Declared:
        return Declared.by(self._parent.verifier)

    def pieces(self, tokens: list[int]) -> dict[int, bytes]:
        return pieces_of(self._parent.verifier.text, tokens)

    def coming(self, new: dict[bytes, Request], gone: set[bytes]) -> None:
        self._life.coming |= new
        for session in gone:
            del self._life.coming[session]

    def vet(self, request: Request, context_tokens: int) -> asyncio.Future[tuple[str, float]]:
        answer = asyncio.Future[tuple[str, float]]()
        self._parent.verifier.vet(request, lambda *found: answer.set_result(found), context_tokens)
        return answer
