"""The compiled loops over a batch's seats, since a call from Python costs as much as a few guesses.

Numba's cache sees only this file change, though the code that it calls is compiled in. After editing that code,
remove the `*.nb?` files in `__pycache__`.
"""

import numpy as np
from numpy.typing import NDArray

from draftcell.guess.evidence import PROMPT, REPLY, Floats
from draftcell.guess.index import Ids
from draftcell.guess.trees import DRAFTED, END, PARENT, REPLY_AT, ROOM, TOKEN, Scratch, SeatRows, append, follow, grow
from draftcell.jit import scalar_kernel
from draftcell.protocol.trees import CODES_A_NAT

SEAT, SIZE, DEEPEST = range(3)  # the columns of a turn


@scalar_kernel
def begin(seats: SeatRows, seat: int, prompt: Ids, reply: Ids) -> None:
    marks = seats.marks[seat]
    marks[END] = 0
    for bit in range(seats.seen.shape[1]):
        seats.seen[seat, bit] = 0
    for token in prompt:
        append(seats, seat, token, PROMPT)
    marks[REPLY_AT] = marks[END]
    for token in reply:
        append(seats, seat, token, REPLY)


@scalar_kernel
def take_drafts(
    seats: SeatRows, turns: Ids, tokens: Ids, backs: NDArray[np.uint8], codes: NDArray[np.uint8], trusts: Floats
) -> None:
    """The phones' drafts, end to end. One whose trust has no scale is a plain chain."""
    at = 0
    for turn in range(len(turns)):
        seat, power, scale = turns[turn, SEAT], trusts[turn, 0], trusts[turn, 1]
        seats.marks[seat, DRAFTED], seats.marks[seat, ROOM] = turns[turn, SIZE], turns[turn, DEEPEST]
        for node in range(turns[turn, SIZE]):
            claim = min(scale * np.exp(-power * codes[at] / CODES_A_NAT), 1.0) if scale else seats.agreement[seat]
            seats.draft[seat, node], seats.parents[seat, node] = tokens[at], node - np.int64(backs[at])
            seats.claims[seat, node] = claim
            at += 1


@scalar_kernel
def grow_all(
    nodes: Ids,
    weights: Floats,
    seats: SeatRows,
    work: Scratch,
    turns: Ids,
    least: float,
    ends: Ids,
    trees: Ids,
    worths: Floats,
) -> None:
    """Writes the trees end to end, as a row of tokens and a row of parents, and puts each one's size in `turns`."""
    at = 0
    for turn in range(len(turns)):
        size = turns[turn, SIZE] = grow(nodes, weights, seats, work, turns[turn, SEAT], least, ends, worths[at:])
        for node in range(size):
            trees[0, at], trees[1, at] = work.tree[node, TOKEN], work.tree[node, PARENT]
            at += 1


@scalar_kernel
def follow_all(
    nodes: Ids, weights: Floats, seats: SeatRows, work: Scratch, turns: Ids, tokens: Ids, least: float
) -> None:
    """Replaces each turn's count of verified tokens with how many of them needed no phone."""
    at = 0
    for turn in range(len(turns)):
        end = at + turns[turn, SIZE]
        turns[turn, SIZE] = follow(nodes, weights, seats, work, turns[turn, SEAT], tokens[at:end], least)
        at = end
