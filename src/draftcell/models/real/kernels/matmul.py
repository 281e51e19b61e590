"""Rows times a matrix of weights. Each output adds its products in the order of the inputs."""

from typing import Any

import numpy as np
from numba import prange
from numpy.typing import NDArray

from draftcell.models.real.cache import Floats, aligned
from draftcell.models.real.kernels.vectors import (
    PANEL,
    add_products,
    kernel,
    load,
    prefetch,
    repeat,
    splat,
    store_tile,
    take,
)

TILE_ROWS = 6


class Linear:
    """Owns a layer's weights, laid out in panels of neighbouring outputs.

    Most models are published in bf16, so the low half of each fp32 weight is zero. Those halves are not stored, which
    halves what a pass reads from memory. The arithmetic is fp32 on the same numbers either way.
    """

    def __init__(self, weights: Floats, bias: Floats | None = None) -> None:
        """`weights` has a row for each output."""
        self.outputs, self.inputs = weights.shape
        self._bias = bias
        if self.outputs % PANEL:
            weights = np.pad(weights, ((0, -self.outputs % PANEL), (0, 0)))
        panels: NDArray[Any] = weights.reshape(-1, PANEL, self.inputs)
        if fits_in_halves(weights):
            bits = panels.view(np.uint32)
            panels = bits[:, : PANEL // 2] >> 16 | bits[:, PANEL // 2 :]
        self._panels = aligned((len(panels), self.inputs, panels.shape[1]), panels.dtype)
        self._panels[:] = panels.swapaxes(1, 2)

    def __call__(self, rows: Floats) -> Floats:
        if rows.shape[1] != self.inputs:
            raise ValueError(f"rows of {rows.shape[1]} do not fit a layer with {self.inputs} inputs")
        padded: Floats = _multiply(rows, self._panels)
        outputs = np.ascontiguousarray(padded[: len(rows), : self.outputs])
        return outputs if self._bias is None else np.add(outputs, self._bias, out=outputs)


def fits_in_halves(weights: Floats) -> bool:
    return not np.bitwise_or.reduce(weights.view(np.uint32), axis=None) & 0xFFFF


@kernel
def _multiply(rows: Floats, panels: NDArray[Any]) -> Floats:
    count, inputs, words = panels.shape
    tiles, width = -(-len(rows) // TILE_ROWS), count * PANEL
    starts = np.empty(tiles * TILE_ROWS, np.int64)
    for row in range(len(starts)):
        starts[row] = min(row, len(rows) - 1) * inputs
    outputs = np.empty((len(starts), width), np.float32)
    stride = -(-words // max(tiles, 1))
    for task in prange(count * tiles):
        panel, tile = divmod(np.int64(task), tiles)
        tile_starts, sums = take(starts, tile * TILE_ROWS, TILE_ROWS), repeat(splat(np.float32(0), PANEL), TILE_ROWS)
        weights = panel * inputs * words
        # While its tiles work on one panel, they fetch the next, a part each.
        ahead = weights + inputs * (words + tile * stride) if tiles > 1 else weights + 32 * words
        for at in range(inputs):
            prefetch(panels, ahead + at * stride)
            sums = add_products(sums, rows, tile_starts, at, load(panels, weights + at * words, PANEL))
        store_tile(outputs, tile * TILE_ROWS * width + panel * PANEL, width, sums)
    return outputs
