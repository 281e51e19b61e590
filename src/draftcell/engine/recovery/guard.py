"""One rule ties a cell's sessions to the promise that they resume in time: the text that is cold on the verifiers that
would inherit them must fit what those can prefill in the time left, with slack.

With lending, every helper inherits a part. Without it, one standby inherits everything.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import ceil, inf

from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.heirs import Heirs
from draftcell.engine.recovery.move import PlannedMove
from draftcell.engine.recovery.placement import Placement
from draftcell.engine.recovery.scatter import Scatter
from draftcell.engine.recovery.sizes import Sizes
from draftcell.engine.recovery.warming import Warming
from draftcell.engine.seating.admission import LINE_KEPT_S
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request

REVIEW_EVERY_S, HOSTED_REVIEW_EVERY_S = 0.25, 0.1
COLD_S = 1.0  # of prefill that a recovery is kept to
ONE_SHORT = 1.45  # times that, if an heir is lost too, which leaves the time for that heir's own recovery
LEAST_COLD = 0.75  # times that, however few the heirs are
MOST_COLD_S = 2.5  # no session is admitted past this
MOVE_COLD_S = 0.25  # that it is brought down to for a planned move
MUCH_QUICKER_S = 0.5
REWARMING_S = 10.0  # after a drained neighbour has stopped, while the other heirs take on its part


@dataclass
class Surroundings:
    """What a review needs to know of the cell and its server."""

    standbys: list[str]
    lenders: list[str]  # the servers that may check its sessions, if any
    at_home: bool
    others_s: list[float]  # the recoveries of the other cells that this server leads, which would be lost with it
    sessions: int  # that this server checks, in all its cells
    draining: bool


class RecoveryGuard:
    """Owns the estimate of how long a recovery would take now, and acts to keep it short."""

    def __init__(self, placement: Placement, helpers: Helpers, surroundings: Callable[[], Surroundings]) -> None:
        self.inheritable_at = inf  # when other verifiers last worked and had room for the sessions' text
        self.stalled = False  # this process has just been paused for long, and may soon have to hand over
        self._placement = placement
        self._helpers = helpers
        self._surroundings = surroundings
        self._warming = Warming(placement.prefill.pace)
        self._sizes = Sizes({}, set())
        self._heirs = self._inheriting([])
        self._others_s = 0.0
        self._room = inf
        self._recovering = False
        self._relieving_until = 0.0  # a neighbour's drain has left text cold for a while, so new sessions can wait
        self._stays_on = False  # after a drain's handover, this verifier may check the text that is still cold
        self._review_at = self._resuming_until = 0.0
        self._move = PlannedMove()

    @property
    def recovery_s(self) -> float:
        """Of prefill, if this server were lost."""
        return self._placement.recovery_s + self._others_s

    def tick(self, now: float, elapsed_s: float) -> None:
        placement, helpers = self._placement, self._helpers
        if not placement.prefill.needed:
            return
        helpers.tick(elapsed_s)
        if now >= self._review_at or helpers.changed or (placement.homeless and helpers.heard_all(now)):
            self._review(now)
            self._review_at = now + (HOSTED_REVIEW_EVERY_S if placement.hosts else REVIEW_EVERY_S)

    def objection(self, session: bytes, request: Request, now: float) -> str:
        if not (prefill := self._placement.prefill).needed:
            return ""
        text = prefill.cache.open(session, request)
        too_long = prefill.budget.too_long(text)
        prefill.close(text, now)
        return "the prompt and max_tokens together are more than this server's cache holds" if too_long else ""

    def has_room(self, session: bytes, request: Request, now: float, new: bool) -> bool:
        prefill = self._placement.prefill
        if not prefill.needed or session in self._placement.seats:
            return True
        too_cold = self.recovery_s > MOST_COLD_S and now >= self._relieving_until
        if new and (self._placement.homeless or too_cold or now < self._resuming_until):
            return False
        text = prefill.cache.open(session, request)
        fits = prefill.budget.admits(text, new, self._room, now)
        prefill.close(text, now)
        if not (fits or new):
            self._resuming_until = now + LINE_KEPT_S  # the next room is for that session
        return fits

    def admit(self, seat: int, now: float) -> bool:
        """A session starts once it can have a turn, since it is owed one soon after its first ack.

        A new one also waits until enough of its text is warm elsewhere.
        """
        placement = self._placement
        if seat not in placement.unadmitted:
            return placement.cached(seat)
        if self.stalled or self._recovering or placement.homeless or not placement.cached(seat):
            return False
        text = placement.texts[seat]
        whole = text.entry.tokens + self._sizes.private(text.shared)
        held = [part for part in text.shared[:1] if any(part.key in h.stock.prefixes for h in self._heirs.helpers)]
        cold = whole - self._sizes.private(held)
        if not (self._move.admits(seat, whole, now) and self._heirs.admit(seat, cold, MOST_COLD_S - self._others_s)):
            return False
        placement.recovery_s = self._heirs.seconds()
        placement.unadmitted.remove(seat)
        return True

    def ready_for(self, successor: str, now: float) -> bool:
        """Warm the verifiers for a planned move, and say whether it could be made now. Ask until it is made."""
        self._move.want(successor, now)
        return not self._placement.texts or self._move.ready(now) or (self._stays_on and self._move.overdue(now))

    def outrun(self, now: float) -> bool:
        return bool(self._placement.texts) and self._move.outrun(now)

    def _review(self, now: float) -> None:
        placement, helpers, around = self._placement, self._helpers, self._surroundings()
        helpers.changed, self._stays_on = False, around.draining and bool(around.lenders)
        sizes = self._sizes = Sizes(placement.texts, placement.unadmitted)
        lenders = [helper for helper in map(helpers.named, around.lenders) if helper.up]
        if any(helper.stock.leaving for helper in lenders):
            self._relieving_until = now + REWARMING_S
        scatter = Scatter(placement, sizes, [helper for helper in lenders if helper.stock.hashes], around.sessions)
        if helpers.heard_all(now) or not around.lenders:
            homeless = placement.homeless
            scatter.rehost()
            if homeless:
                placement.prefill.budget.refresh(now)
        scatter.supply(around.at_home, now)
        urgent = placement.prefill.queue.tokens(Rank.URGENT) > placement.prefill.pace.with_checks
        hosted = sum(int(seats.sum()) for seats in placement.hosts.values())
        self._recovering = urgent or hosted < placement.away - MAX_SEATS // 100
        self._warming.measure(sizes, now)
        listed = [helper for helper in map(helpers.named, around.standbys) if helper.up]
        standbys = [helper for helper in listed if not helper.stock.leaving] or listed  # while none can replace them
        quickest = self._rank_standbys(standbys, bool(around.lenders))
        heirs = [helper for helper in lenders if not helper.stock.leaving] if around.lenders else quickest
        self._assess(heirs, around)
        text = int(sizes.whole[sizes.admitted].sum())
        if not text or (heirs and text <= self._room) or self.inheritable_at == inf:
            self.inheritable_at = now
        if helpers.heard_all(now) and not self._recovering:
            self._warm(standbys, around, now)
        helpers.poll(list(dict.fromkeys(around.standbys + around.lenders)), placement.texts, now)

    def _rank_standbys(self, standbys: list[Helper], lend: bool) -> list[Helper]:
        """Tell those that would be much slower, so that they let the quickest take over. Returns that one, if any."""
        peak = self._placement.prefill.budget.peak
        seconds = {helper: self._inheriting([helper]).seconds() for helper in standbys}
        # A lack of room counts against one only beside another that could prefill in time.
        in_time_s = max(MOST_COLD_S, min(seconds.values(), default=0.0) + MUCH_QUICKER_S)
        seconds = {h: s + MOST_COLD_S * (h.stock.room < peak) if s <= in_time_s else inf for h, s in seconds.items()}
        least_s = min(seconds.values(), default=0.0)
        for helper, prefill_s in seconds.items():
            helper.cold = prefill_s > least_s + MUCH_QUICKER_S and not (lend and least_s > COLD_S)
        # The one that is being kept warm stays chosen until another is much quicker.
        return sorted((helper for helper in standbys if not helper.cold), key=lambda helper: -helper.claim)[:1]

    def _assess(self, heirs: list[Helper], around: Surroundings) -> None:
        placement = self._placement
        self._heirs = self._inheriting(heirs)
        placement.recovery_s, self._others_s = self._heirs.seconds(), sum(around.others_s)
        self._room = sum(helper.stock.room for helper in heirs) if heirs else inf
        for helper in self._helpers.all.values():
            part = helper.stock.room / max(self._room, 1) if helper in heirs else 0
            helper.claim = ceil(part * max(placement.prefill.budget.peak, 1))

    def _warm(self, standbys: list[Helper], around: Surroundings, now: float) -> None:
        sizes, bound_s = self._sizes, COLD_S
        if len(self._heirs.helpers) > 1:
            bound_s = min(max(self._heirs.spare_one(ONE_SHORT * COLD_S), LEAST_COLD * COLD_S), COLD_S)
        cold_s = max(bound_s - self._others_s, bound_s / (1 + len(around.others_s)))
        if self.stalled:
            cold_s = min(cold_s, MOVE_COLD_S)
        successor = self._helpers.all.get(self._move.successor(now))
        if successor is not None and successor.up:
            self._move.assess(self._inheriting(self._heirs.helpers if around.lenders else [successor]), now)
            if successor.stock.idle or not around.lenders:
                self._warming.everything(successor, sizes, Rank.NEEDED)
            else:
                cold_s = MOVE_COLD_S
        for helper in standbys:
            if helper.idle and helper is not successor:
                self._warming.everything(helper, sizes, Rank.SPARE)
        if self._heirs.helpers:
            self._warming.release(self._heirs, sizes, self._placement)
            self._warming.enough(self._heirs, sizes, cold_s)

    def _inheriting(self, helpers: list[Helper]) -> Heirs:
        return Heirs(helpers, self._sizes, self._placement.prefill.pace.tokens_s(0))
