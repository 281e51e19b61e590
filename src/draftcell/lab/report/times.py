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
