"""Turns that a server has no time for, when verifiers have no cache and so any of them can check any session.

A server that has inherited a cell may hold more sessions than it can give turns to. The pool then takes as many as
evens out the time between turns. No session is bound to a helper: each is sent the longest waits, at a steady rate.

A train can overfill a cell too. Without lending the pool is then the verifiers that its riders have left, and each is
sent only its own.
"""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.lending.survey import Surroundings
from draftcell.pool.forecast import ROUND_S
from draftcell.protocol.limits import MAX_SEATS


def spill(sessions: Floats, turns_s: Floats) -> tuple[Floats, float]:
    """How many of the first verifier's sessions each of the others should take, and the round that results.

    It depends only on the sessions that each server leads, so all reach one answer and none reacts to another's.
    """
    round_s = max(float(sessions.sum() / turns_s.sum()), ROUND_S)
    room = np.maximum(round_s * turns_s - sessions, 0)[1:]
    return room * max(sessions[0] - round_s * turns_s[0], 0) / max(room.sum(), 1e-9), round_s


class Overflow:
    """Owns the turns that each helper is owed."""

    def __init__(self, helpers: Helpers) -> None:
        self._helpers = helpers
        self._round_s = ROUND_S
        self._sessions: dict[Helper, float] = {}
        self._owed: dict[Helper, float] = {}
        self.seats: dict[Helper, Flags] = {}  # for each helper that may check only these

    def review(self, around: Surroundings, origins: dict[int, str], now: float) -> int:
        """Returns how many of the cell's sessions are now counted as checked elsewhere. `origins` goes by seat."""
        own, lenders, running = around.own, around.lenders, around.running
        overfull = running and own.sessions > ROUND_S * own.speed.turns_s
        asked = (lenders or around.standbys) if self._helpers.passed_on else lenders if overfull else []
        self._helpers.follow([*asked, *origins.values()], now)
        able = (
            helper for helper in self._helpers.up() if not helper.stock.leaving and helper.engine == own.engine.identity
        )
        pool = [helper for helper in able if lenders or helper.name in origins.values()]
        loads = np.array([(stock.sessions, stock.speed.turns_s) for stock in (own, *(each.stock for each in pool))])
        taken, self._round_s = spill(loads[:, 0], loads[:, 1])
        taken *= running / max(own.sessions, 1)
        self.seats = {}
        for row, helper in enumerate([] if lenders else pool):
            seats = self.seats[helper] = np.zeros(MAX_SEATS, dtype=bool)
            seats[[seat for seat, name in origins.items() if name == helper.name]] = True
            helper.sessions = taken[row] = min(int(taken[row]), int(seats.sum()))
        self._sessions = {helper: count for helper, count in zip(pool, taken.tolist(), strict=True) if count >= 1}
        self._owed = {helper: self._owed.get(helper, 0.0) for helper in self._sessions}
        return int(sum(self._sessions.values()))

    def due(self, elapsed_s: float, most: int) -> list[tuple[Helper, int]]:
        """The loans to make now. Turns gather until they fill half of one, so as to share their messages."""
        loans = []
        for helper, sessions in self._sessions.items():
            owed = self._owed[helper] + sessions * elapsed_s / self._round_s
            if helper.up and (turns := min(int(owed), most)) >= min(most / 2, int(sessions)):
                loans.append((helper, turns))
                owed -= turns
            self._owed[helper] = min(owed, most)
        return loans
