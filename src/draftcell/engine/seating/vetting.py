"""New requests while the verifier looks them over, which it may do off the loop."""

from collections import deque
from collections.abc import Iterator

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.models.base import Verifier
from draftcell.protocol.engines import Engine
from draftcell.protocol.phone import Ask, Request
from draftcell.protocol.requests import objection, unobeyed


class Vetting:
    """Owns the asks that wait for the verifier's word. A phone pays for the work, even if it has not waited."""

    def __init__(self, verifier: Verifier) -> None:
        self.asks: dict[PhoneConnection, Ask] = {}  # one that is taken out gets no answer
        self._verifier = verifier
        self._finished: deque[tuple[PhoneConnection, Ask, Request, str, float]] = deque()

    def start(self, connection: PhoneConnection, ask: Ask, request: Request, engine: Engine | None) -> None:
        def done(reason: str, seconds: float) -> None:
            connection.account.vetting = False
            self._finished.append((connection, ask, request, reason, seconds))

        self.asks[connection], connection.account.vetting = ask, True
        answering = engine or self._verifier
        if reason := objection(request) or unobeyed(request, answering.obeys):
            done(reason, 0.0)
        else:
            self._verifier.vet(request.laid_out(), done, answering.context_tokens)

    def finished(self, now: float) -> Iterator[tuple[PhoneConnection, Ask, Request, str]]:
        """Each with the objection to it, if any."""
        while self._finished:
            connection, ask, request, reason, seconds = self._finished.popleft()
            connection.account.vetted(seconds, now)
            if self.asks.get(connection) is ask:
                del self.asks[connection]
                yield connection, ask, request, reason
