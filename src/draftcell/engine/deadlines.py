"""The one rule for order: every session has a deadline, due turns go earliest first, and the rest is spare.

A session's deadline is its last turn plus a wait. The longest wait is the promise less one reserve for faults. The pace
is as much shorter as the cell's policy finds cheap, and eases by as much prefill as phones are waiting for.

A batch cannot be cut short, so both questions are put before it starts: who is due, and how long may it take?
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from math import ceil

import numpy as np

from draftcell.control.base import Controller
from draftcell.control.estimates.cost import LONGEST_WAIT_S, TURNS_PART
from draftcell.control.estimates.crowd import Flags, Floats, Ints, one_by_one
from draftcell.protocol.limits import MAX_SEATS, PROMISED_WAIT_S


def due(left_s: Floats, slots: int, checks_s: float, chunk_s: float = 0.0, backlog_s: float = 0.0) -> int:
    """How many must be in this batch, for all to be in time. Sessions that were served together fall due together.

    `left_s` runs from the batch's start to each deadline, in rising order. Each batch has so many slots and takes
    `checks_s`, and also a chunk of prefill while the backlog lasts.
    """
    if spare_s(one_by_one(left_s), slots, checks_s + chunk_s) > checks_s + chunk_s:
        return 0  # all could sit this batch out, as is usual
    batches = np.maximum(left_s / (checks_s + chunk_s), (left_s - backlog_s) / checks_s)
    later = slots * np.maximum(np.floor(batches) - 1, 0)
    return min(int((np.arange(1, len(left_s) + 1) - later).max(initial=0)), slots)


def spare_s(left_s: Sequence[float], slots: int, checks_s: float) -> float:
    """How much longer than `checks_s` this batch may take, if it and those after it serve the earliest."""
    return min([first_s - checks_s * batches for batches, first_s in enumerate(left_s[::slots], 1)], default=np.inf)


class Deadlines:
    """Owns, for one cell, the part of each session's wait that the 2 s do not cover.

    That is the wait to be admitted, or for a session that resumes, the wait through the fault. Such a session still
    wants its turn at once, but only after those that would otherwise break the promise.
    """

    def __init__(self, controller: Controller, binding: Callable[[], bool]) -> None:
        self.leaving = False  # a planned handover is about to add to every wait, so the pace is the quickest possible
        self.outgrown = False  # only due turns are given, with no drafts, so that copies catch up with the texts
        self._controller = controller
        self._binding = binding  # says when even a baseline must keep them
        self._excused_s: dict[int, float] = {}
        self._eager: set[int] = set()  # staff, who want their first turn at once too

    def started(self, seat: int, excused_s: float, eager: bool = False) -> None:
        self.served([seat])
        if eager:
            self._eager.add(seat)
        if excused_s:
            self._excused_s[seat] = excused_s

    def served(self, seats: Iterable[int]) -> None:
        for seat in seats if self._eager or self._excused_s else ():
            self._eager.discard(seat)
            self._excused_s.pop(seat, None)

    def counted_s(self, now: float) -> Floats:
        """By seat, the part of its wait that the 2 s cover."""
        return np.maximum(self._controller.waits_s(now) - self._excuses_s(), 0)

    def left_s(self, now: float, among: Flags | None = None, backlog_s: float = 0.0) -> tuple[Ints, Floats]:
        """The seats that wait for a turn, and three rows of the time left: until each wants its turn, until it falls
        behind the pace, and until it eats into the reserve."""
        waits_s, (pace_s, longest_s) = self._controller.waits_s(now), self._controller.pace_s()
        if longest_s > LONGEST_WAIT_S and (self.outgrown or self.leaving or self._binding()):
            longest_s = LONGEST_WAIT_S
        (seats,) = (waits_s >= 0 if among is None else (waits_s >= 0) & among).nonzero()
        # With only due turns no wait ends early, so the pace keeps some slack of its own.
        pace_s = 0.0 if self.leaving else min(pace_s + backlog_s, longest_s * (TURNS_PART if self.outgrown else 1))
        allowed_s = np.array([[pace_s], [pace_s], [longest_s]])
        if self._excused_s:
            excused_s = self._excuses_s()[seats]
            allowed_s = allowed_s + excused_s
            allowed_s[0] = np.where(excused_s >= PROMISED_WAIT_S, 0.0, pace_s)
        left_s = allowed_s - waits_s[seats]
        if self._eager:
            eager = np.isin(seats, list(self._eager))
            left_s[0, eager] = -waits_s[seats][eager]
        return seats, left_s

    def _excuses_s(self) -> Floats:
        excuses_s = np.zeros(MAX_SEATS)
        excuses_s[list(self._excused_s)] = list(self._excused_s.values())
        return excuses_s


class Line:
    """The sessions of all cells, and the guests, that wait for one verifier's next batch.

    That starts after `delay_s`. The sessions of a batch that is running come after them all.
    """

    def __init__(self, cells: Sequence[tuple[Ints, Floats]], delay_s: float, running: int) -> None:
        self._seats, self._running = [seats for seats, _ in cells], running
        left_s = cells[0][1] if len(cells) == 1 else np.hstack([np.zeros((3, 0)), *(left_s for _, left_s in cells)])
        self._left_s = left_s - delay_s
        self._wanted_s, self._paced_s, self._promised_s = np.sort(self._left_s)

    def due(self, slots: int, checks_s: float, chunk_s: float, backlog_s: float, urgent: bool = False) -> list[Ints]:
        """Each cell's seats. If there are too few slots for all that want them, the promise comes before the pace.

        A turn that sits this batch out also waits for its prefill. Only `urgent` prefill may spend its reserve.
        """
        if not (count := due(self._wanted_s, slots, checks_s, chunk_s, backlog_s)):
            return [seats[:0] for seats in self._seats]
        places = self._left_s[0].argsort()[:count]
        if count == slots:
            order, prefill_s = self._left_s[2].argsort(), 0.0 if urgent else min(backlog_s, chunk_s)
            must = order[: due(self._promised_s, slots, checks_s, chunk_s, prefill_s)]
            places = np.concatenate([must, np.setdiff1d(places, must, assume_unique=True)])[:slots]
        if len(self._seats) == 1:
            return [self._seats[0][places]]
        cells = np.repeat(np.arange(len(self._seats)), list(map(len, self._seats)))[places]
        return [np.concatenate(self._seats)[places[cells == cell]] for cell in range(len(self._seats))]

    def behind(self, slots: int) -> bool:
        """More want their turns at once than a batch holds, as after a failover. Each then waits for all the others."""
        return bisect_left(one_by_one(self._wanted_s), 0) > slots

    def spare_s(self, slots: int, checks_s: float, paced: bool, late_s: float = 0.0) -> float:
        """Within the pace, or else within the longest wait. The sessions of this batch leave it `late_s` at least."""
        left_s = one_by_one(self._paced_s if paced else self._promised_s)
        firsts_s = [*left_s[::slots]]
        firsts_s += [*left_s[-1:]] * (ceil((len(left_s) + self._running) / slots) - len(firsts_s))
        for place in range(1 if len(left_s) > slots else len(firsts_s)):
            firsts_s[place] = max(firsts_s[place], checks_s + late_s)
        return spare_s(firsts_s, 1, checks_s)
