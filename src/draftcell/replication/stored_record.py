"""One process's view of its cell's record in the store, and whether it can be sure that the store lost no swap.

Only the store chooses between two pairs of servers that could each serve alone, and a restored store has forgotten its
choice. Nothing in the value shows that. So after any break a process is unsure, until it sees the record change.
Whoever changed it had first shown that no other primary can exist.
"""

from collections.abc import Callable

import msgspec
from msgspec import Struct

from draftcell.ports import Clock, Reading, Records
from draftcell.protocol.peer import Record
from draftcell.replication.timing import GIVE_UP_S, HEARTBEAT_S, LATE_S

Failed = Callable[[str], object]


class Count(Struct):
    puts: int | None = 0  # of the key, with the one that wrote this


class StoredRecord:
    """Owns the last reading. Every read and swap of the cell's record passes through here."""

    def __init__(self, cell: int, records: Records, clock: Clock) -> None:
        self.reading = Reading(None, "", 0)
        self.record: Record | None = None  # one that cannot be decoded counts as missing
        self.sure = False
        self.doubted_at = -float("inf")  # when the last break was noticed
        self.failure = ""  # of the last call
        self._cell = cell
        self._records = records
        self._clock = clock
        self._first: Record | None = None  # since that break
        self._read_at = -float("inf")
        self._watching = False

    @property
    def doubted_version(self) -> int:
        """The version that would have to change for this process to be sure, or 0."""
        return self.record.version if self.record is not None and not self.sure else 0

    def read(self, done: Callable[[], object], failed: Failed) -> None:
        def answered(reading: Reading) -> None:
            self._saw(reading)
            done()

        self._records.read(self._cell, answered, self._noting(failed))

    def swap(self, record: Record, done: Callable[[bool], object], failed: Failed) -> None:
        """It lands only on the last reading, in a store that has had no break since."""
        old = self.reading
        puts = None if old.puts is None else old.puts + 1
        fields = msgspec.to_builtins(record) | {"puts": puts}
        new = Reading(msgspec.json.encode(fields), old.era, puts)

        def answered(landed: bool) -> None:
            if landed and self.reading == old:
                self._saw(new)
            done(landed)

        self._records.swap(self._cell, old, new.value or b"", answered, self._noting(failed))

    def watch(self, now: float, known: Record) -> None:
        """A standby keeps looking, so that it is sure before a failover needs that. `known` is its primary's."""
        news = known.newer_than(self.record) and not self.sure
        every_s = LATE_S if self.failure else HEARTBEAT_S if news else GIVE_UP_S
        if not self._watching and now >= self._read_at + every_s:
            self._watching = True
            self.read(self._watched, self._watched)

    def _watched(self, reason: str = "") -> None:
        self._watching = False

    def _noting(self, failed: Failed) -> Failed:
        def note(reason: str) -> None:
            self.failure, self._read_at = reason, self._clock.time()
            failed(reason)

        return note

    def _saw(self, reading: Reading) -> None:
        self.failure, self._read_at = "", self._clock.time()
        if reading == self.reading:
            return
        record, puts = _decoded(reading.value)
        by_hand = None not in (puts, reading.puts) and puts != reading.puts
        if record is None or by_hand or reading.era != self.reading.era:
            self.sure, self.doubted_at, self._first = False, self._clock.time(), record
        elif record.newer_than(self._first):
            self.sure = True
        self.reading, self.record = reading, record


def _decoded(value: bytes | None) -> tuple[Record | None, int | None]:
    try:
        return msgspec.json.decode(value or b"", type=Record), msgspec.json.decode(value or b"", type=Count).puts
    except msgspec.DecodeError:
        return None, None
