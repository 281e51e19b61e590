"""The line of a cell's newcomers on its own server's verifier.

They wait for their prefill, and then until a failover would have time for their text too (`Guard.admit`).
"""

from math import inf

from draftcell.engine.lending.intake import Intake
from draftcell.engine.prefill.text import CachedText
from draftcell.pool.forecast import SHORT_PART
from draftcell.pool.line import FadingRate, room_wait_s
from draftcell.protocol.lending import Backlog


class HomeLine:
    """Owns the tokens that wait for room in the forecast of a failover, and how quickly they have been getting it."""

    def __init__(self, intake: Intake) -> None:
        self._intake = intake
        self._budget = self._free = inf  # tokens of uncopied text
        self._waiting = 0.0
        self._turnover = FadingRate()
        self._shut_at = inf  # since when the forecast has had no time for one more session, however short

    def backlog(self, now: float) -> Backlog:
        """The line always has a place for one. Room may come free at any moment, and another cell would take it."""
        room_s = 0.0
        if self._waiting:
            room_s = max(room_wait_s(self._waiting, self._free, self._turnover.rate(now)), now - self._shut_at)
        used = 0.0 if self._budget == inf else max(1 - (self._free - self._waiting) / max(self._budget, 1.0), 0.0)
        return Backlog(self._intake.line(now).prefill_s, room_s, used)

    def review(self, waiting: list[CachedText], budget: float, free: float, shut: bool, now: float) -> None:
        """The forecast has time for `budget` tokens of uncopied text, of which so many are `free`."""
        self._budget, self._free = budget, free
        self._waiting = sum(map(self._counts_as, waiting))
        self._shut_at = min(self._shut_at, now) if shut else inf

    def joined(self, text: CachedText) -> None:
        self._waiting += self._counts_as(text)
        self._intake.joined(text)

    def started(self, text: CachedText, cold: int, now: float) -> None:
        """It has been admitted, with so many of its tokens uncopied."""
        tokens = self._counts_as(text)
        self._waiting = self._waiting - tokens if self._waiting - tokens >= 1 else 0.0
        self._free -= cold
        self._turnover.add(tokens, now)

    def _counts_as(self, text: CachedText) -> float:
        """A longer text is copied before it starts, and shorter ones pass it meanwhile."""
        return max(min(text.own_tokens, SHORT_PART * self._budget), 1.0)
