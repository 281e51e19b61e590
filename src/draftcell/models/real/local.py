"""The backend that runs a model in the server's own process, on the CPU."""

import time

from draftcell.models.base import NO_LIMIT, Job, Verified
from draftcell.models.real.batches import run_batch
from draftcell.models.real.cache import KvCache
from draftcell.models.real.choice import Chooser
from draftcell.models.real.model import PASS_TOKENS, CausalModel
from draftcell.models.real.prompts import Prompt
from draftcell.settings import ModelSettings

PATIENCE_S = 0.7
SLOW_PATIENCE_S = 4.0  # a pass that is only slow ends sooner than a successor could prefill every session again
STILL_S = 0.5


class LocalBackend:
    """Fills `Backend`. It owns a KV cache, and may share its model with other verifiers."""

    cache_sequences = NO_LIMIT

    def __init__(self, model: CausalModel, settings: ModelSettings) -> None:
        self.text, self.thread, self.vocabulary = model.text, model.thread, model.vocabulary
        self.max_batch = settings.max_batch
        self.max_batch_tokens = settings.max_batch_tokens or max(PASS_TOKENS, 2 * self.max_batch)
        self.cache_tokens = settings.cache_tokens or max(settings.cache_mb * 2**20 // model.slot_bytes, 1)
        self.context_tokens = model.context_tokens
        self.fingerprint = (
            f"weights {model.digest[:12]}, tokenizer {model.text.digest[:12]}, "
            f"context {self.context_tokens}, arithmetic {model.arithmetic[:12]}"
        )
        self._model = model
        self._cache = self._empty_cache()

    @property
    def patience_s(self) -> float:
        return SLOW_PATIENCE_S if time.monotonic() - self._model.moved_at < STILL_S else PATIENCE_S

    def run(self, chooser: Chooser, jobs: list[tuple[Job, Prompt]]) -> Verified:
        try:
            verdicts = run_batch(self._model, self._cache, chooser, jobs)
        except BaseException:
            self._cache = self._empty_cache()  # the old one lists slots that the pass never filled
            raise
        return Verified(verdicts, 0.0, 0.0, cached=self._cache.tokens)

    def drop(self, key: bytes) -> None:
        self._cache.drop(key)
        self._cache.settle()

    def _empty_cache(self) -> KvCache:
        return KvCache(self.cache_tokens + self.max_batch_tokens)
