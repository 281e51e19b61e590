"""Room for long texts. A text cannot be divided, so if its verifier is lost, one other must have room for all of it.

A sum over the heirs will do for the short ones, since each cache keeps back more than any of those needs.
One loss takes all of a server's cells, so each counts only on the room that the others have not claimed for that loss.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.pool.snapshot import HOME, Snapshot


class HostedText(NamedTuple):
    tokens: int
    to_come: int  # at most
    host: int = HOME

    @property
    def most(self) -> int:
        return self.tokens + self.to_come


def peak(lengths: Ints, to_come: Ints) -> int:
    """Replies that grow at one rate take the most room just before one of them ends."""
    order = np.argsort(-to_come)
    return int((lengths[order].cumsum() + to_come[order] * np.arange(1, len(order) + 1)).max(initial=0))


@dataclass(frozen=True)
class PoolRoom:
    """Arrays go by a snapshot's rows."""

    rooms: Floats
    heirs: Flags  # that would take the primary's texts
    checkers: Flags  # that would take a helper's
    short: float  # the most that a text may come to, and not be among these
    spoken_for: dict[int, Floats]  # by the row that is lost
    own: int  # the peak of this cell's texts at home
    texts: tuple[HostedText, ...] = ()

    @property
    def fits(self) -> bool:
        return not any(self._lost(host)[1] for host in self._hosts())

    def adding(self, text: HostedText) -> "PoolRoom":
        rooms = self.rooms - text.most * (np.arange(len(self.rooms)) == text.host)
        own = self.own + text.most * (text.host == HOME)
        return replace(self, rooms=rooms, own=own, texts=self.texts + (text,) * (text.most > self.short))

    def moving(self, text: HostedText, row: int) -> "PoolRoom":
        texts = list(self.texts)
        if text in texts:
            texts.remove(text)
        rooms = self.rooms + text.most * (np.arange(len(self.rooms)) == text.host)
        return replace(self, rooms=rooms, texts=tuple(texts)).adding(text._replace(host=row))

    def brought(self, tokens: int, before: Floats) -> dict[int, Floats]:
        """What each must keep for the loss of a helper, and of the primary, whose texts come to so many `tokens`.

        A text that fits nowhere is claimed where most was claimed `before`, or each heir in turn would fill up.
        """
        brought = {}
        for host in self._hosts() | {HOME}:
            taken, stranded = self._lost(host)
            taken[np.where(self._takers(host), before, -1).argmax()] += stranded
            if host == HOME:
                left = (self._rooms(host) - taken).clip(1) * self.heirs
                taken += max(tokens - taken.sum(), 0) * left / max(left.sum(), 1)
            brought[host] = taken
        return brought

    def claims(self, tokens: int, before: Floats) -> Floats:
        """The most of that, for any one loss."""
        claims: Floats = np.ceil(np.max(list(self.brought(tokens, before).values()), axis=0))
        return claims

    def places(self) -> set[tuple[int, int]]:
        """Each verifier that has long texts, with each that would take some of them."""
        return {(host, row) for host in self._hosts() for row in np.flatnonzero(self._lost(host)[0]).tolist()}

    def _rooms(self, host: int) -> Floats:
        return self.rooms - self.spoken_for.get(host, 0.0)

    def _hosts(self) -> set[int]:
        return {text.host for text in self.texts}

    def _takers(self, host: int) -> Flags:
        return self.heirs if host == HOME else self.checkers & (np.arange(len(self.rooms)) != host)

    def _lost(self, host: int) -> tuple[Floats, int]:
        """The tokens that each would take, longest text first, and those that none could."""
        takers, taken, stranded = self._takers(host), np.zeros(len(self.rooms)), 0
        given: dict[int, list[HostedText]] = {}
        rooms = self._rooms(host)
        lost = (text for text in self.texts if text.host == host and takers.any())
        for text in sorted(lost, key=lambda text: -text.most):
            row = int(np.where(takers, rooms - taken, -np.inf).argmax())
            lengths, to_come, _ = np.array(texts := [*given.get(row, ()), text]).T
            if (tokens := peak(lengths, to_come)) <= rooms[row]:
                given[row], taken[row] = texts, tokens
            else:
                stranded += text.most
        return taken, stranded


def room_of(pool: Snapshot, heirs: Flags) -> PoolRoom:
    caches = pool.room + [stock.peak for stock in pool.stocks]
    short = pool.kept * min(caches[heirs].max() / max(caches[HOME], 1), 1) if heirs.any() else pool.kept
    long, home = (pool.whole + pool.to_come > short) & (pool.host >= HOME) & pool.caches, pool.host == HOME
    texts = tuple(map(HostedText, pool.whole[long].tolist(), pool.to_come[long].tolist(), pool.host[long].tolist()))
    names, hosts = [pool.me, *pool.names], {HOME, *(text.host for text in texts)}
    others = {row: np.array([stock.spoken_for.get(names[row], 0) for stock in pool.stocks], float) for row in hosts}
    by_keys = int(np.count_nonzero(home) * pool.least_room)
    own = min(max(peak(pool.whole[home], pool.to_come[home]), by_keys), pool.stocks[HOME].peak)
    checkers = pool.staying
    if pool.staying[HOME] and pool.barred[HOME].any():  # even without lending, such a text would go to a standby
        checkers = checkers | (pool.standbys & ~pool.leaving)
    return PoolRoom(pool.room - pool.prefixes, heirs, checkers, float(short), others, own, texts)
