"""How far vLLM's logits move with the shape of a pass.

Replies show rounding only at near ties, so a short trial of them can pass an engine that changes one token in fifty.
"""

from collections.abc import Callable

import numpy as np

from draftcell.models.real.cache import Floats, Ids
from draftcell.models.vllm.blocks import KvBlocks
from draftcell.models.vllm.messages import LOGIT_TYPE, PassRow, Scores

TEXT_TOKENS = 64
SCORED = 12
NEIGHBOURS = 2
MOST_DRIFT = 1e-4  # of the largest logit. On a CPU, fp32 moves them by 1e-6 of it, and bf16 by 1e-2.


def drift(text: Ids, blocks: KvBlocks, scores: Callable[[list[PassRow]], dict[int, Scores]]) -> float:
    """The most that a logit differs between single steps and one crowded pass, as a part of the largest logit."""
    keys = [b"drift %d" % number for number in range(2 + NEIGHBOURS)]
    for key in keys:
        blocks.fit(blocks.holding(key, 0), 0, len(text))
    alone, crowded, *others = (blocks.holding(key, 0).blocks for key in keys)

    def logits(rows: list[PassRow]) -> Floats:
        found = scores(rows)[len(rows) - 1]
        assert isinstance(found, bytes)
        return np.frombuffer(found, LOGIT_TYPE)

    opening = len(text) - SCORED
    scores([PassRow(text[:opening].tobytes(), 0, alone)])
    steps = [logits([PassRow(text[: at + 1].tobytes(), at, alone, 1)]) for at in range(opening, len(text))]
    neighbours = [PassRow(text[number + 1 :].tobytes(), 0, own) for number, own in enumerate(others)]
    together = logits([*neighbours, PassRow(text.tobytes(), 0, crowded, SCORED)])
    for key in keys:
        blocks.drop(key)
    return float(abs(together - np.concatenate(steps)).max() / abs(together).max())
