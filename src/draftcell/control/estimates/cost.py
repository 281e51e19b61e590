"""What a batch costs on one verifier, learnt from the batches that it has run."""

from collections import deque
from math import inf, sqrt

import numpy as np

from draftcell.control.estimates.cpu import CpuCost
from draftcell.protocol.limits import PROMISED_WAIT_S

MEMORY_BATCHES = 400
REFIT_EVERY = 16
GUESS_S = 0.03  # until the first batch ends
LEAST_PREFILL_S = 1e-7
DELAY_SMOOTHING = 0.05
DOUBT = 4  # standard errors
LEAST_PART = 0.9  # of the shortest batch's time, that the fit must predict for it
FIRST_CHUNK = 256  # tokens
QUICK_BATCHES = 5  # in a row that take under half their predicted time, after which the past is forgotten
TRIAL_BATCHES = 5  # the first, which are of every shape (`engine.probe`)

RESERVE_S = 0.7  # of the promised wait, kept for a fault, such as a standby that falls silent
LONGEST_WAIT_S = PROMISED_WAIT_S - RESERVE_S  # that anything is planned for
TURNS_PART = 0.9  # of a verifier's time, the most that bare turns may need
LONG_BATCH_S = LONGEST_WAIT_S / 2  # admission keeps batches small if full ones would take longer


class VerifierCost:
    """Fits `fixed_s + per_sequence_s * sequences + per_token_s * drafted + prefill_token_s * prefilled`.

    The fit is by fading least squares. Short prompts say little about prefill, whose fitted cost can then fall to
    nothing. So that cost is never put below its own doubt, and `most_prefill` bounds a batch whatever it is.
    The noise of long prefills can likewise swallow the fixed cost, so the shortest batch sets a floor for that.
    The noise of small batches can pass for a cost of each sequence, so the longest batch sets a ceiling for that.

    Small batches say nothing about full ones, so a fit that keeps batches small would never be corrected. But crowded
    cores slow batches much alike, so the trial batches give the costs' proportions, and any batch gives the speed.
    If by those a full batch would take under half of what the fit says, the fit starts again from them.
    """

    def __init__(self, max_batch: int) -> None:
        self.max_batch = max_batch
        self.fixed_s = GUESS_S
        self.per_sequence_s = 0.0
        self.per_token_s = 0.0
        self.prefill_token_s = LEAST_PREFILL_S
        self.share = 1.0  # of the verifier, for a worker. Its costs are those of a verifier that much smaller.
        self.prefill_speedup = 1.0  # for a worker, while it has the time of others that have nothing to prefill
        self._fitted_prefill_s = LEAST_PREFILL_S
        self._proven_tokens_s = 0.0  # the quickest prefill of any batch, with all of its time counted
        self._largest_prefill = 0
        self._shortest = inf, (0, 0, 0)  # of all batches: its time, and its sequences, drafts and prefill
        self._longest_s = 0.0
        self.busy_s = self.prefill_s = 0.0  # in all its batches so far
        self.usual_s = GUESS_S  # of a recent batch, with its drafts and prefill
        self._error = 0.0  # of a prediction, as a part of it
        self._batches = 0
        self.largest = 0  # batch so far
        self.late_s = 0.0  # for which any work usually waits for this process
        self.cpu = CpuCost()
        self.hosted = 0  # sessions that it checks for other servers
        self.guests = 0.0  # of those, in a usual batch
        self._delay_s = 0.0  # for which the verifier usually waits for this process, before a full batch
        self._fresh: list[tuple[int, int, int, int, float]] = []
        self._latest: deque[tuple[int, int, int, int, float]] = deque(maxlen=QUICK_BATCHES)
        self._quick = 0  # the latest batches in a row that took under half their predicted time
        self._moments = np.zeros((5, 5))
        self._largest_fitted = 0  # batch, since the fit started from the trial's proportions
        self._trial = np.zeros(4)  # the costs, as they were fitted to the trial batches
        self._paces: list[float] = []  # of the latest batches in a row that belie the fit, beside the trial's

    def observe(self, sequences: int, drafted: int, seconds: float, prefilled: int = 0) -> None:
        self._fresh.append((1, sequences, drafted, prefilled, seconds))
        self._batches += 1
        self.busy_s += seconds
        self.usual_s += (seconds - self.usual_s) / min(self._batches, MEMORY_BATCHES / 4)
        self._shortest = min(self._shortest, (seconds, (sequences, drafted, prefilled)))
        self._longest_s = max(self._longest_s, seconds)
        self.prefill_s += prefilled * self._fitted_prefill_s
        ratio = seconds / self.predict(sequences, drafted, prefilled)
        if self._batches > REFIT_EVERY:
            self._error += DELAY_SMOOTHING * (min(abs(ratio - 1), 1 - TURNS_PART) - self._error)
        self._proven_tokens_s = max(self._proven_tokens_s, prefilled / max(seconds, LEAST_PREFILL_S))
        unlike_any = sequences > self._largest_fitted or prefilled > 2 * self._largest_prefill
        self._largest_fitted = max(self._largest_fitted, sequences)
        self.largest, self._largest_prefill = max(self.largest, sequences), max(self._largest_prefill, prefilled)
        self._quick = self._quick + 1 if ratio < 1 / 2 else 0
        self._latest.append(self._fresh[-1])
        self._compare_with_trial(sequences, drafted, prefilled, seconds)
        if len(self._paces) == QUICK_BATCHES:
            self._start_from_trial()
        elif self._quick == QUICK_BATCHES:  # a quiet cell would otherwise take minutes to forget a slow spell
            self._forget()
        elif unlike_any or (not self._quick and (len(self._fresh) >= REFIT_EVERY or self._batches < 4 * REFIT_EVERY)):
            self._refit()

    @property
    def most_prefill(self) -> int:
        """Tokens that are sure to fit in half a wait, or in two fixed costs of a verifier that is slower than that."""
        return max(int(self._proven_tokens_s * max(LONGEST_WAIT_S / 2, 2 * self.fixed_s)), FIRST_CHUNK)

    @property
    def turns_s(self) -> float:
        """With no drafts: the most that both the verifier and this process can give."""
        return min(self.max_batch / self.batch_s(), max(self.cpu.turns_s, 1 / self.batch_s()))

    def predict(self, sequences: int, drafted: int, prefilled: int = 0) -> float:
        checks_s = self.fixed_s + self.per_sequence_s * sequences + self.per_token_s * drafted
        return checks_s + self.prefill_token_s * prefilled / self.prefill_speedup

    def delayed(self, seconds: float) -> None:
        """A full batch began this long after the last was due to end. A pause or an idle spell counts for little."""
        self._delay_s += DELAY_SMOOTHING * (min(max(seconds, 0.0), self.batch_s()) - self._delay_s)

    def batch_s(self, drafted: float = 0, sequences: int = 0) -> float:
        """From one batch's end to the next's, erring long. Unless told otherwise, it is full and has no drafts."""
        return self.predict(sequences or self.max_batch, int(drafted)) * (1 + 2 * self._error) + self._delay_s

    @property
    def _keeps_batches_small(self) -> bool:
        """Whether full batches seem long, and mostly for their sequences, which no small batch puts to the test."""
        full_s = self.predict(self.max_batch, 0)
        return full_s > LONG_BATCH_S and self.fixed_s < full_s / 2

    def _in_trial_s(self, sequences: int, drafted: int = 0, prefilled: int = 0) -> float:
        return float(self._trial @ (1, sequences, drafted, prefilled))

    def _compare_with_trial(self, sequences: int, drafted: int, prefilled: int, seconds: float) -> None:
        """Note a small batch's pace if, at that pace, a full one would take under half of what the fit says."""
        if self._keeps_batches_small and sequences < self.max_batch / 2 and self._trial.any():
            pace = seconds / self._in_trial_s(sequences, drafted, prefilled)
            if pace * self._in_trial_s(self.max_batch) < self.predict(self.max_batch, 0) / 2:
                self._paces.append(pace)
                return
        self._paces.clear()

    def _start_from_trial(self) -> None:
        """Take the trial's costs at the slowest of those paces. Any larger batch then corrects them at once.

        Crowding may have slowed the fixed cost the most, so they are lowered only until larger batches are admitted.
        """
        least_pace = min(LONG_BATCH_S / 2 / self._in_trial_s(self.max_batch), 1.0)
        costs = self._trial * max(*self._paces, least_pace)
        self.fixed_s, self.per_sequence_s, self.per_token_s, self._fitted_prefill_s = costs.tolist()
        self._largest_fitted = max(sequences for _, sequences, *_ in self._latest)
        self._paces.clear()
        self._forget()

    def _forget(self) -> None:
        """Fit the latest batches alone. The slopes that they say nothing about stay as they are."""
        self._moments[:], self._fresh = 0, list(self._latest)
        self._refit()

    def _refit(self) -> None:
        rows = np.array(self._fresh)
        self._fresh, self._quick = [], 0
        self._moments = self._moments * (1 - 1 / MEMORY_BATCHES) ** len(rows) + rows.T @ rows
        # Full batches cannot tell the fixed cost from the cost of a sequence, so the slopes are held gently in place.
        hold = np.array([0.0, 0.05, 0.05, 0.05])
        left = self._moments[:4, :4] + np.diag(hold)
        right = self._moments[:4, 4] + hold * (0.0, self.per_sequence_s, self.per_token_s, self._fitted_prefill_s)
        terms = [0, 1, 2, 3]
        while (fit := np.linalg.solve(left[np.ix_(terms, terms)], right[terms])).min() < 0:
            del terms[int(fit.argmin())]
        costs = np.zeros(4)
        costs[terms] = fit
        if (excess_s := costs[1] - self._longest_s / max(self.largest, 1)) > 0:
            costs[:2] += excess_s * self._moments[0, 1] / self._moments[0, 0], -excess_s
        costs = np.maximum(costs, (1e-5, 0, 0, LEAST_PREFILL_S))
        shortest_s, shape = self._shortest
        costs[0] = max(costs[0], LEAST_PART * shortest_s - costs[1:] @ shape)
        self.fixed_s, self.per_sequence_s, self.per_token_s, self._fitted_prefill_s = costs.tolist()
        if self._batches <= TRIAL_BATCHES:
            self._trial = costs
        self.prefill_token_s = self._fitted_prefill_s
        if self._proven_tokens_s:
            misfit = np.append(costs, -1.0)
            variance = max(misfit @ self._moments @ misfit, 0.0) / self._moments[0, 0]
            doubt_s = DOUBT * sqrt(variance * max(np.linalg.inv(left)[3, 3], 0.0))
            self.prefill_token_s = max(self._fitted_prefill_s, min(doubt_s, 1 / self._proven_tokens_s))
