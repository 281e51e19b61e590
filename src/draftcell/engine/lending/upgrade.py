"""Taking a cell from a primary of the last release, whose helpers' verdicts carry no hash and so cannot be used.

That primary hands over once its helpers together hold the text. So a successor of this release claims to be idle,
which makes the primary send it all the text, and is not ready until the primary has little more to send.
"""

from dataclasses import dataclass
from math import inf

from draftcell.protocol.limits import STATUS_EVERY_S
from draftcell.protocol.peer import Warm

POLLS = 3  # until the primary has acted on the claim


@dataclass
class Wish:
    until: float = -inf
    polls: int = 0
    lacking_s: float = inf


class OldPrimaries:
    """Owns, for each cell that such a primary leads, how far a handover to this server has come."""

    def __init__(self) -> None:
        self.cells: dict[int, Wish] = {}

    def polled(self, warm: Warm, lacking_s: float, now: float) -> bool:
        """Whether to ask for all the text. `lacking_s` is the prefill that the cell has queued here."""
        if warm.sessions is not None:
            self.cells.pop(warm.cell, None)
            return False
        wish = self.cells.setdefault(warm.cell, Wish())
        wish.polls, wish.lacking_s = (wish.polls + 1) * (now < wish.until), lacking_s
        return now < wish.until

    def ready(self, cell: int, within_s: float, now: float) -> bool:
        if (wish := self.cells.get(cell)) is None:
            return True
        wish.until = now + STATUS_EVERY_S
        return wish.polls >= POLLS and wish.lacking_s < within_s
