"""The standbys that could take a primary's cell, and what each has said of its readiness."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf
from statistics import median

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Condition, Prepare, Prepared
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower
from draftcell.replication.primary import Primary
from draftcell.replication.timing import ABSENT_S, LATE_S

STRAGGLERS_S = 3.0  # with no further phone linking up, the rest keep no spare links
FIRST_LINK_S = PROMISED_RESUME_S + STRAGGLERS_S
GAPS_KEPT = 30


@dataclass
class Successor:
    """Owns what one standby has said of its phones and its readiness."""

    follower: Follower
    condition: Condition
    most_links: int  # that phones have had to it and to the primary at once
    most_at: float
    linked_at: float  # when it last had a phone's link, or nobody was being served
    round_trip_s: float = 0.0
    gaps_s: deque[float] = field(default_factory=lambda: deque(maxlen=GAPS_KEPT))  # that a planned move would have had
    joined_at: float = -inf  # when a phone last linked up with it
    answered_at: float = -inf
    waiting_for: str = ""
    reached_from: float = inf  # the span in which it has kept saying that the phones reach it
    reached_to: float = -inf
    passed_over_at: float = -inf

    @property
    def name(self) -> str:
        return self.follower.name

    @property
    def gap_s(self) -> float:
        """A move that waits to fit must not be made on one lucky estimate."""
        return max(self.gaps_s[-1], median(self.gaps_s))

    def linked(self, phones: int, now: float) -> bool:
        """Phones that have a spare link to it resume in a round trip. The others must dial."""
        patience_s = STRAGGLERS_S if self.condition.phones else FIRST_LINK_S
        return self.condition.phones >= phones or now - self.most_at > patience_s

    def reached(self, now: float, for_s: float = LATE_S) -> bool:
        """The phones have been answering it for a while, so they are not just coming back to every server together."""
        return now - self.reached_to < ABSENT_S and self.reached_to - self.reached_from >= for_s

    def unready(self, sessions: int, now: float) -> str:
        """What it still lacks for a planned handover, if anything."""
        if now - self.answered_at > ABSENT_S:
            return f"{self.name} has not said that it is ready"
        if sessions and (not self.reached(now, for_s=0) or 2 * self.condition.phones < sessions):
            return f"most phones do not reach {self.name}"
        return self.waiting_for and f"{self.name} is not ready: {self.waiting_for}"


class Successors:
    """Owns one `Successor` for each listed standby."""

    def __init__(self, context: Context, primary: Primary) -> None:
        self._context = context
        self._primary = primary
        self._by_name: dict[str, Successor] = {}

    def fit(self, now: float, home: str, sessions: int, phones: int) -> list[Successor]:
        """Those that are healthy and in step, best first. One that was passed over goes behind the others."""
        before, self._by_name, in_sync = self._by_name, {}, self._primary.in_sync
        for member in self._primary.membership.record.standbys:
            follower = in_sync.of(member)
            if follower is None or (condition := follower.condition) is None:
                continue
            successor = before.get(member.name) or Successor(follower, condition, 0, now, now)
            if condition.phones > successor.condition.phones:
                successor.joined_at = now
            if condition.phones + phones > successor.most_links:
                successor.most_links, successor.most_at = condition.phones + phones, now
            if condition.phones or not sessions:
                successor.linked_at = now
            successor.follower, successor.condition = follower, condition
            successor.round_trip_s = self._context.round_trip_s(member.name)
            self._by_name[member.name] = successor

        in_step = (each for each in self.listed() if each.follower.confirming and each.name not in in_sync.late)
        healthy = (each for each in in_step if each.condition.healthy)
        return sorted(healthy, key=lambda each: (each.passed_over_at, each.condition.rank(sessions, each.name == home)))

    def listed(self) -> list[Successor]:
        return list(self._by_name.values())

    def prepare(self, successor: Successor, phones: Sequence[str], planned: bool) -> None:
        step = self._context.cell, self._primary.epoch, successor.follower.sync
        self._context.send(successor.name, Prepare(*step, list(phones), planned))

    def prepared(self, name: str, answer: Prepared, now: float) -> None:
        successor = self._by_name.get(name)
        if successor is None or (answer.epoch, answer.sync) != (self._primary.epoch, successor.follower.sync):
            return
        successor.answered_at, successor.waiting_for = now, answer.waiting_for
        if answer.reached:
            if not successor.reached(now, for_s=0):
                successor.reached_from = now
            successor.reached_to = now
