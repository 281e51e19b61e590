"""The uplink shares that each shaper applied, against capacity, the floor and the order of epochs."""

from collections import defaultdict

from .record import Violation

FLOOR = 0.001
ROUNDING = 1e-9
# The shaper and the phone are two processes, and hear of one admission over two connections.
SKEW_S = 0.1
SEAT_KEPT_S = 10


def number(name):
    return int(name) if name.isdigit() else name


class Shares:
    def __init__(self):
        self.violations = []
        self.longest_below_floor_s = 0.0
        self._tables, self._epochs = defaultdict(dict), defaultdict(int)
        self._admitted, self._below_since, self._heard_at = {}, {}, {}
        self._blind_until = float("-inf")

    def apply(self, event):
        t, cell, epoch = event["t"], event["cell"], event["epoch"]
        if epoch < self._epochs[cell]:
            self.violations.append(Violation("share_epoch", t, f"cell {cell} took shares from the old epoch {epoch}"))
        self._epochs[cell] = max(epoch, self._epochs[cell])
        table, changes = self._tables[cell], {number(phone): share for phone, share in event["set"].items()}
        touched = {*table, *changes} if event.get("whole") else changes
        table.update({phone: changes.get(phone, 0) for phone in touched})
        if sum(table.values()) > 1 + ROUNDING or min(changes.values(), default=0) < 0:
            self.violations.append(Violation("capacity", t, f"cell {cell}'s shares add up to {sum(table.values())}"))
        for phone in touched:
            self._review(phone, t)

    def heard(self, phone, t):
        """The phone has sent something to its primary. That is too late if its seat had ended."""
        if t > self._heard_at.get(phone, t) + SEAT_KEPT_S:
            self.release(phone, t)
        self._heard_at[phone] = t

    def admit(self, phone, cell, t):
        self._heard_at.setdefault(phone, t)
        self._admitted[phone] = cell
        self._review(phone, t)

    def release(self, phone, t):
        self._admitted.pop(phone, None)
        self._review(phone, t)

    def shaper_down(self, until):
        self._blind_until = until

    def finish(self, t):
        for phone in list(self._admitted):
            self.release(phone, t)

    def _review(self, phone, t):
        if phone in self._admitted and self._tables[self._admitted[phone]].get(phone, 0) < FLOOR - ROUNDING:
            self._below_since.setdefault(phone, t)
        elif phone in self._below_since:
            since = max(self._below_since.pop(phone), self._blind_until)
            t = min(t, self._heard_at[phone] + SEAT_KEPT_S)
            self.longest_below_floor_s = max(self.longest_below_floor_s, t - since)
            if t - since > SKEW_S:
                self.violations.append(Violation("floor", since, f"phone {phone} had under 0.1% for {t - since:.2f} s"))
