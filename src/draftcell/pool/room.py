"""Room for long texts. A text cannot be divided, so if its verifier is lost, one other must have room for all of it.

A sum over the heirs will do for the short ones, since each cache keeps back more than any of those needs.
"""

from dataclasses import dataclass, replace

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.pool.snapshot import HOME, Snapshot


@dataclass(frozen=True)
class Room:
    """Arrays go by a snapshot's rows."""

    rooms: Floats
    heirs: Flags  # that would take the primary's texts
    checkers: Flags  # that would take a helper's
    texts: tuple[tuple[int, int], ...] = ()  # the tokens that each may come to, and the row of its host

    @property
    def fits(self) -> bool:
        return not any(self._lost(host)[1] for host in self._hosts())

    def adding(self, tokens: int, host: int, long: bool) -> "Room":
        rooms = self.rooms - tokens * (np.arange(len(self.rooms)) == host)
        return replace(self, rooms=rooms, texts=self.texts + ((tokens, host),) * long)

    def claims(self, tokens: int, before: Floats) -> Floats:
        """What each must keep for the loss of a helper, or of the primary, whose texts come to so many `tokens`.

        A text that fits nowhere is claimed where most was claimed `before`, or each heir in turn would fill up.
        """
        claims = np.zeros(len(self.rooms))
        for host in self._hosts() | {HOME}:
            taken, stranded = self._lost(host)
            taken[np.where(self._takers(host), before, -1).argmax()] += stranded
            if host == HOME:
                left = (self.rooms - taken).clip(1) * self.heirs
                taken += max(tokens - taken.sum(), 0) * left / max(left.sum(), 1)
            claims = np.maximum(claims, taken)
        return claims

    def _hosts(self) -> set[int]:
        return {host for _, host in self.texts}

    def _takers(self, host: int) -> Flags:
        return self.heirs if host == HOME else self.checkers & (np.arange(len(self.rooms)) != host)

    def _lost(self, host: int) -> tuple[Floats, int]:
        """The tokens that each would take, longest text first, and those that none could."""
        takers, taken, stranded = self._takers(host), np.zeros(len(self.rooms)), 0
        for tokens in sorted((tokens for tokens, row in self.texts if row == host and takers.any()), reverse=True):
            left = np.where(takers, self.rooms - taken, 0)
            if tokens <= left.max():
                taken[left.argmax()] += tokens
            else:
                stranded += tokens
        return taken, stranded


def room_of(pool: Snapshot, heirs: Flags) -> Room:
    tokens = pool.whole + pool.to_come
    long = (tokens > pool.kept) & (pool.host >= HOME) & pool.caches
    texts = tuple(zip(tokens[long].tolist(), pool.host[long].tolist(), strict=True))
    return Room(pool.room - pool.prefixes, heirs, pool.staying, texts)
