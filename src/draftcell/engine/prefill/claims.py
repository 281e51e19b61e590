"""The room in a cache that other servers' cells count on, if some verifier is lost."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import takewhile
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
        self._cells: dict[int, tuple[Claim, float]] = {}  # with when each expires, the soonest first
        self._brought = Counter[str]()  # by each server's loss, of all cells
        # Every poll asks what is owed, so that must not walk the claims of hundreds of cells.
        self._tokens: dict[int, int] = {}  # by cell, where that is more than none
        self._claimants = Counter[str]()  # how many of those cells have claimed for each server's loss

    def note(self, cell: int, claim: Claim, now: float) -> None:
        self._drop(cell)
        self._cells[cell] = claim, now + AUDIT_S
        self._brought.update(claim.brings)
        if claim.tokens:
            self._tokens[cell] = claim.tokens
            self._claimants.update(claim.brings.keys())

    def _drop(self, cell: int) -> None:
        if cell in self._cells:
            claim, _ = self._cells.pop(cell)
            self._brought.subtract(claim.brings)
            if claim.tokens:
                del self._tokens[cell]
                self._claimants.subtract(claim.brings.keys())

    def owed(self, now: float, but: int | None = None) -> int:
        """For any one loss that some cell, `but` that one, has claimed for."""
        self.expire(now)
        tokens, claimants = self._tokens, self._claimants
        if but in tokens:
            tokens, claimants = tokens.copy(), claimants.copy()
            del tokens[but]
            claimants.subtract(self._cells[but][0].brings.keys())
        brought = [self._brought[server] for server, count in claimants.items() if count]
        return max([0, *tokens.values(), *brought])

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
        for cell in list(takewhile(lambda cell: self._cells[cell][1] <= now, self._cells)):
            self._drop(cell)

    def _with_others(self, claim: Claim) -> int:
        return max((claim.tokens, *(self._brought[server] for server in claim.brings)))

    def _live(self, now: float) -> Iterable[Claim]:
        self.expire(now)
        return (claim for claim, _ in self._cells.values())
