"""New requests while the verifier looks them over, which it may do off the loop."""

from collections import deque
from collections.abc import Callable, Iterator
from functools import partial

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.pending import Requests
from draftcell.models.base import NO_LIMIT, Verifier
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.phone import Ask, Request
from draftcell.protocol.requests import objection, over_context, unobeyed


def unfit(verifier: Verifier, engine: EngineProfile, request: Request) -> str:
    """Why that engine cannot answer the request, which may have been vetted while another was chosen."""
    if engine.context_tokens < NO_LIMIT:
        tokens = sum(part.tokens for part in verifier.parts(b"", request.laid_out()))
        if reason := over_context(tokens, engine.context_tokens):
            return reason
    return unobeyed(request, engine.obeys)


class Vetting:
    """Owns the verifier's words on them, until the next tick. A phone pays for the work, even if it has not waited."""

    def __init__(self, verifier: Verifier, requests: Requests) -> None:
        self._requests = requests
        self._verifier = verifier
        self._finished: deque[tuple[PhoneConnection, Ask, Request, str, float]] = deque()

    def start(self, connection: PhoneConnection, ask: Ask, request: Request, engine: EngineProfile | None) -> None:
        def done(reason: str, seconds: float) -> None:
            connection.account.vetting = False
            self._finished.append((connection, ask, request, reason, seconds))

        self._requests.vet(connection, ask)
        connection.account.vetting = True
        answering = engine or self._verifier
        if reason := objection(request) or unobeyed(request, answering.obeys):
            done(reason, 0.0)
        else:
            self._verifier.vet(request.laid_out(), done, answering.context_tokens)

    def put_aside(self, connection: PhoneConnection, ask: Ask, request: Request) -> Callable[[], None]:
        """A request that has passed waits for another's word. What this returns finishes it again."""
        self._requests.vet(connection, ask)
        return partial(self._finished.append, (connection, ask, request, "", 0.0))

    def finished(self, now: float) -> Iterator[tuple[PhoneConnection, Ask, Request, str]]:
        """Each with the objection to it, if any."""
        while self._finished:
            connection, ask, request, reason, seconds = self._finished.popleft()
            connection.account.vetted(seconds, now)
            if self._requests.vetted(connection, ask):
                yield connection, ask, request, reason
