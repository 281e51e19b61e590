"""When a drafter rests. It takes a core and a battery, which a reply that comes as fast without it is not worth.

Drafts pay if they win a token in every few turns. Those that do not are usually too slow for a quiet cell, whose
turns overtake them. So a rest ends early if the turns slow down.
"""

from math import inf

TURNS_A_TOKEN = 8  # of drafting, that a won token pays for; a trial after a rest gets as many
MOST_CREDIT = 4 * TURNS_A_TOKEN  # so that a run of bad luck causes no rest
REST_S = 10.0
SLOWER = 2  # times as long as when the rest began
TURN_WEIGHT = 0.25


class Rest:
    """Owns a drafter's credit, in turns. It outlives sessions."""

    def __init__(self) -> None:
        self.until = -inf
        self._credit = MOST_CREDIT
        self._turn_s = self._waking_turn_s = 0.0

    def overdue(self, now: float, waited_s: float) -> bool:
        """A turn that is slow to come ends the rest too, since the cell may be waiting for the draft."""
        if slow := waited_s > self._waking_turn_s:
            self.until = min(self.until, now)
        return slow

    def turned(self, now: float, turn_s: float, won: int) -> None:
        """A turn for which a draft was wanted has ended, and `won` of its tokens were drafted."""
        self._turn_s += TURN_WEIGHT * (turn_s - self._turn_s)
        if now >= self.until:
            self._credit = min(self._credit + TURNS_A_TOKEN * won - 1, MOST_CREDIT)
            if self._credit <= 0:
                self.until, self._credit, self._waking_turn_s = now + REST_S, TURNS_A_TOKEN, SLOWER * self._turn_s
        elif self._turn_s > self._waking_turn_s:
            self.until = now
