"""What every role in one cell on one server works with."""

import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf

from draftcell.ports import Clock, Records
from draftcell.protocol.peer import Condition, Member, PeerMessage, Record, Retention
from draftcell.replication.cover import Cover
from draftcell.replication.session_log import SessionLog
from draftcell.replication.silence import Silence
from draftcell.replication.stored_record import StoredRecord
from draftcell.replication.timing import ABSENT_S, AUDIT_S
from draftcell.sessions.waits import Sought

logger = logging.getLogger("draftcell")

LEFT_BEHIND = "the other servers run a later release, so this one needs it too"

Lasting = tuple[StoredRecord, Cover, dict[Member, int]]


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
    retention: Callable[[], Retention]  # as in that condition, which takes far longer to work out
    round_trip_s: Callable[[str], float]  # to another server, as measured; 0 until it has answered
    recent_trips_s: Callable[[str], list[float]]  # of which that is the least
    former: Callable[[], tuple[str, ...]] = tuple  # candidates under earlier fleet files, which may still have copies
    added_with: Callable[[], tuple[str, ...]] = tuple  # see `Witness`
    servers: Callable[[], list[str]] = list  # of the whole fleet
    zone_of: Callable[[str], str] = str  # each server's, by the fleet file
    removed: Callable[[], tuple[str, ...]] = tuple  # by the edits that led to this server's edition
    emptied: Callable[[], bool] = bool  # by its operator, who may take the disk away at any moment
    yields: Callable[[], bool] = bool  # to another cell, which this server is bringing back from a power cut
    site: tuple[str, ...] = ()  # its home and its disk there, if the fleet file gives it one
    left_behind: Callable[[], bool] = bool  # by an upgrade of the other servers
    barred: dict[Member, int] = field(default_factory=dict)  # as primaries have told this process; see `Write`
    sought: dict[Sought, float] = field(default_factory=dict)  # for the record store, with when each last came
    silence: Silence = field(default_factory=Silence)
    cover: Cover = field(default_factory=Cover)
    differences: int = 0  # times that this process, as the primary, found two texts for one session
    rival: Record | None = None  # the last that deposed this process. Only one server may know it.
    stored: StoredRecord = field(init=False)
    _gone: tuple[frozenset[str], float] = frozenset(), -inf

    def __post_init__(self) -> None:
        self.stored = StoredRecord(self.cell, self.records, self.clock)

    @property
    def lasting(self) -> Lasting:
        """What this process has learnt and promised, which binds it for as long as a record can list it."""
        return self.stored, self.cover, self.barred

    def follow(self, lasting: Lasting) -> None:
        self.stored, self.cover, self.barred = lasting

    @property
    def gone(self) -> frozenset[str] | None:
        """The servers that an operator's `recover` goes on without, or None if no such command is running."""
        names, until = self._gone
        return names if self.clock.time() < until else None

    def go_on_without(self, names: Iterable[str]) -> None:
        """It holds only for a moment, so that it cannot apply to a later fault. The command repeats it."""
        self._gone = frozenset(names), self.clock.time() + AUDIT_S

    def in_fleet(self, name: str) -> bool:
        """Whether that server may still be at work. One that this edition merely lacks may be newer than it.

        Even a removed one may have been added again, if a primary has heard of a later edition.
        """
        if name not in self.removed() or name in self.servers():
            return True
        records = filter(None, (self.copy.record, self.stored.record))
        return any(record.retention[0] > self.condition().edition for record in records)

    def longest_round_trip_s(self, names: Iterable[str]) -> float:
        """What a timer that waits for these servers adds."""
        return min(max(map(self.round_trip_s, names), default=0.0), ABSENT_S)

    def log(self, sentence: str) -> None:
        logger.info("%s, cell %d: %s", self.me.name, self.cell, sentence)

    def differed(self, where: str, session: bytes, kept: str) -> None:
        self.differences += 1
        words = "%s, cell %d: an engine is not deterministic, as session %s has another text in %s; %s"
        logger.error(words, self.me.name, self.cell, session.hex(), where, kept)
