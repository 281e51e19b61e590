"""Riders who have moved on, and whose new cell asks this one for their sessions.

Only a serving primary answers. It first stops the reply, so that two cells never commit the same position. It then
waits until its standbys have confirmed a later write, which a deposed primary never sees. The other servers keep the
question for a moment, so that the winner of a failover answers as soon as it serves. Only the fleet file's
candidates are asked, so they pass the question on to members that an edit of the file has left out. If the two
primaries do not reach each other, the record's other servers carry the question and the answer.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from draftcell.cell.service import Resources, Service
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import OPERATOR, Fetch, Fetched
from draftcell.protocol.phone import Resume
from draftcell.replication.claims import newest_of
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S

NAMED = 3  # verifiers of a session's engine, since its new cell may have none nearby


class Departures:
    """Owns the questions that this server could not answer when they came."""

    def __init__(self, context: Context, resources: Resources, left: Callable[[str], object]) -> None:
        self._left = left  # is told each phone whose reply is stopped
        self._context = context
        self._resources = resources
        self._kept: deque[tuple[float, str, Fetch]] = deque(maxlen=MAX_SEATS)

    def asked(self, sender: str, fetch: Fetch, service: Service | None, now: float) -> None:
        context = self._context
        if not fetch.asker and (record := newest_of(context.copy.record, context.stored.record)) is not None:
            carried_to = record.primary.name if fetch.detour and context.me.name in record.names else None
            for name in record.names:
                if (name not in context.candidates or name == carried_to) and name != context.me.name:
                    context.send(name, replace(fetch, asker=sender))
        self._kept.append((now + ABSENT_S, sender, fetch))
        if service is not None:
            self.answer(service, now)

    def answer(self, service: Service, now: float) -> None:
        while self._kept and service.session_manager.open:
            until, sender, fetch = self._kept.popleft()
            if now <= until:
                service.session_manager.moved_away(fetch.phone, fetch.session, now)
                self._left(fetch.phone)
                doubt = service.primary.doubt
                sure = doubt.sure(fetch.phone, fetch.session, self._context.copy.table.get(fetch.session))
                sure |= fetch.phone == OPERATOR  # a notice is named by its hash
                if fetch.doubting or not sure:
                    doubt.hold(fetch.phone, Resume(0, fetch.session, fetch.position, text_hash=fetch.text_hash), now)
                service.scheduler.outbox.when_saved(partial(self._send, service, sender, fetch, sure))

    def carry(self, answer: Fetched, asker: str, cell: int) -> None:
        self._context.send(asker, replace(answer, cell=cell, onward=None))

    def _send(self, service: Service, sender: str, fetch: Fetch, sure: bool) -> None:
        context, answer = self._context, Fetched(fetch.for_cell, fetch.session, fetch.phone, None, fetch.migration)
        session, answer.doubted = context.copy.table.get(fetch.session), not sure
        if sure and session is not None and session.head.phone == fetch.phone:
            answer.piece = replace(session.piece(0), touched=0, rank=(0, 0))  # they mean nothing in another cell
            answer.host = service.scheduler.placement.checker(session.id, context.me.name, self._resources.fleet.lend)
            own = [context.me.name] * (session.engine == self._resources.prefill.engine)
            answer.verifiers = [*own, *(helper.name for helper in service.engines.verifiers(session.engine))][:NAMED]
        if fetch.detour and fetch.asker not in ("", sender):
            context.send(sender, replace(answer, cell=context.cell, onward=(fetch.asker, fetch.for_cell)))
        else:
            context.send(fetch.asker or sender, answer)
