"""The spread of some durations."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct


class Times(Struct):
    """In seconds. All are 0 if there was nothing to time."""

    count: int = 0
    mean: float = 0.0
    p50: float = 0.0
    p99: float = 0.0
    max: float = 0.0

    @classmethod
    def of(cls, values: Sequence[float]) -> "Times":
        if not len(values):
            return cls()
        figures = np.mean(values), *np.percentile(values, [50, 99, 100])
        return cls(len(values), *(round(float(figure), 4) for figure in figures))

    @classmethod
    def at_least(cls, ended: Sequence[float], unfinished: Sequence[float]) -> "Times":
        """Kaplan and Meier's estimate: what was cut off counts as one of those that ran longer.

        Leaving it out would drop the slowest, and counting it as ended would add many that had only just begun.
        """
        if not unfinished:
            return cls.of(ended)
        values = np.array([*ended, *unfinished])
        order = np.argsort(values, kind="stable")
        values, running = values[order], np.cumprod(1 - (order < len(ended)) / np.arange(len(order), 0, -1))
        running[-1] = 0  # nothing is known beyond the longest
        weights = -np.diff(running, prepend=1)
        figures = values @ weights, *np.percentile(values, [50, 99, 100], weights=weights, method="inverted_cdf")
        return cls(len(values), *(round(float(figure), 4) for figure in figures))
