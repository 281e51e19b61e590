"""Which of a cell's requests keep their readers waiting, refused ones included (journal/riders-on-time.md).

A reader begins 2 s after she first asks, and reads 5 tokens a second. So token n is due at 2 + n / 5 s, counting from
0. A request is late if any token was, or if its rider left with none after a refusal or after the first was due.
"""

from array import array
from collections import deque
from collections.abc import Iterable

from draftcell.control.flow.floor import READING_TOKENS_S
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS

FIRST_TOKEN_S = 2.0
TOKEN_S = 1 / READING_TOKENS_S
RECENT_S = 30.0


class Readers:
    """Owns the time at which each reply's next token is due, and when the latest requests ended."""

    def __init__(self, clock: Clock) -> None:
        # By seat. The meter moves it on at each ack that comes in time, so that of a late reply stays in the past.
        self.due_at = array("d", [0.0]) * MAX_SEATS
        self._ended_on_time: deque[float] = deque()
        self._ended_late: deque[float] = deque()
        self._clock = clock

    def started(self, seat: int, asked_at: float) -> None:
        """A reply that resumes is judged from then on, since only its phone knows when it began."""
        self.due_at[seat] = asked_at + FIRST_TOKEN_S

    def ended(self, seat: int, now: float) -> None:
        ended = self._ended_late if now > self.due_at[seat] else self._ended_on_time
        ended.append(now)
        self._forget(now)

    def gave_up(self, asked_at: float, refused: bool) -> None:
        """A rider has left, or asked for something else, before her reply was given a turn."""
        now = self._clock.time()
        if refused or now > asked_at + FIRST_TOKEN_S:
            self._ended_late.append(now)
        self._forget(now)

    def count(self, running: Iterable[int], unstarted_s: Iterable[float], now: float) -> tuple[int, int]:
        """The requests that are under way or have lately ended, and those of them that are late.

        `running` are seats. `unstarted_s` are the waits of the other requests, which count only once they are late.
        """
        self._forget(now)
        are_late = [now > self.due_at[seat] for seat in running]
        unserved = len(self._ended_late) + sum(wait_s > FIRST_TOKEN_S for wait_s in unstarted_s)
        return len(self._ended_on_time) + len(are_late) + unserved, sum(are_late) + unserved

    def _forget(self, now: float) -> None:
        for ended in self._ended_on_time, self._ended_late:
            while ended and ended[0] < now - RECENT_S:
                ended.popleft()
