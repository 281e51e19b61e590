"""A primary's view of one standby, and the catch-up that brings it into step.

    Lead -> Join -> Compare -> Holdings -> (Fill -> Filled)* -> Write(in_step) -> Confirm

Writes stream to the standby from Compare onwards, and the gaps behind them are filled one small chunk at a time, so
catching up never holds an ack. The merge works both ways: the primary also takes what only the standby has.
"""

from enum import IntEnum

from draftcell.protocol.peer import Compare, Condition, Fill, Holdings, Member, Piece
from draftcell.sessions.table import Table

CHUNK_SESSIONS = 250


class Stage(IntEnum):
    CALLING = 0
    COMPARING = 1
    FILLING = 2
    FILLED = 3
    IN_STEP = 4


class Follower:
    def __init__(self, name: str, now: float) -> None:
        self.name = name
        self.member: Member | None = None  # the process that answered
        self.condition: Condition | None = None
        self.stage = Stage.CALLING
        self.sync = 0
        self.call_at = now
        self.heard_at = now
        self.lost_at: float | None = None  # when its link closed
        self.holdings: Holdings | None = None
        self.asked_seq = 0  # the last write before the Compare or Fill that it has yet to answer
        self.in_step_seq = 0  # the first write that left it with everything
        self.in_step_at = now
        self.confirmed = 0  # it has everything up to this write
        self.fresh_at = -float("inf")  # when that write was sent
        self._compared_clock = 0
        self._adopted: list[bytes] = []  # from other standbys, since Compare
        self._to_fill: list[bytes] = []

    @property
    def confirming(self) -> bool:
        return self.stage == Stage.IN_STEP and self.confirmed >= self.in_step_seq

    def compare(self, cell: int, epoch: int, seq: int, table: Table) -> Compare:
        self.stage, self.asked_seq = Stage.COMPARING, seq
        self._compared_clock, self._adopted = table.clock, []
        return Compare(cell, epoch, self.sync, seq, table.sums())

    def adopted(self, pieces: list[Piece]) -> None:
        """Another standby's pieces can move a session to any past second, even to one on which both sums agreed."""
        if self.stage == Stage.COMPARING:
            self._adopted += [piece.session for piece in pieces]

    def compared(self, holdings: Holdings, table: Table) -> None:
        """List the sessions that may differ. Any that was touched since Compare may have left a second that did."""
        self.stage = Stage.FILLING
        self.holdings = holdings
        seconds = set(holdings.seconds)
        since = min(self._compared_clock, table.clock)
        ours = [s.id for s in table.sessions.values() if s.touched in seconds or s.touched >= since]
        self._to_fill = list(dict.fromkeys([*ours, *self._adopted, *holdings.sessions]))

    def next_fill(self, seq: int, table: Table) -> Fill | None:
        holdings = self.holdings
        if holdings is None or not self._to_fill:
            return None
        self.asked_seq = seq
        chunk, self._to_fill[-CHUNK_SESSIONS:] = self._to_fill[-CHUNK_SESSIONS:], []
        pieces: list[Piece] = []
        wanted: list[tuple[bytes, int]] = []
        for session_id in chunk:
            their_length, their_touched = holdings.sessions.pop(session_id, (-1, -1))
            session = table.sessions.get(session_id)
            if session is None:
                if their_touched >= table.mark:
                    wanted.append((session_id, 0))
                continue
            length = len(session.tokens)
            if length > their_length or session.touched > their_touched:
                pieces.append(session.piece(max(0, min(their_length, length))))
            if their_length > length or their_touched > session.touched:
                wanted.append((session_id, min(their_length, length)))
        return Fill(holdings.cell, holdings.epoch, self.sync, seq, pieces, wanted)
