"""Sessions that have their seats, and start once their shares are in force and their prompts are cached.

A session is owed a turn soon after its first ack, so all of that waiting comes first.
"""

from math import inf
from typing import NamedTuple

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S, RESERVE_S
from draftcell.engine.lending.guard import Guard
from draftcell.engine.lending.helpers import Helpers
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.seat import STAFF_AHEAD_S, Seat
from draftcell.pool.line import HELD_S
from draftcell.pool.snapshot import HOME
from draftcell.protocol.limits import MAX_SEATS, PROMISED_WAIT_S, SEAT_KEPT_S, STATUS_EVERY_S
from draftcell.protocol.padding import encode_ack
from draftcell.protocol.phone import NO_DRAFT, Ack, Finish, stamp
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.session import Session

STUCK_S = 2 * SEAT_KEPT_S  # in which a new session's prompt has got no nearer to being cached, and nor has any other


class Start(NamedTuple):
    since: float
    shaper_until: float  # after that, it starts although its share may not be in force; inf for a newcomer
    least_excused_s: float | None  # of its wait, which is excused whole; None if the 2 s cover all of it
    served_at: float  # in a seat that its phone has left. Those who have waited since before then go first.


class Starts:
    """Owns the seats that are starting. A crowd may wait for its prefill, so only those that are cached are visited."""

    def __init__(self, scheduler: CellScheduler, guard: Guard, capacity: Capacity) -> None:
        request = scheduler.primary.request
        self._planned = request is not None and not request.unhealthy  # such a handover earns no extra time
        self._scheduler = scheduler
        self._seats = scheduler.seats
        self._guard = guard
        self._capacity = capacity
        self._starts: dict[Seat, Start] = {}
        self._starting = np.zeros(MAX_SEATS, dtype=bool)
        self._lacked: dict[bytes, int] = {}  # by each of their texts, at the last look
        # The least that each has lacked, and since when. It goes by session, as a phone that hears nothing asks again.
        self._nearest: dict[bytes, tuple[int, float]] = {}
        self._look_at, self._moved_at = 0.0, -inf
        self._served_at: dict[str, float] = {}  # by phone, as it last left a seat in mid-reply, which may be freed

    def prepare(self, seat: Seat, session: Session, waited_s: float, resumes: bool, new: bool, now: float) -> Start:
        """Before the seat is vacated. A fault or a move earns a session more time for its first turn here.

        A closed link need not be a fault, since a phone replaces one that it only doubts. So a phone that is back
        within the 2 s keeps its place.
        """
        if seat.session is session and (start := self._starts.get(seat)) and start.least_excused_s is None:
            return start  # a repeat, which may name an older position and so no wait
        expected = seat.lost_at is not None
        served_at = self._served_at.pop(seat.phone, -inf) if seat.session is None else -inf
        if now < served_at + PROMISED_WAIT_S:
            waited_s = 0.0  # no seat is freed so soon unless its phone leaves, so that wait was of its own making
        unserved_s = now - float(self._scheduler.controller.served_at[seat.number])
        if seat.interrupted and waited_s and unserved_s < PROMISED_WAIT_S:
            waited_s, excused_s = unserved_s, None
        elif seat.session is not None or not waited_s:
            excused_s = None if seat.running else 0.0
        else:
            excused_s = None if self._planned and expected else PROMISED_WAIT_S
        # Shares stay in force through a failover, so a phone that is expected back need hardly wait for its own.
        shaper_s = RESERVE_S / 2 if expected and resumes else ABSENT_S
        if self._planned and expected and (resumes or waited_s):
            shaper_s = -inf
        return Start(now - waited_s, inf if new else now + shaper_s, excused_s, served_at)

    def begin(self, seat: Seat, start: Start, now: float) -> None:
        if not self._start(seat, start, now) and seat.session is not None:
            self._scheduler.touch(seat.session)
            self._starts[seat], self._starting[seat.number] = start, True
            if seat.session.tokens and (text := self._scheduler.placement.texts.get(seat.number)) is not None:
                text.deadline = start.since + LONGEST_WAIT_S + (start.least_excused_s or 0.0)  # as for its turn

    def cancel(self, seat: Seat) -> None:
        if seat.session is not None and not seat.session.finish:
            self._served_at[seat.phone] = float(self._scheduler.controller.served_at[seat.number])
            if len(self._served_at) > MAX_SEATS:
                del self._served_at[next(iter(self._served_at))]
        if self._starts.pop(seat, None) is not None:
            self._starting[seat.number] = False

    def last_newcomer(self, for_staff: bool) -> Seat | None:
        """Of those that are not yet admitted, and have room in this server's cache. Staff yield last."""
        placement = self._scheduler.placement
        here = placement.unadmitted & ~placement.hosted
        seats = (seat for seat in reversed(self._starts) if here[seat.number] and not (for_staff and seat.staff))
        return min(seats, key=lambda seat: seat.staff, default=None)

    def stuck(self, now: float) -> list[Seat]:
        """Newcomers that are getting no nearer to admission, so that nobody is left with neither token nor refusal.

        One whose prompt is cached waits for room or for its copy. For any other, a line that moves is progress.
        """
        placement, moving, stuck = self._scheduler.placement, now < self._moved_at + STUCK_S, []
        for key, (_, since) in list(self._nearest.items()):
            number = placement.seats.get(key)
            if number is None or not placement.unadmitted[number]:
                continue
            if now > since + (HELD_S if placement.cached(number) else inf if moving else STUCK_S):
                stuck.append(self._seats.by_number[number])
                del self._nearest[key]
        return [seat for seat in stuck if seat in self._starts]

    def unshared(self, now: float) -> list[Seat]:
        """Newcomers whose shares wait for a shaper that is taking none."""
        table = self._seats.table
        starts = self._starts.items() if table.stuck_s(now) else ()
        return [seat for seat, start in starts if start.shaper_until == inf and seat.share_serial > table.applied]

    def keep_seats(self) -> None:
        """Their phones have no reason to speak."""
        for seat in self._starts:
            seat.until = self._seats.served_s + SEAT_KEPT_S

    @property
    def waiting(self) -> bool:
        """Some seat waits for more than a helper's prefill, whose end that helper announces."""
        placement = self._scheduler.placement
        return any(placement.host[seat.number] <= HOME or placement.hosted[seat.number] for seat in self._starts)

    def advance(self, now: float) -> bool:
        """Start those that can. True if any was cached."""
        if not self._starts:
            return False
        placement = self._scheduler.placement
        cached = self._starting if (ready := placement.ready_at_home()) is None else ready | placement.hosted
        seats = [self._seats.by_number[number] for number in np.flatnonzero(self._starting & cached).tolist()]
        for seat in sorted(seats, key=lambda seat: self._starts[seat].since - STAFF_AHEAD_S * seat.staff):
            self._start(seat, self._starts[seat], now)
        return bool(seats)

    def show_progress(self, helpers: Helpers, now: float) -> None:
        """So a phone can tell a long prefill from a stuck cell.

        A newcomer hears only of her own prompt's progress. A reply that resumes will have its turn, so it hears of any.
        """
        texts = self._scheduler.placement.texts
        if now < self._look_at:
            return
        waiting = {seat: texts[n] for n, seat in self._seats.by_number.items() if seat in self._starts and n in texts}
        before, self._lacked, self._look_at = self._lacked, {}, now + STATUS_EVERY_S
        for seat, text in waiting.items():
            warm = sum(int(helper.warm[seat.number]) for helper in helpers.all.values())
            self._lacked[text.entry.key] = text.missing() - warm
        self._nearest = {key: min(self._nearest.get(key, (n, now)), (n, now)) for key, n in self._lacked.items()}
        nearer = {key for key, lacks in self._lacked.items() if lacks < before.get(key, lacks)}
        if nearer:
            self._moved_at = now
            for seat, text in waiting.items():
                newcomer = self._scheduler.placement.unadmitted[seat.number]
                if seat.connection is not None and (text.entry.key in nearer or not newcomer):
                    sign = Ack(seat.ticket, seat.sent, [], Finish.NOT_YET, stamp(now), NO_DRAFT)
                    seat.connection.send(encode_ack(sign))

    def _start(self, seat: Seat, start: Start, now: float) -> bool:
        if seat.share_serial > self._seats.table.applied and now <= start.shaper_until:
            return False
        begun = seat.session is not None and len(seat.session.tokens) > 0
        controller = self._scheduler.controller
        if begun and now < start.served_at + LONGEST_WAIT_S and (controller.waits_s(now) > now - start.served_at).any():
            return False
        if not ((begun or self._capacity.in_time(len(self._seats), now)) and self._guard.admit(seat.number, now)):
            return False
        self.cancel(seat)
        seat.until = self._seats.served_s + SEAT_KEPT_S
        # The wait is the phone's word, so it cannot reach back beyond a turn that this server gave it.
        since = max(start.since, float(controller.served_at[seat.number]))
        waited_s, least_s = now - since, start.least_excused_s
        if least_s and seat.session is not None and seat.sent < len(seat.session.tokens):
            waited_s = least_s = 0.0  # tokens that were merged meanwhile end its wait, and the next has only the 2 s
        self._scheduler.start(seat, now, waited_s, 0.0 if least_s is None else max(waited_s, least_s))
        return True
