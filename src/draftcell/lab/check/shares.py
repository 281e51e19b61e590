"""The uplink half of fair: shares fit the capacity, and every admitted phone holds the floor."""

from collections import defaultdict
from math import fsum, inf

from draftcell.lab.check.events import Shares
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.check.waits import IN_FLIGHT_S, RESUME_WITHIN_S, Waits

FLOOR = 0.001  # as promised, whatever the server takes it to be
ROUNDING = 1e-9
# A phone speaks at least every 3 s and keeps its seat for 10 s, so being cut off for longer than this may cost it.
SEAT_AT_RISK_S = 7.0


class ShareTables:
    """A phone and its shaper learn of a change at different moments, so a gap as short as a message's flight passes."""

    def __init__(self, verdicts: Verdicts, waits: Waits, clock_slack_s: float) -> None:
        self._verdicts = verdicts
        self._waits = waits
        self._grace_s = IN_FLIGHT_S + clock_slack_s
        self._tables: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._epochs: dict[int, int] = {}
        self._admitted: dict[str, int] = {}  # phone to cell
        self._moved: set[str] = set()  # during their current reply
        self._short_since_s: dict[str, float] = {}
        self._owed_from_s: dict[str, float] = {}  # for riders who moved in on a share from an earlier visit
        self._full_until_s: dict[int, float] = {}  # by cell, when every share was last held

    def apply(self, shares: Shares) -> None:
        cell, t = shares.cell, shares.t
        if shares.epoch < self._epochs.get(cell, 0):
            self._verdicts.broken("fair", t, f"cell {cell} took shares of epoch {shares.epoch} after a later one")
        self._epochs[cell] = max(shares.epoch, self._epochs.get(cell, 0))
        self._note_if_full(cell, t)
        table = self._tables[cell]
        table.update(shares.set)
        for phone, share in shares.set.items():
            if share < FLOOR - ROUNDING:
                if share < 0:
                    self._verdicts.broken("fair", t, f"phone {phone} was given the share {share}")
                if share <= 0:
                    del table[phone]
                if self._admitted.get(phone) == cell:
                    self._short_since_s.setdefault(phone, max(t, self._owed_from_s.pop(phone, t)))
            elif phone in self._short_since_s and self._admitted[phone] == cell:
                self._end_shortage(phone, t)
        if (total := fsum(table.values())) > 1 + ROUNDING:
            self._verdicts.broken("fair", t, f"the shares of cell {cell} added up to {total:.6f} of its uplink")

    def restart(self, cell: int, t: float) -> None:
        """A restarted shaper knows nothing, and must be told in time for the phones to resume."""
        self._tables[cell].clear()
        self._epochs.pop(cell, None)
        self._short_since_s.update((phone, t + RESUME_WITHIN_S) for phone, at in self._admitted.items() if at == cell)

    def admit(self, phone: int, cell: int, t: float, moved: bool = False) -> None:
        name = str(phone)
        (self._moved.add if moved else self._moved.discard)(name)
        self._admitted[name] = cell
        if self._tables[cell].get(name, 0) < FLOOR - ROUNDING:
            self._short_since_s.setdefault(name, t)
        elif moved:
            self._owed_from_s[name] = t

    def served(self, phone: int) -> None:
        """A rider who has moved is owed its share from when the new cell serves it."""
        if self._owed_from_s:
            self._owed_from_s.pop(str(phone), None)

    def release(self, phone: int, t: float) -> None:
        name = str(phone)
        if name in self._short_since_s:
            self._note_if_full(self._admitted[name], t)
            self._end_shortage(name, t)
        self._admitted.pop(name, None)
        self._owed_from_s.pop(name, None)

    def _note_if_full(self, cell: int, t: float) -> None:
        if len(self._tables[cell]) * FLOOR >= 1 - ROUNDING:
            self._full_until_s[cell] = t

    def _end_shortage(self, phone: str, t: float) -> None:
        since_s, cell = self._short_since_s.pop(phone), self._admitted[phone]
        # A rider who moves into a cell whose every share is held must wait for one, but not for tokens.
        none_left_s = self._full_until_s.get(cell, -inf) if phone in self._moved else -inf
        too_long = t - max(since_s, self._waits.from_s, none_left_s) > self._grace_s
        if too_long and self._waits.cut_off_s(cell, since_s, t) <= SEAT_AT_RISK_S:
            what = f"admitted phone {phone} in cell {cell} had under 0.1% of the uplink for {t - since_s:.3f} s"
            self._verdicts.broken("fair", since_s, what)
