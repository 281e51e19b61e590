"""A phone that stands in for a rider who is connected to it by other means, as at a station's gateway."""

import asyncio
from collections.abc import Callable
from itertools import count

from draftcell.protocol.phone import Measure, Measured, Proxy, ToProxy, encode

Send = Callable[[bytes], object]


def _nothing() -> None:
    pass


class ProxyRole:
    """Owns what such a phone has told its primary, and its questions that are unanswered."""

    def __init__(self, number: int) -> None:
        self.wanted: Callable[[], object] = _nothing  # called while another proxy's request waits for the seat
        self.choices = 1  # that its next ask is the first of
        self._said = Proxy(number, False)
        self._serials = count()
        self._measuring: dict[int, asyncio.Future[int | None]] = {}

    def begin(self) -> None:
        """Its rider has just shown that she is there, by a request or a move."""
        self._said = Proxy(self._said.number, False, self.choices)

    def introduce(self, send: Send) -> None:
        """Before each request, and to each new primary."""
        send(encode(self._said))

    def has_tokens(self, send: Send) -> None:
        """Any further resume only goes on with this stream."""
        if not self._said.streaming:
            self._said = Proxy(self._said.number, True)
            self.introduce(send)

    def heard(self, message: ToProxy) -> None:
        if not isinstance(message, Measured):
            self.wanted()
        elif (answer := self._measuring.get(message.serial)) is not None and not answer.done():
            answer.set_result(message.length)

    async def measure(self, send: Send, session: bytes) -> int | None:
        """It asks once, and waits until it is answered or cancelled."""
        serial = next(self._serials)
        answer: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
        self._measuring[serial] = answer
        try:
            send(encode(Measure(serial, session)))
            return await answer
        finally:
            del self._measuring[serial]

    def let_go(self) -> None:
        self.wanted = _nothing
