"""Room for long texts. A text cannot be divided, so if its verifier is lost, one other must have room for all of it.

A sum over the heirs will do for the short ones, since each cache keeps back more than any of those needs.
"""

from dataclasses import dataclass, replace
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.pool.snapshot import HOME, Snapshot


class Text(NamedTuple):
    tokens: int
    to_come: int  # at most
    host: int = HOME

    @property
    def most(self) -> int:
        return self.tokens + self.to_come


def peak(texts: list[Text]) -> int:
    """Replies that grow at one rate take the most room just before one of them ends."""
    texts = sorted(texts, key=lambda text: -text.to_come)
    held = zip(accumulate(text.tokens for text in texts), texts, strict=True)
    return max(tokens + count * text.to_come for count, (tokens, text) in enumerate(held, start=1))


@dataclass(frozen=True)
class Room:
    """Arrays go by a snapshot's rows."""

    rooms: Floats
    heirs: Flags  # that would take the primary's texts
    checkers: Flags  # that would take a helper's
    short: float  # the most that a text may come to, and not be among these
    texts: tuple[Text, ...] = ()

    @property
    def fits(self) -> bool:
        return not any(self._lost(host)[1] for host in self._hosts())

    def adding(self, text: Text) -> "Room":
        rooms = self.rooms - text.most * (np.arange(len(self.rooms)) == text.host)
        return replace(self, rooms=rooms, texts=self.texts + (text,) * (text.most > self.short))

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
        return {text.host for text in self.texts}

    def _takers(self, host: int) -> Flags:
        return self.heirs if host == HOME else self.checkers & (np.arange(len(self.rooms)) != host)

    def _lost(self, host: int) -> tuple[Floats, int]:
        """The tokens that each would take, longest text first, and those that none could."""
        takers, taken, stranded = self._takers(host), np.zeros(len(self.rooms)), 0
        given: dict[int, list[Text]] = {}
        lost = (text for text in self.texts if text.host == host and takers.any())
        for text in sorted(lost, key=lambda text: -text.most):
            row = int(np.where(takers, self.rooms - taken, -np.inf).argmax())
            if (tokens := peak(texts := [*given.get(row, ()), text])) <= self.rooms[row]:
                given[row], taken[row] = texts, tokens
            else:
                stranded += text.most
        return taken, stranded


def room_of(pool: Snapshot, heirs: Flags) -> Room:
    long = (pool.whole + pool.to_come > pool.kept) & (pool.host >= HOME) & pool.caches
    texts = tuple(map(Text, pool.whole[long].tolist(), pool.to_come[long].tolist(), pool.host[long].tolist()))
    return Room(pool.room - pool.prefixes, heirs, pool.staying, pool.kept, texts)
