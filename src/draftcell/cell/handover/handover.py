"""Choosing a successor and asking it to take the cell. The primary serves on until one has.

An unplanned handover follows `rule.py`, and is asked for at once. A planned one is for a drain, for the return home,
to reach the shaper or to be rid of relays. It earns no extra time, so the successor is first asked to get ready.
"""

from collections.abc import Callable, Sequence
from math import inf

from msgspec.structs import replace

from draftcell.cell.handover import evidence, rule
from draftcell.cell.handover.homecoming import USUAL_S, Crowds
from draftcell.cell.handover.reach import PhoneReach
from draftcell.cell.handover.rule import OVERFULL, SWAMPED, Plight
from draftcell.cell.handover.successors import STRAGGLERS_S, Successor, Successors
from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.engine.lending.guard import Guard
from draftcell.pool.forecast import MARGIN, MOVE_S
from draftcell.protocol import peer
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.protocol.peer import Condition
from draftcell.replication.context import Context
from draftcell.replication.primary import Primary
from draftcell.replication.timing import ANSWER_S

PATIENCE_S = 3 * PROMISED_RESUME_S  # before a drain goes ahead regardless, or a home that did not act is asked again
READY_WITHIN_S = 8.0  # for spare links and copies. A move needs neither, unless the last primary is then lost.
RELAYED_S = 2.0  # after a blackout, phones may hear a standby first, and use its relay until their own links wake
DRAINING = "it is draining"
HOMEWARD = "the cell's home server is back"
UNREACHED = "phones do not reach it"
UNSHAPED = "it does not reach the shaper"
STRANDED = "it reaches no verifier"


def _warm(roomy: Successor, fit: list[Successor], listed: list[Successor], plight: Plight) -> Successor:
    """As in an election, a cached text counts for more than room for its turns, since it may take many rounds.

    A primary whose writes go unconfirmed may itself be deaf. So a warm standby that it does not hear is asked once.

    A warm one's batches are long with the copies that they prefill. The cell is leaving anyway, so they need only be
    four times as quick as this verifier's worst, though its best may be from before it slowed.
    """
    ours = plight.batches
    plight = plight._replace(batches=replace(ours, least_s=max(ours.least_s, ours.most_s / evidence.CLEARLY)))
    rivals = fit[: fit.index(roomy)]
    if plight.reason == rule.UNCONFIRMED:
        rivals += [each for each in listed if each not in fit and each.passed_over_at == -inf]
    warm = (each for each in rivals if each.condition.willing and not each.condition.cold)
    return next((each for each in warm if roomy.condition.cold and rule.lagging(plight, each.condition)), roomy)


class Handover:
    """Owns the cell's cooldown and the progress of a handover, during one epoch."""

    def __init__(
        self, context: Context, primary: Primary, reach: PhoneReach, guard: Guard, hosts: Callable[[], dict[bytes, str]]
    ) -> None:
        self.successors = Successors(context, primary)
        self.held = ""  # why a planned handover is not being made
        self.held_since = 0.0
        self.unsafe = False  # it would break the 2 s
        self.closing = False  # to new sessions, so that it becomes quick enough
        self.leaving = False  # it will be made as soon as the waits in progress are at their shortest
        self.reason = ""  # for which a standby is being asked to take the cell
        self.asked = ""  # the last to be asked, if that was for a drain or the return home
        self.home_steady_s = USUAL_S  # for which the home must have kept up
        self.only_outdated = False  # this server is leaving only because it cannot take a later edition
        self._context = context
        self._primary = primary
        self._reach = reach
        self._guard = guard
        self._hosts = hosts
        self._began_at = now = context.clock.time()
        request = primary.request
        self._cooldown_s = min(request.cooldown_s, rule.LONGEST_COOLDOWN_S) if request else 0.0
        self._cool_at = now + self._cooldown_s if request and request.forced else -inf
        self._awaited = ("", False, inf)  # who should act, whether it was asked to take the cell, and since when
        self._cleared_at = inf  # since when nothing else has stood in a planned move's way
        self._wanted_since = now  # a planned move
        self._brief = False  # the successor should keep its batches short
        self._draining_since = inf
        self._relayed_since = inf  # most sessions
        self._thinning = False  # at the last look, it had too many sessions for a planned move
        self._crowds = Crowds(now)

    def consider(self, now: float, own: Condition, plight: Plight) -> None:
        self.held_since = self.held_since if self.held else now
        closed, self.closing = self.closing, False
        self._cleared_at = self._cleared_at if self.leaving else now
        self._brief &= self.leaving
        self.held, self.reason, self.unsafe, self.leaving = "", "", False, False
        self._draining_since = min(self._draining_since, now) if own.draining else inf
        self._relayed_since = min(self._relayed_since, now) if 2 * len(plight.relays) > plight.sessions else inf
        self._crowds.note(own.phones, now)
        fit = self.successors.fit(now, own.phones, plight)
        if not (self._unplanned(fit, plight, now) or self._planned(fit, own, plight, now)):
            self._awaited = "", False, inf
        self._wanted_since = self._wanted_since if self.held or self.leaving else now
        self.closing |= closed and (own.draining or self.leaving)  # or those who were refused would fill it again

    def _unplanned(self, fit: list[Successor], plight: Plight, now: float) -> bool:
        suspect = rule.suspects_its_verifier(plight)
        for successor in fit:
            measure = suspect and not successor.condition.batches.recent
            if plight.unreached or plight.stranded or measure:
                self._poll(successor, plight.verifiers if plight.stranded else (), planned=False, measure=measure)
            if plight.stranded and successor.has_verifier(now):  # the cell has stopped, so no cooldown applies
                self._ask(successor, STRANDED, 0.0, now)
                return True
            if rule.should_move(plight, successor.condition, reached := successor.reached(now), now < self._cool_at):
                if plight.unreached and reached:
                    self._ask(successor, UNREACHED, 0.0, now)
                elif rule.lagging(plight, successor.condition):
                    chosen = _warm(successor, fit, self.successors.listed, plight)
                    self._ask(chosen, plight.reason, plight.lag_s, now)
                else:
                    self._ask(successor, OVERFULL, 0.0, now)
                return True
        return False

    def _planned(self, fit: list[Successor], own: Condition, plight: Plight, now: float) -> bool:
        """True while a successor is awaited."""
        staying = [each for each in fit if not each.condition.draining]
        if self.only_outdated:  # a standby with the same edition may just not have failed at the next one yet
            staying = [each for each in staying if each.condition.edition > own.edition]
        if own.draining:
            self.held = "" if staying else "no standby is fit to take the cell"
            staying.sort(key=lambda s: (s.passed_over_at, s.condition.lacks(plight.sessions) > 0, not s.linked))
            reason, wanted = DRAINING, staying
        elif now < self._cool_at:
            return False
        elif now > self._relayed_since + RELAYED_S:
            reason, wanted = UNREACHED, sorted(staying, key=lambda s: (s.passed_over_at, -plight.relays.count(s.name)))
        elif plight.swamped:
            staying.sort(key=lambda s: (s.passed_over_at, now - s.answered_at > ANSWER_S))  # it keeps to its choice
            reason, wanted = SWAMPED, [s for s in staying if rule.relieves(plight, s.condition)]
        elif plight.unshaped:
            reason, wanted = UNSHAPED, [s for s in staying if not s.condition.unshaped]
        else:
            sound = (s for s in staying if not (s.condition.starved or s.condition.unshaped))
            reason, wanted = HOMEWARD, [s for s in sound if self._settled(s, now)]
        if not wanted:
            return False
        successor = wanted[0]
        self._prepare(successor, own, plight, reason == HOMEWARD, now)
        # A drain goes ahead in the end. If that could break a promise it waits for the last call, as a crash is worse.
        forced = now > self._draining_since + PATIENCE_S and (plight.stopping or not self.unsafe)
        if forced or not self.held:
            self.leaving, overdue = True, now > self._cleared_at + PROMISED_WAIT_S
            gap_s, warm = self._gap_s(successor, plight), 2 * self._guard.move_s < plight.load.batch_s
            self._brief = plight.pooled or warm or successor.round_s > 0  # an idle successor would stop copying
            if (forced and overdue and plight.stopping) or rule.timely(plight, gap_s, overdue):
                self._cleared_at = -inf
                self._ask(successor, reason, 0.0, now)
            elif overdue or forced:  # or spells that are each too short to be overdue would use up its last call
                self.closing = self.unsafe = True
            return True
        if not plight.pooled and self._guard.move_s > MOVE_S and now > self._draining_since + PROMISED_RESUME_S:
            roomy = [each.condition for each in wanted if not each.condition.lacks(plight.sessions)]
            if any(each.seats < MARGIN**2 * successor.condition.seats for each in roomy):
                successor.passed_over_at = now  # its own riders leave its copies no time to catch up
        unready = len(wanted) > 1 and successor.unready(plight.sessions, now)
        return bool(unready) and self._await(successor, STRAGGLERS_S, now)

    def _gap_s(self, successor: Successor, plight: Plight) -> float:
        """A helper is first asked what it holds, and then lent the turns. In a pool, the successor takes only texts
        that their checks can top up. Otherwise it takes all, and a long text's turn follows its prefill."""
        batch_s, move_s = plight.load.batch_s, self._guard.move_s
        prefill_s = min(move_s, batch_s) if plight.pooled else move_s / MARGIN + batch_s * (move_s > batch_s)
        gap_s = max(successor.gap_s, successor.gaps_s[-1], successor.gap_now_s(batch_s))
        slower_s = max([0.0, *(host.batch_s - (successor.batch_s or batch_s) for host in plight.hosts)])
        return gap_s + max(2 * (self._guard.hosted * successor.round_trip_s + slower_s), prefill_s)

    def _settled(self, home: Successor, now: float) -> bool:
        """It is the home server, it has kept up for a while, and no crowd is still arriving."""
        steady_at = max(home.follower.in_step_at, home.follower.late_at) + self.home_steady_s
        at = max(steady_at, self._crowds.came_at + STRAGGLERS_S, home.passed_over_at + PATIENCE_S)
        return home.name == self._context.candidates[0] and now >= at

    def _prepare(self, successor: Successor, own: Condition, plight: Plight, homeward: bool, now: float) -> None:
        """Ask the successor to get ready, and note anything for which the move would not keep every promise."""
        name, theirs = successor.name, successor.condition
        # A cell that is being thinned fits only once the latest estimate agrees, since the move is timed by that too.
        gap_s = max(successor.gap_s, successor.gaps_s[-1] * self._thinning)
        sessions, load = plight.sessions, plight.load
        crowded = theirs.lacks(sessions) > 0
        load = load._replace(all=max(load.all, crowded * (theirs.seats + load.own)))
        wait_s = load.longest_wait_s(gap_s, successor.round_s)
        self.unsafe = sessions > 0 and plight.wait_s < PROMISED_WAIT_S < wait_s
        self._thinning = self.unsafe
        self.closing = self.unsafe and (own.draining or (gap_s < LONGEST_WAIT_S and not crowded))
        if self._primary.membership.trouble:
            self.held = f"the record store fails: {self._primary.membership.trouble}"
        elif self.unsafe:
            trip = f"with a round trip of {successor.round_trip_s * 1000:.0f} ms to {name}"
            self.held = f"phones would wait {wait_s:.1f} s {trip}, and the limit is {PROMISED_WAIT_S:.0f} s"
        no_room = not own.draining and crowded and (own.room > 0 or theirs.seats + sessions > own.seats)
        seats = theirs.seats + min(own.seats, own.phones)  # this server's may be of other cells, and phones may be idle
        no_room |= (slow := homeward and evidence.too_slow_to_return_to(own.batches, theirs.batches, seats))
        # Whatever holds the move, since a slow verifier is then measured again.
        measure = slow or (self._thinning and MARGIN * successor.batch_s > load.batch_s)
        self._poll(successor, () if plight.stranded else plight.verifiers, planned=True, measure=measure)
        patient, guard = now < self._wanted_since + READY_WITHIN_S, self._guard
        cold = (own.draining or self.closing or not self.held) and not no_room and not guard.ready_for(name, now)
        if cold and (patient or own.draining or not (plight.pooled and 0 < guard.move_s <= guard.most_s)):
            self.unsafe = sessions > 0
            self.held = self.held or f"the sessions are still being prefilled for {name}"
        if homeward and not guard.successor_has_room():  # the cell is served where it is, and its claim makes room
            self.held = self.held or f"the cache of {name} has no room for its sessions yet"
        if patient and not successor.linked:
            self.held = self.held or f"phones are still opening spare links to {name}"
        self.held = self.held or successor.unready(sessions, now) or no_room * f"{name} has no room for its sessions"

    def _poll(self, successor: Successor, verifiers: Sequence[str], planned: bool, measure: bool) -> None:
        step = self._context.cell, self._primary.epoch, successor.follower.sync
        phones = self._reach.linked() if planned else list(self._reach.sample)
        self._context.send(successor.name, peer.Prepare(*step, phones, planned, self._brief, measure, verifiers))

    def _ask(self, successor: Successor, reason: str, lag_s: float, now: float) -> None:
        context, forced, cooling = self._context, reason not in (DRAINING, HOMEWARD), now < self._cool_at
        cooldown_s = rule.next_cooldown_s(self._cooldown_s, now - self._began_at, doubling=forced and not cooling)
        planned = not forced or (reason in (SWAMPED, UNSHAPED) and not lag_s)
        unhealthy = lag_s > 0 or not context.condition().healthy
        step = self._context.cell, self._primary.epoch, successor.follower.sync
        request = peer.HandoverRequest(*step, reason, unhealthy, lag_s, cooldown_s, forced or cooling)
        request.hosts = self._hosts() if planned else {}
        context.send(successor.name, request)
        self.reason, self.asked = reason, successor.name * planned
        self._await(successor, ANSWER_S + 2 * successor.round_trip_s, now)

    def _await(self, successor: Successor, within_s: float, now: float) -> bool:
        """One that does not act in time is passed over, whatever holds it back. If two act, the record picks one."""
        if self._awaited[:2] != (successor.name, bool(self.reason)):
            self._awaited = successor.name, bool(self.reason), now
        elif now > self._awaited[2] + within_s:
            successor.passed_over_at, self._awaited = now, ("", False, inf)
        return True
