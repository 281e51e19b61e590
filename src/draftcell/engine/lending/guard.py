"""Reviewing a cell's pool of verifiers, carrying out the plan, and admitting sessions by it until the next review."""

from collections import deque
from collections.abc import Callable
from itertools import compress
from math import ceil, inf

import numpy as np
from msgspec.structs import replace

from draftcell.engine.lending.helpers import IDLE_POLL_S, QUICK_POLL_S, Helper, Helpers
from draftcell.engine.lending.home_line import HomeLine
from draftcell.engine.lending.intake import Intake
from draftcell.engine.lending.placement import Placement
from draftcell.engine.lending.survey import Survey
from draftcell.engine.lending.trickle import Trickle
from draftcell.engine.limits import Limit
from draftcell.engine.prefill.state import REFRESH_EVERY_S
from draftcell.engine.prefill.text import AT_ONCE, CachedText
from draftcell.pool.copies import COPY_S, LEAVE_WITHIN_S
from draftcell.pool.forecast import MARGIN, MOVE_S, ROUND_S, SHORT_PART, SHUT_HOSTING_S, failover_s
from draftcell.pool.line import LINE_S
from draftcell.pool.plan import PoolPlan, make_plan
from draftcell.pool.risks import Risk, copied, failover_time_s, guest_budgets
from draftcell.pool.room import HostedText, PoolRoom
from draftcell.pool.snapshot import HOME, Surroundings
from draftcell.protocol.lending import Backlog, Rank
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S, SEAT_KEPT_S, STATUS_EVERY_S
from draftcell.protocol.phone import Request


def _has_time(helper_lost: Risk, text: CachedText) -> bool:
    """Whether that loss would fit with a newcomer's text, which the risk already has.

    The helper has found room for a short text beside all other cells' guests, by newer figures than this cell's.
    """
    if text.own_tokens <= SHORT_PART * helper_lost.budget:
        return helper_lost.prefill_s <= helper_lost.most_s
    return helper_lost.fits


class Guard:
    """Owns the latest plan, what admission has since spent of it, and the wish for a planned move."""

    def __init__(
        self,
        cell: int,
        placement: Placement,
        helpers: Helpers,
        intake: Intake,
        surroundings: Callable[[], Surroundings],
    ) -> None:
        self.inheritable_at = inf  # when other verifiers last worked and had room for the sessions' text
        self.most_s = inf  # of prefill, that a failover has time for
        self.move_s = 0.0  # of prefill, that the planned handover would leave to do
        self.hosted = self.outgrown = False  # some sessions are on other verifiers; see `Plan`
        self.level = inf  # see `RateFloor`
        self.roomy = False  # the cell may seat more than its own verifier could. A site must be able to manage alone.
        self.spreads = True  # see `Snapshot`
        self._cell = cell
        self._intake = intake
        self._line = HomeLine(intake)
        self._trickle = Trickle()
        placement.home_line, placement.kept_home = self._line.backlog, self._trickle.passes
        self._placement = placement
        self._helpers = helpers
        self._surroundings = surroundings
        self._latest: tuple[Survey, PoolPlan] | None = None
        self._successor, self._wanted_at, self._ready_at = "", -inf, -inf
        self._nearest = inf, inf  # the least prefill that the move has needed, and when
        self._others_s, self._room = 0.0, inf  # of the heirs' time, and of the pool's caches
        self._sent = deque([0], maxlen=3)  # by review, the room of new sessions that helpers may not yet have counted
        self._most_started = inf  # of this verifier's count of admissions, for a neighbour's failover to fit
        self._started = 0  # that count, when the other cells' failovers were last read
        self._refused = inf  # the least cold text that this plan has had no time for
        self._reviewed_at = self._resuming_until = self._restarting_until = -inf
        self._held_at = -inf  # when the plan last kept a session waiting, or out
        self._open_at = inf  # when the forecast last had time for one more session
        self._admitted_at = inf  # the latest admission
        self._unsure: dict[bytes, float] = {}  # by newcomer: since when its heirs must have been asked for room
        self._places: set[tuple[str, str]] = set()  # see `Room`
        self._unasked = 0  # the room of the newcomers since the last review
        self._crowded_out: list[bytes] = []
        self._unpooled = False  # it has no cache and nobody to borrow from, so a review finds nothing to do
        self._too_slow = False  # this verifier, for the failover of even one session that has a whole copy

    @property
    def recovery_s(self) -> float:
        """Of prefill, if this server were lost."""
        return self._placement.recovery_s + self._others_s

    @property
    def load(self) -> float:
        """See `Snapshot`. Every verifier may have gained as many sessions since the review as this cell has."""
        if self._latest is None:
            return 0.0
        pool = self._latest[1].failover.pool
        return pool.load_with(1 + max(len(self._placement.texts) - len(pool.host), 0))

    def ready_for(self, successor: str, now: float) -> bool:
        """Move text for a planned handover, and say whether it could be made now. Ask until it is made."""
        self._helpers.changed |= successor != self._successor
        self._successor, self._wanted_at = successor, now
        placement = self._placement
        moving = placement.texts and placement.prefill.needed and self._helpers.has_verifier(successor)
        return not moving or self._ready(now)

    def successor_has_room(self) -> bool:
        """In its cache, for the move that `ready_for` asks about. With lending, what does not fit is checked elsewhere.

        Little prefill may be left although there is nowhere to put it, as when a hub's other workers hold the cache.
        """
        if self._latest is None:
            return True
        plan = self._latest[1]
        if plan.move.pool.lenders.any():
            return True
        return all(plan.room.own <= stock.most_room for stock in compress(plan.move.pool.stocks, plan.move.heirs))

    def line(self, engine: int, now: float) -> Backlog:
        """The least that a new session of that engine would find ahead of it."""
        placement = self._placement
        if not placement.prefill.needed or (self._too_slow and not placement.texts) or self._trickles(engine, now):
            return Backlog()
        return placement.shortest_line(engine, now)

    def _trickles(self, engine: int, now: float) -> bool:
        """Such a newcomer starts at home, so this verifier must have the turns for her."""
        placement = self._placement
        usable = engine == placement.prefill.engine and not placement.own.leaving
        return self._trickle.is_open(now) and usable and not placement.full()

    def resuming(self, now: float) -> bool:
        """A session that resumes has found no room, so the next room is for it."""
        return now < self._resuming_until

    def crowded_out(self) -> list[int]:
        """The seats of newcomers whose heirs turned out to have no room for them. They must be refused."""
        placement, sessions, self._crowded_out = self._placement, self._crowded_out, []
        seats = (placement.seats[each] for each in sessions if each in placement.seats and each in self._unsure)
        return [seat for seat in seats if placement.unadmitted[seat]]

    def next_at(self, now: float) -> float:
        """When a review is due, unless a tick will be soon enough for that."""
        if self.outdated:
            return now
        unsteady = self._placement.texts and self._latest is not None and not self._helpers.steady
        return self._reviewed_at + REFRESH_EVERY_S if unsteady else inf

    @property
    def outdated(self) -> bool:
        """Texts are waiting for a review, since a helper has come or gone or some have no host."""
        return bool(self._placement.texts) and (self._helpers.changed or self._placement.homeless)

    def tick(self, now: float, elapsed_s: float) -> None:
        placement, helpers = self._placement, self._helpers
        wanted = helpers.changed or helpers.hurried or now < max(self._wanted_at, self._held_at) + PROMISED_WAIT_S
        helpers.steady = self._latest is not None and not wanted and self._latest[1].holds(len(placement.texts))
        every_s = STATUS_EVERY_S if helpers.steady or self._unpooled else REFRESH_EVERY_S
        helpers.idle = helpers.steady and not placement.texts and self._latest is not None and self._latest[1].idle
        due = now >= self._reviewed_at + (IDLE_POLL_S if helpers.idle else every_s)
        if due or (self.outdated and helpers.heard_all(now)):
            self._review(now)
        helpers.tick(now, elapsed_s, placement.texts)

    def lacks(self, session: bytes, request: Request, now: float, new: bool, engine: int) -> Limit | None:
        """What keeps that session out, if anything."""
        placement, prefill = self._placement, self._placement.prefill
        if not prefill.needed or session in placement.seats:
            return None
        if new and self.resuming(now):
            return Limit.RESUMES
        text = placement.open(session, request, engine)
        if not (new and self._trickles(engine, now)):
            limit = self._lacks_room(text, now, new, engine)
        elif self._takes_pass(text, now):
            limit = None
        elif placement.shortest_line(engine, now).wait_s > LINE_S:  # which the door has left unchecked
            limit = Limit.FAILOVER
        else:
            limit = self._lacks_room(text, now, new, engine)
        prefill.close(text, now)
        self._held_at = self._held_at if limit is None else now
        if limit is not None and not new:
            self._resuming_until = now + PROMISED_WAIT_S  # the next room is for that session
        return limit

    def _takes_pass(self, text: CachedText, now: float) -> bool:
        """She may have the cache that other cells have claimed here for the next loss, but none that is kept for
        resumes. Her own cell's heirs must still have the room for her."""
        if self._latest is None or (room := self._room_with(text, None)) is None:
            return False
        budget, most_cold = self._placement.prefill.budget, self.most_s * float(self._latest[1].failover.rates.sum())
        free = min(budget.room - budget.kept, self._room - sum(self._sent) - budget.peak)
        if text.own_tokens > SHORT_PART * most_cold or budget.most(text) > free or not room.fits:
            return False
        if not self._trickle.take(text.entry.key, text.own_tokens, now):
            return False
        self._spend(text.entry.key, text, room, now)
        return budget.admits(text, False, inf, now)

    def _lacks_room(self, text: CachedText, now: float, new: bool, engine: int) -> Limit | None:
        placement, prefill = self._placement, self._placement.prefill
        most, staying = self._room - sum(self._sent), []
        if self._latest is not None:
            survey, plan = self._latest
            staying = list(compress(survey.helpers, survey.pool.staying[1:]))
            if now > self._restarting_until:
                most = min(most, plan.most_peak - sum(self._sent))
        needed, limit = prefill.budget.at_least(text.entry.tokens + text.longest), Limit.CACHE
        helper = placement.destination(text, engine, now) if new else None
        room = self._room_with(text, helper) if new else None
        if room is not None and not room.fits:
            most = 0
        if helper is not None and engine != prefill.engine and helper.stock.room < needed:
            fits = False
        elif helper is not None and prefill.budget.peak + needed <= most:
            fits = True
            self._sent[-1] += needed
        elif new and placement.own.leaving and not staying and self.move_s > MARGIN**2 * MOVE_S:
            fits, limit = False, Limit.MOVE  # a drain waits for the text that there is, and nobody else may check it
        else:
            fits = prefill.budget.admits(text, new, most, now, since=inf if placement.texts else self._admitted_at)
            if not (fits or new):
                if placement.outgrows_home(text):  # even without lending, a standby checks what no other can
                    staying = [each for each in self._helpers.up() if each.engine == engine]
                fits = placement.find_refuge(text, staying)
        if fits and new:
            self._spend(text.entry.key, text, room, now)
            if helper is None:
                self._line.joined(text)
            if helper is None and engine == prefill.engine and room is not None and needed > room.short:
                placement.start_at_home(text.entry.key)
        return None if fits else limit

    def _room_with(self, text: CachedText, helper: Helper | None) -> PoolRoom | None:
        if self._latest is None:
            return None
        survey, plan = self._latest
        host = survey.helpers.index(helper) + 1 if helper in survey.helpers else HOME
        return plan.room.adding(HostedText(self._tokens(text), text.longest, host))

    def _tokens(self, text: CachedText) -> int:
        """That a newcomer's prompt counts for. With its reply, it takes at least one sequence's part of a cache."""
        tokens = self._latest[0].own_tokens(text) if self._latest else text.prompt_tokens
        return self._placement.prefill.budget.at_least(tokens + text.longest) - text.longest

    def _spend(self, session: bytes, text: CachedText, room: PoolRoom | None, now: float) -> None:
        """Two cells may each count on the other's room at once. So one that spends more than a cache keeps back takes
        its own room first, and then asks again. At least one of the two then sees what the other has taken."""
        if self._latest is not None and room is not None:
            self._latest[1].room = room
        self._unasked += self._tokens(text) + text.longest
        if self._unasked > (room.short if room else self._placement.prefill.budget.kept):
            self._unsure[session] = self._held_at = now
            if self._latest is not None:
                self._claim(*self._latest, now)
            for helper in self._helpers.up():
                helper.poll_at = min(helper.poll_at, helper.polled_at + QUICK_POLL_S)

    def _claim(self, survey: Survey, plan: PoolPlan, now: float) -> None:
        """A worker's room follows the claims on it, so a cell also says what it would need for a refused text."""
        budget, room, pool = self._placement.prefill.budget, plan.room, plan.failover.pool
        before = np.array([0.0, *(helper.claim + helper.hope for helper in survey.helpers)])
        refused, names = max(budget.refused(now), not budget.peak), [pool.me, *pool.names]
        claims, brought = room.claims(budget.peak, before), room.brought(min(room.own, budget.peak), before)
        wanted = room.adding(HostedText(refused, 0)).claims(budget.peak + refused, before) if refused else claims
        sole = [risk.heirs for risk in plan.with_standby if not pool.spreads]
        alone = np.any([plan.move.heirs & ~pool.lenders.any(), *sole], axis=0)  # it must come to have every text
        claims, hopes = np.where(alone, budget.peak, claims), np.where(alone, refused, (wanted - claims).clip(0))
        for risk in self._shared_losses(plan, now):
            parts = risk.heirs * (pool.room.clip(0) + 1)  # texts that were just sent may have overdrawn it
            needed = (budget.peak + plan.lost_with(risk)) * bool(budget.peak) * parts / parts.sum()
            hopes = np.maximum(hopes, needed - claims)  # any of the pool will do, so no one cache must keep its part
        for row, helper in enumerate(survey.helpers, start=1):
            helper.claim, helper.hope = int(claims[row]), int(hopes[row])
            helper.brings = {names[host]: ceil(tokens[row]) for host, tokens in brought.items()}
        places = {(names[host], names[row]) for host, row in room.places()}
        if not places <= self._places:  # another cell may be turning to the same heir
            self._unsure = dict.fromkeys(self._unsure, now)
        self._places = places

    def _shared_losses(self, plan: PoolPlan, now: float) -> list[Risk]:
        """Those after which the pool needs room for two servers' texts. A restart is already using one's."""
        return plan.with_standby * (plan.failover.pool.spreads and now > self._restarting_until)

    def _confirm(self, survey: Survey, plan: PoolPlan) -> None:
        placement, heirs = self._placement, list(compress(survey.helpers, plan.failover.heirs[1:]))
        asked_at = min((helper.stock_since for helper in heirs), default=inf)
        fits = plan.room.fits and placement.prefill.budget.peak <= self._room
        unsure = {session: since for session, since in self._unsure.items() if session in placement.seats}
        self._unsure = {session: since for session, since in unsure.items() if since > asked_at or not fits}
        self._unasked, self._crowded_out = 0, [] if fits else list(unsure)
        for helper in heirs if self._unsure else ():
            helper.poll_at = -inf

    def admit(self, seat: int, now: float) -> bool:
        """A session starts once it can have a turn, since it is owed one soon after its first ack.

        A new one also waits for sessions that resume, and until every loss would fit with it.
        """
        placement, budget = self._placement, self._placement.prefill.budget
        if not placement.unadmitted[seat]:
            return placement.cached(seat)
        if self._helpers.hurried or placement.homeless or not placement.cached(seat) or self._latest is None:
            return False
        (survey, plan), text, at_home = self._latest, placement.texts[seat], bool(placement.ready[seat])
        if (since := self._unsure.get(text.entry.key)) is not None:
            answered = all(helper.stock_since >= since for helper in survey.helpers)
            self._helpers.changed |= answered and now > self._reviewed_at + QUICK_POLL_S
            return False
        if budget.started != self._started:  # another cell of this server has spent from the same time
            self._others_s = sum(self._surroundings().others_s) + plan.failover.beside_s
            self._started = budget.started
        cold, held_at, self._held_at = survey.cold(text, plan.failover.heirs), self._held_at, now
        # No refusal could make so slow a verifier's forecast fit, and only its batches show that it has become quicker.
        alone, failover = self._too_slow and not self._admitted(), plan.failover.admitting(cold)
        harmless = self._in_time(failover) or not self._in_time(plan.failover)  # a pass spoils no forecast that fits
        passes = harmless and text.entry.key in self._trickle.passes
        if not (alone or passes) and ((at_home and not self._has_turn(failover)) or cold >= self._refused):
            return False
        if not (alone or passes or self._in_time(failover)):
            self._refused = cold
            return False
        host = [row for row, helper in enumerate(survey.helpers, start=1) if helper.number == placement.host[seat]]
        risks = ((row, plan.lost[row]) for row in plan.lost.keys() & {*host, HOME} if host)
        lost = {row: risk.admitting(survey.cold(text, risk.heirs)) for row, risk in risks}
        both = [risk.admitting(survey.cold(text, risk.heirs)) for risk in plan.with_standby]
        if not all(_has_time(risk, text) for risk in lost.values()):
            return False
        if not (alone or all(risk.fits for risk in both)):
            return False
        # A move that is ready, or has just been, may be under way. One that has stopped getting nearer is being outrun.
        if at_home and (self._ready(now) or now < self._ready_at + MOVE_S or now > self._nearest[1] + COPY_S):
            if not (move := plan.move.admitting(survey.cold(text, plan.move.heirs))).fits:
                return False
            plan.move, self.move_s = move, move.prefill_s
        plan.failover, placement.recovery_s, placement.unadmitted[seat] = failover, failover.prefill_s, False
        budget.started = self._started = budget.started + at_home
        plan.lost, plan.with_standby, self._held_at = plan.lost | lost, both, held_at
        self._admitted_at = now
        self._trickle.started(text.entry.key, now)
        if at_home:
            self._line.started(text, cold, now)
        return True

    def _in_time(self, failover: Risk) -> bool:
        return failover.prefill_s + self._others_s <= self.most_s

    def _admitted(self) -> int:
        return len(self._placement.texts) - int(np.count_nonzero(self._placement.unadmitted))

    def _has_turn(self, failover: Risk) -> bool:
        """If the copies' lag alone were pressing, they would be hurried for ever, and an heir's riders kept out."""
        lagging = failover.kept[failover.heirs].any() and failover.lag_s > MARGIN * self.most_s
        return self._placement.prefill.budget.started + 1 <= self._most_started and not lagging

    def _ready(self, now: float) -> bool:
        move = self._latest[1].move if self._latest else None
        if ready := bool(move and move.pool.successor == self._successor and move.heirs.any() and move.fits):
            self._ready_at = now
        return ready

    def _review(self, now: float) -> None:
        placement, helpers, budget = self._placement, self._helpers, self._placement.prefill.budget
        if homeless := placement.homeless:  # an heir counted twice the texts that it had checked for the last primary
            budget.refresh(now)
        own, self._reviewed_at = (around := self._surroundings()).own, now
        placement.own = replace(own, sessions=own.sessions - placement.at_home)
        if now < self._restarting_until:  # a drain brings more guests than any refusal here could make up for
            placement.own.uncopied = 0
        placement.most_at_home = around.most_sessions - placement.own.sessions
        placement.cached_at = {key: at for key, at in placement.cached_at.items() if now < at[1] + PROMISED_WAIT_S}
        self.most_s, self.hosted = failover_s(own.speed), placement.away > 0
        busy = self.hosted or placement.passed_on.any() or any(helper.sessions for helper in helpers.all.values())
        held_up = own.leaving_s is not None and own.leaving_s < LEAVE_WITHIN_S - PROMISED_WAIT_S  # its drain
        crowded = own.sessions > ROUND_S * own.speed.turns_s / (1 + held_up)
        self._unpooled = not (placement.prefill.needed or busy or around.lenders)
        if not (placement.prefill.needed or busy or (around.lenders and crowded)):
            helpers.follow([], now)  # with no caches, a verifier that has the turns needs no pool
            self._latest, self.inheritable_at, helpers.changed, placement.homeless = None, inf, False, False
            helpers.planned = True
            return
        hosts = [helpers.numbered[number].name for number in set(placement.host[placement.host > HOME].tolist())]
        helpers.follow([*filter(helpers.has_verifier, around.standbys), *around.lenders, *hosts], now)
        if not helpers.heard_all(now) and (placement.away or not placement.texts) and (around.lenders or hosts):
            return
        helpers.changed = placement.homeless = False
        eased = self.hosted and placement.least_hosting_s == SHUT_HOSTING_S  # until the last of those guests has gone
        around.shut = eased or (around.shut and self.roomy and now > self._admitted_at + SEAT_KEPT_S)
        survey = Survey(placement, helpers, around, self._successor * (now < self._wanted_at + MOVE_S), now)
        self._latest = survey, plan = survey, make_plan(survey.pool)
        self.most_s = failover_time_s(survey.pool)
        self.move_s, self.outgrown = plan.move.prefill_s, plan.outgrown
        self._move_text(survey, plan, now)
        if homeless:
            budget.refresh(now)
        self._tell_helpers(survey, plan, now)
        helpers.planned = True
        self._confirm(survey, plan)
        self._limit_admission(around, plan, now)
        self._review_line(plan, now)

    def _move_text(self, survey: Survey, plan: PoolPlan, now: float) -> None:
        placement, helpers, seats = self._placement, [None, *survey.helpers], survey.seats.tolist()
        for column, row, cached in plan.moves:
            placement.texts[seats[column]].deadline = now + float(survey.pool.left_s[column])
            placement.assign(seats[column], helpers[row], cached)
        for (row, column), rank in plan.orders.items():
            placement.copy(seats[column], helpers[row], rank, now + COPY_S)
        for row, column in np.argwhere(plan.hurried).tolist():
            if plan.orders.get((row, column), plan.failover.pool.rank[row, column]) == Rank.NEEDED:
                placement.copy(seats[column], helpers[row], Rank.NEW, AT_ONCE)

    def _tell_helpers(self, survey: Survey, plan: PoolPlan, now: float) -> None:
        placement, pool, heirs = self._placement, plan.failover.pool, plan.failover.heirs
        # The other cells of this cache are already in its peak. Those of a hub's other workers are not.
        others = max(plan.room.spoken_for[HOME][heirs].sum() - (pool.stocks[HOME].peak - plan.room.own), 0)
        self._room = float(pool.room[heirs].sum() - others) if heirs.any() else inf
        for risk in self._shared_losses(plan, now):
            self._room = min(self._room, pool.room[risk.heirs].sum() - others - plan.lost_with(risk))
        self._claim(survey, plan, now)
        offering = pool.staying & ~pool.may_host & (pool.room > pool.kept) & (pool.overload_s(pool.sessions) == 0)
        lendable = offering[:, None] & (pool.cold <= pool.top_ups[:, None]) & (pool.host == HOME)
        standbys = set(filter(self._helpers.has_verifier, pool.cell.standbys))
        unheard = not standbys <= set(pool.names)  # it may still be the warmer, and this server deaf
        budgets, warm = guest_budgets(pool).tolist(), copied(pool).tolist()
        for row, helper in enumerate(survey.helpers, start=1):
            helper.budget, helper.copied = (int(budgets[row]) if budgets[row] < inf else None), int(warm[row])
            cold = bool(plan.slow[row]) or (helper.cold and unheard)
            helper.most_sessions = int(most) if (most := plan.most_sessions[row]) < inf else None
            helper.may_host, helper.lendable[:] = bool(pool.may_host[row]), False
            helper.lendable[survey.seats], helper.outrun = lendable[row], row in plan.outrun
            sessions = int(np.count_nonzero(placement.host == helper.number))
            if (helper.sessions and not sessions) or helper.cold != cold or not self._helpers.planned:
                helper.poll_at = now  # it may be waiting to stop, or about to stand for election
            helper.sessions, helper.cold = sessions, cold
        placement.invited = list(compress(survey.helpers, plan.invited[1:]))
        placement.least_hosting_s = pool.least_hosting_s
        hosts = (pool.speeds[row] for row in np.flatnonzero(pool.hosted).tolist() if row != HOME)
        placement.slowest_host = max(hosts, key=lambda speed: speed.batch_s + speed.late_s, default=pool.speeds[HOME])
        lacking, home = pool.cold[pool.host, pool.columns] * pool.admitted, pool.speeds[HOME]
        self._helpers.hurried = lacking[lacking > pool.top_ups[HOME]].sum() > home.chunk_s * home.tokens_s

    def _limit_admission(self, around: Surroundings, plan: PoolPlan, now: float) -> None:
        """A verifier's new sessions slow its prefill, so they wait if a recovery, under way or not, would be late."""
        placement, pool, budget = self._placement, plan.failover.pool, self._placement.prefill.budget
        placement.recovery_s, self._refused = plan.failover.prefill_s, inf
        self._others_s = sum(around.others_s) + plan.failover.beside_s
        self._sent.append(0)
        self.spreads = pool.spreads or not pool.lenders.any()
        self.roomy = pool.load < 1 / 2 and not around.on_site and self.spreads
        self.level = float(pool.load * ROUND_S * pool.turns_s[HOME]) if placement.invited else inf
        if pool.leaving.any():  # its texts count on two verifiers, and its room will soon be back
            self._restarting_until = now + LEAVE_WITHIN_S
        # Newcomers may have had their seats since before this verifier inherited any turns.
        turns = min(budget.most_sessions(now), around.most_sessions) - pool.running[HOME]
        self._started = budget.started
        self._most_started = budget.started + (0 if pool.urgent[HOME] > MOVE_S * pool.rates[HOME] else turns)
        one_more = plan.failover.admitting(0)
        has_turn = self._has_turn(one_more) or any(map(placement.quicker, placement.invited))
        if (has_turn and one_more.fits) or self._open_at == inf:
            self._open_at = now
        idle = not pool.running[HOME] and now > self._open_at + PROMISED_RESUME_S
        self._too_slow = idle and one_more.lag_s > MARGIN * self.most_s
        self._admitted_at = min(self._admitted_at, now)
        text = int(pool.whole[pool.admitted].sum())
        spent = around.losses == 1 and self._helpers.lately_short(now)
        if spent and (now < self._held_at + PROMISED_WAIT_S or self._line.backlog(now).wait_s > LINE_S):
            self._trickle.shut_out(now)
        self._trickle.review(self._admitted(), text, placement.seats, now)
        if not text or (plan.failover.heirs.any() and text <= self._room) or self.inheritable_at == inf:
            self.inheritable_at = now
        if not plan.move.heirs.any():
            self._nearest = inf, inf
        elif plan.move.prefill_s < self._nearest[0] - MOVE_S and now <= self._nearest[1] + COPY_S:
            self._nearest = plan.move.prefill_s, now

    def _review_line(self, plan: PoolPlan, now: float) -> None:
        """Say what this server's loss leaves room for: to its own newcomers, and to its verifier's guests."""
        placement, failover = self._placement, plan.failover
        budget = free = for_guests = inf
        if failover.heirs.any():
            budget = self.most_s * float(failover.rates.sum())
            free = min(risk.free for risk in (failover, *plan.with_standby))
            for_guests = failover.free + failover.beside
        self._intake.leave_room(self._cell, for_guests, now)
        one_more = failover.admitting(0)
        seats = np.flatnonzero(placement.unadmitted & (placement.host == HOME)).tolist()
        shut = not (self._has_turn(one_more) and one_more.fits)
        self._line.review([placement.texts[seat] for seat in seats], budget, free, shut, now)
