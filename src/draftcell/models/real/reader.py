"""Runs the whole chunks of the fixed computation, and times them. That speed is what admission follows."""

import time
from hashlib import sha256
from statistics import median

from draftcell.models.real.context import CHUNK_TOKENS, Context
from draftcell.models.real.model import Model

FRESH_S = 10.0


class Reader:
    """The server's thread may look at `tokens_s` and `fresh`. The rest belongs to the model's."""

    def __init__(self, model: Model) -> None:
        self.tokens_s = 0.0
        self._model = model
        self._timings: list[tuple[float, float]] = []  # when, and how long
        trial = self._trial(2 * CHUNK_TOKENS + 3)
        while trial.unread > CHUNK_TOKENS:
            self.read_chunk(trial)
        # Another processor or library may round the fixed computation differently, and settle a tie the other way.
        self.arithmetic = sha256(model.run([trial.rest()])[0].tobytes()).hexdigest()
        self._timings = []  # a first guess only: the model was cold, and other servers may have been starting too

    @property
    def fresh(self) -> bool:
        return any(time.monotonic() - at < FRESH_S for at, _ in self._timings)

    def refresh(self) -> None:
        if not self.fresh:
            self.read_chunk(self._trial(CHUNK_TOKENS))

    def read_chunk(self, context: Context) -> None:
        start = time.monotonic()
        self._model.run([context.next_chunk()])
        end = time.monotonic()
        timings = [*((at, took_s) for at, took_s in self._timings if end - at < FRESH_S), (end, end - start)]
        self.tokens_s = CHUNK_TOKENS / median(took_s for _, took_s in timings)
        self._timings = timings

    def _trial(self, tokens: int) -> Context:
        return Context([token % self._model.vocabulary for token in range(tokens)])
