"""A cell may refuse new riders, but only as long as it must. One that only refuses keeps every other promise."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from draftcell.lab.check.waits import Waits

DARK_S = 15.0

FirstWait = tuple[int, float, float]  # a request's cell, its first attempt, and its first token or the end of its wait


def dark_spells(
    answered: list[FirstWait], unanswered: Iterable[FirstWait], needed_s: list[tuple[int, float]], waits: Waits
) -> Iterator[FirstWait]:
    """Each cell's first spell in which somebody waited too long, with the power on, and no new request got a token or
    a refusal that was needed."""
    answers_s, dark = defaultdict[int, list[float]](list), set[int]()
    for cell, answered_s in sorted([*((cell, at_s) for cell, _, at_s in answered), *needed_s]):
        answers_s[cell].append(answered_s)
    for cell, asked_s, until_s in sorted(wait for wait in (*answered, *unanswered) if wait[2] - wait[1] > DARK_S):
        others_s = answers_s[cell][bisect_right(answers_s[cell], asked_s) : bisect_left(answers_s[cell], until_s)]
        for start_s, end_s in pairwise([asked_s, *others_s, until_s]):
            if cell not in dark and end_s - start_s > DARK_S and end_s - waits.powered_s(cell, end_s) > DARK_S:
                dark.add(cell)
                yield cell, max(start_s, waits.powered_s(cell, end_s)), end_s
