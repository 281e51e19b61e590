"""A reserve for a lone standby, that the record cannot name since the store is down.

Such a record lets no ack skip its standby. But only that process and the primary can take over on it. So the two can
agree, without the store, to read each such record of the epoch as if it named a reserve (`stand_in`).
A process that restarts has forgotten that, but then needs a census, which merges or doubts every candidate.
"""

from collections import Counter

from msgspec.structs import replace

from draftcell.protocol.peer import Member, Record


class Cover:
    """Owns what one process has agreed to."""

    def __init__(self) -> None:
        self.claims: Counter[int] = Counter()  # by epoch: those that the store has not turned down
        self._reserves: dict[tuple[int, Member, Member], Member | None] = {}

    def agree(self, record: Record, standby: Member, reserve: Member | None) -> bool:
        """Call only when the standby has every write that an ack has skipped, since this ends any earlier agreement.

        False if a claim that was made without that reserve may yet land.
        """
        pair = record.epoch, record.primary, standby
        if reserve == self._reserves.get(pair):
            return True
        self._reserves[pair] = reserve if max(+self.claims, default=0) <= record.epoch else None
        return reserve == self._reserves[pair]

    def reserve(self, record: Record) -> Member | None:
        return self._reserves.get((record.epoch, record.primary, record.standbys[0])) if record.lone else None

    def read(self, record: Record) -> Record:
        reserve = self.reserve(record)
        return replace(record, skips=True, reserve=reserve) if reserve else record
