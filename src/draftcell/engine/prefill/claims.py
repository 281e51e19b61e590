"""The room in a cache that other servers' cells count on, if some verifier is lost."""

from collections import Counter
from collections.abc import Iterable, Mapping
from math import inf
from typing import NamedTuple

from draftcell.replication.timing import AUDIT_S


class Claim(NamedTuple):
    """See `Warm`."""

    tokens: int
    hope: int
    brings: Mapping[str, int]
    most_sessions: int | None


class Claims:
    """Owns each cell's latest claim, which outlasts the longest time between its primary's polls."""

    def __init__(self) -> None:
        self._cells: dict[int, tuple[Claim, float]] = {}
        self._brought = Counter[str]()  # by each server's loss, of all cells

    def note(self, cell: int, claim: Claim, now: float) -> None:
        self._drop(cell)
        self._cells[cell] = claim, now + AUDIT_S
        self._brought.update(claim.brings)

    def _drop(self, cell: int) -> None:
        if cell in self._cells:
            self._brought.subtract(self._cells.pop(cell)[0].brings)

    def owed(self, now: float, but: int | None = None) -> int:
        """For any one loss that some cell, `but` that one, has claimed for."""
        self.expire(now)
        claims = (claim for cell, (claim, _) in self._cells.items() if cell != but and claim.tokens)
        return max(map(self._with_others, claims), default=0)

    def hoped(self, now: float) -> int:
        """The same, with a text that some cell has refused."""
        return max((self._with_others(claim) + claim.hope for claim in self._live(now) if claim.hope), default=0)

    def first_hope(self, now: float) -> int:
        """For such a text, where a verifier has no other."""
        return max((claim.hope for claim in self._live(now) if not claim.tokens), default=0)

    def beside(self, cell: int) -> dict[str, int]:
        """What other cells would bring, for each loss that this one has just claimed for."""
        brings = self._cells[cell][0].brings
        return {server: more for server, tokens in brings.items() if (more := self._brought[server] - tokens)}

    def most_sessions(self, now: float) -> float:
        return min((each.most_sessions for each in self._live(now) if each.most_sessions is not None), default=inf)

    def expire(self, now: float) -> None:
        for cell in [cell for cell, (_, until) in self._cells.items() if until <= now]:
            self._drop(cell)

    def _with_others(self, claim: Claim) -> int:
        return max((claim.tokens, *(self._brought[server] for server in claim.brings)))

    def _live(self, now: float) -> Iterable[Claim]:
        self.expire(now)
        return (claim for claim, _ in self._cells.values())
