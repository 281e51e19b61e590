"""What one process knows of the date, from three sources: its own machine, the record store and the other servers.

A reading of another's date is counted on by the lesser of what this machine's two clocks have counted since. So a
delay, a pause, a freeze or a jump of the date can only make it earlier. Nothing is saved: a process that has restarted
hears from the store or from another server before it can lead a cell.

Each reading of the store also shows whether the births that were given until then have been ahead of it.
"""

from collections import deque
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock

READINGS_KEPT = 8  # of the store. The latest date among them counts, since the others were rounded or delayed more.
PEER_READINGS_KEPT = 3  # likewise, of each server
PEERS_KEPT = 8  # those that were heard last
DRIFT = 0.001  # how fast both of a machine's clocks may gain while it hears from no other
SLACK_S = 2.0  # the store rounds its date down by up to a second, and right dates differ a little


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


class Lead(NamedTuple):
    """Births up to that date may be too late by that much."""

    until: float = -inf
    by_s: float = 0.0


def lead_after(before: Lead, given: float, store: float, took_s: float) -> Lead:
    """Births had reached `given` when the store answered with its date, in a call that took that long."""
    if given <= store + took_s + SLACK_S:
        return before
    if before.until < store:  # the earlier error is over
        return Lead(given, given - store)
    return Lead(max(given, before.until), max(given - store, before.by_s))


class KnownDates:
    """Owns the last few readings of the store's date, and of other servers'."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._of_store: deque[DateReading] = deque(maxlen=READINGS_KEPT)
        self._of_peers: dict[str, deque[DateReading]] = {}  # by server, the last heard at the end
        self._lead = Lead()
        self._asked_at, self._answered = -inf, inf  # the store's last reading
        # Until the store is first heard: the last result of `_follow_furthest`, and that at the last step back.
        self._last = self._put_back = self._reading(-inf)

    def hear_store(self, date: float, took_s: float = 0.0) -> None:
        given = self.earliest() if self._of_store else self._follow_furthest()
        self._lead = lead_after(self._lead, given, date, took_s)
        self._asked_at, self._answered = self._clock.time() - took_s, date
        if not self._of_store or self._of_store[-1].theirs != date:  # the reads of many cells share one answer
            self._of_store.append(self._reading(date))

    def hear_peer(self, name: str, date: float) -> None:
        readings = self._of_peers[name] = self._of_peers.pop(name, deque(maxlen=PEER_READINGS_KEPT))
        readings.append(self._reading(date))
        if len(self._of_peers) > PEERS_KEPT:
            del self._of_peers[next(iter(self._of_peers))]
        if not self._of_store:
            self._follow_furthest()

    def store_heard_since(self, at: float) -> bool:
        """In a call that began after that moment of the steady clock."""
        return self._asked_at > at

    def corrected(self, born: float, known_at: float) -> float:
        """The earliest that a birth may really have been, if its session was here by that moment."""
        if born <= self._lead.until:
            return born - self._lead.by_s
        if self.store_heard_since(known_at) and born > self._answered + SLACK_S:
            return -inf  # it is still to come, so an earlier process had a wrong date
        return born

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

    def out_of_step(self) -> bool:
        """Other servers have given their dates, and none bears this machine's out."""
        gaps_s = [abs(self._clock.date() - self._latest_of([readings])) for readings in self._of_peers.values()]
        return min(gaps_s, default=0.0) > SLACK_S

    def _follow_furthest(self) -> float:
        """The date that births would have now, had this machine's never been put back.

        Dates that were ahead may be put right before the store is heard, as when a backhaul brings NTP back.
        """
        now, date = self._clock.time(), self._clock.date()
        if date < self._last.on:
            self._put_back = self._reading(self._last.theirs + now - self._last.at)
        self._last = self._reading(max(self.earliest(), self._put_back.counted_on(now, date)))
        return self._last.theirs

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
