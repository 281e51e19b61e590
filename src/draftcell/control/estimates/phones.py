"""Each seat's agreement, drafting pace, round trip and channel, from what the server sees of it."""

from array import array
from typing import TYPE_CHECKING

import numpy as np

from draftcell.control.estimates.crowd import FRAME_BYTES, Crowd, Ints, Uplink
from draftcell.control.estimates.links import LinkEstimates
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import STAMP_MS, Alive, Draft

if TYPE_CHECKING:
    from draftcell.control.base import Outcome

PRIOR_AGREEMENT = 0.65
PRIOR_TRIALS = 8.0  # how much the cell's mean counts for in a phone's agreement
OPTIMISM = 0.3  # standard errors, so that a phone is not written off on little evidence
MEMORY_TRIALS = 300.0
MEMORY_S = 120.0  # so that a phone that is asked for no drafts drifts back to the prior, and is tried again

PRIOR_PACE_S = 0.05
PACE_LIMITS_S = 0.002, 2.0
STALL_MS = 20
LONGEST_TRANSIT_S = STAMP_MS / 1000 - 1  # a longer one is a short one, rounded to below zero
SAMPLE_EVERY_S = 0.3  # of each phone's messages


class Estimates:
    """Evidence is only noted as it comes, and is folded in by `refresh`, many phones at a time."""

    def __init__(self, uplink: Uplink) -> None:
        self.crowd = Crowd(*np.zeros((4, MAX_SEATS)))
        self.timed = np.zeros(MAX_SEATS, dtype=bool)  # whether a draft has come from the seat
        self.links = LinkEstimates(self.crowd)
        self.least_channel = self.links.least_channel
        self.tree_steps = [0] * MAX_SEATS  # of the draft that is being checked, if it has a shape
        self.token_price = 0.001  # at which trees are cut
        self._uplink = uplink
        self._prior = PRIOR_AGREEMENT
        self._matches = np.zeros(MAX_SEATS)
        self._trials = np.zeros(MAX_SEATS)
        self._heard_at = array("d", [0.0]) * MAX_SEATS
        self._sample_at = array("d", [-np.inf]) * MAX_SEATS
        self._alive_sample_at = array("d", [-np.inf]) * MAX_SEATS
        self._messages: list[float] = []
        self._turns: list[int] = []
        self._refreshed_at = 0.0

    def reset(self, seat: int) -> None:
        self.forget_drafter(seat)
        self.links.reset(seat)

    def forget_drafter(self, seat: int) -> None:
        self.timed[seat], self.tree_steps[seat] = False, 0
        self._sample_at[seat] = -np.inf
        self._matches[seat] = self._trials[seat] = 0
        self.crowd.agreement[seat] = self._prior
        self.crowd.pace_s[seat] = PRIOR_PACE_S

    def heard(self, seat: int, now: float, message: Draft | Alive, size: int) -> None:
        sample_at = self._sample_at if type(message) is Draft else self._alive_sample_at
        if message.stamp is not None and now >= sample_at[seat]:
            sample_at[seat] = now + SAMPLE_EVERY_S
            transit_ms = (now * 1000 - message.stamp - message.held_ms) % STAMP_MS
            pace_us = -1.0
            if type(message) is Draft:
                # A phone cannot claim to draft faster than it has just sent, less a stall.
                least_us = 0 if message.follows else (message.held_ms - STALL_MS) * 1000 / (len(message.tokens) or 1)
                pace_us = max(message.pace_us, least_us)
            self._messages += seat, now, transit_ms, now - self._heard_at[seat], size, pace_us
        self._heard_at[seat] = now

    def checked(self, outcomes: "list[Outcome]") -> None:
        """Only matches and the first mismatch are trials. A reply's last turn may be cut short, so it is left out."""
        turns, tree_steps = self._turns, self.tree_steps
        for outcome in outcomes:
            steps = tree_steps[outcome.seat]
            if (outcome.checked or steps) and outcome.remaining:
                turns += outcome.seat, outcome.checked, outcome.gained, steps

    def refresh(self, now: float, seated: Ints, guessed: float = 0.0) -> None:
        """A turn also has so many tokens that the server `guessed`. They make a phone's own part of it vary more."""
        seats, checked, gained, steps = np.array(self._turns, np.int64).reshape(-1, 4).T
        self._turns.clear()
        # A tree counts with the agreement at which a chain of as many steps, cut at the same price, would earn as much.
        agreement, price = self.crowd.agreement[seats], self.token_price
        length = np.minimum(steps, np.maximum(np.log(price) / np.log(agreement), 1))
        matched = np.where(steps > 0, gained - price * (checked - length), gained) - 1
        tried = np.bincount(seats, matched + np.where(steps > 0, 1 - agreement**length, gained <= checked), MAX_SEATS)
        keep = np.exp(-max(now - self._refreshed_at, 0.0) / MEMORY_S - tried.clip(0) / MEMORY_TRIALS)
        self._refreshed_at = now
        self._matches = np.maximum(self._matches * keep + np.bincount(seats, matched, MAX_SEATS), 0)
        self._trials = np.maximum(self._trials * keep + tried, self._matches)
        matches, trials = self._matches[seated], self._trials[seated]
        prior_trials = PRIOR_TRIALS * (1 + guessed) ** 2
        weight = 1 / (trials + prior_trials)
        self._prior = float((matches @ weight + PRIOR_AGREEMENT) / (trials @ weight + 1))
        mean = (matches + prior_trials * self._prior) * weight
        self.crowd.agreement[seated] = np.clip(mean + OPTIMISM * np.sqrt(mean * (1 - mean) * weight), 0.01, 0.99)
        if self._messages:
            self._fold_messages()

    def _fold_messages(self) -> None:
        rows = np.array(self._messages).reshape(-1, 6)
        self._messages.clear()
        seat_column, heard_at, transit_ms, gap_s, size, pace_us = rows.T
        seats = seat_column.astype(np.int64)
        drafts = pace_us >= 0
        self.timed[seats[drafts]] = True
        self.crowd.pace_s[seats[drafts]] = np.clip(pace_us[drafts] / 1e6, *PACE_LIMITS_S)

        transit_s, airtime_s = transit_ms / 1000, self._uplink.airtime_s(size + FRAME_BYTES)
        left = np.flatnonzero(transit_s < LONGEST_TRANSIT_S)
        while len(left):  # the filter takes each seat's messages one at a time
            first = np.unique(seats[left], return_index=True)[1]
            taken, left = left[first], np.delete(left, first)
            self.links.observe(seats[taken], heard_at[taken], transit_s[taken], gap_s[taken], airtime_s[taken])
