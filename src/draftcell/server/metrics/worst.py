"""Each phone's longest wait over the last few samples."""


class WorstWaits:
    """Owns, for each phone, the waits that no later one has exceeded. So the first is the longest."""

    def __init__(self, samples: int) -> None:
        self._samples = samples
        self._count = 0
        self._waits: dict[str, list[tuple[int, float]]] = {}  # with the number of their sample

    def add(self, waits_s: dict[str, float]) -> None:
        self._count += 1
        for phone, wait_s in waits_s.items():
            kept = self._waits.setdefault(phone, [])
            while kept and kept[-1][1] <= wait_s:
                kept.pop()
            kept.append((self._count, wait_s))
        for phone in [phone for phone, kept in self._waits.items() if kept[0][0] <= self._count - self._samples]:
            del self._waits[phone][0]
            if not self._waits[phone]:
                del self._waits[phone]

    def longest(self, latest_s: dict[str, float]) -> dict[str, float]:
        """Counting some that are not in a sample yet."""
        return latest_s | {phone: max(kept[0][1], latest_s.get(phone, 0.0)) for phone, kept in self._waits.items()}
