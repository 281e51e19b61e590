"""Riders who go to the next station and back, in the middle of whatever reply they have."""

import random
from collections.abc import Iterator, Sequence
from itertools import cycle

from draftcell.lab.scenario.spec import PhoneSpec, draw


def route(spec: PhoneSpec, cells: Sequence[int]) -> tuple[int, ...]:
    """The cells that a phone visits, its own last. The first of `cells` follows the last."""
    if spec.group.move_s is None:
        return (spec.cell,)
    return cells[(cells.index(spec.cell) + 1) % len(cells)], spec.cell


def moves(spec: PhoneSpec, cells: Sequence[int], until_s: float) -> Iterator[tuple[float, int]]:
    """When the phone moves, and to which cell."""
    if (gap_s := spec.group.move_s) is None:
        return
    rng, at_s = random.Random(f"{spec.seed}/moves"), spec.join_s
    for cell in cycle(route(spec, cells)):
        if (at_s := at_s + draw(gap_s, rng)) >= until_s:
            return
        yield at_s, cell
