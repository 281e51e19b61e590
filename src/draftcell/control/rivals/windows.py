"""Lengths and shares for a round, in which every draft must be made and uploaded within one window."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, Crowd, Floats, Ints, Uplink

LONGEST_DRAFT = 40
LENGTHS = np.arange(LONGEST_DRAFT + 1)[:, None]
OUT_OF_REACH = 1e3  # stands for the share of a draft that no share would get there in time
SHORTEST_WINDOW_S = 0.01


@dataclass(frozen=True)
class RoundPlan:
    window_s: float
    lengths: Ints
    shares: Floats  # the least that will do; they may leave some of the uplink over


@dataclass(frozen=True)
class Round:
    """The problem: some phones, their uplink, and what verifying them all will cost."""

    crowd: Crowd
    uplink: Uplink
    verify_s: float  # with no drafts
    per_token_s: float
    longest_s: float  # for the window and the verifying together
    floor_tokens_s: float = 0.0
    largest_share: float = 1.0
    ahead_s: Floats | float = 0.0  # for how long each phone has been drafting when the window opens

    def needed(self, lengths: Ints, window_s: float) -> Floats:
        """The share with which each draft arrives just as the window ends."""
        left_s = window_s - self.crowd.round_trip_s - np.maximum(lengths * self.crowd.pace_s - self.ahead_s, 0)
        share = self.uplink.draft_airtime_s(lengths) / (self.crowd.channel * np.maximum(left_s, 1e-9))
        return np.where(share > self.largest_share, OUT_OF_REACH, np.maximum(share, FLOOR))

    def seconds(self, plan: RoundPlan) -> float:
        return plan.window_s + self.verify_s + self.per_token_s * float(plan.lengths.sum())

    def goodput(self, plan: RoundPlan) -> float:
        return float(self.crowd.tokens(plan.lengths).sum()) / self.seconds(plan)

    def merit(self, plan: RoundPlan) -> float:
        """Goodput, marked down steeply if the slowest phones miss the floor. A round that is too long ranks last."""
        seconds, tokens = self.seconds(plan), self.crowd.tokens(plan.lengths)
        if seconds > self.longest_s + 1e-9:
            return self.longest_s - seconds
        slowest_tokens_s = float(np.sort(tokens)[len(tokens) // 50]) / seconds
        return float(tokens.sum()) / seconds * min(slowest_tokens_s / max(self.floor_tokens_s, 1e-9), 1.0) ** 2


def one_length(problem: Round) -> RoundPlan:
    """The best common length, with the shares that make all uploads finish together.

    Phones that would make even a round of length 1 too long are left to the verifier's own token.
    """
    drafting = _can_keep_up(problem)
    best = shortest_window(problem, drafting)
    for common in range(2, LONGEST_DRAFT + 1):
        plan = shortest_window(problem, drafting * common)
        if problem.merit(plan) <= problem.merit(best):
            break
        best = plan
    return best


def own_lengths(problem: Round, windows_s: Floats) -> RoundPlan:
    """The best of these windows, and in it each phone's best length and share."""
    widest_s = max(problem.longest_s - problem.verify_s, SHORTEST_WINDOW_S)
    plans = []
    for window_s in np.unique(np.clip(windows_s, SHORTEST_WINDOW_S, widest_s)).tolist():
        # A drafted token must earn the verifier time that it takes, at the round's own goodput.
        plan = within(problem, window_s, len(problem.crowd) / (window_s + problem.verify_s))
        for _ in range(2 if problem.per_token_s > 1e-6 else 0):
            plan = within(problem, window_s, problem.goodput(plan))
        plans.append(plan)
    return max(plans, key=problem.merit)


def within(problem: Round, window_s: float, tokens_s: float) -> RoundPlan:
    """Each phone's best length for a window, when a second of the verifier is worth `tokens_s`.

    The uplink gets a price, raised until the shares fit. What is then left over buys the best upgrades that remain.
    """
    reach = int(np.clip(np.max((window_s + problem.ahead_s) / problem.crowd.pace_s), 1, LONGEST_DRAFT))
    lengths = LENGTHS[: reach + 1]
    needed = problem.needed(lengths, window_s)
    worth = problem.crowd.tokens(lengths) - tokens_s * problem.per_token_s * lengths
    worth[needed > 1] = -np.inf
    worth[0] = 1.0
    phones = np.arange(len(problem.crowd))

    def choice(log_price: float) -> Ints:
        chosen: Ints = (worth - np.exp(log_price) * needed).argmax(axis=0)
        return chosen

    def fits(log_price: float) -> bool:
        return bool(needed[choice(log_price), phones].sum() <= 1 + 1e-9)

    low, high = (-4.0, -4.0) if fits(-4.0) else bisect(fits, -4.0, 14.0, 10)
    chosen, wanted = choice(high), choice(low)
    extra = needed[wanted, phones] - needed[chosen, phones]
    cheapest = np.argsort(extra, kind="stable")
    upgraded = cheapest[extra[cheapest].cumsum() <= 1 - needed[chosen, phones].sum()]
    chosen[upgraded] = wanted[upgraded]
    return RoundPlan(window_s, chosen, needed[chosen, phones])


def _can_keep_up(problem: Round) -> Ints:
    count = len(problem.crowd)
    needed = problem.needed(
        np.ones(count, np.int64), problem.longest_s - problem.verify_s - problem.per_token_s * count
    )
    cheapest = np.argsort(needed, kind="stable")
    drafting = np.zeros(count, np.int64)
    drafting[cheapest] = (needed[cheapest] - FLOOR).cumsum() <= 1 - FLOOR * count + 1e-9
    return drafting


def shortest_window(problem: Round, lengths: Ints) -> RoundPlan:
    def fits(window_s: float) -> bool:
        return bool(problem.needed(lengths, window_s).sum() <= 1 + 1e-9)

    _, window_s = bisect(fits, 0.0, 2 * problem.longest_s, 16)
    return RoundPlan(window_s, lengths, problem.needed(lengths, window_s))


def bisect(holds: Callable[[float], bool], low: float, high: float, steps: int) -> tuple[float, float]:
    """Close in on the least value for which something holds."""
    for _ in range(steps):
        middle = (low + high) / 2
        low, high = (low, middle) if holds(middle) else (middle, high)
    return low, high
