"""Attention for a packed pass: the tokens of many sessions stand in one row, and each sees only its own cache.

Nothing is padded, and no cache is copied to make a batch.
"""

from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

GROWTH_TOKENS = 128


class KeysAndValues:
    """One session's attention cache. Writing at an earlier place is all that a rollback takes."""

    def __init__(self) -> None:
        self._layers: dict[int, Tensor] = {}  # each is [keys or values, 1, head, place, width]

    @property
    def size_bytes(self) -> int:
        return sum(layer.nbytes for layer in self._layers.values())

    def write(self, layer: int, start: int, fresh: Tensor) -> Tensor:
        """Store `fresh` from `start` on, and return all up to its end."""
        end = start + fresh.shape[3]
        held = self._layers.get(layer)
        if held is None or held.shape[3] < end:
            grown = fresh.new_empty((*fresh.shape[:3], end + -end % GROWTH_TOKENS, fresh.shape[4]))
            if held is not None:
                grown[:, :, :, : held.shape[3]] = held
            held = self._layers[layer] = grown
        held[:, :, :, start:end] = fresh
        return held[:, :, :, :end]


@dataclass
class Span:
    """One session's part of a pass."""

    cache: KeysAndValues
    start: int  # the cache must be filled up to here
    tokens: list[int]
    scored: int  # how many of the last tokens need logits

    def mask(self, window: int | None) -> Tensor:
        places = torch.arange(self.start + len(self.tokens))
        behind = places[self.start :, None] - places
        return (behind >= 0) & (behind < (window or len(places)))


def attend(
    module: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attention_mask: Tensor | None,
    *,
    spans: list[Span],
    scaling: float | None = None,
    sliding_window: int | None = None,
    **_: object,
) -> tuple[Tensor, None]:
    """Has the signature of the library's attention functions; `spans` comes from the call to the model."""
    counts = [len(span.tokens) for span in spans]
    outputs = []
    for span, queries, fresh in zip(
        spans, query.split_with_sizes(counts, 2), torch.stack((key, value)).split_with_sizes(counts, 3), strict=True
    ):
        keys, values = span.cache.write(module.layer_idx, span.start, fresh).unbind()
        outputs.append(
            torch.nn.functional.scaled_dot_product_attention(
                queries, keys, values, span.mask(sliding_window), scale=scaling, enable_gqa=True
            ).transpose(1, 2)
        )
    return torch.cat(outputs, 1), None
