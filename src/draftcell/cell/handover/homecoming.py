"""How long a cell's home must have kept up before the cell returns to it.

A home that fails again soon after a return has cost the riders a second failover for nothing. So the server that then
takes the cell over asks for a longer spell, and for twice that after another relapse. A home whose link flaps is never
well for so long, and stays a standby.
"""

from math import inf, sqrt

USUAL_S = 3.0
FIRST_BACKOFF_S = 10.0
LONGEST_BACKOFF_S = 20.0  # since the heir carries two cells meanwhile, and an operator may be waiting for the return
SOON_S = 60.0  # a return that lasts this long has held
CHANCE = 2.0  # standard deviations of the number of phones, by which it may rise with no crowd
SURELY_A_CROWD = 20  # phones. However they came, so many may need seconds to open their links on a thin uplink.


def next_steady_s(steady_s: float, stayed_s: float) -> float:
    """After a takeover from a home that had led for `stayed_s` since the cell returned."""
    if stayed_s >= SOON_S:
        return USUAL_S
    return min(max(2 * steady_s, FIRST_BACKOFF_S), LONGEST_BACKOFF_S)


class Crowds:
    """Owns when a crowd last came to a primary. Its cell does not go home while one is arriving.

    Riders who come and go make the number of phones wander by about its square root, and that is no crowd.
    """

    def __init__(self, now: float) -> None:
        self.came_at = now
        self._fewest = 0  # phones, since then

    def note(self, phones: int, now: float) -> None:
        if phones - self._fewest > min(1 + CHANCE * sqrt(self._fewest), SURELY_A_CROWD):
            self._fewest, self.came_at = phones, now
        else:
            self._fewest = min(self._fewest, phones)


class Homecoming:
    """Owns what one server has seen of one cell's returns, across epochs."""

    def __init__(self) -> None:
        self.steady_s = USUAL_S
        self._away = False
        self._returned_at = -inf

    def led(self, at_home: bool, now: float) -> None:
        """Call whenever the record changes, with whether its primary is the home."""
        if at_home and self._away:
            self._returned_at = now
        self._away = not at_home

    def succeeded(self, takeover: bool, now: float) -> None:
        """This server has become the primary. A handover is no relapse: it was planned, or has its own cooldown."""
        stayed_s, self._returned_at = now - self._returned_at, -inf
        self.steady_s = next_steady_s(self.steady_s, stayed_s) if takeover else USUAL_S
