"""Whether what a link last said is still its server's word.

A link that is heard again after a silence may only be giving up old messages, which waited in a socket while the device
slept. So after any silence, the phone's own included, only the answer to a later `Enquire` shows that it has caught up.
"""

from collections.abc import Callable
from math import inf

from draftcell.ports import Clock

LAPSE_S = 2.5
ENQUIRE_AGAIN_S = 1.5


class Contact:
    """Owns when one link was last heard. It keeps the date too, since a device's other clock stops while it sleeps."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._heard_at, self._heard_on = clock.time(), clock.date()
        self._behind = False
        self._first_serial = inf  # of the enquiries since the last silence
        self._enquire_at = -inf

    def heard(self, now: float) -> None:
        date = self._clock.date()
        if self._lapsed(now, date):
            self._behind, self._first_serial, self._enquire_at = True, inf, -inf
        self._heard_at, self._heard_on = now, date

    def answered(self, serial: int) -> None:
        self._behind &= serial < self._first_serial

    def current(self, enquire: Callable[[], int]) -> bool:
        """If not, call again soon. `enquire` sends an `Enquire` on this link, and gives its serial."""
        now = self._clock.time()
        if self._lapsed(now, self._clock.date()):
            return False
        if self._behind and now >= self._enquire_at:
            self._first_serial, self._enquire_at = min(self._first_serial, enquire()), now + ENQUIRE_AGAIN_S
        return not self._behind

    def _lapsed(self, now: float, date: float) -> bool:
        return now - self._heard_at > LAPSE_S or abs(date - self._heard_on) > LAPSE_S
