"""When the sessions that this primary opened began, so that an erasure which it hears of late can spare them.

That needs no calendar. This process knows how long ago a session began, and an erasure comes with how long ago it was
made, at least. Where the order cannot be shown, as after a restart or a move, the erasure wins.
"""

from itertools import takewhile
from math import inf

from draftcell.engine.scheduler import CellScheduler
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Ask, Blocks, Compose, Said
from draftcell.sessions.erasures import ID_BYTES, owner, unpack
from draftcell.sessions.session import Session

HEARD_WITHIN_S = 60.0  # of any erasure, by a server that reaches the record store
MOST_BIRTHS = 100 * MAX_SEATS


class Births:
    """Owns each recent session's first moment, by the steady clock and by the date."""

    def __init__(self, scheduler: CellScheduler, clock: Clock) -> None:
        self._began: dict[bytes, tuple[float, float]] = {}
        self._scheduler = scheduler
        self._clock = clock

    def note(self, session: Session, ask: Ask) -> None:
        """One that quotes earlier sessions has their text, and so is as old as they are. One from memory has no age."""
        if ask.request.circle and ask.request.circle.erasures is not None:
            return
        began, now = self._began, self._clock.time()
        passages = ask.passages if isinstance(ask, Compose) else []
        quoted = [began.get(each.session, (-inf, -inf)) for each in passages if isinstance(each, Blocks | Said)]
        if not self._scheduler.primary.membership.trouble:
            for name in list(takewhile(lambda name: began[name][0] < now - HEARD_WITHIN_S, began)):
                del began[name]
        if len(began) < MOST_BIRTHS:
            began[session.id] = min([(now, self._clock.date()), *quoted])

    def spare(self, owners: set[bytes]) -> None:
        """Call before those owners' sessions are dropped. Each that began after all of its erasures now names them."""
        primary, now = self._scheduler.primary, self._clock.time()
        table, erasures = primary.table, primary.table.erasures
        for session in table.owned_by(owners) if self._began else ():
            phone, (at, date) = session.head.phone, self._began.get(session.id, (-inf, -inf))
            at = min(at, now - (self._clock.date() - date))  # the steady clock stands still while a machine sleeps
            unnamed = set(erasures.ids(owner(phone))).difference(unpack(session.named, ID_BYTES))
            if (
                unnamed
                and not session.left
                and all(erasures.made_by.get(owner(phone) + each, inf) < at for each in unnamed)
            ):
                session.named, session.rank = erasures.named(phone), primary.next_rank(session.rank)
                table.hold(session.id)
                self._scheduler.outbox.add_piece(session.piece(0))  # a standby may have dropped its copy already
