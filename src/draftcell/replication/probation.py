"""How long something that has faltered is distrusted. Once relieved of its work, it would always look well again."""

from math import inf

GROWTH = 4
MEMORY_S = 60.0


class Probation:
    """Owns a term that grows with each relapse."""

    def __init__(self, first_s: float = 1.25, longest_s: float = 20.0) -> None:
        self.until = -inf
        self._first_s = self._term_s = first_s
        self._longest_s = longest_s

    def faltered(self, now: float) -> None:
        if now > self.until + MEMORY_S:
            self._term_s = self._first_s
        elif now > self.until:
            self._term_s = min(GROWTH * self._term_s, self._longest_s)
        self.until = now + self._term_s
