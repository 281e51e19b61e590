"""Checking other cells' sequences on this server's verifier.

A lender commits nothing and keeps nothing but text that the borrower also has, so losing it costs only time.
While its batches have slots to spare, a loan *runs on* for several of them, and its tokens are returned together.
"""

from array import array
from collections import deque
from collections.abc import Callable, Container, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field
from math import inf
from typing import cast

import numpy as np
from msgspec.structs import replace

from draftcell.control.estimates.cost import DELAY_SMOOTHING, LONGEST_WAIT_S, RESERVE_S, VerifierCost
from draftcell.control.estimates.crowd import Floats, Ints
from draftcell.engine.lending.guests import LIVE_S, GuestTexts
from draftcell.engine.lending.offers import Offers
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import NO_LIMIT, Job, Verdict
from draftcell.pool.copies import LEAVE_WITHIN_S
from draftcell.pool.forecast import RUN_S
from draftcell.ports import Clock
from draftcell.protocol.engines import Engine
from draftcell.protocol.lending import Borrow, Lent, Rank, Stock, Warm
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import PeerMessage
from draftcell.protocol.phone import Finish
from draftcell.sessions.running_hash import EMPTY, hash_at
from draftcell.sessions.session import TOKEN_BYTES

MOST_WAITING_BATCHES = 3
DEAREST = 50.0  # tokens for a slot; only a turn that is due outbids it
PRICE_STEP = 0.05  # at a batch with twice the winners that are wanted
WANTED = 1.1  # winners for each slot. Guests come in lumps, so with just one many batches would have room.
TOP_UPS = 2  # a borrower's knowledge of the cache is a little old


@dataclass(eq=False)
class Guests:
    """The sequences of one loan. None stands for one whose text is not here."""

    server: str
    cell: int
    serial: int
    loans: list[tuple[CachedText, Job] | None]
    until: float
    due_at: float = inf
    wanted_at: float = inf
    first: int = 0  # of the loan's sequences, if it was split between batches
    more: bool = False  # the rest of them will be answered later
    run_until: float = -inf  # see `Borrow.run_s`
    verdicts: dict[int, Verdict] = field(default_factory=dict)  # the latest of each sequence, by its place
    running_on: list[int] | None = None  # the places that are in the batch, unless that is the loan's first

    def jobs(self) -> dict[int, Job]:
        """Those in its latest batch, by their places."""
        places = range(len(self.loans)) if self.running_on is None else self.running_on
        return {place: loan[1] for place in places if (loan := self.loans[place]) is not None}


def _may_run_on(job: Job, verdict: Verdict) -> bool:
    """It had no draft, and its reply goes on. One whose grammar took time ends, so that its phone is charged."""
    return not job.draft and len(verdict.tokens) == 1 and not verdict.finish and not verdict.spent_s


class Lender:
    """Owns the neighbours' sequences that wait for this server's verifier."""

    def __init__(
        self,
        prefill: Prefill,
        offers: Offers,
        cost: VerifierCost,
        clock: Clock,
        send: Callable[[str, PeerMessage], object],
    ) -> None:
        self.sequences = 0  # verified for others
        self.texts = GuestTexts(prefill)
        self.offers = offers
        self.engine, offers.engine = Engine(prefill.engine), prefill.engine
        self._prefill = prefill
        self._cost = cost
        self._clock = clock
        self._send = send
        self._leave_by = inf
        self._price, self._priced_until, self._closed = 0.0, -inf, False
        # Loans pile up only before a verifier that has hung, and their primaries soon give up on them.
        self._offered = deque[Guests](maxlen=2 * MOST_WAITING_BATCHES)  # for spare slots
        self._due = deque[Guests](maxlen=MAX_SEATS)  # whose text is cached only here
        self._runs: list[Guests] = []  # between two batches

    @property
    def due(self) -> int:
        return sum(len(group.loans) for group in self._due)

    def overdue(self, now: float) -> int:
        return sum(len(group.loans) for group in self._due if group.wanted_at <= now)

    @property
    def hosted(self) -> int:
        """The sessions that other cells count on this verifier to check."""
        return sum(guest.sessions for guest in self.texts.cells.values())

    @property
    def price(self) -> float:
        """Of a slot, for a guest as for this server's own riders. It lapses on a verifier that has fallen idle."""
        return 0.0 if self._clock.time() > self._priced_until else DEAREST if self._closed else self._price

    def reprice(self, winners: int, slots: int, guests: int, closed: bool) -> None:
        """At each batch. A verifier is `closed` while it gives only the turns that are due."""
        now = self._clock.time()
        self._cost.hosted = self.hosted
        self._cost.guests += DELAY_SMOOTHING * (guests - self._cost.guests)
        if not closed:
            step = min(PRICE_STEP * (winners / (WANTED * max(slots, 1)) - 1), 2 * PRICE_STEP)
            self._price = min(max(self._price * (now <= self._priced_until) + step, 0.0), DEAREST)
        self._priced_until, self._closed = now + RESERVE_S, closed

    def left_s(self, now: float) -> tuple[Ints, Floats]:
        """Like `Deadlines.left_s`, for the guests. Those that were sent because they are due want turns at once."""
        times = np.array([(group.wanted_at, group.due_at, group.due_at) for group in self._due])
        left_s = times.repeat([len(group.loans) for group in self._due], axis=0) - now
        return np.arange(len(left_s)), left_s.T

    @property
    def has_guests(self) -> bool:
        return bool(self._due or self._offered or self._runs)

    def may_pause(self, now: float) -> bool:
        """A cell is about to move here, and the others want only copies. A verifier that workers share runs on."""
        return now < self._prefill.pace.brief_until and self._cost.share == 1 and not self.hosted

    def stock(self, warm: Warm, sessions: int, working: bool, leaving: bool) -> Stock:
        """Take a primary's orders, and say what is held for it. `sessions` are those of this server's own cells."""
        spoken_for = self._prefill.budget.claim(warm.cell, warm.claim, self._clock.time(), warm) if warm.planned else {}
        if warm.brief:
            self._prefill.pace.be_brief(self._clock.time())
        texts = self.texts.warm(warm, self._clock.time())
        stock = self.summary(warm.cell, sessions, leaving)
        return replace(stock, poll=warm.poll, texts=texts, working=working, spoken_for=spoken_for)

    def summary(self, cell: int, sessions: int, leaving: bool) -> Stock:
        """What this verifier could do for a cell."""
        prefill, now = self._prefill, self._clock.time()
        self._leave_by = min(self._leave_by, now + LEAVE_WITHIN_S) if leaving else inf
        cache = prefill.queue.tokens(Rank.URGENT), prefill.budget.offered(now), prefill.budget.free
        stock = Stock(cell, 0, {}, prefill.pace.speed, True, *cache, not sessions, prefill.cache.prefixes())
        stock.sessions = sessions + self.hosted - self.texts.cells[cell].sessions
        stock.leaving_s = self._leave_by - now if leaving else None
        stock.peak, stock.price, stock.top_up = prefill.budget.peak, self.price, prefill.pace.top_up
        stock.engine, stock.owed = self.engine, prefill.budget.owed(cell, now)
        return stock

    def offer(self, planned_at: float, own: int) -> None:
        self.offers.offer(planned_at, own, self.due + sum(len(group.loans) for group in self._offered))

    def borrowed(self, server: str, borrow: Borrow, began: Sequence[Container[bytes]] | None = None) -> None:
        """Without lending, only sessions that `began` in a cell which this server has led ever since are checked."""
        now = self._clock.time()
        self._return_outdated(server, borrow)
        loans: list[tuple[CachedText, Job] | None] = []
        for loan in borrow.loans:
            text = self.texts.extend(borrow.cell, excerpt := loan.excerpt, now)
            if text is None or not (began is None or borrow.foreign or any(excerpt.session in each for each in began)):
                loans.append(None)
                continue
            if borrow.offered_at is None:  # it alone checks the session, so it must keep the text
                text.live_until = now + LIVE_S
            position = excerpt.start + len(excerpt.tokens) // TOKEN_BYTES
            loans.append((text, Job(excerpt.session, text.request, text.tokens, position, loan.draft, loan.parents)))
        if borrow.offered_at is None:
            due_at = now + min(LONGEST_WAIT_S - borrow.waited_s, RESERVE_S)  # or this server's loss would break the 2 s
            # A bid falls due as it waits, or later turns that are due could pass it for the whole reserve.
            wanted_at = (now + LONGEST_WAIT_S - borrow.waited_s if borrow.bidding else due_at) - RESERVE_S
            times = now + LONGEST_WAIT_S, due_at, wanted_at
            group = Guests(server, borrow.cell, borrow.serial, loans, *times)
            group.run_until = now + min(borrow.run_s, RUN_S) if borrow.run_s else -inf
            self._due.append(group)
            self._due = deque(sorted(self._due, key=lambda group: group.wanted_at), MAX_SEATS)
        else:
            self.offers.taken(server, borrow.cell, borrow.offered_at, len(loans))
            until = now + MOST_WAITING_BATCHES * self._cost.predict(self._cost.max_batch, 0)
            self._offered.append(Guests(server, borrow.cell, borrow.serial, loans, until))

    def _return_outdated(self, server: str, borrow: Borrow) -> None:
        """A cell's new primary lends the last one's turns again, and they would wait behind checks that nobody wants.

        Serials begin with the epoch.
        """
        for group in [each for each in self._due if each.cell == borrow.cell and each.server != server]:
            if group.serial < borrow.serial:
                self._due.remove(group)
                self._send(group.server, Lent(group.cell, group.serial, [], [], first=group.first))

    def take_due(self, slots: int, space: Space) -> list[Guests]:
        return self._take(self._due, min(slots, space.slots), space)

    def take_offered(self, space: Space) -> list[Guests]:
        """Guests for the slots that are left."""
        slots = self.offers.room(self._cost.max_batch - space.slots)[0] if self._offered else 0
        return self._take(self._offered, slots, space)

    def take_runs(self, space: Space) -> list[Guests]:
        """Loans that go on in the slots that are left. One that finds none is answered."""
        runs, self._runs, taken = self._runs, [], []
        may_grow = self._prefill.budget.may_grow == NO_LIMIT
        for group in runs:
            jobs, group.running_on = group.jobs(), []
            for place, job in jobs.items():
                verdict = group.verdicts[place]
                fits = may_grow and space.slots > 0 and space.tokens > 0
                if fits and _may_run_on(job, verdict) and self._prefill.cache.run_on(job, verdict.tokens, space):
                    group.running_on.append(place)
            if group.running_on:
                taken.append(group)
            else:
                self.send([group])
        return taken

    def end_runs(self, now: float = inf) -> None:
        """Answer the loans that are between two batches, if their time is up by then."""
        if self._runs:
            ended = [group for group in self._runs if group.run_until <= now]
            self._runs = [group for group in self._runs if group.run_until > now]
            self.send(ended)

    def settle(self, guests: list[Guests], verdicts: Iterator[Verdict]) -> list[Guests]:
        """Take a batch's verdicts. Returns the loans that are to be answered, and keeps those that may run on."""
        next_ends_at, ended = self._clock.time() + self._cost.usual_s, []
        for group in guests:
            for place in group.jobs():
                group.verdicts[place] = next(verdicts)
                self.sequences += 1
            if next_ends_at <= group.run_until:
                self._runs.append(group)
            else:
                ended.append(group)
        return ended

    def answer(self, guests: list[Guests], verdicts: Iterator[Verdict]) -> None:
        self.send(self.settle(guests, verdicts))

    def send(self, guests: list[Guests]) -> None:
        """Each sequence's tokens go together, with the hash of the text that the first of them followed."""
        for group in guests:
            lent = Lent(group.cell, group.serial, [], price=self.price, engine=self.engine.identity)
            lent.first, lent.more = group.first, group.more
            for place, loan in enumerate(group.loans):
                if loan is None:
                    lent.verdicts.append(([], Finish.NOT_YET))
                    lent.hashes.append(EMPTY)
                    continue
                verdict, (text, job) = group.verdicts[place], loan
                position = job.position - job.ran
                if job.ran:
                    verdict = replace(verdict, tokens=[*job.tokens[position:], *verdict.tokens])
                lent.verdicts.append((verdict.tokens, verdict.finish))
                lent.hashes.append(hash_at(cast("array[int]", job.tokens), position))
                if verdict.spent_s:
                    lent.spent_s[job.session] = verdict.spent_s
                if not verdict.tokens:
                    lent.objections[job.session] = self._prefill.objection(job.request)
                self.texts.checked(group.cell, text, position, verdict)
            self._send(group.server, lent)

    def _take(self, waiting: deque[Guests], slots: int, space: Space) -> list[Guests]:
        """The rest of a loan waits for the next batch, since a turn that goes back loses two. An offer's goes back."""
        taken: list[Guests] = []
        most_prefill = TOP_UPS * self._prefill.pace.top_up if waiting else 0
        while waiting and (slots > 0 or space.now > waiting[0].until):
            group = waiting.popleft()
            count = slots if space.now <= group.until else 0
            rest, loans, group.loans = copy(group), group.loans[:count], []
            rest.verdicts = {}
            for loan in loans:
                if loan is not None and self._lacks(*loan, most_prefill):
                    loan = None
                elif loan is not None and not self._check(*loan, most_prefill, space):
                    break
                group.loans.append(loan)
            if waiting is self._due and 0 < len(group.loans) == count < len(rest.loans):
                rest.loans, rest.first, group.more = rest.loans[count:], rest.first + count, True
                waiting.appendleft(rest)
            slots -= len(group.loans)
            if any(group.loans):
                taken.append(group)
            else:
                self.send([group])
        return taken

    def _check(self, text: CachedText, job: Job, most_prefill: int, space: Space) -> bool:
        """The borrower does not know how many tokens this batch has left. A draft leaves one for each slot."""
        most = max(space.tokens - space.slots - text.own_missing(), 0)
        job.draft, job.parents = job.draft[:most], job.parents[:most]
        return self._prefill.check(text, job, most_prefill, space)

    def _lacks(self, text: CachedText, job: Job, most_prefill: int) -> bool:
        """A check cannot prefill a shared part, however short. The borrower takes such a text for cached, and will ask
        again, so it is queued here."""
        prefill = self._prefill
        if text not in prefill.cache.texts or job.position > len(text.tokens):
            return True
        lacks = bool(text.shared_missing() or text.own_missing() > most_prefill)
        if lacks and not (prefill.queue.holds(text) and text.rank == Rank.URGENT):
            prefill.queue.add(text, Rank.URGENT if text.missing() <= most_prefill else Rank.NEEDED)
        return lacks
