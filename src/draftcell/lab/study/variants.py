"""Naive rounds with one cure at a time. They exist only to be measured, and no server can be set to use them."""

from dataclasses import replace

import numpy as np

from draftcell.control.base import Controller
from draftcell.control.estimates.crowd import Ints
from draftcell.control.rivals.rounds import LONGEST_ROUND_S, NAIVE_LENGTH, Lockstep, Loose, Naive
from draftcell.control.rivals.windows import Round, RoundPlan, shortest_window
from draftcell.protocol.limits import SEAT_KEPT_S

DEADLINES_S = np.geomspace(0.05, SEAT_KEPT_S, 80)


class Patient(Lockstep):
    """Waits for every draft that it ordered, as naive rounds do."""

    def _plan(self, now: float, seats: Ints, problem: Round) -> RoundPlan:
        # Its own long rounds must not be taken for a failover or a shared verifier, either of which stops the drafting.
        verify_s, per_token_s = self._verify_s(len(seats)), self.cost.per_token_s
        problem = replace(problem, verify_s=verify_s, per_token_s=per_token_s, longest_s=LONGEST_ROUND_S)
        return replace(super()._plan(now, seats, problem), window_s=SEAT_KEPT_S)


class WithShares(Patient):
    """The naive length, with the shares that make all uploads finish together."""

    def _solve(self, problem: Round) -> RoundPlan:
        return shortest_window(replace(problem, longest_s=SEAT_KEPT_S), np.full(len(problem.crowd), NAIVE_LENGTH))


class WithLengths(Patient, Loose):
    """Each phone's own length, and its own share too unless shares are set to be equal."""


class WithDeadline(Naive):
    """Orders the naive length from everyone, but waits only as long as is best for goodput."""

    def _plan(self, now: float, seats: Ints, problem: Round) -> RoundPlan:
        plan = super()._plan(now, seats, problem)

        def goodput(window_s: float) -> float:
            in_time = problem.needed(plan.lengths, window_s) <= plan.shares
            return problem.goodput(RoundPlan(window_s, plan.lengths * in_time, plan.shares))

        return replace(plan, window_s=max(DEADLINES_S.tolist(), key=goodput))


VARIANTS: dict[str, type[Controller]] = {"shares": WithShares, "lengths": WithLengths, "deadline": WithDeadline}
