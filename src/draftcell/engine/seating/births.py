"""A primary's part in sparing the sessions that began after an erasure (`sessions.births`)."""

from math import inf

from draftcell.engine.scheduler import CellScheduler
from draftcell.ports import Clock
from draftcell.protocol.phone import Ask, Blocks, Compose, Said
from draftcell.replication.timing import LATE_S
from draftcell.sessions.session import Session


class Births:
    def __init__(self, scheduler: CellScheduler, clock: Clock) -> None:
        self._scheduler = scheduler
        self._clock = clock

    def note(self, session: Session, ask: Ask) -> None:
        """One that quotes earlier sessions is as old as they are. One from a gateway's memory has no age."""
        circle, births = ask.request.circle, self._scheduler.primary.table.births
        if births is not None:
            passages = ask.passages if isinstance(ask, Compose) else []
            quoted_s = (births.age_s(each.session) for each in passages if isinstance(each, Blocks | Said))
            recalled = circle is not None and circle.erasures is not None
            births.begin(session.id, inf if recalled else max(quoted_s, default=0.0), births.now())

    def spare(self, owners: set[bytes]) -> None:
        """Call before those owners' sessions are dropped. A copy that may be short gets no new rank, so it is left."""
        primary, table = self._scheduler.primary, self._scheduler.primary.table
        if not table.births or self._clock.time() > primary.fresh_at + LATE_S + primary.round_trip_s:
            return  # a successor may have shown more
        for session in table.owned_by(owners):
            taken = session.rank[0] == primary.membership.record.term
            whole = taken or (primary.occupant.open and primary.doubt.whole(session))
            if whole and table.births.spare(
                table.erasures, session.head.phone, session, table.births.age_s(session.id)
            ):
                session.rank = primary.next_rank(session.rank)
                table.hold(session.id)
                self._scheduler.outbox.add_piece(session.piece(0))  # a standby may have dropped its copy already
