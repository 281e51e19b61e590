"""Two servers on real sockets that recite a given reply, for the cases that a true cell cannot be made to produce."""

import asyncio
import functools

from draftcell.net.websocket import listen
from draftcell.protocol import phone as wire


class StubCell:
    def __init__(self, reply, run=2):
        self.reply, self.run = reply, run
        self.stall_at = None  # no token from this position on is sent
        self.answer = None  # takes a ticket, and gives what to send in place of an admission
        self.length = None  # that any reply is measured to have
        self.denial = None
        self.revoked = set()
        self.retention_s, self.erasures = 900, {}  # by phone
        self.marks = {}  # by user, once she has been erased
        self.born = None  # of each new session
        self.heard, self.urls, self.peers = [], [], []
        self._listeners = []

    async def __aenter__(self):
        for number in range(2):
            self._listeners.append(await listen("127.0.0.1", 0, lambda link, number=number: Peer(self, link, number)))
            self.urls.append(f"ws://127.0.0.1:{self._listeners[-1].sockets[0].getsockname()[1]}")
        self.primary = 0
        return self

    async def __aexit__(self, *exception):
        while self.primary < len(self.urls):
            self.crash()

    def crash(self):
        self._listeners[self.primary].close()
        self.primary += 1
        self.stall_at = None
        for peer in self.peers:
            if peer.server < self.primary:
                peer.closed("")
                peer.link.close()
            else:
                peer.status()

    async def hears(self, kind, times=1):
        async with asyncio.timeout(30):
            while sum(isinstance(message, kind) for message in self.heard) < times:
                await asyncio.sleep(0.005)


class Peer:
    def __init__(self, cell, link, server):
        self.cell, self.link, self.server, self.task = cell, link, server, None
        self.user = None  # of its last ask
        cell.peers.append(self)

    def status(self):
        cell = self.cell
        self.send(wire.Status(cell.primary + 1, self.server == cell.primary, cell.urls[cell.primary :], 0))

    def send(self, message):
        self.link.send(wire.encode(message))

    def received(self, data):
        message = wire.from_phone.decode(data)
        self.cell.heard.append(message)
        if isinstance(message, wire.Hello):
            self.phone = message.credential
            if self.cell.denial:
                self.link.close(wire.DENIED + self.cell.denial)
            elif message.credential in self.cell.revoked:
                self.link.close(wire.DENIED + "the token has been revoked")
            self.status()
        elif isinstance(message, wire.Ask) and self.overtaken(message.request.circle):
            self.send(wire.Error(message.ticket, wire.ERASED_SINCE, ""))
        elif isinstance(message, wire.Ask | wire.Resume):
            self.closed("")
            self.user = message.request.user if isinstance(message, wire.Ask) else self.user
            self.task = asyncio.create_task(self.recite(message.ticket, getattr(message, "position", 0)))
        elif isinstance(message, wire.Enquire):
            erasures = self.cell.erasures.get(self.phone, ())
            key, marks = f"the key after {erasures}".encode(), {user: self.mark(user) for user in message.users}
            self.send(wire.Kept(message.serial, self.cell.retention_s, erasures, key, marks=marks))
        elif isinstance(message, wire.Measure):
            self.send(wire.Measured(message.serial, self.cell.length))
        elif isinstance(message, wire.Leave):
            self.closed("")

    def mark(self, user):
        return self.cell.marks.get(user, b"never")

    def overtaken(self, circle):
        if circle and circle.mark not in (None, self.mark(circle.user)):
            return True
        return circle and circle.erasures not in (None, self.cell.erasures.get(self.phone, ()))

    def closed(self, reason):
        if self.task is not None:
            self.task.cancel()

    async def recite(self, ticket, position):
        cell = self.cell
        if cell.answer:
            self.send(cell.answer(ticket))
            return
        erasures = cell.erasures.get(self.phone, ())
        self.send(wire.NamingAdmit(ticket, bytes(12), erasures, mark=self.mark(self.user), born=cell.born))
        while position < len(cell.reply):
            await asyncio.sleep(0.002)
            if tokens := cell.reply[: cell.stall_at][position : position + cell.run]:
                last = wire.Finish.LENGTH if cell.reply[-1] else wire.Finish.END_TOKEN
                finish = last if position + len(tokens) == len(cell.reply) else wire.Finish.NOT_YET
                self.send(wire.Ack(ticket, position, tokens, finish, 0, wire.Order(0, 0, 0, 4)))
                position += len(tokens)


def in_loop(test):
    """Run an async test. Its signature is kept, so fixtures and parameters reach it."""
    return functools.wraps(test)(lambda *args, **keys: asyncio.run(test(*args, **keys)))
