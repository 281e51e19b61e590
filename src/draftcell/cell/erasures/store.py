"""Erasures between a server and the record store. Each reading has the sums of the store's set, so no call is needed
until the two differ. The sums do not show a key that was deleted by hand, so each server also reads the parts in turn.
"""

from collections.abc import Callable, Iterator
from functools import partial
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock, ErasureWrite, Reading, Records, RecordsAndErasures, StoredErasures
from draftcell.protocol.erasures import SUM_BYTES
from draftcell.replication.copies import StoredCopies
from draftcell.replication.timing import ABSENT_S, ANSWER_S, AUDIT_S, LATE_S
from draftcell.sessions.converted import erasures_in_record, with_erasures_of
from draftcell.sessions.erasures import CLOCK_RATE, DATE_TICK_S, NO_SUMS, Erasures, date_of, from_part, unpack, writes

PARTS_A_READ = 8  # 3,000 keys of a set of 100,000
FEW_ERASURES = 8  # of one read, whose ages are read even if only other servers may need them
MOST_FAILED_TRIES = 3  # in a row, to read ages from a store that answers otherwise
LOOK_EVERY_S = 2 * AUDIT_S  # where no cell reads its record
REREAD_EVERY_S, PARTS_A_REREAD = 60.0, 4  # so one server alone goes through every part in about an hour
UNTIMED_S = 10.0  # from an erasure's date until a clock starts to time it, if the command waits for a silent store


def date_bears_out(erasure: bytes, age_s: float, date: float) -> bool:
    """Whether the erasure is that old by the dates too. After a freeze they make it younger."""
    ordered_on = date_of(erasure)
    if ordered_on is None:
        return False
    return CLOCK_RATE * age_s - DATE_TICK_S <= date - ordered_on <= age_s / CLOCK_RATE + UNTIMED_S


class HeldReading(NamedTuple):
    sums: bytes
    asked_at: float
    asked_on: float  # the date
    until: float
    done: Callable[[], object]
    failed: Callable[[str], object]


class ErasureStore(Records):
    """The records as cells see them. Owns the readings that wait for the store's erasures, and one call about those."""

    def __init__(
        self, erasures: Erasures, copies: StoredCopies, store: RecordsAndErasures, clock: Clock, phase: int
    ) -> None:
        """`phase` differs between servers, so that they do not all do the same work."""
        self.read_at = -inf
        self.failing = False  # its last read did
        self._erasures = erasures
        self._copies = copies
        self._store = store
        self._clock = clock
        self._phase = phase
        self._held: list[HeldReading] = []
        self._sums: bytes | None = None  # the store's, until it has been found to agree or has refused a write
        self._last_sums = b""
        self._listed: set[bytes] = set()  # sums whose parts have been read, in case a key was deleted by hand
        self._busy = False
        self._back_at: float | None = None  # when the store first answered, since a start or a read that failed
        self._had_all_at = -inf  # this process has every erasure that the store had then
        self._had_all_on = -inf  # the date of that
        self._failed_tries = 0
        self._retry_at = self._put_back_at = clock.time()
        self._look_at = clock.time() + LATE_S
        self._reread, self._reread_at = phase, clock.time() + REREAD_EVERY_S

    def read(self, cell: int, done: Callable[[Reading], object], failed: Callable[[str], object]) -> None:
        def answered(reading: Reading) -> None:
            self._erasures.add(erasures_in_record(cell, reading.value))
            now, self._sums = self._clock.time(), reading.erasure_sums
            self._last_sums, self.failing = self._sums, False
            if self._back_at is None:
                self._back_at = now
            pass_on = partial(done, reading.of_record())
            self._held.append(HeldReading(self._sums, asked_at, asked_on, now + ABSENT_S, pass_on, failed))
            self.tick(now)

        def unanswered(reason: str) -> None:
            self.failing, self._back_at = True, None
            failed(reason)

        self.read_at = asked_at = self._clock.time()
        asked_on = self._clock.date()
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
                if held.asked_at > self._had_all_at:
                    self._had_all_at, self._had_all_on = held.asked_at, held.asked_on
                held.done()
        if now >= self._look_at:
            self.read(0, lambda reading: None, lambda reason: None)
        if not self._busy and now >= self._retry_at and (parts := self._next_parts(now) or self._in_turn(now)):
            self._busy, parts = True, from_part(parts, self._phase)[:PARTS_A_READ]
            self._store.read_erasures(parts, partial(self._date, parts), self._failed)

    def take(self, packed: bytes, ages_s: dict[bytes, float]) -> None:
        """Those erasures are at least so old. The store is given any that it lacks."""
        self._erasures.note_ages(self.usable(ages_s), self._clock.time())
        self._erasures.add(packed)

    def read_ages(self, erasures: list[bytes], done: Callable[[dict[bytes, float]], object]) -> None:
        """One that is not `usable` is given as 0, since asking again would not help."""
        self._store.read_ages(erasures, lambda ages_s: done(dict.fromkeys(ages_s, 0.0) | self.usable(ages_s)))

    def usable(self, ages_s: dict[bytes, float]) -> dict[bytes, float]:
        """Those ages, without any which suggests that this machine's clocks have stood still, as in a frozen VM.

        An erasure that is new here reached the store after this process last had all of the store's. If it seems older
        than that, it was slow to reach the store, or the sessions here are older than they seem. Unless its date shows
        the first, it must spare none. So this catches most freezes that a wrong date hides from `KnownBirths.spare`.

        The date is counted on from that reading, since one that was put right after a freeze would bear any age out.
        """
        since_s = self._clock.time() - self._had_all_at
        too_old = [erasure for erasure, age_s in ages_s.items() if CLOCK_RATE * age_s > since_s]
        date = self._had_all_on + since_s
        suspect = b"".join(erasure for erasure in too_old if not date_bears_out(erasure, ages_s[erasure], date))
        if not suspect:
            return ages_s
        unusable = set(self._copies.at_stake(self._erasures.new(suspect)))
        return {erasure: age_s for erasure, age_s in ages_s.items() if erasure not in unusable}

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

    def _date(self, parts: list[int], stored: StoredErasures) -> None:
        """Read the new erasures' ages before they take effect, so that they spare the replies that began later.

        Each age is a call, so of many erasures only those are dated that would take a session here (`dating`). A server
        that has just been out of touch first gives the others a moment, since they may know more of either age.
        """
        new = self._erasures.new(stored.packed)
        at_stake = self._copies.at_stake(new)
        if at_stake and self._back_at is not None and self._clock.time() < self._back_at + ANSWER_S:
            self._busy, self._retry_at = False, self._back_at + ANSWER_S
        elif wanted := self._erasures.undated(new if len(new) <= FEW_ERASURES else at_stake):
            self.read_ages(wanted, partial(self._dated, parts, stored, at_stake))
        else:
            self._compare(parts, stored)

    def _dated(
        self, parts: list[int], stored: StoredErasures, at_stake: list[bytes], ages_s: dict[bytes, float]
    ) -> None:
        """If a call has failed, begin again from the list. So tries are used up only while the store answers that."""
        self._erasures.note_ages(ages_s, self._clock.time())
        self._failed_tries = 0 if ages_s else self._failed_tries + 1
        if self._erasures.undated(at_stake) and self._failed_tries < MOST_FAILED_TRIES:
            self._busy, self._retry_at = False, self._clock.time() + LATE_S
        else:
            self._compare(parts, stored)

    def _compare(self, parts: list[int], stored: StoredErasures) -> None:
        self._erasures.add(stored.packed)
        self._sums = sums = stored.sums or b""
        self._listed.update(each for part, each in enumerate(unpack(sums, SUM_BYTES)) if part in parts)
        self._write(writes(parts, stored, self._erasures.packed(parts)), self._clock.time() >= self._put_back_at)

    def _write(self, steps: Iterator[ErasureWrite], may: bool) -> None:
        """Every server finds a restored store wanting. Each that loses a write to another leaves the work to it."""
        now, step = self._clock.time(), next(steps, None)
        if step and may:
            self._sums = step.sums
            self._store.write_erasures(self._with_ages(step), partial(self._write, steps), lambda _: self._give_way())
        elif may:
            self._busy = False
            self.tick(now)
        else:
            self._give_way()

    def _with_ages(self, step: ErasureWrite) -> ErasureWrite:
        """The command did not get these erasures to the store, so only the servers that heard of them have timed them.

        The store passes an age on to the whole fleet, so it is given only those that the dates bear out.
        """
        ages_s, date = self._erasures.ages_s(step.packed, self._clock.time()), self._clock.date()
        sure = [(erasure, age_s) for erasure, age_s in ages_s.items() if date_bears_out(erasure, age_s, date)]
        return step._replace(ages_s=tuple(sure))

    def _give_way(self) -> None:
        now, self._busy = self._clock.time(), False
        if now >= self._put_back_at:
            self._put_back_at = now + LOOK_EVERY_S * (1 + self._phase % 100 / 100)

    def _failed(self, reason: str) -> None:
        self._busy, self._sums, self._retry_at = False, None, self._clock.time() + LATE_S
