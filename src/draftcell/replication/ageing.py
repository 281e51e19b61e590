"""A primary's part in expiry: it alone begins lines, counts seconds and raises marks (`sessions.lines`).

Each of those that can expire a session waits for a write to be confirmed, so a deposed primary expires nothing.
"""

from collections.abc import Callable, Collection, Iterable
from typing import Protocol

from msgspec.structs import replace

from draftcell.protocol.peer import Lines, Piece, Waits
from draftcell.replication.catch_up import CHUNK_SESSIONS
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.timing import HEARTBEAT_S
from draftcell.sessions import lines
from draftcell.sessions.session import Session
from draftcell.sessions.waits import standing


class _Doubt(Protocol):
    def drop_short(self) -> None: ...


class _Primary(PrimaryCore, Protocol):
    @property
    def doubt(self) -> _Doubt: ...

    @property
    def edition(self) -> int: ...

    def held_pieces(self) -> list[Piece]: ...

    def begin_line(self) -> None: ...

    def restart_catch_ups(self) -> None: ...


class Ageing:
    """Owns the timing of the cell's seconds."""

    def __init__(self, context: Context, primary: _Primary) -> None:
        self.closing = False  # it knows of sessions that are too old to serve, and is about to drop them
        self._context = context
        self._primary = primary
        self._table = primary.table
        self._second_at = context.clock.time()  # when the clocks last moved
        self._second_seq = 0  # the first write that says so
        self._last_retention_s = 0  # in that second

    @property
    def _retention_s(self) -> int:
        """A shorter one counts a second late, so that what must stay has been touched by then."""
        return max(self._primary.retention_s, self._last_retention_s)

    def skip(self, now: float, elapsed_s: float) -> None:
        """The cell was not served in that time."""
        self._second_at = min(self._second_at + elapsed_s, now)

    def served(self, now: float) -> None:
        """Move the clocks on if a second is over.

        They run one second ahead of what is confirmed at most. So an ack goes out by the end of the second after its
        stamp, however long its write is held, and its session has the whole retention from then.
        """
        primary, table = self._primary, self._table
        if now + HEARTBEAT_S < self._second_at + 1:
            return
        if self._last_second_held():
            self._second_at = now + HEARTBEAT_S - 1  # so this second outlasts the hold, which may end at any moment
            return
        if now < self._second_at + 1:
            return
        self._second_at = max(self._second_at + 1, now - HEARTBEAT_S)
        ticked = lines.ticked(table.lines, table.line, self._retention_s)
        if (mark := ticked[table.line][1]) > table.marks.get(table.line, 0):
            primary.occupant.touch_seated(lines.stamp_of(table.line, mark))
        self._take(self._decided(ticked))
        self._second_seq = primary.seq + 1
        self.close_others()
        self._last_retention_s = primary.retention_s

    def _last_second_held(self) -> bool:
        """Whether the write that began this second is not yet released, or one with a stamp of the second before."""
        primary = self._primary
        if primary.released < self._second_seq:
            return True
        return any(piece.touched == self._table.clock - 1 for piece in primary.held_pieces())

    def meet(self, theirs: Lines, waits: Waits) -> None:
        """Take another copy's clocks, marks and waits."""
        self._table.meet_waits(waits)
        if theirs.get(self._table.line, lines.UNKNOWN)[1] == lines.CLOSED:
            self._restamp()
        self._take(theirs)
        self.close_others()

    def hear_of(self, theirs: Iterable[int]) -> None:
        """Those lines exist, so they age and close with the rest."""
        if strange := {line: lines.UNKNOWN for line in theirs if line not in self._table.lines}:
            self.meet(strange, {})

    def close_others(self) -> None:
        table = self._table
        if not self.closing and (closed := lines.closing(table.lines, table.clock, self._retention_s)):
            self._close(self._decided(closed))

    def _decided(self, marked: Lines) -> Lines:
        return lines.made_under((self._primary.edition, self._retention_s), marked, self._table.lines)

    def expire(self, among: Collection[int], doomed: Callable[[Session], bool]) -> bool:
        """Only marks reach every copy, so those lines are closed once the others have left. False if none is doomed."""

        def there(session: Session) -> bool:
            return lines.line_of(session.touched) in among

        if not any(there(session) and doomed(session) for sessions in self._table.walk() for session in sessions):
            return False
        self._move_on(lambda session: there(session) and not doomed(session))
        self._close(dict.fromkeys(among, (0, lines.CLOSED)))
        return True

    def _close(self, closed: Lines) -> None:
        """It is called off by a new line, or by a longer retention, which a new primary hears of only now."""

        def confirmed() -> None:
            if self._table.line == line and self._retention_s <= retention_s:
                self._take(closed)
            self.closing = False
            self._primary.doubt.drop_short()  # like `close_others`, before any request can be answered
            self.close_others()

        self.closing, line, retention_s = True, self._table.line, self._retention_s
        self._primary.write([], confirmed)

    def _take(self, news: Lines) -> None:
        """A write's marks apply before its pieces, so a session that was touched in time is written first."""
        if rising := any(mark > self._table.marks.get(line, 0) for line, (_, mark, *_) in news.items()):
            self._primary.occupant.flush()
        table, marks = self._table, self._table.marks
        spared = self._context.copy.meet(news, {})
        if spared or (table.waits and table.marks != marks):  # another copy may have listed such a session's old stamp
            self._primary.restart_catch_ups()
        if rising and self._primary.occupant.open:
            self._primary.write([])

    def _restamp(self) -> None:
        """Another history has closed this line. It knew nothing of what was served here since, so all of that stays."""
        table = self._table
        self._context.log("met a copy from a history that had closed this line, so every session's age starts again")
        self._move_on(lambda session: session.touched != table.clock)
        table.meet_waits({replace(wait, line=table.line): 0 for wait in standing(table.waits)})

    def _move_on(self, moves: Callable[[Session], bool]) -> None:
        """Begin a line, and stamp those sessions in it."""
        primary, table = self._primary, self._table
        primary.occupant.flush()
        primary.begin_line()
        for sessions in table.walk():
            moving = list(filter(moves, sessions))
            for at in range(0, len(moving), CHUNK_SESSIONS):
                primary.write([table.touch(session) for session in moving[at : at + CHUNK_SESSIONS]])
