"""Lockstep by batch: cohorts of similar phones, each with one length, take turns at the verifier."""

import numpy as np

from draftcell.control.base import Controller, Outcome, Room
from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.crowd import Ints
from draftcell.control.estimates.links import JITTER_S
from draftcell.control.estimates.uploads import PROBE_S
from draftcell.control.rivals.grouping import Timetabler, groupings
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import NO_DRAFT, Draft, Order

PLAN_EVERY_S = 1.0
REGROUP_EVERY = 2  # plans
REGROUP_GAIN = 1.03  # new cohorts start out of step, so they must promise more than the old


class Cohorts(Controller):
    """A cohort is ready when all its drafts are in or its window has closed. The longest wait goes first."""

    waits_for_groups = True

    def _set_up(self) -> None:
        self._cohort = np.zeros(MAX_SEATS, np.int64)
        self._lengths = np.zeros(MAX_SEATS, np.int64)
        self._windows_s = np.zeros(MAX_SEATS)
        self._ordered = np.zeros(MAX_SEATS, np.int64)
        self._ready_at = np.zeros(MAX_SEATS)
        self._rests_until = np.zeros(MAX_SEATS)  # until then, a seat with no draft only takes batches that are spare
        self._closes_at = np.zeros(MAX_SEATS)  # by cohort
        self._planned_at = -np.inf
        self._plans = 0

    def seat(self, seat: int, phone: str, now: float) -> None:
        sizes = np.bincount(self._cohort[self.seated], minlength=MAX_SEATS)
        super().seat(seat, phone, now)
        self._cohort[seat] = (sizes < self.cost.max_batch).argmax()
        self._lengths[seat] = self._windows_s[seat] = 0

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        super().drafted(seat, now, held, draft, size)
        if held >= self._ordered[seat]:
            self._ready_at[seat] = now

    def ready(self, now: float) -> int:
        return len(self._queue(now))

    def _queue(self, now: float) -> Ints:
        """The seats that can wait no longer, and then the cohorts that are ready, one by one."""
        seats = np.flatnonzero(self.waiting)
        cohorts, served_at = self._cohort[seats], self.served_at[seats]
        batch_s = self.cost.predict(self.cost.max_batch, 0)
        late = served_at < now - LONGEST_WAIT_S + 2 * batch_s
        alone = served_at < now - LONGEST_WAIT_S  # too late to keep to the order of the cohorts
        if self._crowded():  # seats that were served together fall due together, so a wave must start early
            oldest = np.sort(served_at)
            turns_at = now + (2 + np.arange(len(seats)) // self.cost.max_batch) * batch_s
            late = alone = served_at <= oldest[turns_at > oldest + LONGEST_WAIT_S].max(initial=-np.inf)
        elif late.any():  # a late seat takes its cohort with it
            late = np.bincount(cohorts, late)[cohorts] > 0
        drafting = np.bincount(cohorts, self._ready_at[seats] > now)[cohorts] > 0
        resting = np.bincount(cohorts, self._rests_until[seats] < now)[cohorts] == 0
        since = np.full(MAX_SEATS, np.inf)
        np.minimum.at(since, cohorts, served_at)
        order = np.lexsort((served_at, cohorts, since[cohorts], resting & ~late, np.where(alone, served_at, np.inf)))
        return seats[order[(late | ~drafting)[order]]]

    def _crowded(self) -> bool:
        """A turn for everyone takes so long that no slot can be left empty, or given out of order."""
        batches = np.count_nonzero(self.waiting) / self.cost.max_batch
        return bool(batches * self.cost.predict(self.cost.max_batch, 0) > LONGEST_WAIT_S / 2)

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        queue = self._queue(now)
        seats = queue[: room.slots]
        if 0 < room.slots < len(queue) and not self._crowded():
            # A cohort that drafts is split only if it must be, since its parts would fall out of step.
            whole = self._cohort[seats] != self._cohort[queue[room.slots]]
            overdue = (self.served_at[seats[~whole]] < now - LONGEST_WAIT_S).any()
            if whole.any() and self._ordered[seats[~whole]].any() and not overdue:
                seats = seats[whole]
        return seats, np.minimum(self.held[seats], self._ordered[seats])

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        seat = outcome.seat
        window_s = float(self._windows_s[seat])
        self._closes_at[self._cohort[seat]] = now + window_s
        return self._order(seat, now, window_s, int(self._lengths[seat]))

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        """A new session joins its cohort's window, with what it can draft in the time left."""
        if resumed:
            return self._order(seat, now, 0.0, 0)
        left_s = max(float(self._closes_at[self._cohort[seat]]) - now, 0.0)
        return self._order(
            seat, now, left_s, int(self._lengths[seat] * left_s / max(self._windows_s[seat], left_s, 1e-9))
        )

    def _order(self, seat: int, now: float, window_s: float, length: int) -> Order:
        length = min(length, int(self.remaining[seat]) - 1) * self.uploads.may_order(seat, now)
        self._ordered[seat] = length
        self._ready_at[seat] = now + window_s + JITTER_S if length > self.held[seat] else now
        self._rests_until[seat] = now + window_s if length == 0 else now
        if length <= 0:
            return NO_DRAFT
        if self.uplink.padded:
            self.uploads.ordered(seat, length - int(self.held[seat]), now)
        return Order(length, 0, length, 2 * length + 1)

    def plan(self, now: float) -> None:
        if now < self._planned_at + PLAN_EVERY_S:
            return
        self._planned_at = now
        seats = self._refresh(now)
        if not len(seats):
            return
        crowd = self.estimates.crowd[seats]
        timetabler = Timetabler(crowd, self.uplink, self.cost, self.settings.least_floor_tokens_s)
        best = timetabler.solve(self._cohort[seats])
        self._plans += 1
        if self._plans % REGROUP_EVERY == 0:
            others = map(timetabler.solve, groupings(crowd, self.uplink, self.cost.max_batch))
            rival = max(others, key=lambda timetable: timetable.goodput)
            best = rival if rival.goodput > REGROUP_GAIN * best.goodput else best
        # A phone that has not been timed drafts one token, and is waited for.
        timed = self.estimates.timed[seats]
        self._cohort[seats] = best.cohorts
        self._lengths[seats] = np.where(timed, best.lengths, np.minimum(best.lengths, 1))
        self._windows_s[seats] = np.where(timed, best.windows_s, np.maximum(best.windows_s, PROBE_S))
        self._set_shares(now, seats, best.shares)
