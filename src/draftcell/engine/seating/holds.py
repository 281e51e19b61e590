"""A reply that has been admitted is never refused. If it cannot go on yet, its request is held and tried again.

Each try waits for a sign of life on its link. One that a rider has given up would otherwise keep stopping the reply.
"""

from msgspec.structs import replace

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.phone import Ask, Resume

HELD_S = 30.0  # a phone that is still there repeats its resume sooner


class Holds:
    """Owns each link's latest request, if that is for such a reply, and when to try it again."""

    def __init__(self) -> None:
        self.requests: dict[PhoneConnection, tuple[Ask | Resume, float]] = {}  # each with the time at which it came
        self._due: dict[PhoneConnection, tuple[float, float]] = {}  # when each was put off, and until when

    def hold(self, connection: PhoneConnection, until: float, now: float) -> bool:
        """False if the link's request is a new one, which may be refused."""
        if (heard := self.requests.get(connection)) and until < heard[1] + HELD_S:
            self._due[connection] = now, until
            connection.ping()
        return heard is not None

    def forget(self, connection: PhoneConnection) -> None:
        self.requests.pop(connection, None)
        self._due.pop(connection, None)

    def due(self, now: float) -> dict[PhoneConnection, Ask | Resume]:
        due = {}
        for connection in [link for link, (since, at) in self._due.items() if at <= now and link.heard_at > since]:
            del self._due[connection]
            request, heard_at = self.requests[connection]
            if isinstance(request, Resume):
                waited_s = min(request.waited_ms / 1000 + now - heard_at, PROMISED_RESUME_S)
                request = replace(request, waited_ms=int(waited_s * 1000))
            due[connection] = request
        return due
