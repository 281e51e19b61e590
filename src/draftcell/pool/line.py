"""How long a newcomer would wait at one verifier. Only what is ahead of her counts, and not her own length.

Prompts wait for two things: their prefill, and room in the text that the verifier may lose. A verifier takes a
newcomer while that wait is under a second, so she has her first token before her reader wants it.
"""

from math import exp

LINE_S = 0.7  # that a newcomer may find ahead of her
MOST_LINE_S = 1.5 * LINE_S  # at which a verifier declines one. Those who offer her go by figures that are a little old.
HELD_S = 2.4  # after which one who is still waiting for room is refused, since the forecast of her wait was wrong
ENDLESS_S = 3600.0
MEMORY_S = 2.0


def room_wait_s(waiting: float, free: float, turnover: float) -> float:
    """Until the `waiting` tokens have room, if so many are `free` now, and so many more are freed each second."""
    if waiting <= free:
        return 0.0
    return min((waiting - free) / max(turnover, 1e-9), ENDLESS_S)


class FadingRate:
    """Owns how much has lately happened in a second."""

    def __init__(self) -> None:
        self._sum, self._at = 0.0, 0.0

    def add(self, amount: float, now: float) -> None:
        self._sum, self._at = self.rate(now) * MEMORY_S + amount, now

    def rate(self, now: float) -> float:
        return self._sum * exp(min(self._at - now, 0.0) / MEMORY_S) / MEMORY_S
