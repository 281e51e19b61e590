"""A model's KV cache. Each token has a slot of its own, so sharing a prefix or keeping a branch copies nothing."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

Ids = NDArray[np.int32]  # tokens, slots or rows
Floats = NDArray[np.float32]

NO_IDS: Ids = np.zeros(0, np.int32)
LINE_BYTES = 64


def aligned(shape: tuple[int, ...], kind: DTypeLike) -> NDArray[Any]:
    """An empty array that starts on a line of the processor's cache. It takes memory only as it is written."""
    size = math.prod(shape) * np.dtype(kind).itemsize
    memory = np.empty(size + LINE_BYTES, np.uint8)
    return memory[-memory.ctypes.data % LINE_BYTES :][:size].view(kind).reshape(shape)


@dataclass
class Span:
    """Some tokens of a pass. Each attends to the `context`, to its ancestors among them, and to itself."""

    context: Ids  # the slots of all the text before them, in order
    tokens: Ids
    slots: Ids
    parents: Ids  # for each token, the earlier one that it follows; -1 for the context
    scored: bool  # whether logits are wanted after each token


class KvCache:
    """Owns the keys and values of every layer, and knows which text each slot belongs to.

    Calls plan one pass: they return the spans that it must run, and `settle` follows it.
    """

    def __init__(self, slots: int = 0) -> None:
        self.tokens = 0  # held under keys
        self._capacity = slots
        self._layers: dict[int, tuple[Floats, Floats]] = {}  # keys and values, as [head, slot, width]
        self._texts: dict[bytes, tuple[Ids, Ids]] = {}  # tokens and their slots
        self._untouched = 0  # slots from here on were never used, so they take no memory
        self._free: list[int] = []
        self._released: set[int] = set()  # the planned pass may still need these

    @property
    def slot_bytes(self) -> int:
        return sum(keys[:, 0].nbytes + values[:, 0].nbytes for keys, values in self._layers.values())

    def layer(self, number: int, heads: int, key_width: int, value_width: int) -> tuple[Floats, Floats]:
        held = self._layers.get(number)
        if held is None or held[0].shape[1] < self._capacity:
            keys, values = (aligned((heads, self._capacity, width), np.float32) for width in (key_width, value_width))
            if held is not None:
                keys[:, : held[0].shape[1]], values[:, : held[1].shape[1]] = held
            held = self._layers[number] = keys, values
        return held

    def held(self, key: bytes, tokens: Ids) -> int:
        """How many of the first tokens are held under `key`."""
        held, _ = self._texts.get(key, (NO_IDS, NO_IDS))
        length = min(len(held), len(tokens))
        differing = np.flatnonzero(held[:length] != tokens[:length])
        return int(differing[0]) if len(differing) else length

    def hold(self, key: bytes, tokens: Ids, context: Ids, spans: list[Span]) -> Ids:
        """Make `key` hold exactly these tokens, adding a span for those that it lacks. Returns the longer context."""
        held, slots = self._texts.get(key, (NO_IDS, NO_IDS))
        if held is not tokens:
            same = self.held(key, tokens)
            self._released.update(slots[same:].tolist())
            slots = slots[:same]
            if same < len(tokens):
                chain = np.arange(-1, len(tokens) - same - 1, dtype=np.int32)
                spans.append(
                    Span(np.concatenate((context, slots)), tokens[same:], self._take(len(chain)), chain, False)
                )
                slots = np.concatenate((slots, spans[-1].slots))
            self._texts[key] = tokens, slots
            self.tokens += len(tokens) - len(held)
        return np.concatenate((context, slots))

    def branch(self, context: Ids, tokens: Sequence[int], parents: Sequence[int]) -> Span:
        """A scored span whose slots last for one pass, unless they are kept."""
        slots = self._take(len(tokens))
        self._released.update(slots.tolist())
        return Span(context, np.array(tokens, np.int32), slots, np.array(parents, np.int32), True)

    def keep(self, key: bytes, span: Span, path: list[int]) -> None:
        """Add one path through a branch to the text that it followed."""
        held, slots = self._texts[key]
        self._texts[key] = np.concatenate((held, span.tokens[path])), np.concatenate((slots, span.slots[path]))
        self._released.difference_update(span.slots[path].tolist())
        self.tokens += len(path)

    def drop(self, key: bytes) -> None:
        _, slots = self._texts.pop(key, (NO_IDS, NO_IDS))
        self._released.update(slots.tolist())
        self.tokens -= len(slots)

    def drop_all_but(self, keys: set[bytes]) -> None:
        for key in self._texts.keys() - keys:
            self.drop(key)

    def settle(self) -> None:
        self._free += sorted(self._released)
        self._released.clear()

    def _take(self, count: int) -> Ids:
        kept = max(len(self._free) - count, 0)
        slots = self._free[kept:]
        del self._free[kept:]
        start, self._untouched = self._untouched, self._untouched + count - len(slots)
        if self._untouched > self._capacity:
            self._capacity = self._untouched + self._untouched // 2
        return np.array([*slots, *range(start, self._untouched)], np.int32)
