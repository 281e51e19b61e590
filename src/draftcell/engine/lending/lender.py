"""Checking other cells' sequences on this server's verifier.

A lender commits nothing and keeps nothing but text that the borrower also has, so losing it costs only time.
"""

from collections import deque
from collections.abc import Callable, Container, Iterator, Sequence
from copy import copy
from math import inf

import numpy as np
from msgspec.structs import replace

from draftcell.control.estimates.cost import DELAY_SMOOTHING, LONGEST_WAIT_S, RESERVE_S, VerifierCost
from draftcell.control.estimates.crowd import Floats, Ints
from draftcell.engine.lending.guests import LIVE_S, GuestTexts
from draftcell.engine.lending.loans import Guest, Guests
from draftcell.engine.lending.offers import Offers
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import NO_LIMIT, Job, Verdict
from draftcell.pool.copies import LEAVE_WITHIN_S
from draftcell.pool.forecast import LEG_S, LONGEST_RUN_S
from draftcell.ports import Clock
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.lending import Borrow, Lent, Prefilled, Rank, Stock, Warm
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_SEATS
from draftcell.protocol.peer import PeerMessage
from draftcell.protocol.phone import Finish
from draftcell.sessions.running_hash import EMPTY
from draftcell.sessions.session import TOKEN_BYTES

MOST_WAITING_BATCHES = 3
DEAREST = 50.0  # tokens for a slot; only a turn that is due outbids it
PRICE_STEP = 0.05  # at a batch with twice the winners that are wanted
WANTED = 1.1  # winners for each slot. Guests come in lumps, so with just one many batches would have room.
TOP_UPS = 2  # a borrower's knowledge of the cache is a little old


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
        self.engine, offers.engine = EngineProfile(prefill.engine), prefill.engine
        self._prefill = prefill
        self._cost = cost
        self._clock = clock
        self._send = send
        self._leave_by = inf
        self._price, self._priced_until, self._closed = 0.0, -inf, False
        # Loans pile up only before a verifier that has hung, and their primaries soon give up on them.
        self._offered = deque[Guests](maxlen=2 * MOST_WAITING_BATCHES)  # for spare slots
        self._due = deque[Guests](maxlen=MAX_SEATS)  # whose text is cached only here
        self.runs: list[Guests] = []  # between two batches
        self._answers: list[tuple[str, Lent]] = []  # with their servers. A leg's must not overtake the one before.
        self._legs = 0  # so far, which numbers them

    @property
    def due(self) -> int:
        return sum([len(group.loans) for group in self._due]) if self._due else 0

    def overdue(self, now: float) -> int:
        return sum(len(group.loans) for group in self._due if group.wanted_at <= now)

    @property
    def hosted(self) -> int:
        """The sessions that other cells count on this verifier to check."""
        return self.texts.sessions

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
        return bool(self._due or self._offered or self.runs)

    @property
    def waiting(self) -> bool:
        """Newcomers are waiting for room, or neighbours for offers, and neither is brought by a message."""
        return bool(self.texts.intake.held) or self.offers.wanted

    def announce_prefills(self) -> None:
        """Tell each cell which of its texts have just been cached, so that it need not keep asking."""
        by_cell: dict[int, dict[bytes, int]] = {}
        for text, cell in self.texts.prefilled.items():
            text.prefilled = None
            by_cell.setdefault(cell, {})[text.entry.key] = len(text.tokens)
        self.texts.prefilled.clear()
        for cell, texts in by_cell.items():
            self._send(self.texts.cells[cell].primary, Prefilled(cell, texts))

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
        guest = self.texts.cells[warm.cell]
        stock.declined, guest.declined = guest.declined, []
        stock.objections, guest.objections = guest.objections, {}
        stock.found, guest.found = guest.found, {}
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
        stock.longest_text, stock.most_room = prefill.budget.longest_text, prefill.budget.most_room
        intake = self.texts.intake
        intake.sessions = sessions + self.hosted
        stock.line, stock.uncopied = intake.line(now), intake.uncopied(now, but=cell)
        return stock

    def offer(self, planned_at: float, own: int) -> None:
        if self.offers.wanted:
            self.offers.offer(planned_at, own, self.due + sum(len(group.loans) for group in self._offered))

    def borrowed(self, server: str, borrow: Borrow, began: Sequence[Container[bytes]] | None = None) -> None:
        """Without lending, only sessions that `began` in a cell which this server has led ever since are checked."""
        now = self._clock.time()
        if self.texts.succeeded(borrow.cell, borrow.serial):
            self._send(server, Lent(borrow.cell, borrow.serial, [], []))
            return
        self._return_outdated(server, borrow)
        loans: list[Guest | None] = []
        for loan in borrow.loans:
            text = self.texts.extend(borrow.cell, excerpt := loan.excerpt, now)
            if text is None or not (began is None or borrow.foreign or any(excerpt.session in each for each in began)):
                loans.append(None)
                continue
            if borrow.offered_at is None:  # it alone checks the session, so it must keep the text
                text.live_until = now + LIVE_S
            position = excerpt.start + len(excerpt.tokens) // TOKEN_BYTES
            job = Job(excerpt.session, text.request, text.tokens, position, loan.draft, loan.parents)
            job.ahead = self._prefill.cache.ahead if borrow.run_s else 0
            loans.append(Guest(text, job, position))
        if borrow.offered_at is None:
            due_at = now + min(LONGEST_WAIT_S - borrow.waited_s, RESERVE_S)  # or this server's loss would break the 2 s
            # A bid falls due as it waits, or later turns that are due could pass it for the whole reserve.
            wanted_at = (now + LONGEST_WAIT_S - borrow.waited_s if borrow.bidding else due_at) - RESERVE_S
            times = now + LONGEST_WAIT_S, due_at, wanted_at
            group = Guests(server, borrow.cell, borrow.serial, loans, *times)
            if borrow.run_s:
                group.run_until = now + min(borrow.run_s, LONGEST_RUN_S)
                group.save_at = now + min(borrow.save_in_s, LEG_S)
                group.answer_by = now if borrow.eager else group.next_save_at(now)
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
        runs, self.runs, taken, cache = self.runs, [], [], self._prefill.cache
        may_grow = self._prefill.budget.may_grow == NO_LIMIT
        for group in runs:
            guests, group.in_batch = group.in_batch, []
            for guest in guests:
                fits = may_grow and space.slots > 0 and space.tokens > 0 and guest.text in cache.texts
                if fits and guest.verdict and guest.may_run_on and cache.run_on(guest.job, guest.verdict.tokens, space):
                    group.in_batch.append(guest)
                    if guest.job.ahead:  # one verdict must hold the whole leg
                        guest.job.ahead = min(guest.job.ahead, MAX_DRAFT_TOKENS + guest.start - guest.job.position)
            if group.in_batch:
                taken.append(group)
            else:
                self._end_leg(group)
                self.send_answers()
        return taken

    def end_runs(self, now: float = inf) -> None:
        """Answer the loans that are between two batches, if their legs are over by then."""
        for group in [group for group in self.runs if group.answer_by <= now]:
            self.runs.remove(group)
            self._end_leg(group)
            self.send_answers()

    def settle(self, guests: list[Guests], verdicts: Iterator[Verdict]) -> None:
        """Take a batch's verdicts, and keep the loans that may run on. The answers wait for `send_answers`."""
        now = self._clock.time()
        next_ends_at = now + self._cost.usual_s * (2 if self._prefill.cache.ahead else 1)
        for group in guests:
            group.take_verdicts(verdicts)
            self.sequences += len(group.in_batch)
            if next_ends_at <= group.answer_by and not group.leg_is_full:
                self.runs.append(group)
                continue
            lent = self._end_leg(group)
            if now + LEG_S / 2 <= group.run_until:
                self._begin_leg(group, lent, now)

    def answer(self, guests: list[Guests], verdicts: Iterator[Verdict]) -> None:
        self.settle(guests, verdicts)
        self.send_answers()

    def send_answers(self) -> None:
        answers, self._answers = self._answers, []
        for server, lent in answers:
            self._send(server, lent)

    def _end_leg(self, group: Guests) -> Lent:
        """Each sequence's tokens go together. One that found no slot in the whole leg counts as late."""
        lent = Lent(group.cell, group.serial, [], price=self.price, engine=self.engine.identity)
        lent.first, lent.more, lent.leg = group.first, group.more, group.leg
        self._answers.append((group.server, lent))
        for guest in group.loans:
            if guest is None:
                lent.verdicts.append(([], Finish.NOT_YET))
                lent.hashes.append(EMPTY)
                continue
            (verdict, text_hash), job = guest.gained(), guest.job
            lent.verdicts.append((verdict.tokens, verdict.finish))
            lent.hashes.append(text_hash)
            if verdict.spent_s:
                lent.spent_s[job.session] = verdict.spent_s
            if not verdict.tokens:
                late = job.position < guest.start
                lent.objections[job.session] = "" if late else self._prefill.reader.objection(job.request)
            if verdict.tokens or not group.leg:
                self.texts.checked(group.cell, guest.text, guest.start, verdict)
        return lent

    def _begin_leg(self, last: Guests, lent: Lent, now: float) -> None:
        """The answer says which of its sequences go on, so that their primary counts them as lent again."""
        going_on = [guest for guest in last.in_batch if guest.may_run_on]
        if not going_on:
            return
        self._legs += 1
        lent.next_leg = self._legs
        lent.going_on = [place for place, guest in enumerate(last.loans) if guest in going_on]
        for guest in going_on:
            guest.start = guest.end
        leg = Guests(last.server, last.cell, last.serial, [*going_on], last.until, leg=self._legs, in_batch=going_on)
        leg.run_until, leg.save_at = last.run_until, last.save_at
        leg.answer_by = leg.next_save_at(max(now, last.answer_by))
        self.runs.append(leg)

    def _take(self, waiting: deque[Guests], slots: int, space: Space) -> list[Guests]:
        """The rest of a loan waits for the next batch, since a turn that goes back loses two. An offer's goes back."""
        taken: list[Guests] = []
        most_prefill = TOP_UPS * self._prefill.pace.top_up if waiting else 0
        while waiting and (slots > 0 or space.now > waiting[0].until):
            group = waiting.popleft()
            count = slots if space.now <= group.until else 0
            rest, loans, group.loans = copy(group), group.loans[:count], []
            for loan in loans:
                if loan is not None and self._lacks(loan.text, loan.job, most_prefill):
                    loan = None
                elif loan is not None and not self._check(loan.text, loan.job, most_prefill, space):
                    break
                group.loans.append(loan)
            if waiting is self._due and 0 < len(group.loans) == count < len(rest.loans):
                rest.loans, rest.first, group.more = rest.loans[count:], rest.first + count, True
                waiting.appendleft(rest)
            slots -= len(group.loans)
            group.in_batch = [guest for guest in group.loans if guest is not None]
            if group.in_batch:
                taken.append(group)
            else:
                self._end_leg(group)
                self.send_answers()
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
        beyond = len(text.tokens) - job.position  # tokens that were lost with the last primary, which no check needs
        lacks = bool(text.shared_missing() or text.own_missing() - beyond > most_prefill)
        if lacks and not (prefill.queue.holds(text) and text.rank == Rank.URGENT):
            prefill.queue.add(text, Rank.URGENT if text.missing() <= most_prefill else Rank.NEEDED)
        return lacks
