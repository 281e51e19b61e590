"""Links that other servers open. The parent holds each, and passes its messages to the worker that it asks for."""

from collections.abc import Callable
from contextlib import suppress
from itertools import count

import msgspec

from draftcell.ports import Link, Receiver
from draftcell.protocol.greeting import greetings
from draftcell.server.hub.channel import Channel

RESTARTING = "that worker is starting again"


class HeldLinks:
    """The parent's end. It owns the sockets that lead to one life of one worker."""

    def __init__(self, channel: Channel) -> None:
        self.channel = channel
        self.links: dict[int, Link] = {}
        self.numbers = count()

    def close(self) -> None:
        while self.links:
            self.links.popitem()[1].close(RESTARTING)


class IncomingPeer:
    """The receiver of one such socket."""

    def __init__(self, find: Callable[[int], HeldLinks | None], link: Link) -> None:
        self._find = find
        self._link = link
        self._held: HeldLinks | None = None
        self._number = 0

    def received(self, data: bytes) -> None:
        if self._held is None:
            if (held := self._find(_worker_in(data))) is None:
                self._link.close(RESTARTING)
                return
            self._held, self._number = held, next(held.numbers)
            held.links[self._number] = self._link
            held.channel.tell("peer_opened", self._number, self._link.address)
        self._held.channel.tell("peer_said", self._number, data)

    def closed(self, reason: str) -> None:
        if self._held is not None and self._held.links.pop(self._number, None) is not None:
            self._held.channel.tell("peer_closed", self._number, reason)


def _worker_in(first: bytes) -> int:
    with suppress(msgspec.DecodeError, ValueError, RecursionError):  # a worker tells the caller what is wrong
        return greetings.decode(first).to_worker
    return 0


class PassedLink:
    """The worker's end. It fills as much of `Link` as servers use between them."""

    def __init__(self, channel: Channel, receivers: dict[int, Receiver], number: int, address: str) -> None:
        self.address = address
        self._channel = channel
        self._receivers = receivers
        self._number = number

    def send(self, data: bytes) -> None:
        self._channel.tell("peer_send", self._number, data)

    def close(self, reason: str = "") -> None:
        if self._receivers.pop(self._number, None) is not None:
            self._channel.tell("peer_close", self._number, reason)

    def ping(self, answered: Callable[[], object]) -> None:
        raise NotImplementedError("servers time their links by echoes")

    def read(self, on: bool) -> None:
        raise NotImplementedError("only phones are held to a rate")
