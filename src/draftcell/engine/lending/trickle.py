"""The way into a cell whose pool has lost a verifier, and is winning back the room for another loss.

That room comes back only as replies end, which can take 20 s. Meanwhile no newcomer would fit the forecast,
and the cell would be dark. So one may enter for every few replies that end, and the cell's text still shrinks.
"""

from collections.abc import Container
from math import inf

SHUT_S = 4.0  # of keeping everybody out, after which newcomers trickle in
ENDED_FOR_EACH = 4  # replies. After another `SHUT_S` with no newcomer, one is enough.
MOST_ENDED = 4 * ENDED_FOR_EACH  # that are remembered, so that no crowd enters at once


class Trickle:
    """Owns the count of the replies that have ended since the cell was shut, and the passes that they have earned."""

    def __init__(self) -> None:
        self.passes: set[bytes] = set()  # the sessions that have one, and have yet to start
        self._replies = self._ended = 0
        self._mean_tokens = 0.0
        self._shut_at, self._shut_until, self._passed_at = inf, -inf, -inf

    def shut_out(self, now: float) -> None:
        """The pool has lately lost a verifier, and the cell is keeping newcomers out."""
        self._shut_at, self._shut_until = min(self._shut_at, now), now + SHUT_S

    def review(self, replies: int, tokens: int, seated: Container[bytes], now: float) -> None:
        """The cell has so many `replies` running, with so many `tokens` in all."""
        self._ended = min(self._ended + max(self._replies - replies, 0), MOST_ENDED)
        self._replies, self._mean_tokens = replies, tokens / replies if replies else self._mean_tokens
        self.passes -= {session for session in self.passes if session not in seated}
        if now > self._shut_until:
            self._shut_at, self._ended = inf, 0

    def is_open(self, now: float) -> bool:
        least = 1 if now > self._passed_at + SHUT_S else ENDED_FOR_EACH
        return now > self._shut_at + SHUT_S and self._ended >= least

    def take(self, session: bytes, prompt_tokens: int, now: float) -> bool:
        """Give that newcomer a pass, unless her prompt is longer than the texts whose place she would take."""
        ended = min(self._ended, ENDED_FOR_EACH)
        if prompt_tokens > ended * self._mean_tokens:
            return False
        self._ended, self._passed_at = self._ended - ended, now
        self.passes.add(session)
        return True

    def started(self, session: bytes, now: float) -> None:
        """A newcomer has been admitted. If she needed no pass, the cell is not shut."""
        self._replies += 1
        if session in self.passes:
            self.passes.remove(session)
        else:
            self._shut_at, self._ended = inf, 0
