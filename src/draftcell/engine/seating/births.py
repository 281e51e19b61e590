"""A primary's part in sparing the sessions that began after an erasure (`sessions.births`)."""

from functools import partial
from math import inf

from draftcell.engine.scheduler import CellScheduler
from draftcell.protocol.peer import Piece
from draftcell.protocol.phone import Ask, Blocks, Compose, Said
from draftcell.sessions.session import Session


class Births:
    def __init__(self, scheduler: CellScheduler) -> None:
        self._scheduler = scheduler

    def note(self, session: Session, ask: Ask) -> None:
        """One that quotes earlier sessions is as old as they are. One from a gateway's memory has no age."""
        circle, births = ask.request.circle, self._scheduler.primary.table.births
        if births is not None:
            passages = ask.passages if isinstance(ask, Compose) else []
            quoted_s = (births.age_s(each.session) for each in passages if isinstance(each, Blocks | Said))
            recalled = circle is not None and circle.erasures is not None
            births.begin(session.id, inf if recalled else max(quoted_s, default=0.0), births.now())

    def spare(self, owners: set[bytes]) -> set[bytes]:
        """Call before those owners' sessions are dropped. Returns the ones that come back once the next write is saved.

        An unfinished one must wait for that, as a successor may have shown more of it. The write proves that there was
        none, and any later one has the erasure. A copy that may be short gets no new rank, so it is left.
        """
        primary, table, returning = self._scheduler.primary, self._scheduler.primary.table, set[bytes]()
        if not (births := table.births):
            return returning
        for session in table.erasable_by(owners):
            taken, piece = session.rank[0] == primary.membership.record.term, session.piece(0)
            whole = taken or (primary.occupant.open and primary.doubt.whole(session))
            if whole and births.spare(table.erasures, session.head, piece, births.age_s(session.id)):
                piece.rank = primary.next_rank(session.rank)
                if session.finish:
                    session.rank, session.named = piece.rank, piece.named
                    table.hold(session.id)
                    self._scheduler.outbox.add_piece(piece)  # a standby may have dropped its copy already
                else:
                    returning.add(session.id)
                    self._scheduler.outbox.when_saved(partial(self._bring_back, piece))
        return returning

    def _bring_back(self, piece: Piece) -> None:
        primary = self._scheduler.primary
        if primary.table.bring_back(piece):
            primary.write([piece])
