"""New links wait for the process behind the riders that it has.

A rush costs more CPU than the turns do, even if all of it is refused. So the hellos of phones with no seat are taken in
spells, each as long as the other work took since the last. An idle process takes one straight after another.
"""

from collections.abc import Callable
from functools import partial

from draftcell.ports import Clock
from draftcell.replication.timing import TICK_S

SHORTEST_SPELL_S, LONGEST_SPELL_S = TICK_S / 4, 2 * TICK_S


class Lobby:
    def __init__(self, clock: Clock) -> None:
        self.waiting: dict[object, Callable[[], object]] = {}  # by link: what lets it in
        self._clock = clock
        self._left_s = SHORTEST_SPELL_S

    def enter(self, link: object, let_in: Callable[[], object]) -> None:
        if self._left_s <= 0:
            self.waiting[link] = let_in
            return
        began = self._clock.time()
        let_in()
        now = self._clock.time()
        self._left_s -= now - began
        if self._left_s <= 0:
            self._clock.call_at(now, partial(self._next_spell, now))

    def _next_spell(self, ended_at: float) -> None:
        self._left_s = min(max(self._clock.time() - ended_at, SHORTEST_SPELL_S), LONGEST_SPELL_S)
        while self.waiting and self._left_s > 0:
            self.enter(link := next(iter(self.waiting)), self.waiting.pop(link))
