"""The Gumbel noise with which replies are sampled.

It depends on the seed, the position and the id alone, so a drafter that adds it too tends to draw the same token.
It is made of raw bits, since NumPy promises the stream of a bit generator and not that of its distributions.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray


def noise(seed: int, position: int, count: int) -> NDArray[np.float64]:
    """For every id below `count`."""
    return _gumbel(np.random.PCG64([position, seed]).random_raw(count))


def noise_of(seed: int, position: int, ids: Sequence[int]) -> NDArray[np.float64]:
    """For a few ids, in any order. The generator jumps over the rest."""
    generator, bits, at = np.random.PCG64([position, seed]), [], 0
    for token in ids:
        bits.append(generator.advance(token - at).random_raw())
        at = token + 1
    return _gumbel(np.array(bits, np.uint64))


def _gumbel(bits: NDArray[np.uint64]) -> NDArray[np.float64]:
    return -np.log(-np.log(((bits >> np.uint64(12)) + 0.5) / 2.0**52))
