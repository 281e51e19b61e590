"""Whether a process of the lab is keeping up with real time."""

import gc
from collections import Counter
from itertools import accumulate

from draftcell.ports import Clock

PROBE_EVERY_S = (
    0.097  # at 10 ms, the probes were 40% of a quiet shaper's work; odd, to keep in step with no other timer
)
SLOT_S = 0.0005  # of the clocks of phones and shapers; a finer one would wake them for every message


def collect_seldom() -> None:
    """Messages make many short-lived objects and hardly any cycles, and a full collection would stall every phone."""
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)


class Lateness:
    """How late the loop runs a timer. Where this is large, the run measures the lab, not the cell."""

    def __init__(self, clock: Clock, start: float) -> None:
        self._clock = clock
        self._counts: Counter[float] = Counter()
        self._due = max(start, clock.time())
        self._timer = clock.call_at(self._due, self._probe)

    def stop(self) -> dict[str, float]:
        self._timer.cancel()
        late_ms = sorted(self._counts)
        below = list(zip(late_ms, accumulate(self._counts[value] for value in late_ms), strict=True))
        probes = self._counts.total()
        figures = {
            f"late_{name}_ms": next((value for value, count in below if count >= fraction * probes), 0.0)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        }
        mean_ms = sum(value * count for value, count in self._counts.items()) / max(probes, 1)
        return {"probes": probes, "late_mean_ms": round(mean_ms, 2), **figures}

    def _probe(self) -> None:
        # Probes keep to a fixed grid, so a long stall counts once for each that it held up.
        # They are all counted now: one for each turn of a slow loop would fall further and further behind.
        now = self._clock.time()
        while self._due <= now:
            self._counts[round((now - self._due) * 1000, 1)] += 1
            self._due += PROBE_EVERY_S
        self._timer = self._clock.call_at(self._due, self._probe)
