"""Whether a request may have a seat."""

import zlib

from draftcell.control.estimates.cpu import ARRIVAL
from draftcell.engine.seating.capacity import Capacity

RETRY_S = 1.0
RETRY_BUSY_S = 8.0  # a refusal costs the process as much as several turns
RETRY_RESUME_S = 0.25
LINE_KEPT_S = 1.5  # a refused phone counts as waiting for this long
IN_DOUBT = "a server that may hold more of this reply is away; wait, or make a new request"

Refusal = tuple[float, str]  # when to retry, and why


def full(phone: str, now: float, mean_s: float = RETRY_S) -> Refusal:
    return _retry_s(phone, now, mean_s), "the cell is full"


def doubted(phone: str, now: float) -> Refusal:
    return _retry_s(phone, now, RETRY_S), IN_DOUBT


def _retry_s(phone: str, now: float, mean_s: float) -> float:
    spread = zlib.crc32(f"{phone} {now}".encode()) / 2**32  # so that a refused crowd does not return as one
    return mean_s * (0.5 + spread)


class Admission:
    """Sessions that resume go ahead of new ones. While a cell is full, its phones take turns at the seats."""

    def __init__(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._resuming: dict[str, float] = {}
        self._line_until = 0.0

    def forget(self, now: float) -> None:
        self._resuming = {phone: until for phone, until in self._resuming.items() if until > now}

    def resume(self, phone: str, others: int, now: float) -> Refusal | None:
        """For a phone without a seat. `others` is the number of seats that other phones hold."""
        if others >= self._capacity.for_resumes():
            self._resuming[phone] = now + LINE_KEPT_S
            return RETRY_RESUME_S, "the cell is full; the next free seat is for sessions that resume"
        self._resuming.pop(phone, None)
        return None

    def ask(self, phone: str, seated: bool, others: int, now: float) -> Refusal | None:
        self._resuming.pop(phone, None)
        free = self._capacity.for_new() - others - len(self._resuming)
        if free > (seated and now < self._line_until):
            return None
        if not seated:
            self._line_until = now + LINE_KEPT_S
        return full(phone, now)

    def at_the_door(self, phone: str, seats: int, now: float) -> Refusal | None:
        """For a phone without a seat, before any CPU goes on its request. The less is spare, the later it returns."""
        cpu = self._capacity.cpu
        cpu.chores += ARRIVAL
        if seats < self._capacity.by_cpu():
            return None
        retry_s = RETRY_S / max(cpu.spare, RETRY_S / RETRY_BUSY_S)
        self._line_until = now + LINE_KEPT_S
        return full(phone, now, retry_s)
