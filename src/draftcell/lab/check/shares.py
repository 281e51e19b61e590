"""The uplink half of fair: shares fit the capacity, and every admitted phone holds the floor."""

from collections import defaultdict
from math import fsum, inf

from draftcell.lab.check.events import RepairEvent, SharesEvent
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.check.waits import CUTS_PHONES, IN_FLIGHT_S, RESUME_WITHIN_S, Waits

FLOOR = 0.001  # as promised, whatever the server takes it to be
ROUNDING = 1e-9
# A phone speaks at least every 3 s and keeps its seat for 10 s, so being cut off for longer than this may cost it.
SEAT_AT_RISK_S = 7.0


class ShareTables:
    """A phone and its shaper learn of a change at different moments, so a gap as short as a message's flight passes.

    A reply may begin with one and end in one. All that lie between get no more than that together.
    """

    def __init__(self, verdicts: Verdicts, waits: Waits, clock_slack_s: float) -> None:
        self._verdicts = verdicts
        self._waits = waits
        self._grace_s = IN_FLIGHT_S + clock_slack_s
        self._tables: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._epochs: dict[int, int] = {}
        self._admitted: dict[str, int] = {}  # phone to cell
        self._short_since_s: dict[str, float] = {}
        self._gaps_s: dict[str, float] = {}  # since the first gap of each phone's reply
        self._owed_from_s: dict[str, float] = {}  # for phones that may lose the share they hold before they resume

    def apply(self, shares: SharesEvent) -> None:
        cell, t = shares.cell, shares.t
        if shares.epoch < self._epochs.get(cell, 0):
            self._verdicts.broken("fair", t, f"cell {cell} took shares of epoch {shares.epoch} after a later one")
        self._epochs[cell] = max(shares.epoch, self._epochs.get(cell, 0))
        table = self._tables[cell]
        table.update(shares.set)
        for phone, share in shares.set.items():
            if share < FLOOR - ROUNDING:
                if share < 0:
                    self._verdicts.broken("fair", t, f"phone {phone} was given the share {share}")
                if share <= 0:
                    del table[phone]
                if self._admitted.get(phone) == cell:
                    unseated = self._waits.cut_off_s(cell, t) > SEAT_AT_RISK_S
                    self._short_since_s.setdefault(phone, inf if unseated else max(t, self._owed_from_s.pop(phone, t)))
            elif phone in self._short_since_s and self._admitted[phone] == cell:
                self._end_shortage(phone, t)
        if (total := fsum(table.values())) > 1 + ROUNDING:
            self._verdicts.broken("fair", t, f"the shares of cell {cell} added up to {total:.6f} of its uplink")

    def repair(self, repair: RepairEvent) -> None:
        """Phones that may have lost their seats, and those of a shaper that knows nothing, have 5 s to resume."""
        if repair.kind not in CUTS_PHONES or repair.cell is None:
            return
        cell, t = repair.cell, repair.t
        down_s, restarted = t - self._waits.cut_off_s(cell, t), repair.kind == "restart_shaper"
        if restarted:
            self._tables[cell].clear()
            self._epochs.pop(cell, None)
        elif t - down_s <= SEAT_AT_RISK_S:
            return
        for phone in [phone for phone, at in self._admitted.items() if at == cell]:
            if self._short_since_s.get(phone, inf) < down_s + SEAT_AT_RISK_S:
                self._end_shortage(phone, down_s if restarted else t)
            self._await(phone, cell, t + RESUME_WITHIN_S)
            if t - down_s > SEAT_AT_RISK_S:  # its seat may lapse just after a new shaper has been told of it
                self._owed_from_s[phone] = t + RESUME_WITHIN_S

    def admit(self, phone: int, cell: int, t: float, moved: bool = False) -> None:
        name = str(phone)
        self._admitted[name] = cell
        if moved:
            self._await(name, cell, t + RESUME_WITHIN_S)
        elif not self._holds(name, cell):
            self._short_since_s.setdefault(name, t)

    def served(self, phone: int, t: float) -> None:
        """A phone that had time to resume is owed its share from when it has resumed."""
        if self._owed_from_s:
            self._owed_from_s.pop(str(phone), None)
        if self._short_since_s and self._short_since_s.get(name := str(phone), t) > t:
            self._short_since_s[name] = t

    def release(self, phone: int, t: float) -> None:
        name = str(phone)
        if name in self._short_since_s:
            self._end_shortage(name, t, last=True)
        self._gaps_s.pop(name, None)
        self._admitted.pop(name, None)
        self._owed_from_s.pop(name, None)

    def _holds(self, phone: str, cell: int) -> bool:
        return self._tables[cell].get(phone, 0) >= FLOOR - ROUNDING

    def _await(self, phone: str, cell: int, owed_from_s: float) -> None:
        (self._owed_from_s if self._holds(phone, cell) else self._short_since_s)[phone] = owed_from_s

    def _end_shortage(self, phone: str, t: float, last: bool = False) -> None:
        since_s, cell = self._short_since_s.pop(phone), self._admitted[phone]
        if (gap_s := t - max(since_s, self._waits.from_s)) <= 0:
            return
        gaps_s = self._gaps_s[phone] = self._gaps_s[phone] + gap_s if phone in self._gaps_s and not last else 0.0
        what = f"admitted phone {phone} in cell {cell} had under 0.1% of the uplink"
        if gap_s > self._grace_s:
            self._verdicts.broken("fair", since_s, f"{what} for {t - since_s:.3f} s")
        elif gaps_s > self._grace_s:
            self._verdicts.broken("fair", since_s, f"{what} again and again, for {gaps_s:.3f} s of one reply")
