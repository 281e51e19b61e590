"""Runs the whole chunks of the fixed computation, and times them. That speed is what admission follows."""

import time
from collections import deque
from hashlib import sha256

from draftcell.models.real.context import CHUNK_TOKENS, Context
from draftcell.models.real.model import Model

FRESH_S = 10.0
KEPT_TIMINGS = 16


class Reader:
    """The server's thread may look at the speeds and at `fresh`. The rest belongs to the model's."""

    def __init__(self, model: Model) -> None:
        self.tokens_s = 0.0  # the slowest of late, which is what can be promised
        self.best_tokens_s = 0.0
        self._model = model
        self._timings: deque[tuple[float, float]] = deque(maxlen=KEPT_TIMINGS)  # when, and how fast
        trial = self._trial(2 * CHUNK_TOKENS + 3)
        while trial.unread > CHUNK_TOKENS:
            self.read_chunk(trial)
        # Another processor or library may round the fixed computation differently, and settle a tie the other way.
        self.arithmetic = sha256(model.run([trial.rest()])[0].tobytes()).hexdigest()
        # So far it is only a guess: the model was cold, and other servers may have been starting on the same cores.
        self.tokens_s, self._fresh_until = self.best_tokens_s, 0.0
        self._timings.clear()

    @property
    def fresh(self) -> bool:
        return time.monotonic() < self._fresh_until

    def refresh(self) -> None:
        self.read_chunk(self._trial(CHUNK_TOKENS))

    def saw_pass(self, tokens: int, took_s: float) -> None:
        """A chunk is no slower than this. It corrects a new primary, which may have timed none since it started."""
        if not self.fresh:
            self.tokens_s = max(self.tokens_s, min(tokens, CHUNK_TOKENS) / took_s)

    def read_chunk(self, context: Context) -> None:
        start = time.monotonic()
        self._model.run([context.next_chunk()])
        end = time.monotonic()
        self._timings.append((end, CHUNK_TOKENS / (end - start)))
        self.tokens_s = min(speed for at, speed in self._timings if end - at < FRESH_S)
        self.best_tokens_s = max(speed for _, speed in self._timings)
        self._fresh_until = end + FRESH_S

    def _trial(self, tokens: int) -> Context:
        return Context([token % self._model.vocabulary for token in range(tokens)])
