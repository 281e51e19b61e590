"""Whether a request may have a seat."""

import zlib
from collections.abc import Callable, Collection
from math import ceil, inf

from draftcell.control.estimates.cpu import ARRIVAL
from draftcell.engine.limits import Limit
from draftcell.engine.seating.capacity import Capacity
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import IN_DOUBT as IN_DOUBT
from draftcell.replication.timing import HEARTBEAT_S

RETRY_S = 1.0
RETRY_BUSY_S = 8.0  # a refusal costs the process as much as several turns
RETRY_RESUME_S = 0.25
LINE_KEPT_S = 1.5  # a refused phone counts as waiting for this long
POOL_FULL_S = 2.0
RUSH, RUSHED_AFTER_S = 8, 2 * HEARTBEAT_S  # newcomers who are let in between two reviews, once the next is overdue
STAFF_KEPT_S = 900.0  # after one of the staff has asked, for which a seat is kept for that phone
SPARE_STAFF_PART = 0.01  # of the seats, that are meanwhile kept for staff who have yet to ask
MOST_STAFF_PART = 0.1  # that may stand empty for them

Refusal = tuple[float, str]  # when to retry, and why


def full(limit: Limit, phone: str, now: float, mean_s: float = RETRY_S, staff: bool = False) -> Refusal:
    return _retry_s(phone, now, RETRY_RESUME_S if staff else mean_s), limit.value


def doubted(phone: str, now: float) -> Refusal:
    return _retry_s(phone, now, RETRY_S), IN_DOUBT


def _retry_s(phone: str, now: float, mean_s: float) -> float:
    spread = zlib.crc32(f"{phone} {now}".encode()) / 2**32  # so that a refused crowd does not return as one
    return mean_s * (0.5 + spread)


class Admission:
    """Sessions that resume go first, and then staff. While a cell is full, its riders take turns at the seats.

    A cell that is over any limit admits nobody. Nor does one whose pool has lost a server and spent its reserve on the
    turns, until it has won that back.
    """

    def __init__(self, capacity: Capacity, seated: Collection[str], pool_full: Callable[[], bool] = bool) -> None:
        self._seated = seated
        self._pool_full = pool_full
        self._staff: dict[str, float] = {}
        self._capacity = capacity
        self._resuming: dict[str, float] = {}
        self._line_until, self._pool_full_at = 0.0, -inf
        self._arrivals, self._reviewed_at = 0, inf

    def review(self, now: float) -> None:
        self._arrivals, self._reviewed_at = 0, now
        self._resuming = {phone: until for phone, until in self._resuming.items() if until > now}
        self._staff = {phone: until for phone, until in self._staff.items() if until > now}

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

    def ask(self, phone: str, had_turn: bool, now: float, staff: bool = False) -> Refusal | None:
        self._resuming.pop(phone, None)
        seats = self._seats(now)
        free = seats - len(self._seated) + (phone in self._seated) - len(self._resuming)
        if free > (0 if staff else self._kept(seats, free) + (had_turn and now < self._line_until)):
            return None
        if not had_turn:
            self._line_until = now + LINE_KEPT_S
        return full(self._capacity.limit(seats), phone, now, staff=staff)

    def at_the_door(self, phone: str, seats: int, now: float) -> Refusal | None:
        """For a new request with no seat, before it is vetted. The less CPU is spare, the later its phone returns."""
        cpu = self._capacity.cpu
        cpu.chores += ARRIVAL
        self._arrivals += 1
        rushed = self._arrivals > RUSH and now > self._reviewed_at + RUSHED_AFTER_S  # the measure of CPU is stale
        if (seats < self._capacity.by_cpu() and not rushed) or phone in self._staff:
            return None
        retry_s = RETRY_S / max(cpu.spare, RETRY_S / RETRY_BUSY_S)
        self._line_until = now + LINE_KEPT_S
        return full(Limit.CPU, phone, now, retry_s)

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
