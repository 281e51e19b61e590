"""Draws a history from a seed: a list of steps, and then a calm in which riders keep asking."""

import random

from .scripts import HOLES, OPENINGS, script
from .state import ALL, R

STEPS = 70


def history(seed):
    """Each has its own mix of steps, and a server that is most often left out.

    A quarter are woven into a script, and a quarter begin with an older release. A few lengthen their retention.
    """
    rng = random.Random(seed)
    pick, odds = rng.choice, lambda chance: rng.random() < chance
    size, riders, away, steady = pick([3, 3, 3, 4, 4, 5]), pick([1, 1, 2, 4]), pick([0, 0, 0.3, 0.5]), pick([0, 0, 0.5])
    opening = script(pick([*HOLES.values(), *OPENINGS])) if seed % 4 == 3 else []
    size, riders = (4, 2) if opening else (size, riders)
    setup = size, odds(0.2), pick(["right", "right", "1970", "1970", "one in 2099"]), rng.randrange(16)
    usual, steps = rng.randrange(size), []
    reach, which, anyone = (
        lambda: ALL if odds(0.8) else rng.randrange(32),
        lambda: pick([0, 0, 0, 1]),
        lambda: pick(range(size)),
    )

    def ask():
        return ("ask", rider, which(), reach(), reach(), odds(0.1))

    def token():
        return ("token", rider, which(), reach(), odds(0.15), odds(steady))

    def recover(silent):
        return ("recover", cell, anyone(), silent, pick([1, 2, 3]), odds(0.8))

    kinds = [
        (8, lambda: [ask(), token(), token()][: pick([1, 2, 2, 3])]),
        (3, lambda: [token()]),
        (3, lambda: [("seconds", pick([1, 1, 2, R, R + 2, 2 * R + 5]), reach())]),
        (2, lambda: [("ask", rider), ("seconds", 2)] * 2),
        (2, lambda: [("arrive", odds(0.6), pick(range(4)))]),
        (8 * away, lambda: [("move", rider), ask()]),
        (4 * away, lambda: [("stray", rider), token()]),
        (2, lambda: [("reopen", rider, pick([0, 0, 1])), ask()]),
        (1, lambda: [("archive", rider)]),
        (3, lambda: [recover(pick([at, at, None]))]),
        (3 * setup[1], lambda: [pick([*[("site_alone",)] * 4, ("site_off",), *[("site_on", which())] * 2])]),
        (3, lambda: [("takeover", cell, anyone(), pick([at, None]), odds(0.8))]),
        (3, lambda: [("start", 1 << at), ("enlist", cell, which(), at, odds(0.5))]),
        (1, lambda: [("backup",), ("claim", cell, at), ("old_store", -1)][: pick([2, 3])]),
        (1, lambda: [("inherit", cell, at, pick([None, anyone()]))]),
        (1, lambda: [("unlist", cell, which(), at)]),
        (1, lambda: [("greet", cell, which(), anyone())]),
        (2, lambda: [("start", pick([0, ALL])), ("census", cell, which(), odds(0.2))]),
        (1, lambda: [("stop", pick([1 << at, ALL, rng.randrange(32)])), ("start", pick([ALL, others]))]),
        (2, lambda: [("backup",)]),
        (1, lambda: [("old_disks", 1 << anyone(), old)]),
        (1, lambda: [("old_store", old)]),
        (2, lambda: [("old_store", old), ("old_disks", others, old), recover(at)][odds(0.6) :]),
        (2, lambda: [("skip_frame", cell, anyone(), pick([*[rider] * 6, "marks", "promise", "erasure"]), anyone())]),
        (0.5, lambda: [pick([("drop", cell, anyone()), ("remove", cell, pick([1 << at, rng.randrange(32)]))])]),
        (pick([0, 0, 2]), lambda: [("erase", rider % 2, odds(0.5), pick([ALL, others, 0, rng.randrange(32)]))]),
    ]
    weights = [weight * pick([0, 1, 1, 3] if index else [1]) for index, (weight, _) in enumerate(kinds)]
    upgrade = old_history(rng, size, riders, usual) if seed % 4 == 2 else []
    length = pick([2, 10, STEPS]) if upgrade else STEPS
    while len(steps) < length:
        rider, cell, at, old = pick(range(riders)), int(odds(away)), pick([usual, anyone()]), pick([0, -1, -1, -2])
        others = ALL & ~(1 << at)
        steps += [opening.pop(0)] if opening and odds(0.7) else rng.choices(kinds, weights)[0][1]()
    if seed % 16 == 1:
        steps.insert(rng.randrange(STEPS // 2), ("lengthen",)), steps.insert(0, ("begin_short",))
    return setup, [*upgrade, *steps, ("calm", pick([None, usual, anyone()])), ("calm",)]


def old_history(rng, size, riders, usual):
    """What an older release did, and then the upgrade."""
    pick, steady = rng.choice, rng.random() < 0.7
    steps = [("release", pick([True, True, False])), ("recover", 0)]
    for _ in range(pick([4, 8, 16])):
        anyone, rider, reach = rng.randrange(size), rng.randrange(riders), pick([ALL, ALL, rng.randrange(32)])
        at = pick([usual, rng.randrange(size)])
        recover = "recover", anyone, at, pick([1, 2])
        kinds = [
            (8, [("token", rider, reach, steady)]),
            (4, [("seconds", pick([1, 1, 2, R + 2, 3 * R]), reach)]),
            (2, [recover]),
            (1, [("recover", anyone)]),
            (2, [("enlist", at)]),
            (1, [("erase", rider % 2, reach)]),
            (2, [("backup",)]),
            (2, [("restore", ALL & ~(1 << at), pick([0, -1]), pick([False, True])), recover]),
            (0.3, [("release", True)]),
        ]
        steps += rng.choices([each for _, each in kinds], [weight for weight, _ in kinds])[0]
    steps += [("damage", rng.randrange(size), pick([None, 0]))] * (rng.random() < 0.2)
    return [*(("before", *step) for step in steps), ("upgrade", rng.randrange(size), pick([None, usual]))]
