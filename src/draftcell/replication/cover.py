"""A reserve for a lone standby, that the record cannot name since the store is down.

Such a record lets its standby take over with no other copy, so no ack may skip it. But only that process and the
primary can take over on that record. So the two can agree, without the store, to read it as if it named a reserve.
A process that restarts has forgotten that, but then needs a census, which merges or doubts every candidate.
"""

from msgspec.structs import replace

from draftcell.protocol.peer import Member, Record


class Cover:
    """Owns what one process has agreed to."""

    def __init__(self) -> None:
        self.claimed = 0  # the highest epoch that it has tried for
        self._reserves: dict[Record, Member] = {}

    def agree(self, record: Record, reserve: Member) -> Member | None:
        """The reserve of that record from now on. There is none if a claim that was made without it may yet land."""
        return self._reserves.setdefault(record, reserve) if record.lone and self.claimed <= record.epoch else None

    def reserve(self, record: Record) -> Member | None:
        return self._reserves.get(record) if record.lone else None

    def read(self, record: Record) -> Record:
        reserve = self.reserve(record)
        return replace(record, skips=True, reserve=reserve) if reserve else record
