"""A planned handover that the newest sessions could not survive waits for a lull, and closes the cell to make one.

On a thin uplink, a newcomer has yet to open its spare links. A successor may prefill more slowly than new text
arrives. Between far stations, a drain lets the replies run out.
"""

from math import inf

CLOSED_S, CLOSE_EVERY_S = 12.0, 60.0  # to new sessions, so that a busy cell's replies run out and it can go home


class Lull:
    """Owns the times at which the cell is closed to new sessions for that reason."""

    def __init__(self) -> None:
        self.obstacle = ""
        self._closed_at = -inf
        self._emptying = False  # for a drain

    def look(self, now: float, linking: bool, outrun: bool, too_slow: bool, draining: bool, homeward: bool) -> None:
        self.obstacle = "new phones are still opening spare links" if linking else ""
        self._emptying = draining and (self._emptying or linking or outrun or too_slow)
        if homeward and (linking or outrun) and now >= self._closed_at + CLOSE_EVERY_S:
            self._closed_at = now

    def closing(self, now: float) -> bool:
        return self._emptying or now < self._closed_at + CLOSED_S
