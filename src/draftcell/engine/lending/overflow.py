"""Turns that a server has no time for, when verifiers have no cache and so any of them can check any session.

A server that has inherited a cell may hold more sessions than it can give turns to. The pool then takes as many as
evens out the time between turns. No session is bound to a helper: each is sent the longest waits, at a steady rate.
"""

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S, TURNS_PART
from draftcell.control.estimates.crowd import Floats
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.protocol.peer import Stock

ROUND_S = TURNS_PART * LONGEST_WAIT_S  # for one turn each, which is the longest that admission allows in calm


def spill(sessions: Floats, turns_s: Floats) -> tuple[Floats, float]:
    """How many of the first verifier's sessions each of the others should take, and the round that results."""
    order = 1 + (sessions / turns_s)[1:].argsort()
    rounds_s = (sessions[0] + sessions[order].cumsum()) / (turns_s[0] + turns_s[order].cumsum())
    round_s = max(float(rounds_s.min(initial=sessions[0] / turns_s[0])), ROUND_S)
    room = np.maximum(round_s * turns_s - sessions, 0)[1:]
    return room * max(sessions[0] - round_s * turns_s[0], 0) / max(room.sum(), 1e-9), round_s


class Overflow:
    """Owns the turns that each helper is owed."""

    def __init__(self, helpers: Helpers) -> None:
        self._helpers = helpers
        self._round_s = ROUND_S
        self._owed: dict[Helper, float] = {}

    def review(self, own: Stock, lenders: list[str], running: int, now: float) -> int:
        """Returns how many of the cell's sessions are now counted as checked elsewhere."""
        sessions = own.sessions + sum(helper.sessions for helper in self._owed)
        over = running and sessions > ROUND_S * own.turns_s
        self._helpers.follow(lenders if over or self._owed else [], now)
        pool = [helper for helper in self._helpers.up() if helper.stock.hashes and not helper.stock.leaving]
        loads = np.array([(sessions, own.turns_s), *((h.stock.sessions, h.stock.turns_s) for h in pool)], dtype=float)
        taken, self._round_s = spill(loads[:, 0], loads[:, 1])
        counts = dict(zip(pool, np.ceil(taken * min(running / max(taken.sum(), 1), 1)).tolist(), strict=True))
        for helper in self._helpers.all.values():
            helper.sessions = int(counts.get(helper, 0))
        self._owed = {helper: self._owed.get(helper, 0.0) for helper in pool if helper.sessions}
        return min(sum(helper.sessions for helper in self._owed), running)

    def due(self, elapsed_s: float, most: int) -> list[tuple[Helper, int]]:
        """The loans to make now. Turns gather until they fill half of one, so as to share their messages."""
        loans = []
        for helper, owed in self._owed.items():
            owed += helper.sessions * elapsed_s / self._round_s
            if helper.up and (turns := min(int(owed), most)) >= min(most / 2, helper.sessions):
                loans.append((helper, turns))
                owed -= turns
            self._owed[helper] = min(owed, most)
        return loans
