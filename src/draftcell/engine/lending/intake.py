"""A verifier's own say in which newcomers it takes, from any cell.

No cell can see what the others have placed here. So this verifier counts the text of all its guests that has no copy,
and keeps that within what the other zones could prefill in time if it were lost. A newcomer's prompt waits here until
that budget has room for it. One who would wait too long is declined at once.
"""

from collections.abc import Callable, Mapping
from math import inf
from operator import attrgetter
from typing import NamedTuple

from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import CachedText
from draftcell.pool.forecast import SHORT_PART, prefill_rate
from draftcell.pool.line import HELD_S, LINE_S, MOST_LINE_S, FadingRate, room_wait_s
from draftcell.protocol.lending import Backlog, Rank
from draftcell.replication.timing import AUDIT_S, TICK_S


class Told(NamedTuple):
    """A number of tokens that some cell has named, and for how long its word holds."""

    tokens: float
    until: float


class Intake:
    """Owns the other cells' newcomers that wait for room here, and the budget that they wait for."""

    def __init__(self, prefill: Prefill, hosted: Callable[[float], Mapping[int, int]]) -> None:
        """`hosted` gives the tokens of the texts that are checked here, by cell."""
        self.held: dict[CachedText, tuple[int, float]] = {}  # each with its cell, and when it came
        self.sessions = 0  # that this verifier checks, for all cells
        self._prefill = prefill
        self._hosted = hosted
        self._queued: dict[CachedText, tuple[int, float]] = {}  # once they had room: each with its cell and deadline
        self._budgets: dict[int, Told] = {}  # by each guest cell's view of the other verifiers
        self._spare: dict[int, Told] = {}  # by each of this server's cells: what its own failover leaves to guests
        self._copied: dict[int, int] = {}
        self._uncopied: dict[int, int] = {}
        self._budget = inf
        self._turnover = FadingRate()
        self._rate = 1.0  # of prefill, in tokens a second
        self._line = Backlog()
        self._counted_at = -inf

    def told(self, cell: int, budget: int | None, copied: int, now: float) -> None:
        self._copied[cell] = copied
        self._budgets.pop(cell, None)
        if budget is not None:
            self._budgets[cell] = Told(budget, now + AUDIT_S)

    def leave_room(self, cell: int, spare: float, now: float) -> None:
        """For a cell that this server leads. Guests would be prefilled ahead of its own riders."""
        self._spare[cell] = Told(max(spare, 0.0), now + AUDIT_S)

    def uncopied(self, now: float, but: int | None = None) -> int:
        self._count(now)
        return sum(self._uncopied.values()) - (0 if but is None else self._uncopied.get(but, 0))

    def starting(self, but: int) -> int:
        """The other cells' newcomers that are still waiting for room."""
        return sum(cell != but for cell, _ in self.held.values())

    def line(self, now: float) -> Backlog:
        """What a newcomer with a short prompt would find ahead of her."""
        self._count(now)
        return self._line

    def joined(self, text: CachedText) -> None:
        """A newcomer of this server's own cells has joined the queue. It counts at once, since a crowd may follow."""
        added_s = text.missing() / self._rate
        if added_s <= LINE_S:  # or short ones will pass it
            self._line = Backlog(self._line.prefill_s + added_s, self._line.room_s, self._line.used)

    def offer(self, cell: int, text: CachedText, deadline: float, now: float) -> bool:
        """Take another cell's newcomer, if those that would go first leave her little to wait."""
        self._count(now)
        if self._ahead_of(deadline, now).wait_s > MOST_LINE_S:
            return False
        self._prefill.queue.remove(text)
        text.rank, text.deadline, self.held[text] = Rank.NEW, deadline, (cell, now)
        return True

    def forget(self, text: CachedText) -> None:
        self.held.pop(text, None)
        self._queued.pop(text, None)

    def release(self, now: float) -> list[tuple[int, CachedText]]:
        """Queue the prompts that now have room, in their order. Returns those that have waited too long for it."""
        self._count(now)
        free = self._budget - sum(self._uncopied.values())
        for text in sorted(self.held, key=attrgetter("deadline")):
            if (tokens := self._counts_as(text)) > free:
                break
            cell, _ = self.held.pop(text)
            self._prefill.queue.add(text, Rank.NEW, text.deadline)
            self._queued[text] = cell, text.deadline
            self._uncopied[cell] = self._uncopied.get(cell, 0) + text.own_tokens
            self._turnover.add(tokens, now)
            free -= text.own_tokens
        self._line = self._ahead_of(now, now)
        return [(cell, text) for text, (cell, since) in self.held.items() if now > since + HELD_S]

    def starved(self, now: float) -> list[tuple[int, CachedText]]:
        """Newcomers in the queue that had better start elsewhere.

        While a cell waits to move here, hurried copies give way to no prompt, so nothing would bound their wait.
        """
        if not self._queued:
            return []
        queue = self._prefill.queue
        waiting = queue.waiting[Rank.NEW]
        self._queued = {text: was for text, was in self._queued.items() if text in waiting and text.deadline == was[1]}
        if now > queue.moving_until or not self._prefill.overdrawn():
            return []
        return [(cell, text) for text, (cell, deadline) in self._queued.items() if now > deadline + MOST_LINE_S]

    def _counts_as(self, text: CachedText) -> float:
        """A longer text might never find room. Its cell has it copied before it starts, as far as that is needed."""
        return min(text.own_tokens, SHORT_PART * self._budget)

    def _ahead_of(self, deadline: float, now: float) -> Backlog:
        """Prompts go by deadline, and a long one's is late. So a long prompt keeps out nobody who would pass it."""
        last = deadline + LINE_S
        held = [text for text in self.held if text.deadline <= last]
        prefill_s = (self._prefill.queue.ahead(last) + sum(text.own_missing() for text in held)) / self._rate
        uncopied, waiting = sum(self._uncopied.values()), sum(map(self._counts_as, held))
        room_s = room_wait_s(waiting, self._budget - uncopied, self._turnover.rate(now))
        return Backlog(prefill_s, room_s, (uncopied + waiting) / max(self._budget, 1.0))

    def _count(self, now: float) -> None:
        """Cells differ in their budgets if only some have seen a loss, and those that have are right."""
        if now < self._counted_at + TICK_S or not self._prefill.needed:
            return
        self._counted_at = now
        budget = max((told.tokens for told in self._budgets.values() if now < told.until), default=inf)
        budget *= self._prefill.pace.share  # a hub's workers are lost together
        self._budget = min([budget, *(told.tokens for told in self._spare.values() if now < told.until)])
        self._uncopied = {cell: max(n - self._copied.get(cell, 0), 0) for cell, n in self._hosted(now).items()}
        self._rate = prefill_rate(self._prefill.pace.speed, self.sessions, calm=True)
        self._line = self._ahead_of(now, now)
