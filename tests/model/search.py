"""Runs histories, and shrinks those that break a promise."""

import re
from collections import Counter
from pathlib import Path

from .histories import history
from .world import World

SOURCE = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
MUTANTS = sorted(set(re.findall(r'broken\("([a-z-]+)"\)', SOURCE)))


def run(mutants, setup, steps):
    world = World(mutants, *setup)
    for name, *arguments in steps:
        getattr(world, name)(*arguments)
        world.settle()
        if world.judge.found:
            break
    return world.judge


def search(mutants, seeds):
    """Each broken promise with its seed, and how many histories reached each state."""
    found, seen = [], Counter()
    for seed in seeds:
        judge = run(mutants, *history(seed))
        seen.update(judge.seen)
        if judge.found and not (mutants and run((), *history(seed)).found):  # or a mutant would take false credit
            found += [(kind, seed) for kind in sorted(judge.found)]
    return found, seen


def trace(mutants, seed, kind):
    setup, steps = history(seed)
    for width in 8, 4, 2, 1, 3, 2, 1, 1:
        for index in reversed(range(len(steps))):
            if kind in run(mutants, setup, less := steps[:index] + steps[index + width :]).found:
                steps = less
    return f"{kind}, seed {seed}, {setup}: " + "; ".join(" ".join(map(str, step)) for step in steps)
