"""What one process knows of the date, from three sources: its own machine, the record store and the other servers.

A reading of another's date is counted on by the lesser of what this machine's two clocks have counted since. So a
delay, a pause, a freeze or a jump of the date can only make it earlier. Nothing is saved: a process that has restarted
hears from the store or from another server before it can lead a cell.
"""

from collections import deque
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock

READINGS_KEPT = 8  # of each source. The latest date among them counts, since the others were rounded or delayed more.
DRIFT = 0.001  # how fast both of a machine's clocks may gain while it hears from no other


class DateReading(NamedTuple):
    """Another machine's date was at least `theirs` when this one's steady clock and date showed the other two."""

    theirs: float
    at: float
    on: float

    def counted_on(self, now: float, date: float) -> float:
        return self.theirs + min(now - self.at, date - self.on)


class KnownDates:
    """Owns the last few readings of the store's date, and of other servers'."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._of_store: deque[DateReading] = deque(maxlen=READINGS_KEPT)
        self._of_peers: deque[DateReading] = deque(maxlen=READINGS_KEPT)
        self._heard_at = -inf

    def hear_store(self, date: float) -> None:
        if not self._of_store or self._of_store[-1].theirs != date:  # the reads of many cells share one answer
            self._hear(self._of_store, date)

    def hear_peer(self, date: float) -> None:
        self._hear(self._of_peers, date)

    def earliest(self) -> float:
        """For a birth. It is no later than the true date if any source is right, and it never rests on one alone."""
        date = min(self.for_peers(), self._counted_on(self._of_peers))
        return date - DRIFT * (self._clock.time() - self._heard_at)

    def for_peers(self) -> float:
        """It leaves out what they have said, or a date that is behind would go round for ever."""
        return min(self._clock.date(), self._counted_on(self._of_store))

    def latest(self) -> float:
        """For an erasure. It allows for this machine's date being behind, or having been put back."""
        now = self._clock.time()
        others = (reading.theirs + now - reading.at for reading in (*self._of_store, *self._of_peers))
        return max([self._clock.date(), *others])

    def _hear(self, readings: deque[DateReading], date: float) -> None:
        self._heard_at = self._clock.time()
        readings.append(DateReading(date, self._heard_at, self._clock.date()))

    def _counted_on(self, readings: deque[DateReading]) -> float:
        now, date = self._clock.time(), self._clock.date()
        return max((reading.counted_on(now, date) for reading in readings), default=inf)
