"""The erasures and lines that the record store keeps beside a cell's record, for a restart on older disks."""

from typing import Self

import msgspec
from msgspec import Struct

from draftcell.protocol.peer import Lines
from draftcell.replication.session_log import SessionLog
from draftcell.sessions import lines
from draftcell.sessions.table import Erasures, Table

MOST_ERASURES = 10_000  # 280 kB, so that the store never refuses a record for its size


class Marks(Struct, frozen=True, omit_defaults=True):
    """They are stored as further fields of the record, but do not travel with it in every write."""

    erasures: Erasures = {}
    expired: int = 0  # the expiry mark when the others last changed, which stands for all earlier erasures
    lines: Lines = {}  # so that a line which begins on blank disks is known to come after them

    @classmethod
    def read(cls, value: bytes | None) -> Self:
        try:
            return msgspec.json.decode(value or b"{}", type=cls)
        except msgspec.DecodeError:
            return cls()

    def updated(self, table: Table) -> "Marks":
        """With the table's erasures, the oldest first if there are too many, and without those that have expired."""
        live = {name: before for name, before in self.erasures.items() if before > table.mark}
        for name, before in sorted(table.erasures.items(), key=lambda erasure: erasure[1]):
            if name in live or len(live) < MOST_ERASURES:
                live[name] = max(before, live.get(name, 0))
        return Marks(live, max(self.expired, table.mark), table.lines)

    def apply(self, copy: SessionLog) -> None:
        """A restored store may hold another line's marks, so they are met like a copy.

        An old copy's time is brought up to the last erasure, or its rider would be refused until the clock got there.
        """
        table, recorded = copy.table, Table()
        recorded.lines, recorded.erasures = self.lines, self.erasures
        erased_at = (before - lines.AHEAD_S for before in self.erasures.values())
        recorded.clock = max([self.expired, *erased_at, *self.lines.values()])
        if not self.lines and recorded.clock and copy.record is not None:  # the last release records none
            lines.followed_unnamed(recorded, copy.record.epoch)
        if (forked := lines.forked(table.lines, recorded.lines)) and self.expired:
            recorded.clock = max(recorded.clock, self.expired + copy.retention_s)  # the clock that made that mark
        pieces = lines.carry(table, recorded, copy.erase)
        if not forked:
            lines.carry(recorded, table, recorded.erase)
            lines.join(table, recorded.lines)
        table.expire(self.expired)
        table.clock = max(table.clock, recorded.clock)
        copy.erase(recorded.erasures)
        copy.save(pieces)


def with_erasure(value: bytes | None, table: Table, name: bytes) -> bytes | None:
    """The stored value of a cell that has no primary, with that erasure of this copy. None if there is nothing to add.

    A copy that has been dropped keeps no erasures, but still has its clock and lines.

    The record itself stays as it is, so nobody becomes sure of the store, and a write by hand still shows in its puts.
    """
    try:
        fields = msgspec.json.decode(value or b"", type=dict[str, object])
    except msgspec.DecodeError:
        return None
    marks, before = Marks.read(value), _second(table, name)
    room = name in marks.erasures or len(marks.erasures) < MOST_ERASURES
    news = before > marks.erasures.get(name, marks.expired)
    if not (room and news and lines.means_the_same(before, table.lines, marks.lines)):
        return None
    if isinstance(puts := fields.get("puts"), int):
        fields["puts"] = puts + 1
    return msgspec.json.encode(fields | msgspec.to_builtins(Marks(marks.erasures | {name: before})))


def has_erasure(value: bytes | None, table: Table, name: bytes) -> bool | None:
    """Whether that value would erase all that this copy has had. None if only a copy of a later line can say."""
    marks, before = Marks.read(value), _second(table, name)
    if lines.earlier(table.lines, marks.lines):
        return None
    return marks.erasures.get(name, marks.expired) >= before and lines.means_the_same(before, table.lines, marks.lines)


def _second(table: Table, name: bytes) -> int:
    return max(table.erasures.get(name, 0), lines.erasure_second(table))
