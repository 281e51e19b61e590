"""From logits to a token, in the same way for verifier and drafter."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from draftcell.protocol.phone import Request

Logits = NDArray[np.floating]


def choose(logits: Logits, request: Request, reply: Sequence[int]) -> int:
    """The token that follows `reply`. It must depend on nothing but these three."""
    return int(scores(logits, request, len(reply)).argmax())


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
