"""Attention for a whole pass in one call: chains, trees, windows and shared prefixes alike.

Each lane of a vector is one head of one row. A *group* of neighbouring lanes goes through the keys that any of them
sees, in the order of their positions, with a mask for each key. So a shared prefix is read once for the group. A lane
adds exactly zero for a key that it does not see, which leaves its sums as they would be alone.
"""

from typing import NamedTuple

import numpy as np
from numba import prange
from numpy.typing import NDArray

from draftcell.models.real.cache import Floats, Ids
from draftcell.models.real.kernels.vectors import (
    LANES,
    add,
    add_products,
    exp,
    kernel,
    load,
    load_tile,
    masked,
    maximum,
    prefetch,
    repeat,
    serial_kernel,
    splat,
    store,
    store_tile,
    subtract,
    take,
)

TILE = 8  # keys, or columns of the values, that are summed side by side
BLOCK_KEYS = 64  # their values stay in the nearest cache while each column is summed
LINE_FLOATS = 16

Longs = NDArray[np.int64]


class Rows(NamedTuple):
    """Where the tokens of a pass stand."""

    positions: Ids
    slots: Ids
    parents: Ids  # the row before each, or -1 if that token is the last of its context
    context_starts: Ids  # into `contexts`
    contexts: Ids  # slots


class Groups(NamedTuple):
    """The keys of each group. Those of group g are at `starts[g]`, and there are `counts[g]`, in whole tiles."""

    starts: Longs
    counts: Longs
    slots: Longs
    masks: NDArray[np.uint32]


@serial_kernel
def group_keys(rows: Rows, sharing: int, window: int) -> Groups:
    """`sharing` is the number of query heads for each head of keys."""
    lanes = len(rows.slots) * sharing
    groups = -(-lanes // LANES)
    starts, counts = np.zeros(groups + 1, np.int64), np.zeros(groups, np.int64)
    for group in range(groups):
        starts[group + 1] = starts[group] + 2 * TILE
        for row in range(group * LANES // sharing, (min(group * LANES + LANES, lanes) - 1) // sharing + 1):
            starts[group + 1] += min(rows.positions[row] + 1, window)
    slots, masks = np.empty(starts[-1], np.int64), np.empty(starts[-1], np.uint32)
    for group in range(groups):
        first, last = group * LANES // sharing, (min(group * LANES + LANES, lanes) - 1) // sharing
        longest = 0
        for row in range(first, last + 1):
            longest = max(longest, rows.positions[row] + 1)
        paths, bits = np.empty((last + 1 - first, longest), np.int32), np.zeros(last + 1 - first, np.uint32)
        for lane in range(group * LANES, min(group * LANES + LANES, lanes)):
            bits[lane // sharing - first] |= 1 << lane % LANES
        for row in range(first, last + 1):
            ancestor, position = row, rows.positions[row]
            while ancestor >= 0:
                paths[row - first, position] = rows.slots[ancestor]
                ancestor, position = rows.parents[ancestor], position - 1
            for earlier in range(position + 1):
                paths[row - first, earlier] = rows.contexts[rows.context_starts[row] + earlier]
        end = starts[group]
        for position in range(longest):
            begin = end
            for row in range(first, last + 1):
                if 0 <= rows.positions[row] - position < window:
                    if end == begin or slots[end - 1] != paths[row - first, position]:
                        slots[end], masks[end] = paths[row - first, position], 0
                        end += 1
                    masks[end - 1] |= bits[row - first]
        counts[group] = -(-(end - starts[group]) // TILE) * TILE
        for spare in range(end, starts[group] + counts[group] + TILE):  # a tile more, for fetching ahead
            slots[spare], masks[spare] = slots[end - 1], 0
    return Groups(starts, counts, slots, masks)


@kernel
def attend(
    queries: Floats, keys: Floats, values: Floats, groups: Groups, scale: float, cap: float, threads: int
) -> Floats:
    """Queries and the result are [row, head, width]. Keys and values are [head, slot, width]. A `cap` of 0 is none."""
    outputs = np.empty((len(queries), queries.shape[1], values.shape[2]), np.float32)
    starts, counts, slots, masks = groups
    for thread in prange(threads):
        for task in range(np.int64(thread), len(keys) * len(counts), threads):
            head, group = divmod(task, len(counts))
            own = slice(starts[group], starts[group] + counts[group] + TILE)
            _attend_group(queries, keys, values, slots[own], masks[own], head, group, np.float32(scale), cap, outputs)
    return outputs


@serial_kernel
def _attend_group(
    queries: Floats,
    keys: Floats,
    values: Floats,
    slots: Longs,
    masks: NDArray[np.uint32],
    head: int,
    group: int,
    scale: np.float32,
    cap: float,
    outputs: Floats,
) -> None:
    sharing = queries.shape[1] // len(keys)
    lanes = min(LANES, len(queries) * sharing - group * LANES)
    columns = np.zeros((queries.shape[2], LANES), np.float32)
    for lane in range(lanes):
        row, member = divmod(group * LANES + lane, sharing)
        for column in range(len(columns)):
            columns[column, lane] = queries[row, head * sharing + member, column] * scale
    scores = _scores(columns, keys[head], slots, masks)
    if cap:
        _soften(scores.reshape(-1), np.float32(cap))
    sums = _mix(scores, values[head], slots)
    for lane in range(lanes):
        row, member = divmod(group * LANES + lane, sharing)
        for column in range(values.shape[2]):
            outputs[row, head * sharing + member, column] = sums[column, lane] / sums[-1, lane]


@serial_kernel
def _scores(columns: Floats, keys: Floats, slots: Longs, masks: NDArray[np.uint32]) -> Floats:
    """A row for each key, and last the highest score of each lane."""
    count, width = len(slots) - TILE, keys.shape[1]
    scores, starts = np.empty((count + 1, LANES), np.float32), slots * width
    highest = splat(np.float32(-np.inf), LANES)
    for first in range(0, count, TILE):
        for key in range(first + TILE, first + 2 * TILE):
            for column in range(0, width, LINE_FLOATS):
                prefetch(keys, starts[key] + column)
        tile_starts, sums = take(starts, first, TILE), repeat(splat(np.float32(0), LANES), TILE)
        for column in range(width):
            sums = add_products(sums, keys, tile_starts, column, load(columns, column * LANES, LANES))
        store_tile(scores, first * LANES, LANES, sums)
        for key in range(first, first + TILE):
            score = masked(load(scores, key * LANES, LANES), masks[key])
            store(scores, key * LANES, score)
            highest = maximum(score, highest)
    store(scores, count * LANES, highest)
    return scores


@serial_kernel
def _soften(scores: Floats, cap: np.float32) -> None:
    """Each score that is not masked becomes cap * tanh(score / cap), by our `exp`, which always rounds alike."""
    one, rate = np.float32(1), np.float32(2) / cap
    for at in range(len(scores)):
        grown = exp(scores[at] * rate)
        scores[at] = cap * (grown - one) / (grown + one) if scores[at] > -np.inf else scores[at]


@serial_kernel
def _mix(scores: Floats, values: Floats, slots: Longs) -> Floats:
    """A row for each column of the values, weighted by exp(score), and last the sum of those weights."""
    count, width = len(scores) - 1, values.shape[1]
    columns = np.minimum(np.arange(width + -width % TILE), width - 1)
    sums = np.zeros((len(columns) + 1, LANES), np.float32)
    highest, total = load(scores, count * LANES, LANES), splat(np.float32(0), LANES)
    for first in range(0, count, BLOCK_KEYS):
        end = min(first + BLOCK_KEYS, count)
        for key in range(first, end):
            for column in range(0, width, LINE_FLOATS):
                prefetch(values, slots[min(key + BLOCK_KEYS, count)] * width + column)
            weight = exp(subtract(load(scores, key * LANES, LANES), highest))
            store(scores, key * LANES, weight)
            total = add(total, weight)
        for column in range(0, width, TILE):
            tile_columns, tile = take(columns, column, TILE), load_tile(sums, column * LANES, TILE, LANES)
            for key in range(first, end):
                tile = add_products(tile, values, tile_columns, slots[key] * width, load(scores, key * LANES, LANES))
            store_tile(sums, column * LANES, LANES, tile)
    store(sums, len(columns) * LANES, total)
    return sums
