"""A causal model, with the one thread that may run it."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn
from transformers import AttentionInterface, AutoModelForCausalLM

from draftcell.errors import UserError
from draftcell.models.real.attention import KeysAndValues, Span, attend
from draftcell.models.real.choice import TIE_MARGIN, Logits
from draftcell.models.real.files import ModelFiles
from draftcell.models.real.lengths import longest_text, turning_points
from draftcell.models.real.tokenizer import RealText

log = logging.getLogger(__name__)

T = TypeVar("T")

CORES = torch.get_num_threads()
TRIAL_TOKENS = 32  # beyond the last length at which the architecture changes its ways

AttentionInterface.register("draftcell", attend)


class Model:
    def __init__(self, name: str, threads: int, exact: bool, context_tokens: int) -> None:
        """A verifier must be `exact`, in fp32. A drafter only guesses, and is faster with weights in bf16."""
        files = ModelFiles(name)
        self.text = RealText(files)
        self.threads = min(threads, CORES)
        self.moved_at = 0.0  # when a pass last got through a layer
        self.thread = ThreadPoolExecutor(1, "model", torch.set_num_threads, (self.threads,))
        self.call(lambda: self._load(files, exact, context_tokens))

    def call(self, work: Callable[[], T]) -> T:
        """Run on the model's thread, and wait."""
        return self.thread.submit(work).result()

    @torch.inference_mode()
    def run(self, spans: list[Span]) -> list[Logits]:
        """One pass over the weights. Fills each span's cache, and returns the logits after its scored tokens."""
        tokens: list[int] = []
        places: list[int] = []
        scored: list[int] = []
        for span in spans:
            tokens += span.tokens
            places += range(span.start, span.start + len(span.tokens))
            scored += range(len(tokens) - span.scored, len(tokens))
        logits = self._network(
            input_ids=torch.tensor([tokens]),
            position_ids=torch.tensor([places]),
            logits_to_keep=torch.tensor(scored, dtype=torch.long),
            use_cache=False,
            spans=spans,
        ).logits[0]
        return [part.numpy() for part in logits.split([span.scored for span in spans])]

    def _load(self, files: ModelFiles, exact: bool, context_tokens: int) -> None:
        network = self._network = files.load_weights(AutoModelForCausalLM, dtype=torch.float32)
        self.vocabulary: int = network.get_input_embeddings().num_embeddings
        self.context_tokens = min(context_tokens, longest_text(network.config))
        limits = {name: at for name, at in turning_points(network.config).items() if at < self.context_tokens}
        digest = sha256(repr(sorted(limits.values())).encode())
        for key, weights in sorted(network.state_dict().items()):
            digest.update(key.encode())
            digest.update(weights.contiguous().numpy())
        self.digest = digest.hexdigest()

        length = min(max(limits.values(), default=0) * exact + TRIAL_TOKENS, self.context_tokens)
        trial = np.random.default_rng(0).integers(self.vocabulary, size=length).tolist()
        with torch.inference_mode():
            expected = network(torch.tensor([trial])).logits[0, -1].numpy()
        network.set_attn_implementation("draftcell")
        if not self._reproduces(trial, expected):
            within = "".join(f", with {name} = {at}" for name, at in limits.items())
            kind = network.config.model_type
            raise UserError(f"model {files.name}: its architecture ({kind}{within}) is not supported")
        log.info("loaded model %s", files.pinned_name)
        for layer in (layer for stack in network.modules() if isinstance(stack, nn.ModuleList) for layer in stack):
            layer.register_forward_hook(self._moved)
        if torch.backends.mkldnn.is_available():
            halved = not exact and torch.ops.mkldnn._is_mkldnn_bf16_supported()
            _pack_weights(network, torch.bfloat16 if halved else torch.float32)

    def _moved(self, *_: object) -> None:
        self.moved_at = time.monotonic()

    def _reproduces(self, trial: list[int], expected: Logits) -> bool:
        """Whether a cached, packed pass gives the library's own logits, as it does if attention is all that mixes
        one token with another."""
        cache, neighbour = KeysAndValues(), KeysAndValues()
        try:
            self.run([Span(cache, 0, trial[:-2], 0)])
            logits = self.run([Span(neighbour, 0, trial, 0), Span(cache, len(trial) - 2, trial[-2:], 1)])[1]
        except (TypeError, AttributeError, RuntimeError):
            return False
        return bool(abs(logits[-1] - expected).max() < TIE_MARGIN / 2)


class _PackedLinear(nn.Module):
    """A linear layer whose weights are laid out for oneDNN once, which halves the time of a small batch."""

    def __init__(self, linear: nn.Linear, dtype: torch.dtype) -> None:
        super().__init__()
        self._weight = torch.ops.mkldnn._reorder_linear_weight(linear.weight.detach().to(dtype), 16)
        self._bias = None if linear.bias is None else linear.bias.detach().to(dtype)

    def forward(self, rows: Tensor) -> Any:
        rows = rows.to(self._weight.dtype)
        return torch.ops.mkldnn._linear_pointwise(rows, self._weight, self._bias, "none", [], "").float()


def _pack_weights(module: nn.Module, dtype: torch.dtype) -> None:
    for name, child in module.named_children():
        if type(child) is nn.Linear:
            setattr(module, name, _PackedLinear(child, dtype))
        else:
            _pack_weights(child, dtype)
