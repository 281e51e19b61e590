"""Erasures between a server and the record store. Each reading has the sums of the store's set, so no call is needed
until the two differ. The sums do not show a key that was deleted by hand, so each server also reads the parts in turn.
"""

from collections.abc import Callable, Iterator
from functools import partial
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock, ErasureWrite, Reading, Records, RecordsAndErasures, StoredErasures
from draftcell.protocol.erasures import ERASURE_BYTES, SUM_BYTES
from draftcell.replication.timing import ABSENT_S, AUDIT_S, LATE_S
from draftcell.sessions.converted import erasures_in_record, with_erasures_of
from draftcell.sessions.erasures import NO_SUMS, Erasures, from_part, unpack, writes
from draftcell.sessions.known_dates import KnownDates

KEYS_A_READ = 3000
FEWEST_PARTS_A_READ = 8  # that many keys of a set of 100,000
MOST_PARTS_A_READ = 125  # etcd takes 128 steps in a transaction
LOOK_EVERY_S = 2 * AUDIT_S  # where no cell reads its record
REREAD_EVERY_S, PARTS_A_REREAD = 60.0, 4  # so one server alone goes through every part in about an hour


def parts_to_read(parts: int, keys: int) -> int:
    """After that many parts have been found to hold that many keys. Owners' hashes spread evenly over the parts."""
    return min(max(KEYS_A_READ * parts // (keys + 1), FEWEST_PARTS_A_READ), MOST_PARTS_A_READ)


class HeldReading(NamedTuple):
    sums: bytes
    until: float
    done: Callable[[], object]
    failed: Callable[[str], object]


class ErasureStore(Records):
    """The records as cells see them. Owns the readings that wait for the store's erasures, and one call about those."""

    def __init__(
        self, erasures: Erasures, dates: KnownDates, store: RecordsAndErasures, clock: Clock, phase: int
    ) -> None:
        """`phase` differs between servers, so that they do not all do the same work."""
        self.read_at = -inf
        self.failing = False  # its last read did
        self._erasures = erasures
        self._dates = dates
        self._store = store
        self._clock = clock
        self._phase = phase
        self._held: list[HeldReading] = []
        self._sums: bytes | None = None  # the store's, until it has been found to agree or has refused a write
        self._last_sums = b""
        self._listed: set[bytes] = set()  # sums whose parts have been read, in case a key was deleted by hand
        self._busy = False
        self._parts_a_read = FEWEST_PARTS_A_READ
        self._hurried: set[int] = set()  # parts that an operator is waiting for
        self._retry_at = self._put_back_at = clock.time()
        self._look_at = clock.time() + LATE_S
        self._reread, self._reread_at = phase, clock.time() + REREAD_EVERY_S

    def read(self, cell: int, done: Callable[[Reading], object], failed: Callable[[str], object]) -> None:
        def answered(reading: Reading) -> None:
            self._erasures.add(erasures_in_record(cell, reading.value))
            now, self._sums = self._clock.time(), reading.erasure_sums
            self._last_sums, self.failing = self._sums, False
            if reading.date is not None:
                self._dates.hear_store(reading.date, now - asked_at)
            pass_on = partial(done, reading.of_record())
            self._held.append(HeldReading(self._sums, now + ABSENT_S, pass_on, failed))
            self.tick(now)

        def unanswered(reason: str) -> None:
            self.failing = True
            failed(reason)

        self.read_at = asked_at = self._clock.time()
        self._look_at = self.read_at + LOOK_EVERY_S
        self._store.read(cell, answered, unanswered)

    def swap(
        self, cell: int, old: Reading, new: bytes, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        if self._last_sums != self._erasures.sums:  # so the record may be all that has them
            new = with_erasures_of(old.value, new)
        self._store.swap(cell, old, new, done, failed)

    def probe(self, done: Callable[[str], object]) -> None:
        self._store.probe(done)

    def tick(self, now: float) -> None:
        while self._held and (not (unread := self._unread(self._held[0].sums)) or now > self._held[0].until):
            held = self._held.pop(0)
            if unread:
                held.failed("this server is still reading the fleet's erasures")
            else:
                held.done()
        if now >= self._look_at:
            self.read(0, lambda reading: None, lambda reason: None)
        if not self._busy and now >= self._retry_at and (parts := self._next_parts(now) or self._in_turn(now)):
            in_order = sorted(from_part(parts, self._phase), key=lambda part: part not in self._hurried)
            self._busy, parts = True, in_order[: self._parts_a_read]
            self._store.read_erasures(parts, partial(self._compare, parts), self._failed)

    def hurry(self, part: int) -> None:
        """While a large set is put back, the command's own write keeps losing to that. So its part goes next."""
        self._hurried.add(part)

    def agrees(self, part: int) -> bool:
        """At the last reading, the store had all of that part that this server has now."""
        return part not in self._erasures.differing(self._last_sums)

    def _unread(self, sums: bytes) -> list[int]:
        if lacking := self._erasures.lacking(sums):
            each = unpack(sums, SUM_BYTES)
            return [part for part in lacking if each[part] not in self._listed]
        return []

    def _next_parts(self, now: float) -> list[int]:
        if (sums := self._held[0].sums if self._held else self._sums) is None:
            return []
        parts = self._unread(sums) or (self._erasures.differing(sums) if now >= self._put_back_at else [])
        self._sums = sums if parts else None
        return parts

    def _in_turn(self, now: float) -> list[int]:
        if now < self._reread_at or not self._erasures:
            return []
        parts = from_part(self._erasures.differing(NO_SUMS), self._reread + 1)[:PARTS_A_REREAD]
        self._reread, self._reread_at = parts[-1], now + REREAD_EVERY_S
        return parts

    def _compare(self, parts: list[int], stored: StoredErasures) -> None:
        self._erasures.add(stored.packed)
        wanted = self._erasures.packed(parts)
        self._parts_a_read = parts_to_read(len(parts), len(wanted) // ERASURE_BYTES)
        self._hurried.difference_update(parts)
        self._sums = sums = stored.sums or b""
        self._listed.update(each for part, each in enumerate(unpack(sums, SUM_BYTES)) if part in parts)
        self._write(writes(parts, stored, wanted), self._clock.time() >= self._put_back_at)

    def _write(self, steps: Iterator[ErasureWrite], may: bool) -> None:
        """Every server finds a restored store wanting. Each that loses a write to another leaves the work to it."""
        now, step = self._clock.time(), next(steps, None)
        if step and may:
            self._sums = step.sums
            self._store.write_erasures(step, partial(self._write, steps), lambda _: self._give_way())
        elif may:
            self._busy = False
            self.tick(now)
        else:
            self._give_way()

    def _give_way(self) -> None:
        now, self._busy = self._clock.time(), False
        if now >= self._put_back_at:
            self._put_back_at = now + LOOK_EVERY_S * (1 + self._phase % 100 / 100)

    def _failed(self, reason: str) -> None:
        self._busy, self._sums, self._retry_at = False, None, self._clock.time() + LATE_S
