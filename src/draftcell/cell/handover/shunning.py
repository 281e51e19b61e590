"""A primary that most phones reach only through relays makes a planned handover to the standby that they use most.

Relays keep every promise, so there is no hurry. Each such handover doubles the wait before the next, in case the phones
are lying.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from math import inf

FIRST_PATIENCE_S = 0.5
MOST_DOUBLINGS = 10


class Shunning:
    """Owns how long most of the replies have been relayed."""

    def __init__(self, sessions: Callable[[], int]) -> None:
        self.phones = 0  # whose replies are relayed
        self.relays: list[str] = []  # busiest first, once the cell should move to one
        self._sessions = sessions
        self._since = inf

    def look(self, now: float, relayed: Mapping[str, str], times_before: int) -> None:
        self.phones = len(relayed)
        self._since = min(self._since, now) if 2 * self.phones > self._sessions() else inf
        due = now >= self._since + FIRST_PATIENCE_S * 2 ** min(times_before, MOST_DOUBLINGS)
        self.relays = [name for name, _ in Counter(relayed.values()).most_common()] if due else []
