"""Which of a cell's riders are on time, refused ones included (journal/riders-on-time.md).

A reader begins 2 s after she first asks, and reads 5 tokens a second. So token n is due at 2 + n / 5 s, counting from
0. A rider is late if any token was, or if she left with none after a refusal or after the first was due.
"""

from array import array
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from draftcell.control.flow.floor import READING_TOKENS_S
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS

FIRST_TOKEN_S = 2.0
TOKEN_S = 1 / READING_TOKENS_S
RECENT_S = 30.0


class Punctuality(NamedTuple):
    riders: int  # who had a reply, or were late for one, in the last 30 s
    late: int  # those of them who were kept waiting in that time


class Readers:
    """Owns the time at which each reply's next token is due, and who has lately been served or late."""

    def __init__(self, clock: Clock) -> None:
        # The meter keeps these two itself for each ack, which spares the batch loop a call.
        self.due_at = array("d", [0.0]) * MAX_SEATS  # by seat
        self.late_at: dict[str, float] = {}  # by phone: the last time that she was
        self._served_at: dict[str, float] = {}  # by phone: when her last reply ended
        self._swept_at = 0.0
        self._clock = clock

    def started(self, seat: int, asked_at: float) -> None:
        """A reply that resumes is judged from then on, since only its phone knows when it began."""
        self.due_at[seat] = asked_at + FIRST_TOKEN_S

    def ended(self, seat: int, phone: str, now: float) -> None:
        self._served_at[phone] = now
        if now > self.due_at[seat]:
            self.late_at[phone] = now
        self._sweep(now)

    def gave_up(self, phone: str, asked_at: float, refused: bool) -> None:
        """She has left, or asked for something else, with no token."""
        now = self._clock.time()
        if refused or now > asked_at + FIRST_TOKEN_S:
            self.late_at[phone] = now
        self._sweep(now)

    def count(self, running: Iterable[tuple[int, str]], unanswered_s: Mapping[str, float], now: float) -> Punctuality:
        """`running` gives the seat and phone of each reply under way, and `unanswered_s` the waits for first tokens."""
        riders = set(_recent(self._served_at, now))
        late = set(_recent(self.late_at, now))
        late.update(phone for phone, wait_s in unanswered_s.items() if wait_s > FIRST_TOKEN_S)
        for seat, phone in running:
            riders.add(phone)
            if now > self.due_at[seat]:
                late.add(phone)
        return Punctuality(len(riders | late), len(late))

    def _sweep(self, now: float) -> None:
        if now > self._swept_at + RECENT_S:
            self._swept_at = now
            self._served_at, self.late_at = _recent(self._served_at, now), _recent(self.late_at, now)


def _recent(times: dict[str, float], now: float) -> dict[str, float]:
    return {phone: at for phone, at in times.items() if at > now - RECENT_S}
