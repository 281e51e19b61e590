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


def noise_of(seed: int, position: int, ids: Sequence[int]) -> NDArray[np.float64]:
    """For a few ids, in any order. The generator jumps over the rest."""
    return _jump_to(ids, np.random.PCG64([position, seed]))


class Luck:
    """The few ids whose noise is high. Finding them is most of a sample's work, and needs no logits."""

    def __init__(self, seed: int, position: int, count: int) -> None:
        self._generator = np.random.PCG64([position, seed])
        bits = self._generator.random_raw(count)
        self._generator.advance(-count)
        self._ids = np.flatnonzero(bits >= LUCKY_BITS)
        self._noise = _gumbel(bits[self._ids])

    def sample(self, logits: NDArray[np.floating], temperature: float) -> int:
        """The first id with the highest `logit + temperature * noise`.

        It scores at least what the highest logit and the lucky ids do. So it is one of those, or has a high logit.
        """
        top = int(logits.argmax())
        ids = np.append(self._ids, top)
        scores = logits[ids] + temperature * np.append(self._noise, _jump_to([top], self._generator))
        # The bound is rounded down, in the logits' own type so that they need not be converted.
        kind = logits.dtype.type
        with np.errstate(over="ignore"):
            least = np.nextafter(kind(scores.max() - temperature * UNLUCKY_NOISE), kind(-np.inf))
        high = np.flatnonzero(logits > least)
        scores = np.append(scores, logits[high] + temperature * _jump_to(high.tolist(), self._generator))
        winners = np.append(ids, high)[scores == scores.max()]
        return int(winners.min()) if len(winners) else top  # there is none if a logit is NaN


def _jump_to(ids: Sequence[int], generator: np.random.PCG64) -> NDArray[np.float64]:
    """The generator is at the start of its stream, and is left there."""
    bits, at = [], 0
    for token in ids:
        bits.append(generator.advance(token - at).random_raw())
        at = token + 1
    generator.advance(-at)
    return _gumbel(np.array(bits, np.uint64))


def _gumbel(bits: NDArray[np.uint64]) -> NDArray[np.float64]:
    return -np.log(-np.log(((bits >> np.uint64(12)) + 0.5) / 2.0**52))
