"""A primary's side of the cell record: what it may say, and the swaps that change that."""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from draftcell.protocol.peer import Member, Record
from draftcell.replication.claims import EpochClaim
from draftcell.replication.context import Context
from draftcell.replication.timing import AUDIT_S, HEARTBEAT_S


class Membership:
    """Owns the records that a successor might find in the store.

    A swap that timed out may still land, so a record stops counting only when a later swap is known to have succeeded.
    The store may also be rolled back, so even then it counts until the standbys have synced the new one.
    """

    def __init__(
        self, context: Context, claim: EpochClaim, changed: Callable[[], object], deposed: Callable[[str], object]
    ) -> None:
        record = self.record = claim.record
        self.trouble = ""  # why the record store cannot be used
        self.read_back = False  # the store held the claim after this server had stopped following its last primary
        self.possible = [record]  # and any swaps that may yet land
        self.retired: list[Record] = []
        self._context = context
        self._changed = changed
        self._deposed = deposed
        self._stored = context.stored
        self._seen = context.stored.reading
        self._claimed_in = claim.era
        self._damaged_at: float | None = None  # when the stored record was found to be missing or old
        self._stale = True  # the stored value is unknown, and must be read before the next swap
        self._busy = False
        self._retry_at = 0.0
        self._audit_at = context.clock.time() + AUDIT_S
        self._asked_at = self._found_at = -inf  # when the last read began, and the last that found no successor

    @property
    def binding(self) -> list[Record]:
        """Every record that an ack must honour, the known one first."""
        return self.possible + self.retired

    @property
    def bound(self) -> list[Member]:
        """The standbys that are listed, or named in a swap that may yet land."""
        return list(dict.fromkeys(member for record in self.possible for member in record.standbys))

    @property
    def doubted_at(self) -> float | None:
        """When it last saw that the store may have lost a successor's claim, if it has not written the record since."""
        stored = self._stored
        return self._damaged_at if stored.sure else max(stored.doubted_at, self._damaged_at or stored.doubted_at)

    @property
    def answered(self) -> bool:
        """The store has been read since the claim."""
        return self._found_at > -inf

    def unchallenged_since(self, moment: float) -> bool:
        """Whether a read that began after that moment found no successor. One is made if none has begun."""
        if self._asked_at <= moment:
            self._audit_at = moment
        return self._found_at > moment

    def close(self) -> None:
        """An answer that is still on its way must not reach a later epoch."""
        self._changed, self._deposed = lambda: None, lambda reason: None

    def amend(self, record: Record) -> None:
        """For a site's own term, whose record the store has not been offered."""
        self.record = replace(record, version=record.version + 1)
        self.possible = [self.record]

    def steer(self, now: float, wanted: Record | None, again: bool = False) -> None:
        """Work towards `wanted`, and write it `again` if it stands. None means that nothing may change."""
        if self._busy or now < self._retry_at:
            return
        if self._read_due(now):
            self._busy = True
            self._asked_at, self._audit_at = now, now + AUDIT_S
            self._stored.read(self._read, self._failed)
        elif wanted:
            settled = (self.possible, self._stored.record) == ([wanted], wanted)
            if again or not (settled and self._stored.sure):
                self._swap(self._numbered(wanted))

    def at_rest(self, now: float) -> bool:
        """The store is known to hold the record, and it is not yet time to look again."""
        return not (self._busy or self.trouble or self._read_due(now)) and self.doubted_at is None

    def _read_due(self, now: float) -> bool:
        return self._stale or now >= self._audit_at or self._seen != self._stored.reading

    def _numbered(self, wanted: Record) -> Record:
        """Later than any other swap that may yet land, as one can even after this if the store is rolled back."""
        last = max(self.possible, key=lambda record: record.version)
        again = last != self.record and last == replace(wanted, version=last.version)
        return last if again else replace(wanted, version=last.version + 1)

    def _swap(self, record: Record) -> None:
        def answered(landed: bool) -> None:
            self._busy, self._stale, self.trouble = False, not landed, ""
            if landed:
                self.retired += self.possible
                self.record, self.possible = record, [record]
                self._damaged_at = None
                self._seen, self._stale = self._stored.reading, self._stored.record != record
                self._changed()

        self._busy = True
        if record not in self.possible:
            self.possible.append(record)
        self._stored.swap(record, answered, self._failed)

    def _read(self) -> None:
        record, self._seen = self._stored.record, self._stored.reading
        self._busy = self._stale = False
        # After a swap that failed only another shows that the store takes them, and none is tried while in doubt.
        if len(self.possible) == 1 or self.doubted_at is not None:
            self.trouble = ""
        if record is not None and record.epoch >= self.record.epoch:
            if (record.epoch, record.primary) != (self.record.epoch, self.record.primary):
                self._deposed(f"the record names {record.primary.name} in epoch {record.epoch}")
                return
            if record.newer_than(self.record):
                self.record, self.possible, self.trouble = record, [record, *self.possible], ""
        self._found_at = self._asked_at
        if record == self.record:
            self._damaged_at = None
            self.read_back |= self._stored.sure and self._stored.reading.era == self._claimed_in
        elif self._damaged_at is None:
            self._damaged_at = self._context.clock.time()
            self._context.log("the cell record is missing or old, and will be written once every standby confirms")

    def _failed(self, reason: str) -> None:
        if not self.trouble:
            self._context.log(f"the record store does not answer ({reason}), so the standbys cannot change")
        self._busy, self._stale, self.trouble = False, True, reason or "no answer"
        self._retry_at = self._context.clock.time() + HEARTBEAT_S
