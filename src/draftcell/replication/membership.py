"""A primary's side of the cell record: what it may say, and the swaps that change that."""

from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol.peer import Member, Record
from draftcell.replication.claims import Claim
from draftcell.replication.context import Context, stored_value
from draftcell.replication.marks import Marks
from draftcell.replication.timing import AUDIT_S, HEARTBEAT_S
from draftcell.sessions.table import Erasures


class Membership:
    """Owns the records that a successor might find in the store.

    A swap that timed out may still land, so a record stops counting only when a later swap is known to have succeeded.
    The store may also be rolled back, so even then it counts until the standbys have synced the new one.
    """

    def __init__(
        self, context: Context, claim: Claim, changed: Callable[[], object], deposed: Callable[[str], object]
    ) -> None:
        record = self.record = claim.record
        marks = self.marks = claim.marks  # as last seen in the store
        self.trouble = ""  # why the record store cannot be used
        self.damaged_at: float | None = None  # when the stored record was found to be missing or old
        self.possible = [record]  # and any swaps that may yet land
        self.retired: list[Record] = []
        self._context = context
        self._changed = changed
        self._deposed = deposed
        self._stored: bytes | None = stored_value(record, marks)
        self._stored_record: Record | None = record
        self._wanted_marks = marks
        self._erasures: Erasures | None = None  # the table's, when those were worked out
        self._stale = False  # the stored value is unknown, and must be read before the next swap
        self._busy = False
        self._retry_at = 0.0
        self._audit_at = context.clock.time() + AUDIT_S

    @property
    def binding(self) -> list[Record]:
        """Every record that an ack must honour, the known one first."""
        return self.possible + self.retired

    @property
    def bound(self) -> list[Member]:
        """The standbys that are listed, or named in a swap that may yet land."""
        return list(dict.fromkeys(member for record in self.possible for member in record.standbys))

    def close(self) -> None:
        """An answer that is still on its way must not reach a later epoch."""
        self._changed, self._deposed = lambda: None, lambda reason: None

    def steer(self, now: float, wanted: Record | None) -> None:
        """Work towards `wanted`. None means that nothing may change."""
        if self._busy or now < self._retry_at:
            return
        if (table := self._context.copy.table).erasures is not self._erasures:
            self._erasures, self._wanted_marks = table.erasures, self._wanted_marks.updated(table)
        if self._stale or now >= self._audit_at:
            self._busy = True
            self._audit_at = now + AUDIT_S
            self._context.read_record(self._read, self._failed)
        elif wanted and (self.possible, self._stored_record, self.marks) != ([wanted], wanted, self._wanted_marks):
            self._swap(self._numbered(wanted), self._wanted_marks)

    def _numbered(self, wanted: Record) -> Record:
        """Later than any other swap that may yet land, as one can even after this if the store is rolled back."""
        last = max(self.possible, key=lambda record: record.version)
        again = last != self.record and last == replace(wanted, version=last.version)
        return last if again else replace(wanted, version=last.version + 1)

    def _swap(self, record: Record, marks: Marks) -> None:
        def answered(landed: bool) -> None:
            self._busy, self._stale, self.trouble = False, not landed, ""
            if landed:
                self.retired += self.possible
                self.record, self.possible = record, [record]
                self._stored, self._stored_record, self.marks = value, record, marks
                self.damaged_at = None
                self._changed()

        self._busy, value = True, stored_value(record, marks)
        if record not in self.possible:
            self.possible.append(record)
        self._context.records.swap(self._context.cell, self._stored, value, answered, self._failed)

    def _read(self, record: Record | None, value: bytes | None) -> None:
        self._busy = self._stale = False
        if len(self.possible) == 1:  # or the last swap failed, as it does on a store that is over its quota
            self.trouble = ""
        if record is not None and record.epoch >= self.record.epoch:
            if (record.epoch, record.primary) != (self.record.epoch, self.record.primary):
                self._deposed(f"the record names {record.primary.name} in epoch {record.epoch}")
                return
            if record.newer_than(self.record):
                self.record, self.possible, self.trouble = record, [record, *self.possible], ""
        if record == self.record:
            self.damaged_at = None
        elif self.damaged_at is None:
            self.damaged_at = self._context.clock.time()
            self._context.log("the cell record is missing or old, and will be written once every standby confirms")
        self._stored, self._stored_record, self.marks = value, record, Marks.read(value)

    def _failed(self, reason: str) -> None:
        if not self.trouble:
            self._context.log(f"the record store does not answer ({reason}), so the standbys cannot change")
        self._busy, self._stale, self.trouble = False, True, reason or "no answer"
        self._retry_at = self._context.clock.time() + HEARTBEAT_S
