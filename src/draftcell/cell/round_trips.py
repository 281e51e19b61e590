"""The round trip to each other server, as measured by the echoes on its link."""

from collections import defaultdict, deque

KEPT_SAMPLES = 8
STEADY_SAMPLES = 3


class RoundTrips:
    """Owns the latest samples. The least counts, so a pause, a handshake or a large message stretches no timer."""

    def __init__(self) -> None:
        self._samples: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=KEPT_SAMPLES))
        self._least_s: dict[str, float] = {}

    def add(self, name: str, seconds: float) -> None:
        self._samples[name].append(seconds)
        self._least_s[name] = min(self._samples[name])

    def seconds(self, name: str) -> float:
        """0 until the server has answered."""
        return self._least_s.get(name, 0.0)

    def steady(self) -> dict[str, float]:
        """Those measured often enough to tell an operator."""
        return {name: self._least_s[name] for name, samples in self._samples.items() if len(samples) >= STEADY_SAMPLES}
