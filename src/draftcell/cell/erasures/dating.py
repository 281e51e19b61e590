"""An erasure that comes with no age waits a moment for one, if it would take a session here (`sessions.births`).

Each age is a call to the record store, so a server that hears of many erasures reads only those that it needs, and
passes the rest on without. Whoever does need one asks the store and the servers that it is linked to. One that cannot
read the store asks its own in turn.
"""

from collections.abc import Iterable
from typing import NamedTuple

from draftcell.cell.erasures.store import ErasureStore
from draftcell.cell.peers import Peers
from draftcell.protocol.erasures import ErasureNews
from draftcell.replication.copies import StoredCopies
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.erasures import Erasures

WAIT_S = ABSENT_S  # the sender's other messages wait too


class AwaitingAges(NamedTuple):
    undated: list[bytes]
    until: float


class Dating:
    """Owns the erasures that wait for an age, and the ages that this server has asked for."""

    def __init__(self, erasures: Erasures, copies: StoredCopies, store: ErasureStore, peers: Peers) -> None:
        self._erasures = erasures
        self._copies = copies
        self._store = store
        self._peers = peers
        self._waiting: dict[bytes, AwaitingAges] = {}  # by the erasures that came together
        self._sought: dict[bytes, float] = {}  # each with when it may be asked for again

    def take(self, packed: bytes, ages_s: dict[bytes, float]) -> None:
        """Another process has sent these erasures, and what it knows of some erasures' ages."""
        self._learn(ages_s)
        if self.waits(packed):
            return
        undated = self._copies.at_stake(self._erasures.undated(self._erasures.new(packed)))
        if undated:
            self._waiting[packed] = AwaitingAges(undated, self._peers.clock.time() + WAIT_S)
            self._seek(undated, among_peers=True)
        else:
            self._erasures.add(packed)

    def waits(self, packed: bytes) -> bool:
        return packed in self._waiting

    def answer(self, process: str, wanted: list[bytes]) -> None:
        """That process needs these erasures' ages. Those that are not known here follow once they are."""
        if ages_s := self._erasures.ages_s(b"".join(wanted), self._peers.clock.time()):
            self._peers.send_to(process, ErasureNews(0, ages_s=ages_s), one_off=True)
        self._seek(self._erasures.undated(wanted), among_peers=self._store.failing)

    def tick(self, now: float) -> None:
        for packed, waiting in list(self._waiting.items()):
            if now >= waiting.until or not self._erasures.undated(waiting.undated):
                del self._waiting[packed]
                self._erasures.add(packed)
        if self._sought:
            self._sought = {erasure: until for erasure, until in self._sought.items() if now < until}

    def _seek(self, undated: Iterable[bytes], among_peers: bool) -> None:
        fresh = [erasure for erasure in undated if erasure not in self._sought]
        if not fresh:
            return
        self._sought |= dict.fromkeys(fresh, self._peers.clock.time() + WAIT_S)
        if among_peers:
            self._tell_all(ErasureNews(0, undated=b"".join(fresh)))
        if not self._store.failing:
            self._store.read_ages(fresh, self._learn)

    def _learn(self, ages_s: dict[bytes, float]) -> None:
        now, ages_s = self._peers.clock.time(), self._store.usable(ages_s)
        self._erasures.note_ages(ages_s, now)
        found = [erasure for erasure in ages_s if self._sought.pop(erasure, None) is not None]
        if found:  # others may be waiting for them
            self._tell_all(ErasureNews(0, ages_s=self._erasures.ages_s(b"".join(found), now)))
        self.tick(now)

    def _tell_all(self, news: ErasureNews) -> None:
        for process in list(self._peers.outbound):
            self._peers.send_to(process, news, one_off=True)
