"""Everything that shows saved state to a phone passes through here, and waits for the write that saves it."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from draftcell.engine.pulse import Pulse
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.logbook.scribe import Scribe
from draftcell.ports import Clock, Timer
from draftcell.protocol.padding import encode_ack
from draftcell.protocol.peer import Piece
from draftcell.protocol.phone import Ack, ToPhone, encode, to_phone
from draftcell.replication.primary import Primary

GATHER_S = 0.004  # what happens between batches shares a write
BATCH_NEAR_S = 0.035  # in a busy cell it shares the next batch's, if that ends so soon


@dataclass(slots=True)
class Release:
    """What waits for one write."""

    links: list[PhoneConnection] = field(default_factory=list)
    messages: list[bytes] = field(default_factory=list)  # one for each link
    afterwards: list[Callable[[], object]] = field(default_factory=list)
    written_at: float = 0.0


class Outbox:
    """Owns the pieces for the next write, and the messages and callbacks that are held until it is saved."""

    def __init__(
        self, primary: Primary, clock: Clock, next_batch_at: Callable[[], float], scribe: Scribe, pulse: Pulse
    ) -> None:
        self.scribe = scribe
        self.pulse = pulse
        self.awaited = False  # somebody is waiting for the next write. Otherwise it may wait for a regular one.
        self.written_at = 0.0  # when the write that is being released began
        self._pieces: list[Piece] = []
        self._next = Release()
        self._held: deque[Release] = deque()
        self._primary = primary
        self._clock = clock
        self._next_batch_at = next_batch_at
        self._timer: Timer | None = None

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def add_piece(self, piece: Piece) -> None:
        self._pieces.append(piece)

    def add_pieces(self, pieces: list[Piece]) -> None:
        self._pieces += pieces

    def add_ack(self, connection: PhoneConnection, ack: Ack, awaited: bool) -> None:
        if awaited:
            self.awaited = True
        self._next.links.append(connection)
        self._next.messages.append(encode_ack(ack))

    def add_message(self, connection: PhoneConnection, message: ToPhone) -> None:
        self.awaited = True
        self.gather(connection, message)

    def gather(self, connection: PhoneConnection, message: ToPhone) -> None:
        """Add a message that its phone is in no hurry for."""
        self._next.links.append(connection)
        self._next.messages.append(encode_ack(message) if type(message) is Ack else encode(message))

    def send(self, connection: PhoneConnection, message: ToPhone) -> None:
        """For a message that shows nothing saved. It needs no write, but must not overtake those that wait for one."""
        self.scribe.told(connection, message)
        for release in (self._next, *reversed(self._held)):
            if connection in release.links:
                release.links.append(connection)
                release.messages.append(encode(message))
                return
        connection.send(encode(message))

    def held_from(self) -> dict[PhoneConnection, int]:
        """The position of the first ack that is held for each link."""
        held = [pair for each in (*self._held, self._next) for pair in zip(each.links, each.messages, strict=True)]
        return {link: ack.position for link, data in reversed(held) if isinstance(ack := to_phone.decode(data), Ack)}

    def when_saved(self, callback: Callable[[], object], awaited: bool = True) -> None:
        self.awaited |= awaited
        self._next.afterwards.append(callback)

    def post(self, connection: PhoneConnection, message: ToPhone) -> None:
        """Add a message that no batch is about to flush."""
        self.scribe.told(connection, message)
        self.add_message(connection, message)
        self._flush_at(self._write_at(self._clock.time()) + GATHER_S)

    def flush_soon(self, now: float) -> None:
        if (write_at := self._write_at(now)) == now:
            self.flush()
        elif self._wants_write():
            self._flush_at(write_at + GATHER_S)

    def flush(self) -> None:
        self.close()
        if self._wants_write():
            self._next.written_at, self.awaited = self._clock.time(), False
            self._held.append(self._next)
            pieces, self._pieces, self._next = self._pieces, [], Release()
            self._primary.write(pieces, self._release)

    def _wants_write(self) -> bool:
        return bool(self._pieces or self._next.links or self._next.afterwards)

    def _write_at(self, now: float) -> float:
        batch_at = self._next_batch_at()
        return batch_at if now < batch_at < now + BATCH_NEAR_S else now

    def _flush_at(self, when: float) -> None:
        if self._timer is None:
            self._timer = self._clock.call_at(when, self.flush)

    def _release(self) -> None:
        """Writes are saved in order."""
        release = self._held.popleft()
        self.written_at = release.written_at
        for connection, data in zip(release.links, release.messages, strict=True):
            connection.send(data)
        for callback in release.afterwards:
            callback()
