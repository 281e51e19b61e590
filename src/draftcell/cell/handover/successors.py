"""The standbys that could take a primary's cell, and what each has said of its readiness."""

from collections import deque
from dataclasses import dataclass, field
from math import inf
from statistics import median

from draftcell.cell.handover import rule
from draftcell.cell.handover.lag import Delays
from draftcell.cell.peers import LATEST_TRIPS
from draftcell.engine.prefill.pace import TOP_UP_PART
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Condition, Prepared
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower
from draftcell.replication.primary import Primary
from draftcell.replication.timing import ABSENT_S, ANSWER_S, LATE_S

STRAGGLERS_S = 3.0  # with no further phone linking up, the rest keep no spare links
GAPS_KEPT = 30
STRANDED_S = ABSENT_S + ANSWER_S  # in which a primary would have heard from a verifier that came back for everybody


@dataclass
class Successor:
    """Owns what one standby has said of its phones and its readiness."""

    follower: Follower
    condition: Condition
    linked_at: float  # when it last had a phone's link, or nobody was being served
    most_links: tuple[int, float]  # that phones have had to it and to the primary at once, and when
    linked: bool = False  # the phones that keep spare links have them, and so will resume in a round trip
    round_trip_s: float = 0.0  # by which a move is timed
    latest_trip_s: float = 0.0  # from fewer trips, and so more hopeful. It only says whether to look for a moment.
    gaps_s: deque[float] = field(default_factory=lambda: deque(maxlen=GAPS_KEPT))  # of a planned move at its best
    lag_s: float = 0.0
    resumes_s: float = 0.0
    batch_s: float = 0.0  # of its verifier, and the longest that may be running there
    running_s: float = 0.0
    round_s: float = 0.0  # of the turns that it gives already
    answered_at: float = -inf
    waiting_for: str = ""
    reached_from: float = inf  # since when its answers have kept saying that the phones reach it
    missed_from: float = inf  # since when it has been asked about phones that the primary does not hear
    has_verifier_from: float = inf  # since when it has kept reaching a verifier while the primary reached none
    passed_over_at: float = -inf

    @property
    def name(self) -> str:
        return self.follower.name

    @property
    def gap_s(self) -> float:
        """A move that waits to fit must not be made on one lucky estimate."""
        return median(self.gaps_s)

    def gap_now_s(self, own_batch_s: float, brief: bool = False) -> float:
        """One that has not described its verifier is taken to be like this server's. `brief` is for the best case."""
        batch_s, running_s = (self.batch_s, self.running_s) if self.batch_s else (own_batch_s, own_batch_s)
        if brief:  # An idle verifier then runs nothing. If it is slower than this one, it still adds to every round.
            spared_s = min(own_batch_s, batch_s) * (not self.round_s)
            running_s = min(max(running_s, batch_s), (1 + TOP_UP_PART) * (batch_s - spared_s))
        trip_s = self.latest_trip_s if brief else self.round_trip_s
        return rule.gap_s(trip_s, self.lag_s, batch_s, running_s) + self.resumes_s

    def reached(self, now: float) -> bool:
        """The silent phones have answered it for a while, so they are not just coming back to every server together.

        What it said earlier, for a planned move, was about the others.
        """
        since = max(self.reached_from, self.missed_from + self.round_trip_s)
        return now - self.answered_at < ABSENT_S and self.answered_at - since >= LATE_S

    def has_verifier(self, now: float) -> bool:
        return now - self.answered_at < ABSENT_S and self.answered_at - self.has_verifier_from >= STRANDED_S

    def unready(self, sessions: int, now: float) -> str:
        """What it still lacks for a planned handover, if anything."""
        if now - self.answered_at > ABSENT_S:
            return f"{self.name} has not said that it is ready"
        if sessions and (self.reached_from == inf or 2 * self.condition.phones < sessions):
            return f"most phones do not reach {self.name}"
        return self.waiting_for and f"{self.name} is not ready: {self.waiting_for}"


class Successors:
    """Owns one `Successor` for each listed standby."""

    def __init__(self, context: Context, primary: Primary) -> None:
        self.listed: list[Successor] = []
        self._context = context
        self._primary = primary
        self._delays = Delays()

    def fit(self, now: float, phones: int, plight: rule.Plight) -> list[Successor]:
        """Those that are healthy and in step, best first. One that was passed over goes behind the others."""
        before, self.listed, in_sync = {each.name: each for each in self.listed}, [], self._primary.in_sync
        self._delays.note(now, plight.delay_s)
        for member in self._primary.membership.record.heirs:
            follower = in_sync.of(member)
            if follower is None or (said := follower.condition) is None:
                continue
            self.listed.append(each := before.get(member.name) or Successor(follower, said, now, (0, now)))
            each.follower, each.condition = follower, said
            trips_s = self._context.recent_trips_s(member.name)
            each.round_trip_s = rule.round_trip_s(trips_s, plight.swamped)
            each.latest_trip_s = rule.round_trip_s(trips_s[-LATEST_TRIPS:], plight.swamped)
            each.missed_from = min(each.missed_from, now) if plight.unreached else inf
            each.has_verifier_from = each.has_verifier_from if plight.stranded else inf
            if said.phones + phones > each.most_links[0]:
                each.most_links = said.phones + phones, now
            patience_s = STRAGGLERS_S + (0 if said.phones else PROMISED_RESUME_S)
            each.linked = said.phones >= phones or now > each.most_links[1] + patience_s
            if said.phones or not plight.sessions:
                each.linked_at = now
            each.lag_s = max(said.lag_s, self._delays.repeated_s) * (not plight.swamped)  # staying would cost as much
            each.resumes_s = rule.resumes_s(plight, said)
            each.gaps_s.append(each.gap_now_s(plight.load.batch_s, brief=True))
        home = self._context.candidates[0]
        fit = [s for s in self.listed if s.follower.confirming and s.condition.healthy and s.name not in in_sync.late]
        fit = fit or [s for s in self.listed if s.follower.confirming and s.name in in_sync.last_resorts]
        return sorted(fit, key=lambda s: (s.passed_over_at, s.condition.rank(plight.sessions, s.name == home)))

    def prepared(self, name: str, answer: Prepared, now: float) -> None:
        for each in self.listed:
            if (name, answer.epoch, answer.sync) == (each.name, self._primary.epoch, each.follower.sync):
                since = each.reached_from if now - each.answered_at < ABSENT_S else inf
                each.reached_from = min(since, now) if answer.reached else inf
                since = each.has_verifier_from if now - each.answered_at < ABSENT_S else inf
                each.has_verifier_from = min(since, now) if answer.has_verifier else inf
                each.answered_at, each.waiting_for = now, answer.waiting_for
                each.batch_s, each.running_s, each.round_s = answer.batch_s, answer.running_s, answer.round_s
