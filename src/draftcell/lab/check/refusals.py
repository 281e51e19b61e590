"""The refusals that a history shows to have been needed. Only those excuse a cell that admits nobody.

A cell's word that it is full is not enough, and the checker does not share its forecast.
"""

from collections import Counter

from draftcell.lab.check.replies import TOKEN_BYTES, Reply
from draftcell.lab.scenario.spec import Scenario

FULL = "the cell is full"
CACHE_PART = 0.45  # a tenth of a cache is for resumes, and half of the rest may be kept for a neighbour
NEIGHBOURS = 2  # whose text can share a cache with a cell's own: its heir, and a server that is lost


class Refusals:
    """Owns the count and the size of the admitted replies."""

    def __init__(self, scenario: Scenario) -> None:
        self.needed_s: list[tuple[int, float]] = []  # each one's cell and time
        self._scenario, self._homes = scenario, scenario.homes
        verifiers = (scenario.verifiers[server] for server in range(scenario.servers))
        self._cache = min((each.cache_tokens for each in verifiers if each.cache_tokens), default=0)
        self._seats, self._tokens = Counter[int](), Counter[int]()  # by cell, and by home
        self._sizes: dict[str, int] = {}
        self._refused_with: dict[int, int] = {}  # by cell, its seats at the latest refusal since it last admitted

    def seated(self, reply: Reply, cell: int) -> None:
        self._sizes[reply.session] = size = self._size(reply)
        self._seats[cell] += 1
        self._tokens[self._homes[cell]] += size
        self._refused_with.pop(cell, None)

    def unseated(self, reply: Reply) -> None:
        self._seats[reply.cell] -= 1
        self._tokens[self._homes[reply.cell]] -= self._sizes.pop(reply.session)

    def refused(self, reply: Reply, t: float, reason: str) -> None:
        """Either the text may not fit in a cache, or the cell is still shedding riders, and so must open in the end."""
        if not reason.startswith(FULL):
            return
        seats = self._seats[reply.cell]
        crowded = "cache" in reason and 0 < CACHE_PART * self._cache < self._text_near(reply.cell) + self._size(reply)
        if crowded or seats < self._refused_with.get(reply.cell, 0):
            self.needed_s.append((reply.cell, t))
        self._refused_with[reply.cell] = seats

    def _text_near(self, cell: int) -> int:
        """The history does not say who the neighbours are, so the fullest count."""
        home = self._homes[cell]
        others = sorted(tokens for other, tokens in self._tokens.items() if other != home)
        return self._tokens[home] + sum(others[-NEIGHBOURS:])

    def _size(self, reply: Reply) -> int:
        shared = sum(self._scenario.prefix_bytes.get(name, self._scenario.notice_bytes or 0) for name in reply.shared)
        return shared // TOKEN_BYTES + reply.prompt_tokens + reply.length
