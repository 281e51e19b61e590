"""Cell-wide rounds, as in Multi-SPIN: every phone drafts and uploads, then every phone is verified."""

from math import ceil

import numpy as np

from draftcell.control.base import Controller, Outcome, Room
from draftcell.control.estimates.crowd import Floats, Ints
from draftcell.control.rivals.windows import LONGEST_DRAFT, Round, RoundPlan, one_length, own_lengths
from draftcell.protocol.limits import MAX_SEATS, SEAT_KEPT_S
from draftcell.protocol.phone import NO_DRAFT, Draft, Order

LONGEST_ROUND_S = 1.35
GRACE_S = 0.01  # past the planned window, before the deadline
NAIVE_LENGTH = 4
DRAFT_AHEAD = Order(draft_max=LONGEST_DRAFT)
TRIAL_WINDOW_S = 0.2
SEARCH_EVERY = 128  # rounds between searches of all windows
ALL_WINDOWS_S = np.geomspace(0.02, LONGEST_ROUND_S, 16)
NEIGHBOURS = np.array([0.93, 1.0, 1.07])


class Naive(Controller):
    """A round drafts until its drafts are in or its deadline passes, and then verifies until all have had a turn."""

    keeps_promise, waits_for_groups = False, True

    def _set_up(self) -> None:
        self._owed = np.zeros(MAX_SEATS, dtype=bool)  # in this round, and not yet verified
        self._awaited: set[int] = set()
        self._lengths = np.zeros(MAX_SEATS, dtype=np.int64)
        self._deadline = -np.inf
        self._next_window_s: float | None = None
        self._verifying_since: float | None = None
        self._predicted_s = 0.0
        self._stretch = 1.0  # verifying takes longer than predicted on a shared verifier, and less with lenders

    def seat(self, seat: int, phone: str, now: float) -> None:
        super().seat(seat, phone, now)
        self._lengths[seat] = 0

    def stop(self, seat: int, now: float) -> None:
        super().stop(seat, now)
        self._owed[seat] = False
        self._awaited.discard(seat)

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        super().drafted(seat, now, held, draft, size)
        if held:
            self._awaited.discard(seat)

    def ready(self, now: float) -> int:
        return 0 if self._drafting(now) else int(np.count_nonzero(self._owed & self.waiting))

    def orders(self, now: float) -> list[tuple[int, Order]]:
        # The next round is planned while the last batch of this one runs.
        if self._next_window_s is None and self.active.any() and not (self._owed & self.waiting).any():
            seats = self._refresh(now)
            plan = self._plan(now, seats, self._problem(now, seats))
            self._lengths[seats], self._next_window_s = plan.lengths, plan.window_s
        if self._owed.any():
            return []
        if self._verifying_since is not None:
            self._stretch = (self._stretch + (now - self._verifying_since) / self._predicted_s) / 2
            self._verifying_since = None
        window_s, self._next_window_s = self._next_window_s, None
        if window_s is None or not self.active.any():
            return []
        self._owed[:] = self.active
        self._deadline = now + window_s + GRACE_S
        members = np.flatnonzero(self.active)
        self._predicted_s = self._verify_s(len(members)) + self.cost.per_token_s * int(self._lengths[members].sum())
        # The orders that have furthest to go leave first.
        members = members[np.argsort(-self._lengths[members] * self.estimates.crowd.pace_s[members], kind="stable")]
        orders = [(seat, self._order(seat, now)) for seat in members.tolist()]
        return [(seat, order) for seat, order in orders if order.send_at]

    def _plan(self, now: float, seats: Ints, problem: Round) -> RoundPlan:
        """One length, equal shares, and no deadline short of the time for which a silent phone keeps its seat."""
        return RoundPlan(SEAT_KEPT_S, np.full(len(seats), NAIVE_LENGTH), self.share[seats])

    def _drafting(self, now: float) -> bool:
        return bool(self._awaited) and now < self._deadline

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats = self._longest_waiting(np.flatnonzero(self._owed & self.waiting), room.slots * (not self._drafting(now)))
        if len(seats) and self._verifying_since is None:
            self._verifying_since = now
            self.estimates.timed[list(self._awaited)] = False  # their pace may have changed
            self._awaited.clear()
        return seats, np.minimum(self.held[seats], self._lengths[seats])

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        self._owed[outcome.seat] = False
        self._awaited.discard(outcome.seat)  # if its turn was called early
        return self._as_tree(outcome.seat, DRAFT_AHEAD) if self.settings.draft_ahead else NO_DRAFT

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        """A session that starts while a round is drafting joins it, with what it can draft in the time left."""
        if not self._owed.any():
            return NO_DRAFT
        if not self._drafting(now):
            self._owed[seat] |= self.served_at[seat] < self._deadline
            return NO_DRAFT
        self._owed[seat] = True
        crowd = self.estimates.crowd
        reach = (self._deadline - now - 2 * crowd.round_trip_s[seat]) / crowd.pace_s[seat]
        self._lengths[seat] = min(self._lengths[seat], max(int(reach), 0))
        return self._order(seat, now)

    def _order(self, seat: int, now: float) -> Order:
        length = min(int(self._lengths[seat]), int(self.remaining[seat]) - 1)
        if length <= 0:
            return NO_DRAFT
        if self.held[seat] < length:  # after a turn that was called early, the phone may have nothing left to send
            self._awaited.add(seat)
        return self._as_tree(seat, Order(length, 0, length, LONGEST_DRAFT if self.settings.draft_ahead else length))

    def _verify_s(self, count: int) -> float:
        return ceil(count / self.cost.max_batch) * self.cost.fixed_s + count * self.cost.per_sequence_s

    def _problem(self, now: float, seats: Ints) -> Round:
        verify_s = self._verify_s(int(np.count_nonzero(self.active))) * self._stretch
        # After a failover the phones have already waited, so the first round is short. A few may only say so.
        waited_s = max(now - float(np.percentile(self.served_at[self.active], 10)) - verify_s, 0.0)
        longest_s = max(LONGEST_ROUND_S - waited_s, verify_s + float(ALL_WINDOWS_S[0]))
        crowd = self.estimates.crowd[seats]
        per_token_s = self.cost.per_token_s * self._stretch
        largest_share = 1 / len(seats) if self.settings.equal_shares else 1.0
        floor, ahead_s = self.settings.least_floor_tokens_s, self._ahead_s(now, seats)
        return Round(crowd, self.uplink, verify_s, per_token_s, longest_s, floor, largest_share, ahead_s)

    def _ahead_s(self, now: float, seats: Ints) -> Floats | float:
        """A round is planned as its forerunner's last batch starts, and each phone has drafted since its own turn."""
        if not self.settings.draft_ahead:
            return 0.0
        since_s = now + self.cost.predict(self.cost.max_batch, 0) - self.served_at[seats]
        return np.where(self._owed[seats] | ~self.active[seats], 0.0, since_s.clip(0, LONGEST_ROUND_S))


class Lockstep(Naive):
    """Rounds whose shares and one length are planned together, from the estimates."""

    keeps_promise = True

    def _solve(self, problem: Round) -> RoundPlan:
        return one_length(problem)

    def _plan(self, now: float, seats: Ints, problem: Round) -> RoundPlan:
        plan = self._solve(problem)
        self._set_shares(now, seats, plan.shares)
        # A phone that has not been timed drafts one token, which is the surest to arrive and tell its pace.
        lengths = np.where(self.estimates.timed[seats], plan.lengths, np.minimum(plan.lengths, 1))
        return RoundPlan(plan.window_s, lengths, plan.shares)

    def _order(self, seat: int, now: float) -> Order:
        if not self.uploads.may_order(seat, now):
            return NO_DRAFT
        order = super()._order(seat, now)
        if self.uplink.padded:
            self.uploads.ordered(seat, order.send_at, now)
        return order

    def plan(self, now: float) -> None:
        """Shares change only between rounds."""


class Loose(Lockstep):
    """Gives each phone its own length. Follows the best window as it drifts, and now and then searches them all."""

    _window_s = 0.0
    _rounds = 0
    _searched_for = 0

    def _solve(self, problem: Round) -> RoundPlan:
        count = len(problem.crowd)
        self._rounds += 1
        if self._rounds < SEARCH_EVERY and 0.8 * count <= self._searched_for <= 1.25 * count:
            plan = own_lengths(problem, self._window_s * NEIGHBOURS if self._rounds > 2 else ALL_WINDOWS_S)
        else:
            # Rounds with no drafts teach nothing, so each search follows a round in which phones have time to draft.
            self._rounds, self._searched_for = 1, count
            plan = own_lengths(problem, ALL_WINDOWS_S[max(self._window_s, TRIAL_WINDOW_S) * 0.75 <= ALL_WINDOWS_S])
        if problem.longest_s - problem.verify_s <= 1.5 * ALL_WINDOWS_S[0]:
            self._rounds = 1  # a window that was squeezed to nothing has no neighbour with drafts, so search again
        self._window_s = plan.window_s
        return plan
