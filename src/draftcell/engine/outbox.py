"""Everything that shows saved state to a phone passes through here, and waits for the write that saves it."""

from collections.abc import Callable
from functools import partial

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.ports import Clock, Timer
from draftcell.protocol.peer import Piece
from draftcell.protocol.phone import ToPhone, encode
from draftcell.replication.primary import Primary

GATHER_S = 0.004  # what happens between batches shares a write


class Outbox:
    def __init__(self, primary: Primary, clock: Clock) -> None:
        self.pieces: list[Piece] = []
        self.messages: list[tuple[PhoneConnection, ToPhone]] = []
        self.afterwards: list[Callable[[], object]] = []
        self._primary = primary
        self._clock = clock
        self._timer: Timer | None = None

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def post(self, connection: PhoneConnection, message: ToPhone) -> None:
        self.messages.append((connection, message))
        if self._timer is None:
            self._timer = self._clock.call_at(self._clock.time() + GATHER_S, self.flush)

    def flush(self) -> None:
        self.close()
        if self.pieces or self.messages or self.afterwards:
            pieces, release = self.pieces, partial(_release, self.messages, self.afterwards)
            self.pieces, self.messages, self.afterwards = [], [], []
            self._primary.write(pieces, release)


def _release(messages: list[tuple[PhoneConnection, ToPhone]], afterwards: list[Callable[[], object]]) -> None:
    for connection, message in messages:
        connection.send(encode(message))
    for callback in afterwards:
        callback()
