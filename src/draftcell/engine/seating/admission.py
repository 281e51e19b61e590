"""Whether a request may have a seat."""

import zlib

from draftcell.engine.seating.capacity import Capacity
from draftcell.protocol.phone import Request, encode
from draftcell.sessions.table import TOKEN_BYTES, Session

RETRY_S = 1.0
RETRY_RESUME_S = 0.25
REFUSE_EVERY_S = 0.25  # a phone that retries sooner waits that long for its answer
LINE_KEPT_S = 1.5  # a refused phone counts as waiting for this long
REQUEST_COST_S = 0.04  # each request uses up some of its phone's allowance, since the cell must store it
STORED_BYTES_PER_S = 40_000  # of requests and replies
BURST_S = 5.0

Refusal = tuple[float, str]  # when to retry, and why


def full(phone: str, now: float) -> Refusal:
    spread = zlib.crc32(f"{phone} {now}".encode()) / 2**32  # so that a refused crowd does not return as one
    return RETRY_S * (0.5 + spread), "the cell is full"


class Admission:
    """Sessions that resume go ahead of new ones. While a cell is full, its phones take turns at the seats."""

    def __init__(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._busy_until: dict[str, float] = {}
        self._resuming: dict[str, float] = {}
        self._refused_until: dict[str, float] = {}
        self._line_until = 0.0
        self._seated: dict[str, tuple[Session, int]] = {}  # and how many of its tokens have been charged for

    def forget(self, now: float) -> None:
        for times in (self._busy_until, self._resuming, self._refused_until):
            for phone in [phone for phone, until in times.items() if until <= now]:
                del times[phone]

    def refused(self, phone: str, retry_s: float, now: float) -> None:
        self._refused_until[phone] = now + min(retry_s, REFUSE_EVERY_S)

    def early(self, phone: str, now: float) -> bool:
        return now < self._refused_until.get(phone, now)

    def seated(self, phone: str, session: Session | None, now: float) -> None:
        """Charge for the tokens that the phone's last session gained, and count those of this one from here.

        A session that comes back, from the archive or from another cell, is stored again and so is charged for again.
        """
        if (last := self._seated.pop(phone, None)) is not None:
            self.charge(phone, (len(last[0].tokens) - last[1]) * TOKEN_BYTES, now)
        if session is not None and session.tokens and (last is None or last[0] is not session):
            self.charge(phone, len(session.head.request.prompt.encode()) + len(session.tokens) * TOKEN_BYTES, now)
        if session is not None:
            self._seated[phone] = session, len(session.tokens)

    def charge(self, phone: str, size_bytes: int, now: float) -> None:
        self._busy_until[phone] = max(self._busy_until.get(phone, now), now) + size_bytes / STORED_BYTES_PER_S

    def pace(self, phone: str, request: Request | None, now: float) -> Refusal | None:
        until = max(self._busy_until.get(phone, now), now)
        if until - now > BURST_S:
            return until - now - BURST_S + REQUEST_COST_S, "this phone is asking too often"
        self._busy_until[phone] = until + REQUEST_COST_S
        self.charge(phone, len(encode(request)) if request else 0, now)
        return None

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
