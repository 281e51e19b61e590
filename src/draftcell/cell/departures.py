"""Riders who have moved on, and whose new cell asks this one for their sessions.

Only a serving primary answers. It first stops the reply and marks its copy as handed on (`engine.seating.trail`), so
that two cells never commit the same position. It then waits until its standbys have confirmed that write, which a
deposed primary never sees.

The other servers keep the question for a moment, so that the winner of a failover answers as soon as it serves. Only
the fleet file's candidates are asked, so they pass the question on to members that an edit of the file has left out. If
the two primaries do not reach each other, both cells' other candidates carry the question and the answer.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from draftcell.cell.service import Resources, Service
from draftcell.engine.seating.ledger import save_marks
from draftcell.engine.seating.recalls import goes_further
from draftcell.engine.seating.trail import OUT_OF_DOUBT, TAKEN_BACK, Fate
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import OPERATOR, Carried, Departure, Fetch, Fetched, Recall, Taken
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
            carried_to = record.primary.name if fetch.detour else None
            for name in record.names:
                if (name not in context.candidates or name == carried_to) and name != context.me.name:
                    context.send(name, replace(fetch, asker=sender))
        self._kept.append((now + ABSENT_S, sender, fetch))
        if service is not None:
            self.answer(service, now)

    def answer(self, service: Service, now: float) -> None:
        while self._kept and service.session_manager.ready:
            until, sender, fetch = self._kept.popleft()
            if now <= until and fetch.renews:
                self._renew(service, fetch, now)
            elif now <= until:
                answer = self._decide(service, fetch, now)
                service.scheduler.outbox.when_saved(partial(self._send, service, sender, fetch, answer))

    def _renew(self, service: Service, fetch: Fetch, now: float) -> None:
        """It follows the trail as far as the cell that is serving the reply."""
        primary, session = service.primary, service.primary.table.owned(fetch.phone, fetch.session)
        if session is None or session.left is None or session.left.moves < fetch.had:
            return
        if primary.doubt.whole(session):  # a copy that may be short keeps its stamp
            service.scheduler.touch(session)
            service.scheduler.outbox.flush_soon(now)
        service.session_manager.migrations.pass_on(fetch, session.left)

    def _decide(self, service: Service, fetch: Fetch, now: float) -> Fetched:
        """The rider is asking for the session, so its copy here is kept, whatever the answer."""
        primary, session = service.primary, service.primary.table.owned(fetch.phone, fetch.session)
        request = Resume(0, fetch.session, fetch.position, text_hash=fetch.text_hash)
        request.vouch, request.trial = fetch.vouch, fetch.trial
        chosen = primary.reinstate(fetch.phone, request, lambda: fetch.current)
        answer = Fetched(fetch.for_cell, fetch.session, fetch.phone, None, fetch.migration)
        settle = service.session_manager.migrations.settle
        found = settle(fetch.phone, request, fetch.after, fetch.behind) if fetch.after else Fate.TAKEN
        notice = fetch.phone == OPERATOR  # which is named by its hash, and stays this cell's
        sure = notice or primary.doubt.allows(fetch.phone, request, session)
        sure &= not (session is None and fetch.owed and primary.doubt.owes_admission(fetch.phone, request))
        term = self._context.cell, primary.epoch, primary.doubt.name
        if found is Fate.UNKNOWN or (found is Fate.TAKEN and not sure):
            answer.doubted = term
            primary.doubt.hold(fetch.phone, request, now)
        elif fetch.owed and not (notice or fetch.after) and primary.outsiders.hold_up(fetch.phone, request, session):
            answer.doubted = term
        elif found is not Fate.TAKEN:
            answer.untaken = found is Fate.UNTAKEN
            service.session_manager.migrations.call_off(fetch.phone, fetch.session)
        elif session is None:
            answer.doubted = term if notice and service.session_manager.board.unsure else None
        elif not chosen:
            answer.maybe_late = True
            service.scheduler.touch(session)
        else:
            if not notice:
                primary.doubt.clear(session)
            left = session.left
            again = left and left.question == (fetch.for_cell, fetch.clock, fetch.migration)
            if left not in (None, fetch.untaken) and not again:  # a question may come by several ways
                answer.left, answer.touched = left, primary.table.clock
            else:
                if left and not again:  # an earlier primary may have taken it back, on its own disk alone
                    session.moves += TAKEN_BACK
                if primary.doubt.missing and not (notice or again):
                    session.moves += OUT_OF_DOUBT
                answer.piece = replace(session.piece(0), touched=0, rank=(0, 0), left=None)  # those are this cell's
                if not (notice or again):
                    service.session_manager.moved_away(fetch.phone, fetch.session, now)
                    self._left(fetch.phone)
                    rank = session.rank = primary.next_rank(session.rank)
                    copy = session.moves, len(session.tokens), rank
                    session.left = Departure(fetch.for_cell, fetch.clock, *copy, fetch.migration, fetch.had)
                    service.session_manager.migrations.recalls.handed_on(session.id, session.left)
            service.scheduler.touch(session)
        return answer

    def taken(self, sender: str, report: Taken, service: Service) -> None:
        """A copy that may be short gets no new rank, so its report goes unanswered, and comes again."""
        primary, outbox = service.primary, service.scheduler.outbox
        if not service.session_manager.ready:
            return
        session = primary.table.get(report.session)
        if isinstance(report, Recall):
            self._recalled(sender, report, service)
        elif report.saved:
            service.session_manager.migrations.receipts.saved(report)
        elif primary.doubt.whole(session) if session else not primary.doubt.left_s:
            if session and session.left and session.left.question == report.question and not session.left.taken:
                session.left = replace(session.left, taken=True)
                save_marks(service.scheduler, session)
            answer = replace(report, cell=report.question[0], saved=True)
            outbox.when_saved(partial(self._context.send, sender, answer))
        outbox.flush_soon(self._context.clock.time())

    def _recalled(self, sender: str, recall: Recall, service: Service) -> None:
        """It comes again until it is answered. A missing server may have the copy that it means."""
        primary, manager = service.primary, service.session_manager
        if recall.saved:
            manager.migrations.recalls.saved(recall)
            return
        copy = primary.table.get(recall.session)
        decided = manager.migrations.receipts.took(recall.session, recall.question) is not None
        if not (primary.doubt.whole(copy) if copy else not primary.doubt.left_s):
            return
        if decided and copy and not copy.left and copy.moves == recall.moves:
            if goes_further(copy, recall) or not (recall.onward and recall.onward.taken):
                return
            manager.moved_away(copy.head.phone, copy.id, self._context.clock.time())
            copy.left = recall.onward
            save_marks(service.scheduler, copy)
        answer = Recall(recall.from_cell, recall.session, recall.question, saved=True)
        service.scheduler.outbox.when_saved(partial(self._context.send, sender, answer))

    def _send(self, service: Service, sender: str, fetch: Fetch, answer: Fetched) -> None:
        context = self._context
        if (session := context.copy.table.get(fetch.session)) is None:
            answer.piece = None  # it may have been erased meanwhile
        elif answer.piece is not None:
            answer.host = service.scheduler.placement.checker(session.id, context.me.name, self._resources.fleet.lend)
            own = [context.me.name] * (session.engine == self._resources.prefill.engine)
            answer.verifiers = [*own, *(helper.name for helper in service.engines.verifiers(session.engine))][:NAMED]
        if fetch.detour and fetch.asker not in ("", sender):
            context.send(sender, Carried(context.cell, [fetch.asker], answer))
        else:
            context.send(fetch.asker or sender, answer)
