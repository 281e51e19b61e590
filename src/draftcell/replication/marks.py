"""The erasures that the record store keeps beside a cell's record, for a restart on disks from before them."""

from typing import Self

import msgspec
from msgspec import Struct

from draftcell.sessions.table import Erasures, Table

AHEAD_S = 2  # of the cell's clock, that an erasure reaches: a deposed primary's disk may hold the next second
MOST_ERASURES = 10_000  # 280 kB, so that the store never refuses a record for its size


class Marks(Struct, frozen=True, omit_defaults=True):
    """They are stored as further fields of the record, but do not travel with it in every write."""

    erasures: Erasures = {}
    expired: int = 0  # the expiry mark that made the earlier erasures needless

    @classmethod
    def read(cls, value: bytes | None) -> Self:
        try:
            return msgspec.json.decode(value or b"{}", type=cls)
        except msgspec.DecodeError:
            return cls()

    def updated(self, table: Table) -> "Marks":
        """With the table's erasures, the oldest first if there are too many, and without those that have expired."""
        live = {name: before for name, before in self.erasures.items() if before > table.mark}
        expired = self.expired if len(live) == len(self.erasures) else max(self.expired, table.mark)
        for name, before in sorted(table.erasures.items(), key=lambda erasure: erasure[1]):
            if name in live or len(live) < MOST_ERASURES:
                live[name] = max(before, live.get(name, 0))
        return Marks(live, expired)

    def advance(self, table: Table) -> None:
        """Bring an old copy's time up to the last erasure, or its rider would be refused until the clock got there."""
        table.expire(self.expired)
        table.clock = max(table.clock, self.expired, *(before - AHEAD_S for before in self.erasures.values()))
