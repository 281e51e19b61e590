"""The refusals that a history shows to have been needed. Only those excuse a cell that admits nobody.

A cell's word that it is full is not enough, and the checker does not share its forecast.
"""

from collections import Counter, defaultdict

from draftcell.lab.check.replies import TOKEN_BYTES, CheckedReply
from draftcell.lab.scenario.spec import Scenario

FULL = "the cell is full"
CACHE_PART = 0.9  # a tenth of a cache is for resumes
NEIGHBOURS = 2  # whose text can share a cache with a cell's own: its heir, and a server that is lost
IN_LINE_S = 12.0  # the longest that a refused rider is told to wait


class Refusals:
    """Owns the count and the size of the admitted replies, and the requests that wait for room in a cache."""

    def __init__(self, scenario: Scenario) -> None:
        self.needed_s: list[tuple[int, float]] = []  # each one's cell and time
        self._scenario, self._homes = scenario, scenario.homes
        verifiers = (scenario.verifiers[server] for server in range(scenario.servers))
        self._cache = min((each.cache_tokens for each in verifiers if each.cache_tokens), default=0)
        self._seats, self._tokens = Counter[int](), Counter[int]()  # by cell, and by home without shared text
        self._shared = defaultdict[int, Counter[str]](Counter)  # by home, and by name: the replies that begin with it
        self._in_line: dict[int, tuple[int, float]] = {}  # by home: its largest refused request, and until when
        self._refused_with: dict[int, int] = {}  # by cell, its seats at the latest refusal since it last admitted

    def seated(self, reply: CheckedReply, cell: int) -> None:
        self._seats[cell] += 1
        self._tokens[self._homes[cell]] += _own_tokens(reply)
        self._shared[self._homes[cell]].update(reply.shared)
        self._refused_with.pop(cell, None)

    def unseated(self, reply: CheckedReply) -> None:
        self._seats[reply.cell] -= 1
        self._tokens[self._homes[reply.cell]] -= _own_tokens(reply)
        self._shared[self._homes[reply.cell]].subtract(reply.shared)

    def refused(self, reply: CheckedReply, t: float, reason: str) -> None:
        """Either the text may not fit in a cache, or the cell is still shedding riders, and so must open in the end."""
        if not reason.startswith(FULL):
            return
        seats = self._seats[reply.cell]
        shedding = seats < self._refused_with.get(reply.cell, 0)
        self._refused_with[reply.cell] = seats
        crowded = False
        if self._cache and "cache" in reason:
            crowded = self._text_with(reply) + self._ahead_of(reply, t) > CACHE_PART * self._cache
        if crowded:  # a needless refusal excuses no other
            self._join_line(reply, t)
        if crowded or shedding:
            self.needed_s.append((reply.cell, t))

    def _text_with(self, reply: CheckedReply) -> int:
        """That one cache may have to hold, if the reply is admitted. A shared text is cached once.

        The history does not say who the neighbours are, so the fullest count.
        """
        home = self._homes[reply.cell]
        others = sorted((other for other in self._tokens if other != home), key=lambda other: self._text_of([other]))
        return self._text_of([home, *others[-NEIGHBOURS:]], reply.shared) + _own_tokens(reply)

    def _text_of(self, homes: list[int], more_shared: tuple[str, ...] = ()) -> int:
        names = {name for home in homes for name in +self._shared[home]}.union(more_shared)
        return sum(self._tokens[home] for home in homes) + sum(map(self._shared_tokens, names))

    def _ahead_of(self, reply: CheckedReply, t: float) -> int:
        """The room that may be kept for a longer request of its own home, and for a request of another.

        Without that, short requests would keep a long one out for good.
        """
        waiting = self._waiting(t)
        own = waiting.pop(self._homes[reply.cell], 0)
        return own * (own > self._size(reply)) + max(waiting.values(), default=0)

    def _join_line(self, reply: CheckedReply, t: float) -> None:
        home, size = self._homes[reply.cell], self._size(reply)
        if size >= self._waiting(t).get(home, 0):
            self._in_line[home] = size, t + IN_LINE_S

    def _waiting(self, t: float) -> dict[int, int]:
        return {home: tokens for home, (tokens, until) in self._in_line.items() if t < until}

    def _size(self, reply: CheckedReply) -> int:
        return _own_tokens(reply) + sum(map(self._shared_tokens, reply.shared))

    def _shared_tokens(self, name: str) -> int:
        return -(-self._scenario.prefix_bytes.get(name, self._scenario.notice_bytes or 0) // TOKEN_BYTES)


def _own_tokens(reply: CheckedReply) -> int:
    """A cache must have room for it to grow to its limit."""
    return reply.prompt_tokens + reply.max_tokens
