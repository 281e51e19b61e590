"""Whether a standby with no verifier reaches any of its cell's. Only a primary polls them, so it has to ask."""

from collections.abc import Sequence
from math import inf

from draftcell.protocol.lending import Sounding
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S, LATE_S


class Soundings:
    """Owns when the verifiers were last asked, and when one last answered."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._asked_at = self._answered_at = -inf

    def ask(self, verifiers: Sequence[str], now: float) -> None:
        """Call it as often as the primary asks."""
        if verifiers and now >= self._asked_at + LATE_S:
            self._asked_at = now
            for name in verifiers:
                self._context.send(name, Sounding(self._context.cell))

    def answered(self, now: float) -> None:
        self._answered_at = now

    def reaches_one(self, now: float) -> bool:
        return now < self._answered_at + ABSENT_S
