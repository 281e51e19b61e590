"""One process's records. They are only ever in its memory, so no file or copy has to forget them.

A record goes `retention_s` after its request ended, at an erasure of its rider or of the user whom a gateway named, or
when newer ones of its kind need the room. Each kind has its own room, so a flood of refusals costs no reply its record.
See journal/request-records.md.
"""

from collections import deque
from collections.abc import Collection, Iterator
from math import inf
from typing import Protocol

from msgspec import Struct

from draftcell.logbook.record import RecordQuery, RequestRecord
from draftcell.ports import Clock
from draftcell.sessions.erasures import owner

MOST_ADMITTED, MOST_UNADMITTED, MOST_DENIED = 50_000, 20_000, 5_000
SWEEP_EVERY_S = 5.0
READ_A_STEP = 250


class Filed(Struct, gc=False):
    """A record, and what the book needs to find and forget it. The garbage collector has to walk neither."""

    record: RequestRecord
    rider: bytes  # these two are hashes, as in erasures
    user: bytes | None
    ended_at: float  # by this process's steady clock
    filed_at: float  # infinite while the request is under way
    user_unknown: bool = False  # it resumed a session that this server did not have, so it may be any user's

    def goes_with(self, owners: Collection[bytes]) -> bool:
        """Whether an erasure of those owners takes it."""
        return self.user_unknown or self.rider in owners or self.user in owners


class OpenRecords(Protocol):
    """Holds the records of requests that are under way."""

    def under_way(self, now: float) -> list[Filed]: ...

    def sweep(self, now: float) -> None: ...

    def erase(self, owners: Collection[bytes]) -> None: ...


class Logbook:
    """Owns the records of the requests that have ended."""

    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.server = ""  # its owner sets these two
        self.retention_s = 0.0
        self.sources: list[OpenRecords] = []
        self._admitted = deque[Filed](maxlen=MOST_ADMITTED)
        self._unadmitted = deque[Filed](maxlen=MOST_UNADMITTED)
        self._denied = deque[Filed](maxlen=MOST_DENIED)
        self._lately_denied: dict[tuple[str, int | None], RequestRecord] = {}  # since the last sweep
        self._whole_since = self._swept_at = clock.time()

    def file(self, filed: Filed) -> None:
        if filed.record.admitted_ms is None:
            self._unadmitted.append(filed)
            return
        if len(self._admitted) == self._admitted.maxlen:
            self._whole_since = self._admitted[0].filed_at
        self._admitted.append(filed)

    def denied(self, rider: str, cell: int | None, cause: str) -> None:
        """A phone dials again and again, so its denials share a record until the next sweep. So do all strangers'."""
        record = self._lately_denied.get((rider, cell))
        if record is None:
            now = self.clock.time()
            record = RequestRecord(at=self.clock.date(), server=self.server, outcome="denied", rider=rider, cell=cell)
            self._lately_denied[rider, cell] = record
            self._denied.append(Filed(record, owner(rider) if rider else b"", None, now, now))
        record.denials[cause] = record.denials.get(cause, 0) + 1

    def tick(self, now: float) -> None:
        if now < self._swept_at + SWEEP_EVERY_S:
            return
        self._swept_at = now
        self._lately_denied.clear()
        for source in self.sources:
            source.sweep(now)
        date = self.clock.date()
        for shelf in self._shelves():
            while shelf and self._expired(shelf[0], now, date):
                shelf.popleft()

    def erase(self, owners: Collection[bytes]) -> None:
        """All of those owners' records go, even any that came after an erasure which this server heard of late."""
        self._lately_denied.clear()
        for source in self.sources:
            source.erase(owners)
        for shelf in self._shelves():
            kept = [filed for filed in shelf if not filed.goes_with(owners)]
            if len(kept) < len(shelf):
                shelf.clear()
                shelf.extend(kept)

    def covers_s(self) -> float:
        """For how long it has kept the record of every admitted request."""
        return min(self.clock.time() - self._whole_since, self.retention_s)

    def read(self, query: RecordQuery) -> Iterator[list[RequestRecord]]:
        """In short steps, between which the caller lets the batch loop run."""
        now, date = self.clock.time(), self.clock.date()
        name = None if query.rider is None else owner(query.rider)
        since = -inf if query.within_s is None else now - query.within_s
        shelves = [*map(list, self._shelves()), *(source.under_way(now) for source in self.sources)]

        def matches(filed: Filed) -> bool:
            if name is not None and name not in (filed.rider, filed.user):
                return False
            if query.id is not None and filed.record.id != query.id:
                return False
            return filed.filed_at >= since and not self._expired(filed, now, date)

        for shelf in shelves:
            for first in range(0, len(shelf), READ_A_STEP):
                yield [filed.record for filed in shelf[first : first + READ_A_STEP] if matches(filed)]

    def _shelves(self) -> tuple[deque[Filed], ...]:
        return self._admitted, self._unadmitted, self._denied

    def _expired(self, filed: Filed, now: float, date: float) -> bool:
        """The date counts too, since the steady clock stands still while a machine sleeps."""
        return max(now - filed.ended_at, date - filed.record.ended_at) > self.retention_s
