"""A primary's view of one other server of its cell."""

from collections import deque
from enum import IntEnum
from math import inf

from draftcell.protocol.peer import Condition, Member, Write
from draftcell.replication.catch_up import CatchUp
from draftcell.replication.probation import Probation
from draftcell.replication.timing import LATE_S

MOST_OWED = 1000


class Stage(IntEnum):
    CALLING = 0
    CATCHING_UP = 1
    FILLED = 2
    IN_STEP = 3


class Follower:
    """Owns how far that server has got."""

    def __init__(self, name: str, now: float) -> None:
        self.name = name
        self.member: Member | None = None  # the process that answered
        self.joined_at = now  # when it first did
        self.stand_in: Member | None = None  # a process that counts in place of any that the record names
        self.condition: Condition | None = None
        self.stage = Stage.CALLING
        self.sync = 0
        self.call_at = now
        self.heard_at = now
        self.lost_at: float | None = None  # when its link closed
        self.late_at = -inf
        self.probation = Probation(first_s=4.0)  # after it has fallen behind, in which it takes no standby's place
        self.absent_at = -inf  # when a claim went ahead without it
        self.catch_up: CatchUp | None = None
        self.log_at = now  # when its catch-up will have gone on long enough to be logged
        self.in_step_seq = 0  # the first write that left it with everything
        self.in_step_at = now
        self.early_seq = inf  # the first write of this catch-up that left it with every running session
        self.given: set[bytes] = set()  # the sessions that it has been sent whole since then
        self.confirmed = 0  # it has every write up to this one
        self.fresh_at = -inf  # when that write was sent
        self.doubted_version = 0  # of the record, which must change before it is sure of the store
        self.unsent: Write | None = None
        self.sent_at = -inf  # a write
        self._owed: deque[tuple[int, float]] = deque()  # later writes, and when they were made

    @property
    def confirming(self) -> bool:
        return self.stage == Stage.IN_STEP and self.confirmed >= self.in_step_seq

    @property
    def backing(self) -> bool:
        """Acks may rest on it."""
        return self.confirming or self.confirmed >= self.early_seq

    @property
    def catching_up(self) -> bool:
        return self.stage != Stage.CALLING and not self.confirming

    @property
    def draining(self) -> bool:
        return self.condition is not None and self.condition.draining

    @property
    def ailing(self) -> bool:
        return self.condition is not None and (not self.condition.healthy or self.condition.lag_s > LATE_S)

    @property
    def starved(self) -> bool:
        return self.condition is not None and self.condition.starved

    @property
    def stalled(self) -> bool:
        return self.condition is not None and self.condition.stalled

    def untroubled(self, now: float) -> bool:
        """It is in step and trusted, and says nothing that calls for another follower or another record."""
        if not self.confirming or now < self.probation.until:
            return False
        return not (self.ailing or self.draining or self.starved or self.doubted_version)

    @property
    def fed(self) -> bool:
        return self.catch_up is not None and self.catch_up.gives

    @property
    def owes_since(self) -> float:
        return self._owed[0][1] if self._owed else inf

    def progress(self, named: Member) -> int:
        """The last write that counts as confirmed by the process that a record names."""
        return self.confirmed if self.member in (named, self.stand_in or named) else 0

    def restart(self, call_at: float) -> None:
        self.stage, self.sync, self.call_at, self.catch_up = Stage.CALLING, 0, call_at, None
        self.early_seq, self.given, self.unsent = inf, set(), None

    def owe(self, seq: int, now: float) -> None:
        if not self._owed or ((self.stage == Stage.IN_STEP or seq >= self.early_seq) and len(self._owed) < MOST_OWED):
            self._owed.append((seq, now))

    def confirm(self, seq: int, sent_at: float) -> None:
        self.confirmed, self.fresh_at = seq, sent_at
        while self._owed and self._owed[0][0] <= seq:
            self._owed.popleft()
