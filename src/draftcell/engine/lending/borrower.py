"""Having a cell's turns checked on other servers. This primary stays the only one that commits.

A session that a helper hosts is sent there when it outbids that verifier's price, or else when its turn is due. Where
none may be hosted, for want of caches or of quick batches, a packed cell takes the slots that quiet neighbours offer.

A loan that is not answered costs a turn the reserve at most, or twice that if no other verifier could give it.
The second kind is awaited for longer if that helper's batches are so long that no answer could have come.
"""

from collections import Counter
from dataclasses import dataclass
from itertools import compress
from math import inf

import numpy as np

from draftcell.control.base import Room
from draftcell.control.estimates.cost import RESERVE_S
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.loop import BatchLoop
from draftcell.engine.prefill.state import REFRESH_EVERY_S
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import NO_LIMIT, Verdict
from draftcell.pool.forecast import LEG_S, LONGEST_RUN_S, ROUND_S, Loss, hosting, slack_s, slots
from draftcell.protocol.lending import Borrow, Lent, Loan, Need, Offer
from draftcell.protocol.limits import MAX_SEATS, PROMISED_WAIT_S
from draftcell.protocol.phone import Finish
from draftcell.replication.context import Context
from draftcell.replication.timing import HEARTBEAT_S, TICK_S
from draftcell.sessions.running_hash import EMPTY, hash_of

LACKING = Verdict([], Finish.NOT_YET)
ARRIVES_EARLY_S = 0.025  # a leg's answer, so that it is in the write that it is timed for


def believed(hashes: list[int], engine: int, lent: Lent) -> list[Verdict]:
    """A verdict counts only for the text and the engine that it came from. Any other is as if the text was lacking."""
    return [
        Verdict(*verdict) if theirs == ours and lent.engine == engine else LACKING
        for ours, verdict, theirs in zip(hashes, lent.verdicts, lent.hashes, strict=False)
    ]


def _patience_s(offer: Offer | None) -> float:
    return min(2 * offer.within_s + RESERVE_S / 4, RESERVE_S) if offer else 2 * RESERVE_S


@dataclass
class Out:
    lender: Helper
    turns: list[Turn]
    hashes: list[int]  # of the replies as they were sent
    engine: int  # of their sessions
    overdue_at: float  # from when its helper is polled, to see whether it is still there
    sent_at: float
    until: float
    due: bool
    runs: bool = False  # its helper answers every so often, and so needs no poll while it does
    answered: int = 0

    def lost(self, now: float) -> bool:
        """A due turn would only be lent to the same helper again, and the answer that is on its way thrown out."""
        if not self.due:
            return now > self.until
        return not self.lender.up or now > max(self.until, self.sent_at + self.lender.longest_loan_s)


class Borrower:
    """Owns one cell's turns that are out on loan."""

    def __init__(self, context: Context, scheduler: CellScheduler, helpers: Helpers, loop: BatchLoop) -> None:
        self._context = context
        self._scheduler = scheduler
        self._helpers = helpers
        self._loop = loop
        self._shunned_until: dict[str, float] = {}
        self._out: dict[tuple[int, int], Out] = {}  # by serial and leg
        self._serial = scheduler.primary.epoch << 32
        self._ask_at = 0.0
        self._asked: list[str] = []

    def tick(self, now: float, neighbours: list[str], max_batch: int) -> None:
        """`neighbours` are the servers to ask: none while the cell's own verifier is enough."""
        if now >= self._ask_at:
            self._ask_at = now + REFRESH_EVERY_S
            hosts = {helper.name for helper in self._helpers.all.values() if helper.may_host}
            self._asked = [name for name in neighbours if name not in hosts]
            for name in self._asked:
                self._context.send(name, Need(self._context.cell))
        self.dispatch(now, max_batch)

    def dispatch(self, now: float, max_batch: int) -> None:
        """Give up the loans that are lost, and lend the hosted turns that are ready."""
        for key, out in list(self._out.items()):
            lender = out.lender
            if out.lost(now):
                self._shunned_until[lender.name] = now + PROMISED_WAIT_S
                self._settle(self._out.pop(key), slice(None), [], {})
            elif out.due and now >= out.overdue_at:  # a slow answer may mean that it is lost
                lender.poll_at = min(lender.poll_at, max(out.overdue_at, lender.polled_at + HEARTBEAT_S))
        if self._has_turns():
            self._send_due(max(max_batch // 2, 1), now)
            if not self._scheduler.deadlines.outgrown:
                self._send_winners(now)

    def next_at(self, now: float) -> float:
        """When a turn may be ready to lend, or a loan will be overdue."""
        if self._has_turns():
            return now
        return min([out.overdue_at for out in self._out.values()]) if self._out else inf

    def _has_turns(self) -> bool:
        scheduler = self._scheduler
        return scheduler.running > 0 and bool(
            np.count_nonzero(scheduler.placement.hosted & scheduler.controller.waiting)
        )

    def offered(self, lender: str, offer: Offer, now: float) -> None:
        shunned = now < self._shunned_until.get(lender, 0.0) or offer.within_s > RESERVE_S
        if shunned or lender not in self._asked or not self._scheduler.ready(now):
            return
        helper, prefill = self._helpers.named(lender), self._scheduler.placement.prefill
        helper.engine = offer.engine
        helper.offered_at, own = now, prefill.pace.speed
        room = Room(offer.slots, helper.number, offer.drafted_tokens, helper.lendable)
        if not prefill.needed:
            room.seats = self._scheduler.checkable()
        elif self._scheduler.deadlines.outgrown:  # spare slots would let replies outrun copies
            room.seats = helper.lendable & (self._scheduler.controller.waits_s(now) > hosting(own, own)[0])
            room.drafted_tokens = 0
        room.most_waited_s = slack_s(own, Loss(_patience_s(offer) + TICK_S))
        self._lend(helper, room, now, offer)

    def lent(self, lent: Lent) -> bool:
        """True if some of those turns now wait to be lent again."""
        if (out := self._out.get((lent.serial, lent.leg))) is None:
            return False
        if out.lender.up:
            out.lender.stock.price = lent.price
        part = slice(lent.first, lent.first + len(lent.verdicts) if lent.more else None)
        turns, verdicts = out.turns[part], believed(out.hashes[part], out.engine, lent)
        out.answered += len(turns)
        if out.answered >= len(out.turns):
            del self._out[lent.serial, lent.leg]
        going_on = [turns[place] for place in lent.going_on if place < len(turns)]
        followed = [seat.job is job for seat, job in going_on]
        self._settle(out, part, verdicts, lent.objections)
        if any(followed):
            self._follow_run(out, going_on, followed, (lent.serial, lent.next_leg))
        return any(seat.running and seat.job is None for seat, _ in turns)

    def _send_due(self, most: int, now: float) -> None:
        """Those that are nearly due go along, so that a helper's sessions fall into step and share their messages."""
        placement, waits_s = self._scheduler.placement, self._scheduler.controller.waits_s(now)
        own = placement.prefill.pace.speed
        after_s, _ = hosting(placement.slowest_host, own, 0.0, placement.least_hosting_s)
        waits_s = np.where((placement.unserved | self._helpers.leaving) & (waits_s >= 0), inf, waits_s)
        for number in set(placement.host[placement.hosted & (waits_s > after_s)].tolist()):
            helper = self._helpers.numbered[number]
            pace_s, _ = hosting(helper.stock.speed, own, helper.round_s, placement.least_hosting_s)
            hosted = placement.hosted & (placement.host == number)
            if waits_s[hosted].max() <= pace_s:
                continue
            seats = hosted & (waits_s > pace_s - after_s / 4)
            bare = helper.stock.urgent_tokens or self._scheduler.deadlines.outgrown
            room = Room(most, helper.number, 0 if bare else NO_LIMIT, seats, due=True)
            room.price = helper.stock.price if helper.round_s > ROUND_S else None
            for _ in range(0, int(np.count_nonzero(seats)) * helper.up, most):
                self._lend(helper, room, now)

    def _send_winners(self, now: float) -> None:
        """While a helper with no free slots has a loan, the next waits until it is full, so as to need few messages."""
        placement, helpers = self._scheduler.placement, self._helpers.numbered
        prices = np.array([0.0, *(helper.stock.price for helper in helpers.values())])
        winners = placement.hosted & self._scheduler.controller.outbidding(now, prices[placement.host])
        counts, lent = np.bincount(placement.host[winners]).tolist(), Counter[int]()
        for out in self._out.values():
            lent[out.lender.number] += len(out.turns) - out.answered
        for number, count in enumerate(counts):
            if not (count and (helper := helpers[number]).up) or helper.round_s > ROUND_S or helper.outrun:
                continue  # a full one sells nothing
            stock, seats = helper.stock, winners & (placement.host == number)
            size = max(slots(speed := stock.speed) // 2, 1)
            enough = speed.turns_s * (2 * speed.batch_s + helper.round_trip_s + TICK_S)  # to keep its verifier busy
            while count >= (size if lent[number] and stock.price else 1) and lent[number] < enough:
                self._lend(helper, Room(size, number, NO_LIMIT, seats, price=stock.price), now)
                count, lent[number] = count - size, lent[number] + size

    def _lend(self, helper: Helper, room: Room, now: float, offer: Offer | None = None) -> None:
        scheduler, placement = self._scheduler, self._scheduler.placement
        waits_s, allowed = scheduler.deadlines.counted_s(now) if offer is None else None, ~placement.barred(helper)
        room.seats = allowed if room.seats is None else allowed & room.seats
        # The process may have been paused since `now`, and deposed meanwhile.
        if not scheduler.serving(self._context.clock.time()):
            return
        run_s = LONGEST_RUN_S if offer is None and self._may_run(helper) else 0.0
        if run_s:
            room.drafted_tokens = 0
        if not (turns := scheduler.take(now, room)):
            return
        seats, loans = [seat.number for seat, _ in turns], []
        for seat, (_, job) in zip(seats, turns, strict=True):
            excerpt = helper.excerpt(seat, placement.texts[seat])
            loans.append(Loan(excerpt, job.draft, job.parents[: len(job.draft)]))
        self._serial += 1
        borrow = Borrow(self._context.cell, self._serial, offer.sent_at if offer else None, loans, run_s=run_s)
        borrow.waited_s = 0.0 if waits_s is None else float(waits_s[seats].max())
        borrow.bidding, borrow.foreign = not room.due, helper.engine != placement.prefill.engine
        borrow.eager = any(placement.unserved[seat.number] or not job.position for seat, job in turns)
        hashes, until = [loan.excerpt.whole for loan in loans], now + _patience_s(offer)
        overdue_at = self._leg_overdue_at(now) if run_s and not borrow.eager else now + HEARTBEAT_S
        if run_s:
            borrow.save_in_s = (self._loop.pulse.save_after(now) - now - helper.round_trip_s - ARRIVES_EARLY_S) % LEG_S
        self._out[self._serial, 0] = Out(
            helper, turns, hashes, helper.engine, overdue_at, now, until, offer is None, run_s > 0
        )
        scheduler.controller.outrun[seats] = run_s > 0
        self._context.send(helper.name, borrow)

    def _follow_run(self, last: Out, turns: list[Turn], followed: list[bool], key: tuple[int, int]) -> None:
        """The helper has gone on with these turns, so they count as lent again, from the text as it is saved here.

        Only those whose last leg was `followed` count. Any other keeps its old job, so its verdicts are ignored.
        """
        scheduler, placement, helper = self._scheduler, self._scheduler.placement, last.lender
        now, seats = self._context.clock.time(), np.zeros(MAX_SEATS, dtype=bool)
        for seat, _ in compress(turns, followed):
            seats[seat.number] = placement.hosted[seat.number] and placement.host[seat.number] == helper.number
        if not scheduler.serving(now):
            return
        taken = dict(scheduler.take(now, Room(len(turns), helper.number, 0, seats, due=True)))
        hashes = [hash_of(placement.texts[seat.number].tokens) if seat in taken else EMPTY for seat, _ in turns]
        turns = [(seat, taken.get(seat, job)) for seat, job in turns]
        scheduler.controller.outrun[[seat.number for seat in taken]] = True
        times = self._leg_overdue_at(now), now, now + _patience_s(None)
        self._out[key] = Out(helper, turns, hashes, last.engine, *times, due=True, runs=True)

    def _leg_overdue_at(self, now: float) -> float:
        """A leg ends for one of the regular writes. The last may have ended a batch before its own."""
        return self._loop.pulse.save_after(now + HEARTBEAT_S) + TICK_S

    def _may_run(self, helper: Helper) -> bool:
        return helper.may_run and not (self._scheduler.deadlines.outgrown or self._helpers.leaving)

    def _settle(self, out: Out, part: slice, verdicts: list[Verdict], objections: dict[bytes, str]) -> None:
        """An empty verdict means that the lender lacks the text, unless it was only late, or objects. One that is left
        out means that it had no room."""
        helper, turns, placement, checked, ended = out.lender, out.turns[part], self._scheduler.placement, [], []
        for (seat, job), verdict in zip(turns, verdicts, strict=False):
            if seat.job is job and verdict.tokens:
                helper.known[seat.number] = job.session, job.position + len(verdict.tokens)
                checked.append(seat.number)
            elif seat.job is job and (reason := objections.get(job.session)) != "":
                ended += [(seat, reason or "")] * placement.lacking(helper, seat.number, reason is not None)
        self._loop.lent(self._scheduler, turns, verdicts, out.engine, out.due)
        for seat, reason in ended:
            self._scheduler.reject(seat, reason, self._context.clock.time())
        placement.checked_on(helper, checked)
