"""What one process knows of the date, from three sources: its own machine, the record store and the other servers.

A reading of another's date is counted on by the lesser of what this machine's two clocks have counted since. So a
delay, a pause, a freeze or a jump of the date can only make it earlier. Nothing is saved: a process that has restarted
hears from the store or from another server before it can lead a cell.
"""

from collections import deque
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock

READINGS_KEPT = 8  # of the store. The latest date among them counts, since the others were rounded or delayed more.
PEER_READINGS_KEPT = 3  # likewise, of each server
PEERS_KEPT = 8  # those that were heard last
DRIFT = 0.001  # how fast both of a machine's clocks may gain while it hears from no other


def agreed_date(servers: list[float]) -> float:
    """Two of these servers' dates have reached it. So it is not ahead if one is, and of three, not behind if one is.

    The store has no vote, since it may run on any server's machine.
    """
    return sorted(servers)[-2]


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
        self._of_peers: dict[str, deque[DateReading]] = {}  # by server, the last heard at the end

    def hear_store(self, date: float) -> None:
        if not self._of_store or self._of_store[-1].theirs != date:  # the reads of many cells share one answer
            self._of_store.append(self._reading(date))

    def hear_peer(self, name: str, date: float) -> None:
        readings = self._of_peers[name] = self._of_peers.pop(name, deque(maxlen=PEER_READINGS_KEPT))
        readings.append(self._reading(date))
        if len(self._of_peers) > PEERS_KEPT:
            del self._of_peers[next(iter(self._of_peers))]

    def earliest(self) -> float:
        """For a birth. It is never after the store's date, and never rests on one machine's alone."""
        own, store = self._clock.date(), self._store_date(drift=0.0)
        if self._of_peers:
            peers = [self._counted_on(readings, DRIFT) for readings in self._of_peers.values()]
            return min(agreed_date([own, *peers]), store)
        return min(own, self._store_date(DRIFT)) if self._of_store else -inf

    def for_peers(self) -> float:
        """It leaves out what they have said, or a wrong date would get a second vote."""
        return min(self._clock.date(), self._store_date(drift=0.0))

    def latest(self) -> float:
        """For an erasure: this machine's date or the store's. The first may have been put back since a reading."""
        return max(self._clock.date(), self._latest_of([self._of_store]))

    def latest_of_peers(self) -> float:
        return self._latest_of(list(self._of_peers.values()))

    def _reading(self, date: float) -> DateReading:
        return DateReading(date, self._clock.time(), self._clock.date())

    def _store_date(self, drift: float) -> float:
        return self._counted_on(self._of_store, drift) if self._of_store else inf

    def _counted_on(self, readings: deque[DateReading], drift: float) -> float:
        now, date = self._clock.time(), self._clock.date()
        return max(reading.counted_on(now, date) - drift * (now - reading.at) for reading in readings)

    def _latest_of(self, sources: list[deque[DateReading]]) -> float:
        now = self._clock.time()
        return max((reading.theirs + now - reading.at for readings in sources for reading in readings), default=0.0)
