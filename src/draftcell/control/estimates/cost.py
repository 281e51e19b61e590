"""What a batch costs on one verifier, learnt from the batches that it has run."""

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

RESERVE_S = 0.7  # of the promised wait, kept for a fault, such as a standby that falls silent
LONGEST_WAIT_S = PROMISED_WAIT_S - RESERVE_S  # that anything is planned for
TURNS_PART = 0.9  # of a verifier's time, the most that bare turns may need


class VerifierCost:
    """Fits `fixed_s + per_sequence_s * sequences + per_token_s * drafted + prefill_token_s * prefilled`.

    The fit is by fading least squares. Short prompts say little about prefill, whose fitted cost can then fall to
    nothing. So that cost is never put below its own doubt, and `most_prefill` bounds a batch whatever it is.
    The noise of long prefills can likewise swallow the fixed cost, so the shortest batch sets a floor for that.
    The noise of small batches can pass for a cost of each sequence, so the longest batch sets a ceiling for that.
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
        self._quick = 0  # the latest of those, in a row
        self._moments = np.zeros((5, 5))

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
        unlike_any = sequences > self.largest or prefilled > 2 * self._largest_prefill
        self.largest, self._largest_prefill = max(self.largest, sequences), max(self._largest_prefill, prefilled)
        self._quick = self._quick + 1 if ratio < 1 / 2 else 0
        if self._quick == QUICK_BATCHES:  # a quiet cell would otherwise take minutes to forget a slow spell
            self._moments[:], self._fresh = 0, self._fresh[-QUICK_BATCHES:]
            self._refit()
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
        self.prefill_token_s = self._fitted_prefill_s
        if self._proven_tokens_s:
            misfit = np.append(costs, -1.0)
            variance = max(misfit @ self._moments @ misfit, 0.0) / self._moments[0, 0]
            doubt_s = DOUBT * sqrt(variance * max(np.linalg.inv(left)[3, 3], 0.0))
            self.prefill_token_s = max(self._fitted_prefill_s, min(doubt_s, 1 / self._proven_tokens_s))
