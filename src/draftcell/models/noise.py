"""The Gumbel noise with which replies are sampled.

It depends on the seed, the position and the id alone, so a drafter that adds it too tends to draw the same token.
It is made of raw bits, since NumPy promises the stream of a bit generator and not that of its distributions.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

LUCKY_BITS = np.uint64(2**64 - 2**57)  # which one id in 128 reaches
UNLUCKY_NOISE = 4.85  # more than the noise of any other id, which is at most 4.8482


def noise(seed: int, position: int, count: int) -> NDArray[np.float64]:
    """For every id below `count`."""
    return _gumbel(np.random.PCG64([position, seed]).random_raw(count))


def sample(logits: NDArray[np.floating], temperature: float, seed: int, position: int) -> int:
    """The first id with the highest `logit + temperature * noise`, found without most ids' logarithms.

    The winner scores at least what the highest logit does. So either it is lucky, or its logit is near the highest.
    """
    bits, top = np.random.PCG64([position, seed]).random_raw(len(logits)), logits.argmax()
    least = float(logits[top]) + temperature * (_gumbel(bits[top]) - UNLUCKY_NOISE)
    # The bound is rounded down, in the logits' own type so that they need not be converted.
    with np.errstate(over="ignore"):
        least = np.nextafter(logits.dtype.type(least), logits.dtype.type(-np.inf))
    contends = (bits >= LUCKY_BITS) | (logits > least)
    contends[top] = True  # even if a logit is NaN
    ids = np.flatnonzero(contends)
    return int(ids[(logits[ids] + temperature * _gumbel(bits[ids])).argmax()])


def noise_of(seed: int, position: int, ids: Sequence[int]) -> NDArray[np.float64]:
    """For a few ids, in any order. The generator jumps over the rest."""
    generator, bits, at = np.random.PCG64([position, seed]), [], 0
    for token in ids:
        bits.append(generator.advance(token - at).random_raw())
        at = token + 1
    return _gumbel(np.array(bits, np.uint64))


def _gumbel(bits: NDArray[np.uint64]) -> NDArray[np.float64]:
    return -np.log(-np.log(((bits >> np.uint64(12)) + 0.5) / 2.0**52))
