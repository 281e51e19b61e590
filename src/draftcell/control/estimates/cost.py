"""What a batch costs on one verifier, learnt from the batches that it has run."""

import numpy as np

MEMORY_BATCHES = 400
REFIT_EVERY = 16
GUESS_S = 0.03  # until the first batch ends
LEAST_PREFILL_S = 1e-7
ROUND_ROBIN_S = 1.2  # serving every seat once may take this long, which leaves slack for a fault
LONGEST_BATCH_S = 0.8  # if a smaller batch would be quicker
NEARLY = 1.1  # as quick as a batch of one
SLACK_FROM_S, SLACK_TO_S = 1.4, 1.9  # batches between these leave ever less of the 2 s for a fault


class VerifierCost:
    """Fits `fixed_s + per_sequence_s * sequences + per_token_s * drafted + prefill_token_s * prefilled`.

    The fit is by fading least squares.
    """

    def __init__(self, max_batch: int) -> None:
        self.max_batch = max_batch
        self.fixed_s = GUESS_S
        self.per_sequence_s = 0.0
        self.per_token_s = 0.0
        self.prefill_token_s = LEAST_PREFILL_S
        self.busy_s = 0.0  # in all its batches so far
        self._batches = 0
        self._largest = 0
        self._fresh: list[tuple[int, int, int, int, float]] = []
        self._moments = np.zeros((5, 5))

    def observe(self, sequences: int, drafted: int, seconds: float, prefilled: int = 0) -> None:
        self._fresh.append((1, sequences, drafted, prefilled, seconds))
        self._batches += 1
        self.busy_s += seconds
        if len(self._fresh) >= REFIT_EVERY or self._batches < 4 * REFIT_EVERY or sequences > self._largest:
            self._largest = max(self._largest, sequences)
            self._refit()

    def predict(self, sequences: int, drafted: int, prefilled: int = 0) -> float:
        checks_s = self.fixed_s + self.per_sequence_s * sequences + self.per_token_s * drafted
        return checks_s + self.prefill_token_s * prefilled

    def seats(self, round_s: float = ROUND_ROBIN_S) -> int:
        """How many phones this verifier can keep the promises for.

        No batch is assumed to hold more than the largest yet run, so a cold burst cannot outrun the measurement.
        """
        if not self._largest:
            return self.max_batch
        size, longest_s = self._largest, max(LONGEST_BATCH_S, NEARLY * self.predict(1, 0))
        while size > 1 and self.predict(size, 0) > longest_s:
            size -= 1
        batch_s = self.predict(size, 0)
        slack = min((SLACK_TO_S - batch_s) / (SLACK_TO_S - SLACK_FROM_S), 1.0)
        return max(1, int(size * slack)) * max(1, int(round_s / batch_s))

    def _refit(self) -> None:
        rows = np.array(self._fresh)
        self._fresh.clear()
        self._moments = self._moments * (1 - 1 / MEMORY_BATCHES) ** len(rows) + rows.T @ rows
        # Full batches cannot tell the fixed cost from the cost of a sequence, so the slopes are held gently in place.
        hold = np.array([0.0, 0.05, 0.05, 0.05])
        left = self._moments[:4, :4] + np.diag(hold)
        right = self._moments[:4, 4] + hold * (0.0, self.per_sequence_s, self.per_token_s, self.prefill_token_s)
        terms = [0, 1, 2, 3]
        while (fit := np.linalg.solve(left[np.ix_(terms, terms)], right[terms])).min() < 0:
            del terms[int(fit.argmin())]
        costs = np.zeros(4)
        costs[terms] = fit
        costs = np.maximum(costs, (1e-5, 0, 0, LEAST_PREFILL_S))
        self.fixed_s, self.per_sequence_s, self.per_token_s, self.prefill_token_s = costs.tolist()
