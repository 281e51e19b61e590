"""A cell's review of its pool of verifiers, which keeps its cold text within the bounds, and admits by them.

With lending, every helper would inherit a part of the text. Without it, one standby would inherit everything.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import compress
from math import ceil, inf

import numpy as np
from msgspec.structs import replace

from draftcell.control.estimates.crowd import Floats
from draftcell.engine.lending.helpers import Helpers
from draftcell.engine.lending.lender import LEAVE_WITHIN_S
from draftcell.engine.lending.overflow import Overflow
from draftcell.engine.prefill.state import REFRESH_EVERY_S
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.bounds import (
    COPY_S,
    GROWTH,
    HURRY,
    LAG_TOKENS,
    MOVE_S,
    OUTRUN,
    hosting,
    may_host,
    most_cold_s,
    most_peak,
    recoverable,
    slow_standbys,
)
from draftcell.engine.recovery.copies import Copies
from draftcell.engine.recovery.heirs import Heirs
from draftcell.engine.recovery.holdings import Holdings
from draftcell.engine.recovery.hosts import rehost
from draftcell.engine.recovery.placement import NOWHERE, Placement
from draftcell.protocol.lending import Stock
from draftcell.protocol.limits import MAX_SEATS, PROMISED_WAIT_S, SEAT_KEPT_S
from draftcell.protocol.phone import Request

FULL_BATCHES = 2  # of sessions; a verifier with fewer has empty slots, so text is worth bringing to it
AIM = 0.6  # of a bound that has no slack of its own, since copies lag behind the text
UNNOTICED = 0.03  # of a busy verifier's time
RATE_SMOOTHING = 0.03  # of a session's rate of tokens, at each review


@dataclass
class Surroundings:
    """What a review needs to know of the cell and its server."""

    standbys: list[str]
    lenders: list[str]  # the servers that may check its sessions, if any
    homes: list[str]  # of the other cells
    others_s: list[float]  # the recoveries of the other cells that this server leads, which would be lost with it
    own: Stock  # this server's verifier
    running: int  # of the cell's sessions
    most_sessions: int  # that this server's verifier has turns for
    reserve: bool  # the cell has one, so a single standby can take over


class RecoveryGuard:
    """Owns the estimate of how long a recovery would take now, and the wish for a planned move."""

    def __init__(self, placement: Placement, helpers: Helpers, surroundings: Callable[[], Surroundings]) -> None:
        self.inheritable_at = inf  # when other verifiers last worked and had room for the sessions' text
        self.outgrown = False  # replies are outrunning the copies that the budget needs, so they have only due turns
        self.overflow = Overflow(helpers)
        self._placement = placement
        self._helpers = helpers
        self._surroundings = surroundings
        self._holdings = Holdings(placement, Stock(0, 0, {}, placement.prefill.pace.tokens_s(0)), [], [])
        self._heirs = Heirs(self._holdings, self._holdings.rows([]))
        self._movers: Heirs | None = None  # those that would be left with the text by the move that is wanted
        self._successor, self._wanted_at, self._ready_at = "", -inf, -inf
        self._nearest = inf, inf  # the least prefill that the move has needed, and when
        self._others_s, self._room = 0.0, inf
        self._most_peak = inf  # of this verifier's sessions, with which the pool would still have room for their copies
        self._sent = deque([0], maxlen=3)  # by review, the room of new sessions that helpers may not yet have counted
        self._started = 0  # on this verifier, when the other cells that it checks were last counted
        self._may_start = inf  # new sessions on this verifier, before a neighbour's failover would be too slow
        self._reviewed_at = self._resuming_until = self._restarting_until = -inf
        self._open_at = inf  # when the budget last had time for one more session
        self._may_gain = 0.0  # tokens, for all replies together
        self._ahead = 0.0  # tokens by which a drain is ahead of its pace
        self._lengths, self._tokens_s = np.zeros(MAX_SEATS), np.ones(MAX_SEATS)

    @property
    def recovery_s(self) -> float:
        """Of prefill, if this server were lost."""
        return self._placement.recovery_s + self._others_s

    @property
    def most_s(self) -> float:
        """That the budget allows for it."""
        return most_cold_s(self._placement.prefill.pace.speed)

    @property
    def pooled(self) -> bool:
        """Other servers would share this cell's turns with whichever inherited it."""
        return bool(self._surroundings().lenders)

    def shut(self, now: float) -> bool:
        """New sessions wait for the budget for as long as a seat is kept, and are then refused."""
        return now > self._open_at + SEAT_KEPT_S

    def tick(self, now: float, elapsed_s: float) -> None:
        placement, helpers = self._placement, self._helpers
        due = now >= self._reviewed_at + REFRESH_EVERY_S
        if due and not placement.prefill.needed:
            around, self._reviewed_at = self._surroundings(), now
            origins = placement.origins(now)
            placement.spilled = self.overflow.review(
                around.own, around.lenders, around.standbys, origins, around.running, now
            )
        elif due or (placement.texts and (helpers.changed or placement.homeless) and helpers.heard_all(now)):
            self._review(now)
        helpers.tick(now, elapsed_s, placement.texts)

    def objection(self, session: bytes, request: Request, now: float) -> str:
        if not (prefill := self._placement.prefill).needed:
            return ""
        text = prefill.cache.open(session, request)
        too_long = prefill.budget.too_long(text)
        prefill.close(text, now)
        return "the prompt and max_tokens together are more than this server's cache holds" if too_long else ""

    def has_room(self, session: bytes, request: Request, now: float, new: bool) -> bool:
        placement, prefill = self._placement, self._placement.prefill
        if not prefill.needed or session in placement.seats:
            return True
        if new and (self.shut(now) or now < self._resuming_until):
            return False
        text = prefill.cache.open(session, request)
        # A verifier that checks nothing takes any one text that fits, or the longest would be refused for ever.
        most = min(self._room, self._most_peak if prefill.budget.peak else inf) - sum(self._sent)
        needed = text.entry.tokens + text.longest
        if new and placement.destination(text) is not None and prefill.budget.peak + needed <= most:
            fits = True
            self._sent[-1] += needed
        elif new and not self._holdings.staying.any() and self._movers is not None and not self._ready(now):
            fits = False  # a drain is waiting for the text that there is, and no other verifier may check it
        else:
            fits = prefill.budget.admits(text, new, most, now)
        if not (fits or new):
            holdings = self._holdings
            fits = placement.find_refuge(text, list(compress(holdings.helpers, holdings.staying[1:])))
        prefill.close(text, now)
        if not (fits or new):
            self._resuming_until = now + PROMISED_WAIT_S  # the next room is for that session
        return fits

    def admit(self, seat: int, now: float) -> bool:
        """A session starts once it can have a turn, since it is owed one soon after its first ack.

        A new one also waits until enough of its text is warm elsewhere, and for sessions that resume.
        """
        placement, holdings = self._placement, self._holdings
        if not placement.unadmitted[seat]:
            return placement.cached(seat)
        if self._helpers.hurried or placement.homeless or not placement.cached(seat):
            return False
        budget = placement.prefill.budget
        if more := budget.started - self._started:  # another cell of this server has spent from the same budget
            self._may_start, self._started = self._may_start - more, budget.started
            self._others_s = sum(self._surroundings().others_s)
        if (at_home := bool(placement.ready[seat])) and (self._may_start < 1 or self._lagging()):
            return False
        text = placement.texts[seat]
        warm = [part for part in text.shared[:1] if part.key in self._heirs.prefixes]
        cold = text.entry.tokens + holdings.private(text.shared) - holdings.private(warm)
        # A move that is ready, or has just been, may be under way. One that has stopped getting nearer is being outrun.
        moving = self._ready(now) or now < self._ready_at + MOVE_S or self._outrun(now)
        if moving and at_home and self._movers and not self._movers.admit(seat, cold, MOVE_S):
            return False
        if not self._heirs.admit(seat, cold, self.most_s - self._others_s):
            return False
        placement.recovery_s, placement.unadmitted[seat] = self._heirs.seconds(), False
        self._may_start -= at_home
        budget.started = self._started = budget.started + at_home
        return True

    @property
    def hosted(self) -> bool:
        """Some sessions are checked on other verifiers."""
        return self._placement.away > 0

    @property
    def move_s(self) -> float:
        """Of prefill, that the planned handover would leave to do."""
        return self._movers.seconds() if self._movers is not None and self._placement.texts else 0.0

    def ready_for(self, successor: str, now: float) -> bool:
        """Move text for a planned handover, and say whether it could be made now. Ask until it is made."""
        if successor != self._successor:
            self._movers, self._helpers.changed = None, True
        self._successor, self._wanted_at = successor, now
        return not self._placement.texts or self._ready(now)

    def _ready(self, now: float) -> bool:
        if ready := self._movers is not None and self._movers.seconds() <= MOVE_S:
            self._ready_at = now
        return ready

    def _lagging(self) -> bool:
        """With one more session, copies would be hurried for ever, and leave nothing for the riders of an heir."""
        return self._heirs.lag_s() > HURRY * self.most_s

    def _outrun(self, now: float) -> bool:
        return now > self._nearest[1] + COPY_S

    def _review(self, now: float) -> None:
        placement, helpers = self._placement, self._helpers
        if placement.homeless:  # an heir counted twice the texts that it had checked for the last primary
            placement.prefill.budget.refresh(now)
        around = self._surroundings()
        elapsed_s, self._reviewed_at = min(now - self._reviewed_at, REFRESH_EVERY_S), now
        placement.own = replace(around.own, sessions=around.own.sessions - placement.at_home)
        placement.most_at_home = around.most_sessions - placement.own.sessions
        counts = np.bincount(placement.host[placement.host > 0], minlength=len(helpers.all) + 1)
        hosts = [helper.name for helper in helpers.all.values() if counts[helper.number]]
        helpers.follow([*around.standbys, *around.lenders, *hosts], now)
        if not helpers.heard_all(now) and (placement.away or not placement.texts) and (around.lenders or hosts):
            return
        helpers.changed = False
        holdings = self._holdings = Holdings(placement, around.own, helpers.up(), around.lenders)
        placement.stand_ins = around.lenders or around.standbys
        rehost(placement, holdings, now)
        if placement.homeless:
            placement.homeless = False
            placement.prefill.budget.refresh(now)
        placement.cached_at = {key: at for key, at in placement.cached_at.items() if now < at[1] + PROMISED_WAIT_S}
        columns, pace = np.arange(len(holdings.seats)), placement.prefill.pace
        lacking = holdings.cold[holdings.host, columns] * holdings.admitted
        helpers.hurried = lacking[lacking > pace.top_up].sum() > pace.tokens(pace.chunk_s)
        self._assess(holdings, around, now)
        # With one helper and no reserve, the loss of this server would stop the cell however quick the prefill.
        survivable = len(holdings.helpers) > 1 or around.reserve
        self._limit_text(holdings, around, survivable, now)
        self._limit_turns(holdings, around, survivable, now)
        gained = self._gained(holdings)
        self._limit_growth(survivable, float(gained.sum()), elapsed_s)
        copies = Copies(placement, holdings, self._life_s(holdings, gained, elapsed_s), now)
        servers = (holdings.servers[row] for row in set(holdings.host.tolist()) if row > 0)
        host = placement.slowest_host = max(servers, key=sum, default=pace.speed)
        staying, (_, exposed_s) = holdings.staying, hosting(host, pace.speed)
        self._drain(copies, now, elapsed_s)
        if holdings.host.any() and staying.any():
            holders = np.where(holdings.leaving[holdings.host], 0, holdings.host)
            round_s = max((holdings.helpers[row - 1].round_s for row in set(holders[holders > 0].tolist())), default=0)
            copies.spare_each(holders, staying, AIM * hosting(host, pace.speed, round_s)[1])
        self._keep_warm(copies, around, exposed_s)
        self._spend_spare_time(copies, around)
        self._invite(now)

    def _invite(self, now: float) -> None:
        """A helper may take new sessions if it has turns for them, and another verifier could make up for its loss."""
        holdings, placement = self._holdings, self._placement
        servers, prefill = holdings.servers, placement.prefill
        rows = holdings.staying & (holdings.overload_s() == 0)
        sessions = np.bincount(holdings.host, minlength=len(rows)).tolist()
        quickest = sorted(np.flatnonzero(holdings.staying).tolist(), key=lambda row: sum(servers[row]))[:2]
        placement.invited = []
        for row, helper in enumerate(holdings.helpers, start=1):
            helper.may_host = any(may_host(servers[row], servers[heir]) for heir in quickest if heir != row)
            helper.lendable[:] = False
            if rows[row] and (helper.may_host or holdings.leaving[0]):
                placement.invited.append(helper)
            if rows[row] and not helper.may_host and holdings.room[row] > prefill.budget.kept:
                helper.lendable[holdings.seats] = (holdings.cold[row] <= helper.stock.top_up) & (holdings.host == 0)
            if helper.sessions and not sessions[row]:
                helper.poll_at = now  # it may be waiting to stop
            helper.sessions = sessions[row]

    def _assess(self, holdings: Holdings, around: Surroundings, now: float) -> None:
        placement, peak = self._placement, self._placement.prefill.budget.peak
        listed = holdings.rows(around.standbys)
        rows = np.flatnonzero(listed & ~holdings.leaving if (listed & ~holdings.leaving).any() else listed)
        standbys = [holdings.helpers[row - 1] for row in rows]
        seconds = [Heirs(holdings, holdings.rows([helper.name])).seconds() for helper in standbys]
        roomy = [helper.stock.room >= peak for helper in standbys]
        slow = slow_standbys(seconds, roomy, bool(around.lenders), self.most_s)
        for helper, cold in zip(standbys, slow, strict=True):
            helper.mark(cold)
        # The standby that is being kept warm stays chosen until another is much quicker.
        chosen = sorted((helper for helper in standbys if not helper.cold), key=lambda helper: -helper.claim)[:1]
        heirs = holdings.rows(around.lenders) & ~holdings.leaving
        if not heirs.any():
            heirs = holdings.rows([helper.name for helper in chosen])
        self._heirs = Heirs(holdings, heirs, LAG_TOKENS, around.homes)
        placement.recovery_s, self._others_s = self._heirs.seconds(), sum(around.others_s)
        self._room = float(holdings.room[heirs].sum()) if heirs.any() else inf
        for row, helper in enumerate(holdings.helpers, start=1):
            helper.claim = ceil(heirs[row] * holdings.room[row] / max(self._room, 1) * max(peak, 1))
        text = int(holdings.whole[holdings.admitted].sum())
        if not text or (heirs.any() and text <= self._room) or self.inheritable_at == inf:
            self.inheritable_at = now
        successor = holdings.rows([self._successor] if now < self._wanted_at + MOVE_S else [])
        movers = successor | (heirs & holdings.checkers) if around.lenders else successor
        self._movers = Heirs(holdings, movers) if successor.any() else None
        if self._movers is None or (self._movers.seconds() < self._nearest[0] - MOVE_S and not self._outrun(now)):
            self._nearest = self._movers.seconds() if self._movers else inf, now

    def _limit_text(self, holdings: Holdings, around: Surroundings, survivable: bool, now: float) -> None:
        """Copies are made as replies grow, so the room for them must be left at admission."""
        pool = holdings.rows([*around.standbys, *around.lenders])
        pool[0] = True
        cold = self.most_s * float(self._heirs.rates().sum())
        if holdings.leaving.any():  # its texts count on two verifiers, and its room will soon be back
            self._restarting_until = now + LEAVE_WITHIN_S
        steady = survivable and now > self._restarting_until
        self._most_peak = most_peak(holdings.peaks[pool], holdings.room[pool], cold) if steady else inf
        self._sent.append(0)

    def _limit_turns(self, holdings: Holdings, around: Surroundings, survivable: bool, now: float) -> None:
        """A verifier's new sessions slow its prefill, so they wait if a recovery, under way or not, would be late."""
        placement, spent = self._placement, self.recovery_s * (1 - GROWTH) / max(self.most_s, MOVE_S)
        most = self._heirs.most_sessions(spent) if survivable else {}
        for row, helper in enumerate(holdings.helpers, start=1):
            helper.most_sessions = most.get(row)
        recovering = holdings.urgent[0] > MOVE_S * holdings.rates[0]
        # Newcomers may have had their seats since before this verifier inherited any turns.
        most_here = min(self._placement.prefill.budget.most_sessions(now), around.most_sessions)
        self._may_start = 0 if recovering else most_here - holdings.running[0]
        self._started = self._placement.prefill.budget.started
        turns = (self._may_start >= 1 and not self._lagging()) or any(map(placement.quicker, placement.invited))
        if (turns and self._heirs.seconds(0) + self._others_s <= self.most_s) or self._open_at == inf:
            self._open_at = now

    def _limit_growth(self, survivable: bool, gained: float, elapsed_s: float) -> None:
        """A verifier can make tokens faster than its heirs can copy them, however few the sessions."""
        pressed = survivable and self._heirs.rows.any() and self.recovery_s > HURRY * self.most_s
        tokens_s = OUTRUN * float(self._heirs.rates().sum())
        self._may_gain = max(min(self._may_gain + tokens_s * elapsed_s - gained, 0), -tokens_s * COPY_S) * pressed
        # With no lender, a drain waits for the copies. If they do not catch up in time, it waits for replies to end.
        holdings = self._holdings
        draining = holdings.leaving[0] and holdings.leaving_s[0] > 0 and not holdings.staying.any()
        self.outgrown = self._may_gain < 0 or bool(draining and self.move_s > AIM * MOVE_S)

    def _keep_warm(self, copies: Copies, around: Surroundings, exposed_s: float) -> None:
        """For the loss of this server, for a planned move, and for the loss of an heir just after either."""
        holdings, heirs = self._holdings, self._heirs.rows
        every = np.ones(len(holdings.seats), dtype=bool)
        if (movers := self._movers) is not None and not (holdings.leaving[0] and holdings.staying.any()):
            columns = holdings.admitted | (movers.seconds() <= MOVE_S)
            copies.cover(movers.rows, columns, AIM * MOVE_S * bool(around.lenders))
            # A successor's own newcomers could otherwise keep an overdue drain waiting until its replies had ended.
            copies.hasten(movers.rows, holdings.admitted & holdings.leaving[0] & (movers.seconds() > MOVE_S))
        if not heirs.any():
            return
        rates, most_s = self._heirs.rates(), self.most_s / (1 - GROWTH)
        bound_s = recoverable(rates, self._heirs.warm, most_s) / rates.sum()
        left_s = max(AIM * most_s - self._others_s, bound_s / (1 + len(around.others_s)))
        seconds = min(bound_s, left_s) * rates.sum() / holdings.rates[heirs].sum()  # at the rates that they have now
        overdrawn = self.recovery_s > self.most_s  # texts have grown, or heirs have become busy, since admission
        copies.cover(heirs, holdings.admitted if overdrawn else every, seconds)
        # A newcomer's copy is hurried too, since it holds a part of the allowance.
        copies.hasten(heirs, every & (self.recovery_s > HURRY * self.most_s))
        # Two losses are allowed for in all, so one that has already happened counts.
        whole = 2 < len(rates) == len(around.lenders)
        narrow = whole and holdings.whole.sum() / len(rates) > exposed_s * (rates.sum() - rates.max())
        if narrow:
            planned = np.where(heirs[:, None], holdings.planned, holdings.whole)
            copies.spare_each(
                np.where(planned.min(axis=0) < holdings.whole, planned.argmin(axis=0), NOWHERE), heirs, exposed_s
            )
        copies.release(heirs, 1 + narrow)

    def _drain(self, copies: Copies, now: float, elapsed_s: float) -> None:
        """A verifier that is leaving finishes what it can, and the rest moves at a pace that falls to nothing.

        So the others prefill while it is still at work, and not while it runs dry and restarts. All may move at once
        to idle verifiers, or if a primary is late in handing over.
        """
        holdings, staying = self._holdings, self._holdings.staying
        for row in np.flatnonzero(holdings.leaving).tolist() if staying.any() else ():
            columns, left_s = holdings.host == row, max(holdings.leaving_s[row], REFRESH_EVERY_S)
            lacking = holdings.planned[staying].min(axis=0) * columns
            late = not row and left_s < AIM * LEAVE_WITHIN_S and not self._ready(now)
            spare = holdings.rates[staying & (holdings.idle | late)].sum()
            tokens = max(lacking[copies.life_s > left_s].sum() / (AIM * left_s), spare) * elapsed_s - self._ahead
            # These will be checked where they go, so they may displace text that is only kept warm.
            self._ahead = max(copies.some(staying, columns, tokens, Rank.NEW) - tokens, 0.0)

    def _spend_spare_time(self, copies: Copies, around: Surroundings) -> None:
        """Fill the verifiers that have nothing to do."""
        holdings, rows = self._holdings, np.arange(len(self._holdings.rates))
        for row in np.flatnonzero(holdings.idle & holdings.rows(around.standbys) & ~holdings.leaving).tolist():
            copies.cover(rows == row, holdings.whole > 0, UNNOTICED, rank=Rank.SPARE)
        if holdings.staying[0] and (empty := self._full() - around.own.sessions) > 0:
            leaving = holdings.leaving[holdings.host]  # these must move anyway, so no other text is prefilled for this
            slower = np.array([False, *map(self._placement.belongs_at_home, holdings.helpers)])
            away = np.flatnonzero(leaving if leaving.any() else slower[holdings.host])
            cheapest = away[np.argsort(holdings.planned[0, away] / (1 + holdings.to_come[away]))[:empty]]
            before = holdings.planned[holdings.staying].min(axis=0)
            copies.some(rows == 0, np.isin(np.arange(len(holdings.seats)), cheapest), inf)
            drawn = before - holdings.planned[holdings.staying].min(axis=0)
            self._ahead += float(drawn[leaving].sum())  # which counts towards a drain's pace

    def _gained(self, holdings: Holdings) -> Floats:
        """By each reply, since the last review."""
        gained = holdings.reply - self._lengths[holdings.seats]
        self._lengths[holdings.seats] = holdings.reply
        return np.where(gained < 0, holdings.reply, gained)

    def _life_s(self, holdings: Holdings, gained: Floats, elapsed_s: float) -> Floats:
        """How long each session will go on, at its seat's usual rate."""
        seats = holdings.seats
        self._tokens_s[seats] += RATE_SMOOTHING * (gained - self._tokens_s[seats] * elapsed_s) / REFRESH_EVERY_S
        life_s: Floats = holdings.to_come / np.maximum(self._tokens_s[seats], 1 / PROMISED_WAIT_S)
        return life_s

    def _full(self) -> int:
        return FULL_BATCHES * self._placement.prefill.max_batch
