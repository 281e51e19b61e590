"""A planned handover that the newest sessions could not survive waits for a lull, and closes the cell to make one.

On a thin uplink, a newcomer has yet to open its spare links. A successor may prefill more slowly than new text
arrives. A full cell's round of turns leaves little time for the move itself. Between far stations, a drain lets the
replies run out.
"""

from math import inf

CLOSED_S, CLOSE_EVERY_S = 12.0, 60.0  # to new sessions, so that a busy cell's replies run out and it can go home
THINNING_S = 8.0  # the longest that a move waits for a full cell's round to shorten


class Lull:
    """Owns the times at which the cell is closed to new sessions for that reason."""

    def __init__(self) -> None:
        self.obstacle = ""
        self._closed_at = -inf
        self._emptying = False  # for a drain

    def look(
        self, now: float, linking: bool, outrun: bool, full: bool, too_slow: bool, draining: bool, homeward: bool
    ) -> None:
        self._emptying = draining and (self._emptying or linking or outrun or full or too_slow)
        wanted = (homeward and (linking or outrun)) or ((homeward or draining) and full and not too_slow)
        if wanted and now >= self._closed_at + CLOSE_EVERY_S:
            self._closed_at = now
        thinning = "the cell is too full to move in time" if full and now < self._closed_at + THINNING_S else ""
        self.obstacle = "new phones are still opening spare links" if linking else thinning

    def closing(self, now: float) -> bool:
        return self._emptying or now < self._closed_at + CLOSED_S
