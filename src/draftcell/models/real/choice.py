"""From logits to a token, in the same way for verifier and drafter."""

import numpy as np
from numpy.typing import NDArray

from draftcell.protocol.phone import Request

Logits = NDArray[np.floating]

# A lead smaller than this might be owed to the batch, whose shape changes how sums are rounded.
TIE_MARGIN = 2e-3


def scores(logits: Logits, request: Request, position: int) -> Logits:
    """The highest score is the token. With Gumbel noise that is a fair sample at the request's temperature.

    The noise depends on the seed and the position alone, so a drafter that adds it too tends to draw the same token.
    """
    if not request.temperature:
        return logits
    # Raw bits, since NumPy promises the stream of a bit generator and not that of its distributions.
    bits = np.random.PCG64([position, request.seed]).random_raw(len(logits))
    uniform = ((bits >> np.uint64(12)) + 0.5) / 2.0**52
    noisy: Logits = logits - request.temperature * np.log(-np.log(uniform))
    return noisy


def clear_winner(scores: Logits) -> int | None:
    """The token with the highest score, or None for a near tie."""
    best = int(scores.argmax())
    return best if np.count_nonzero(scores > scores[best] - TIE_MARGIN) == 1 else None
