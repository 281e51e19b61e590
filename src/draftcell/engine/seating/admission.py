"""What a cell remembers for admission: who has been refused, which seats are kept, and how quickly riders come."""

import zlib
from collections.abc import Callable, Collection
from math import ceil, inf

from draftcell.control.estimates.cpu import ARRIVAL
from draftcell.engine.asks import Asks
from draftcell.engine.limits import Limit
from draftcell.engine.seating import door
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.door import LONGEST_RETRY_S, Door, Newcomer
from draftcell.engine.seating.door import RETRY_S as RETRY_S
from draftcell.pool.line import FadingRate
from draftcell.protocol.lending import Backlog
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import IN_DOUBT as IN_DOUBT
from draftcell.replication.timing import ANSWER_S, HEARTBEAT_S

RETRY_RESUME_S = 0.25
LINE_KEPT_S = 1.5  # a phone whose resume was put off counts as waiting for this long
POOL_FULL_S = 2.0
RUSH, RUSHED_AFTER_S = 8, 2 * HEARTBEAT_S  # newcomers who are let in between two reviews, once the next is overdue
STAFF_KEPT_S = 900.0  # after one of the staff has asked, for which a seat is kept for that phone
SPARE_STAFF_PART = 0.01  # of the seats, that are meanwhile kept for staff who have yet to ask
MOST_STAFF_PART = 0.1  # that may stand empty for them
OWED_FOR_EACH, MOST_OWED = 1 / 4, 4.0  # seats that go to refused riders, for each that a first ask gets ahead of them

NO_LINE = Backlog()

Refusal = tuple[float, str]  # when to retry, and why


def doubted(phone: str, now: float) -> Refusal:
    return _retry_s(phone, now, RETRY_S), IN_DOUBT


def _retry_s(phone: str, now: float, mean_s: float) -> float:
    spread = zlib.crc32(f"{phone} {now}".encode()) / 2**32  # so that a refused crowd does not return as one
    return mean_s * (0.5 + spread)


class Admission:
    """Owns the figures by which `door.refusal` decides. Sessions that resume go first, and then staff.

    A cell that is over any limit admits nobody. Nor does one whose pool has lost a server and spent its reserve on the
    turns, until it has won that back.
    """

    def __init__(
        self, capacity: Capacity, seated: Collection[str], asks: Asks, pool_full: Callable[[], bool] = bool
    ) -> None:
        self._seated = seated
        self._asks = asks
        self._pool_full = pool_full
        self._staff: dict[str, float] = {}
        self._capacity = capacity
        self._resuming: dict[str, float] = {}
        self._pool_full_at = -inf
        self._arrivals, self._reviewed_at = 0, inf
        self._first_asks, self._seatings = FadingRate(), FadingRate()
        self._refused: dict[str, tuple[float, float]] = {}  # by phone: since when it waits, and when it must be back
        self._oldest_at, self._swept_at = inf, -inf
        self._full: tuple[int, Limit] | None = None  # its seats and what limits them, if it was full since the review
        self._owed = 0.0  # seats, to the riders who were refused

    def review(self, now: float) -> None:
        self._arrivals, self._reviewed_at, self._full = 0, now, None
        self._resuming = {phone: until for phone, until in self._resuming.items() if until > now}
        self._staff = {phone: until for phone, until in self._staff.items() if until > now}
        if self._refused and self._pool_full():  # those who wait ask too seldom to see each moment of it
            self._pool_full_at = now
        if now >= self._swept_at + ANSWER_S or not self._refused:
            self._swept_at = now
            self._refused = {phone: times for phone, times in self._refused.items() if times[1] > now}
            self._oldest_at = min((since for since, _ in self._refused.values()), default=inf)

    @property
    def crowd_has_come(self) -> bool:
        return self._arrivals > RUSH // 2

    def note_staff(self, phone: str, now: float) -> None:
        self._staff[phone] = now + STAFF_KEPT_S

    def expect(self, phone: str, until: float) -> None:
        """Newcomers leave a seat for it."""
        self._resuming[phone] = until

    def resume(self, phone: str, others: int, now: float) -> Refusal | None:
        """For a phone without a seat. `others` is the number of seats that other phones hold."""
        if others >= self._capacity.for_resumes():
            self.expect(phone, now + LINE_KEPT_S)
            return RETRY_RESUME_S, Limit.RESUMES.value
        self._resuming.pop(phone, None)
        return None

    def knock(self, phone: str, now: float) -> Refusal | None:
        """For a new request from a phone with no seat. It is refused at almost no cost if the last one found none.

        In a rush that holds up the review, the measure of CPU is stale, so only a few are let in.
        """
        self._capacity.cpu.chores += ARRIVAL
        self._arrivals += 1
        if phone not in self._refused:
            self._first_asks.add(1, now)
        if phone in self._staff:
            return None
        if self._arrivals > RUSH and now > self._reviewed_at + RUSHED_AFTER_S:
            return self.refuse(phone, Limit.CPU, now)
        if self._full is not None and len(self._seated) >= self._full[0]:
            return self.refuse(phone, self._full[1], now)
        return None

    def ask(
        self,
        phone: str,
        had_turn: bool,
        now: float,
        staff: bool = False,
        closed: Limit | None = None,
        line: Backlog = NO_LINE,
    ) -> Refusal | None:
        """For a new request. The cell may be `closed` for a reason of its own, and its verifiers have that `line`."""
        self._resuming.pop(phone, None)
        found = self._door(phone, closed, line, now)
        self._full = (found.seats, found.seats_limit) if len(self._seated) >= found.seats else None
        limit = door.refusal(found, self._newcomer(phone, had_turn, staff, now))
        return None if limit is None else self.refuse(phone, limit, now, staff, had_turn)

    def refuse(self, phone: str, limit: Limit, now: float, staff: bool = False, had_turn: bool = False) -> Refusal:
        """Note the phone as waiting, and say when it should ask again. The less CPU is spare, the later that is."""
        rider = self._newcomer(phone, had_turn, staff, now)
        mean_s = door.retry_s(len(self._refused), self._seatings.rate(now), rider)
        if limit is Limit.CPU:
            mean_s = max(mean_s, RETRY_S / max(self._capacity.cpu.spare, RETRY_S / LONGEST_RETRY_S))
        retry_s = _retry_s(phone, now, RETRY_RESUME_S if staff else mean_s)
        self._refused[phone] = now - rider.waited_s, now + retry_s + ANSWER_S
        self._oldest_at = min(self._oldest_at, now - rider.waited_s)
        return retry_s, limit.value

    def seated(self, phone: str, now: float) -> None:
        """A new request has its seat."""
        self._seatings.add(1, now)
        waited = self._refused.pop(phone, None) is not None and self._asks.waited_s(phone, now) > door.FIRST_ASK_S
        if not self._refused:
            self._oldest_at, self._owed = inf, 0.0
        elif waited:
            self._owed = max(self._owed - 1, 0.0)
        else:
            self._owed = min(self._owed + OWED_FOR_EACH, MOST_OWED)

    def seats_left(self, now: float) -> int:
        return max(self._seats(now) - len(self._seated) - len(self._resuming), 0)

    def _newcomer(self, phone: str, had_turn: bool, staff: bool, now: float) -> Newcomer:
        return Newcomer(self._asks.waited_s(phone, now), had_turn, staff)

    def _door(self, phone: str, closed: Limit | None, line: Backlog, now: float) -> Door:
        seats = self._seats(now)
        limit = self._capacity.limit(seats)
        free = seats - len(self._seated) + (phone in self._seated) - len(self._resuming)
        longest_s = max(now - self._oldest_at, 1e-3) if self._oldest_at < inf else 0.0
        first_asks_s = self._first_asks.rate(now)
        return Door(closed, seats, free, limit, self._kept(seats, free), line, first_asks_s, longest_s, self._owed >= 1)

    def _seats(self, now: float) -> int:
        """That may be filled now. A pool goes unreviewed whenever this verifier has a turn to spare, so that it was
        full counts for a while."""
        if self._pool_full():
            self._pool_full_at = now
        spent = self._capacity.overfull(len(self._seated)) and now < self._pool_full_at + POOL_FULL_S
        return min(self._capacity.for_new(), 1 if spent else MAX_SEATS)

    def _kept(self, seats: int, free: int) -> int:
        """For staff. A cell that none have used keeps nothing, and its first one gets the next seat to come free."""
        most = min(ceil(MOST_STAFF_PART * seats), seats - 1)
        if not self._staff or not 0 < free <= most + 1:
            return 0
        return min(sum(phone not in self._seated for phone in self._staff) + ceil(SPARE_STAFF_PART * seats), most)
