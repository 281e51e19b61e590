"""Each link's latest request until it has its answer, and every change of its status.

A link has one request at a time, and a newer one withdraws it. A reply that has been admitted is *owed*, and is never
refused. If it cannot go on yet, its request is held and tried again. Each such try waits for a sign of life on its
link, since one that a rider has given up would otherwise keep stopping the reply.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import Enum, auto

from msgspec.structs import replace

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.errors import BrokenPromiseError
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.phone import Ask, Resume

HELD_S = 30.0  # a phone that is still there repeats its resume sooner

Step = Callable[[float], None]


class RequestStatus(Enum):
    CURRENT = auto()  # it is being answered, or has been
    DEFERRED = auto()  # it starts again at the next tick
    PAUSED = auto()  # it goes on at the next tick, from the step that it has reached
    VETTING = auto()  # the verifier is looking it over
    FETCHING = auto()  # another cell has been asked for its reply or its notice
    HELD = auto()  # its phone has been told to wait, and it starts again at a set time


CURRENT, DEFERRED, PAUSED, VETTING, FETCHING, HELD = RequestStatus
NEXT = {
    CURRENT: (CURRENT, DEFERRED, PAUSED, VETTING, FETCHING, HELD),
    DEFERRED: (CURRENT,),
    PAUSED: (CURRENT,),
    VETTING: (CURRENT, DEFERRED),  # an erasure may have taken text that it quotes
    FETCHING: (CURRENT,),
    HELD: (CURRENT, HELD),
}


@dataclass(slots=True)
class Pending:
    """One request, with what its status needs."""

    status: RequestStatus = CURRENT
    owed: Ask | Resume | None = None  # the request, if it is for a reply that has been admitted
    heard_at: float = 0.0  # when that came
    message: Ask | Resume | None = None  # while it is deferred or being vetted
    step: Step | None = None  # while it is paused
    migration: int = 0  # the number of the question, while it is fetching
    held: tuple[float, float] = 0.0, 0.0  # from when, and until when


class Requests:
    """Owns the requests that wait, or are owed a reply. Any other is forgotten as soon as it is answered."""

    def __init__(self) -> None:
        self._pending: dict[PhoneConnection, Pending] = {}
        self._by_status: dict[RequestStatus, dict[PhoneConnection, Pending]] = {status: {} for status in RequestStatus}

    @property
    def waiting(self) -> bool:
        """Whether any request is to be tried again, or is being vetted."""
        by_status = self._by_status
        return bool(by_status[PAUSED] or by_status[DEFERRED] or by_status[HELD] or by_status[VETTING])

    def withdraw(self, connection: PhoneConnection) -> None:
        if (pending := self._pending.pop(connection, None)) is not None:
            del self._by_status[pending.status][connection]

    def owe(self, connection: PhoneConnection, request: Ask | Resume, now: float) -> None:
        pending = self._find(connection)
        if pending.owed is None:
            pending.owed, pending.heard_at = request, now

    def is_owed(self, connection: PhoneConnection) -> bool:
        return connection in self._pending and self._pending[connection].owed is not None

    def owed_asks(self) -> list[PhoneConnection]:
        """The links whose owed requests have a prompt in them."""
        return [connection for connection, pending in self._pending.items() if isinstance(pending.owed, Ask)]

    def defer(self, connection: PhoneConnection, message: Ask | Resume) -> None:
        self._move(connection, DEFERRED).message = message

    def pause(self, connection: PhoneConnection, step: Step) -> None:
        self._move(connection, PAUSED).step = step

    def vet(self, connection: PhoneConnection, ask: Ask) -> None:
        self._move(connection, VETTING).message = ask

    def vetted(self, connection: PhoneConnection, ask: Ask) -> bool:
        """False if the link no longer waits for the verifier's word on that ask."""
        pending = self._by_status[VETTING].get(connection)
        if pending is None or pending.message is not ask:
            return False
        self._take_up(connection)
        return True

    def vet_again(self) -> None:
        """The asks that are being vetted start again."""
        for connection in list(self._by_status[VETTING]):
            self._move(connection, DEFERRED)

    def fetch(self, connection: PhoneConnection, migration: int) -> None:
        self._move(connection, FETCHING).migration = migration

    def end_fetch(self, connection: PhoneConnection) -> int | None:
        """Returns the number of the question whose answer the link was waiting for, if any."""
        if (pending := self._by_status[FETCHING].get(connection)) is None:
            return None
        self._take_up(connection)
        return pending.migration

    def hold(self, connection: PhoneConnection, until: float, now: float) -> bool:
        """Try the request again at that time. False if it is a new one, which may be refused."""
        pending = self._pending.get(connection)
        if pending is None or pending.owed is None:
            return False
        if HELD in NEXT[pending.status] and until < pending.heard_at + HELD_S:  # or it will be tried in any case
            self._move(connection, HELD).held = now, until
            connection.ping()
        return True

    def paused(self) -> Iterator[Step]:
        for connection, pending in self._each(PAUSED):
            step = pending.step
            assert step is not None
            self._take_up(connection)
            yield step

    def due(self, now: float) -> Iterator[tuple[PhoneConnection, Ask | Resume]]:
        """The requests that start again now. A held resume has then waited for longer than its phone said."""
        held = [link for link, each in self._each(HELD) if each.held[1] <= now and link.heard_at > each.held[0]]
        for connection, pending in self._each(DEFERRED):
            message = pending.message
            assert message is not None
            self._take_up(connection)
            yield connection, message
        for connection, pending in self._each(HELD, among=held):
            request = pending.owed
            assert request is not None
            if isinstance(request, Resume):
                waited_s = min(request.waited_ms / 1000 + now - pending.heard_at, PROMISED_RESUME_S)
                request = replace(request, waited_ms=int(waited_s * 1000))
            self._take_up(connection)
            yield connection, request

    def _each(
        self, status: RequestStatus, among: list[PhoneConnection] | None = None
    ) -> Iterator[tuple[PhoneConnection, Pending]]:
        """Those that have that status now, and still have it when their turn comes."""
        waiting = self._by_status[status]
        for connection in list(waiting) if among is None else among:
            if (pending := waiting.get(connection)) is not None:
                yield connection, pending

    def _find(self, connection: PhoneConnection) -> Pending:
        if connection not in self._pending:
            self._pending[connection] = self._by_status[CURRENT][connection] = Pending()
        return self._pending[connection]

    def _take_up(self, connection: PhoneConnection) -> None:
        """Its wait is over. Nothing is kept of its text, unless it is owed."""
        pending = self._move(connection, CURRENT)
        pending.message = pending.step = None
        if pending.owed is None:
            self.withdraw(connection)

    def _move(self, connection: PhoneConnection, status: RequestStatus) -> Pending:
        pending = self._find(connection)
        if status not in NEXT[pending.status]:
            names = f"{pending.status.name} to {status.name}"
            raise BrokenPromiseError(f"the request of {connection.phone} cannot go from {names}")
        del self._by_status[pending.status][connection]
        pending.status, self._by_status[status][connection] = status, pending
        return pending
