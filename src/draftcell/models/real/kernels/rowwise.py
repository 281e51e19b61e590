"""The steps of a Llama-style layer that work on each row alone."""

import numpy as np
from numba import prange

from draftcell.models.real.cache import Floats, Ids
from draftcell.models.real.kernels.vectors import exp, kernel, serial_kernel


@serial_kernel
def _normalise(row: Floats, weights: Floats, epsilon: float, out: Floats) -> None:
    squares = 0.0
    for value in row:
        squares += np.float64(value) * value
    scale = np.float32(1 / np.sqrt(squares / len(row) + epsilon))
    for at in range(len(row)):
        out[at] = weights[at] * (row[at] * scale)


@kernel
def add_and_normalise(residual: Floats, update: Floats, weights: Floats, epsilon: float) -> Floats:
    """Adds the update to the residual in place, and returns that after RMS normalisation."""
    normalised = np.empty_like(residual)
    for row in prange(len(residual)):
        for at in range(residual.shape[1]):
            residual[row, at] += update[row, at]
        _normalise(residual[row], weights, epsilon, normalised[row])
    return normalised


@kernel
def rotate_and_store(
    heads: Floats, norms: Floats, epsilon: float, turns: Floats, slots: Ids, keys: Floats, values: Floats
) -> Floats:
    """`heads` is [row, head, width], with the queries, keys and values in turn. Returns the queries.

    `norms` has the weights for queries and for keys, or no rows. `turns` has each row's cosines and then its sines.
    """
    count, width = heads.shape[1] - 2 * len(keys), heads.shape[2]
    queries, half = np.empty((len(heads), count, width), np.float32), width // 2
    for row in prange(len(heads)):
        cosines, sines = turns[row, :half], turns[row, half:]
        for head in range(count + len(keys)):
            source = heads[row, head]
            target = queries[row, head] if head < count else keys[head - count, slots[row]]
            if len(norms):
                _normalise(source, norms[int(head >= count)], epsilon, source)
            firsts, seconds, turned = source[:half], source[half:], target[half:]
            for at in range(half):
                target[at] = firsts[at] * cosines[at] - seconds[at] * sines[at]
                turned[at] = seconds[at] * cosines[at] + firsts[at] * sines[at]
        for head in range(len(keys)):
            source, target = heads[row, count + len(keys) + head], values[head, slots[row]]
            for at in range(width):
                target[at] = source[at]
    return queries


@kernel
def gate(rows: Floats) -> Floats:
    """SiLU of each row's first half, times its second half."""
    width = rows.shape[1] // 2
    gated = np.empty((len(rows), width), np.float32)
    for row in prange(len(rows)):
        gates, inputs, out = rows[row, :width], rows[row, width:], gated[row]
        for at in range(width):
            out[at] = gates[at] / (np.float32(1) + exp(-gates[at])) * inputs[at]
    return gated
