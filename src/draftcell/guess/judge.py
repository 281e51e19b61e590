"""How far to trust each source: a small network that turns candidates' features into chances, and learns as it goes.

A candidate's score is a weighted sum of its features, plus one hidden layer for how they bear on each other. Scores
compete in a softmax with "none of these", whose score is 0.
"""

import numpy as np

from draftcell.guess import evidence
from draftcell.guess.evidence import FEATURES, Floats
from draftcell.jit import scalar_kernel

HIDDEN = FEATURES  # so that all the weights fit in one table: a row for each feature, and then these two
DIRECT, OUTPUT = FEATURES, FEATURES + 1
RATE = 0.005

# What it believes before it has seen a token: the sum alone, fitted to a small model's trip-help replies, and rounded.
PRIOR = {
    evidence.ONE: -2.0,
    evidence.STEPPED: -0.7,
    evidence.BEST_CLAIM: 0.5,
    evidence.CONTEXT_COUNT: 0.5,
    evidence.DRAFTED: 0.5,
    evidence.CLAIM: 2.0,
    evidence.LOG_CLAIM: 2.0,
    evidence.CHANCE: 2.5,
    evidence.LOG_CHANCE: 1.0,
    evidence.MATCH: 0.7,
    evidence.MATCH_SHARE: -0.4,
    evidence.LONGEST_MATCH: -0.4,
    evidence.COPIED: -0.3,
    evidence.COPY: 1.5,
    evidence.VOTES: 1.0,
}


def first_weights() -> Floats:
    weights = np.zeros((FEATURES + 2, HIDDEN), np.float32)
    weights[:FEATURES] = np.random.default_rng(0).normal(0, 0.3, (FEATURES, HIDDEN))
    weights[DIRECT, list(PRIOR)] = list(PRIOR.values())
    return weights


@scalar_kernel
def judge(weights: Floats, rows: Floats, count: int, hidden: Floats, chances: Floats) -> None:
    units, total = hidden.shape[1], np.float32(1)  # a loop of constant length would be unrolled, and not vectorised
    for row in range(count):
        score = np.float32(0)
        for unit in range(units):
            level = np.float32(0)
            for feature in range(FEATURES):
                level += weights[feature, unit] * rows[row, feature]
            hidden[row, unit] = max(level, np.float32(0))
        for unit in range(units):
            score += weights[DIRECT, unit] * rows[row, unit] + weights[OUTPUT, unit] * hidden[row, unit]
        chances[row] = np.exp(min(score, np.float32(20)))
        total += chances[row]
    for row in range(count):
        chances[row] /= total


@scalar_kernel
def learn(weights: Floats, rows: Floats, count: int, hidden: Floats, chances: Floats, right: int) -> None:
    """One step down the gradient of the log loss, after `judge`. No row was `right` if that is `count`."""
    units = hidden.shape[1]
    for row in range(count):
        step = np.float32(RATE * ((row == right) - chances[row]))
        for unit in range(units):
            level = hidden[row, unit]
            hidden[row, unit] = step * weights[OUTPUT, unit] if level > 0 else np.float32(0)
            weights[DIRECT, unit] += step * rows[row, unit]
            weights[OUTPUT, unit] += step * level
        for feature in range(FEATURES):
            value = rows[row, feature]
            for unit in range(units if value else 0):
                weights[feature, unit] += value * hidden[row, unit]
