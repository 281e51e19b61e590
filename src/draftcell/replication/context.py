"""What every role in one cell on one server works with."""

import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from draftcell.ports import Clock, Records
from draftcell.protocol.peer import Condition, Member, PeerMessage, Record
from draftcell.replication.marks import Marks
from draftcell.replication.service_time import ServiceTime
from draftcell.replication.session_log import SessionLog
from draftcell.replication.silence import Silence
from draftcell.replication.timing import ABSENT_S

logger = logging.getLogger("draftcell")


@dataclass
class Context:
    """This server's copy of one cell, and its ways to reach the other servers and the record."""

    cell: int
    me: Member
    candidates: list[str]  # the servers that may hold the cell, its home first
    standbys: int  # how many it should have
    copy: SessionLog
    clock: Clock
    records: Records
    send: Callable[[str, PeerMessage], object]
    condition: Callable[[], Condition]
    round_trip_s: Callable[[str], float]  # to another server, as measured; 0 until it has answered
    service_time: ServiceTime = field(default_factory=ServiceTime)
    silence: Silence = field(default_factory=Silence)
    differences: int = 0  # times that this process, as the primary, found two texts for one session

    def longest_round_trip_s(self, names: Iterable[str]) -> float:
        """What a timer that waits for these servers adds."""
        return min(max(map(self.round_trip_s, names), default=0.0), ABSENT_S)

    def log(self, sentence: str) -> None:
        logger.info("%s, cell %d: %s", self.me.name, self.cell, sentence)

    def differed(self, session: bytes, other: str) -> None:
        self.differences += 1
        words = "%s, cell %d: an engine is not deterministic, as session %s has another text in %s"
        logger.error(words, self.me.name, self.cell, session.hex(), other)

    def read_record(
        self, done: Callable[[Record | None, bytes | None], object], failed: Callable[[str], object]
    ) -> None:
        """Passes on the record and its stored value. One that cannot be decoded counts as missing."""

        def decode(value: bytes | None) -> None:
            try:
                record = None if value is None else msgspec.json.decode(value, type=Record)
            except msgspec.DecodeError:
                record = None
            done(record, value)

        self.records.read(self.cell, decode, failed)


def stored_value(record: Record, marks: Marks) -> bytes:
    return msgspec.json.encode(msgspec.to_builtins(record) | msgspec.to_builtins(marks))
