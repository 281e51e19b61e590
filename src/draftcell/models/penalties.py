"""Biases and penalties on logits, with vLLM's meanings and in its order.

They follow from the request and the text alone, and keep no counts. So a draft, a tree's branch and a new primary all
get the same logits for the same text.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from draftcell.protocol.phone import Decoding

Logits = NDArray[np.floating]


def penalised(
    logits: Logits, rules: Decoding, prompt: Sequence[int] | NDArray[np.integer], reply: Sequence[int]
) -> Logits:
    """Only the repetition penalty looks at the prompt. Ids beyond the logits, as a drafter may meet, are skipped."""
    counts_tokens = rules.presence_penalty or rules.frequency_penalty or rules.repetition_penalty != 1
    if not (counts_tokens or rules.logit_bias):
        return logits
    logits = logits.astype(np.float32)  # a copy
    for token, bias in rules.logit_bias:
        if token < len(logits):
            logits[token] += np.float32(bias)
    if not counts_tokens:
        return logits
    said, times = np.unique(_known(reply, len(logits)), return_counts=True)
    if rules.repetition_penalty != 1:
        seen, penalty = np.append(_known(prompt, len(logits)), said), np.float32(rules.repetition_penalty)
        logits[seen] = np.where(logits[seen] > 0, logits[seen] / penalty, logits[seen] * penalty)  # once for each token
    logits[said] -= np.float32(rules.frequency_penalty) * times.astype(np.float32)
    logits[said] -= np.float32(rules.presence_penalty)
    return logits


def _known(tokens: Sequence[int] | NDArray[np.integer], vocabulary: int) -> NDArray[np.int64]:
    ids = np.asarray(tokens, np.int64)
    return ids[ids < vocabulary]
