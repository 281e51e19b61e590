"""A causal model, with the one thread that may run it."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from typing import Any, TypeVar

import numba
import numpy as np
import torch
from transformers import AutoModelForCausalLM

from draftcell.errors import UserError
from draftcell.models.real.cache import NO_IDS, Floats, Ids, KvCache, Span
from draftcell.models.real.files import ModelFiles
from draftcell.models.real.generation import check_generation
from draftcell.models.real.kernels.threads import pin_threads
from draftcell.models.real.lengths import longest_text, turning_points
from draftcell.models.real.library import LibraryNetwork
from draftcell.models.real.llama import Llama, is_llama
from draftcell.models.real.passes import Pass
from draftcell.models.real.tokenizer import RealText

log = logging.getLogger(__name__)

T = TypeVar("T")

PASS_TOKENS = 512  # a larger pass is no faster for each token
TRIAL_TOKENS = 32  # beyond the last length at which the architecture changes its ways
TRIAL_SCORED = 5
TOLERANCE = 1e-4  # of the largest logit; rounding moves one by a twentieth of this


class CausalModel:
    """Owns the weights, and the proof that its pass gives the library's logits whatever the batch."""

    def __init__(self, name: str, threads: int, exact: bool, context_tokens: int) -> None:
        """A verifier must be `exact`. A drafter only guesses, so its weights are rounded to bf16."""
        files = ModelFiles(name)
        self.text = RealText(files)
        self.threads = min(threads, numba.config.NUMBA_DEFAULT_NUM_THREADS, numba.config.NUMBA_NUM_THREADS)
        self.moved_at = 0.0  # when a pass last got through a layer
        self.thread = ThreadPoolExecutor(1, "model")
        self.call(lambda: self._load(files, exact, context_tokens))

    def call(self, work: Callable[[], T]) -> T:
        """Run on the model's thread, and wait."""
        return self.thread.submit(work).result()

    def run(self, cache: KvCache, spans: list[Span]) -> list[Floats]:
        """One pass over the weights. Fills the spans' slots, and returns the logits of each scored span."""
        if not spans:
            return []
        ends = np.cumsum([len(span.tokens) for span in spans if span.scored], dtype=int)
        return np.split(self._network(Pass(cache, spans)), ends)[:-1]

    def _load(self, files: ModelFiles, exact: bool, context_tokens: int) -> None:
        numba.set_num_threads(self.threads)
        torch.set_num_threads(self.threads)
        network = files.load_weights(AutoModelForCausalLM, dtype=torch.float32).requires_grad_(False)
        if exact:
            check_generation(files.name, network.generation_config)
        config = network.config
        self.vocabulary: int = network.get_input_embeddings().num_embeddings
        self.context_tokens = min(context_tokens, longest_text(config))
        limits = {name: at for name, at in turning_points(config).items() if exact and at < self.context_tokens}
        self.digest = _digest(network, sorted(limits.values())) if exact else ""
        for weights in () if exact else network.parameters():
            weights.copy_(weights.bfloat16())

        length = min(max(limits.values(), default=0) + TRIAL_TOKENS, self.context_tokens)
        trial = (np.random.PCG64(0).random_raw(length) % self.vocabulary).astype(np.int32)
        expected = network(torch.from_numpy(trial).long()[None], logits_to_keep=TRIAL_SCORED).logits[0].numpy()
        torch.set_num_threads(1)
        self._network: Callable[[Pass], Floats] = (
            Llama(network, self.context_tokens, self._moved)
            if is_llama(config)
            else LibraryNetwork(network, self._moved)
        )
        if not self._passes_trial(trial, expected[-TRIAL_SCORED:]):
            within = "".join(f", with {name} = {at}" for name, at in limits.items())
            raise UserError(f"model {files.name}: its architecture ({config.model_type}{within}) is not supported")
        pin_threads()
        log.info("loaded model %s, on %d threads", files.pinned_name, self.threads)

    def _moved(self) -> None:
        self.moved_at = time.monotonic()

    def _passes_trial(self, trial: Ids, expected: Floats) -> bool:
        """Whether the logits are the library's, and the same to the last bit token by token as in a crowded pass."""
        cache, spans = KvCache(), list[Span]()
        opening, ending = trial[:-TRIAL_SCORED], trial[-TRIAL_SCORED:].tolist()
        try:
            cache.hold(b"neighbour", trial[:7][::-1], NO_IDS, spans)
            spans.append(cache.branch(cache.hold(b"text", opening, NO_IDS, spans), ending, range(-1, len(ending) - 1)))
            [together] = self.run(cache, spans)
            alone, context = [], spans[-1].context
            for token in ending:
                alone += self.run(cache, [step := cache.branch(context, [token], [-1])])
                context = np.concatenate((context, step.slots))
        except (TypeError, AttributeError, RuntimeError, ValueError):
            log.debug("the trial pass failed", exc_info=True)
            return False
        self.slot_bytes = cache.slot_bytes
        self.arithmetic = sha256(together.tobytes()).hexdigest()
        close = abs(together - expected).max() <= TOLERANCE * abs(expected).max()
        return bool(self.slot_bytes and close and np.array_equal(together, np.concatenate(alone)))


def _digest(network: Any, limits: list[int]) -> str:
    digest = sha256(repr(limits).encode())
    for key, weights in sorted(network.state_dict().items()):
        digest.update(key.encode())
        digest.update(weights.contiguous().numpy())
    return digest.hexdigest()
