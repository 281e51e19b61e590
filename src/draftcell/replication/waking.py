"""A primary that wakes from a long pause may be about to lose its cell, to an election or to a further stall.

A phone that is shown a token is owed the next within 2 s, and a successor with a cold cache or a long round of turns
could not give it. So the primary first waits a moment to learn whether the cell is still its own.
No token's safety rests on this.
"""

from math import inf

SHORTEST_PAUSE_S = 0.65  # after which a standby may have begun an election
LONGEST_PAUSE_S = 5.0  # a longer one is a jump of the clock, or any election is long over
DOUBT_S = 0.4  # for a claim that is under way to land, and for its winner to call
MOST_DOUBT_S = 2.0  # through a run of stalls, after which no standby is going to take over


class Waking:
    """Owns the time until which a primary holds its acks after a pause."""

    def __init__(self, now: float) -> None:
        self.wary = False  # a successor would be slow to give every session a turn
        self._ran_at = now
        self._first_at = self._last_at = self._until = -inf

    def in_doubt(self, now: float) -> bool:
        """Call it at every tick too, so that any long gap between calls is a pause."""
        paused_s, self._ran_at = now - self._ran_at, now
        if self.wary and SHORTEST_PAUSE_S < paused_s < LONGEST_PAUSE_S:
            if now > self._last_at + MOST_DOUBT_S:
                self._first_at = now
            self._last_at = now
            if now < self._first_at + MOST_DOUBT_S:
                self._until = now + DOUBT_S
        return now < self._until
