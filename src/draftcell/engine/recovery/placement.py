"""Which verifier checks each of a cell's sessions.

A session is at home unless a recovery or a loan has left its text cached only on a helper. At home, a text that lacks
little is prefilled with its next check. Any other waits in the prefill queue, and has no turn until it is out.
"""

from math import inf

import numpy as np

from draftcell.control.estimates.crowd import Flags
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import Rank, Text
from draftcell.models.base import NO_LIMIT, Job
from draftcell.protocol.limits import MAX_SEATS
from draftcell.sessions.table import Session

HOME, NOWHERE = 0, -1  # other hosts are helpers' numbers
RESUME_WITHIN_S = 3.5  # what is left of 5 s, once a loss has been noticed and with time for the turn itself
CLAIM_WITHIN_S = 1.0
TURN_WITHIN_S = 1.6


class Placement:
    """Owns the cell's texts in this server's cache, and each one's host. It is empty if the verifier has no cache."""

    def __init__(self, prefill: Prefill, helpers: Helpers) -> None:
        self.texts: dict[int, Text] = {}
        self.seats: dict[bytes, int] = {}  # by session
        self.host = np.full(MAX_SEATS, HOME)
        self.deadline = np.zeros(MAX_SEATS)  # for its next turn
        self.unadmitted: set[int] = set()
        self.homeless = False  # some text has no host
        self.hosts: dict[Helper, Flags] = {}  # the seats that each checks, and has cached
        self.lendable: dict[Helper, Flags] = {}  # the seats that may take the slots that it offers
        self.recovery_s = 0.0  # of prefill on other verifiers, if this one were lost
        self.with_checks = 0  # tokens that the next checks will prefill
        self.prefill = prefill
        self._helpers = helpers
        self._with_check: dict[int, int] = {}
        self._unclaimed_until: dict[int, float] = {}
        self._queued: dict[int, Text] = {}
        self.ready = np.ones(MAX_SEATS, dtype=bool)  # can be checked at home

    @property
    def away(self) -> int:
        return int(np.count_nonzero(self.host != HOME))

    def holds(self, seat: int, session: Session) -> bool:
        return self.seats.get(session.id) == seat and self.texts[seat].tokens is session.tokens

    def add(self, seat: int, session: Session, new: bool, now: float) -> Text:
        text = self.prefill.cache.open(session.id, session.head.request, session.tokens)
        self.remove(seat, now)
        self.texts[seat], self.seats[session.id] = text, seat
        self.place(seat, new, now)
        return text

    def place(self, seat: int, new: bool, now: float) -> None:
        text = self.texts[seat]
        if new:
            self.unadmitted.add(seat)
            self.deadline[seat] = now + text.missing() / self.prefill.pace.tokens(1)  # so that short ones go first
        else:
            self.unadmitted.discard(seat)
            self.deadline[seat] = now + RESUME_WITHIN_S
        if new or self.nearly_home(seat):
            self.bring_home(seat)
        else:
            self.send_away(seat, NOWHERE)
            self.homeless = True

    def await_phone(self, seat: int, now: float) -> None:
        """The text was inherited, but its phone may have left. Until the phone claims it, others' texts come first."""
        if seat in self.texts:
            self._unclaimed_until[seat] = now + CLAIM_WITHIN_S
            self.texts[seat].live_until = min(self.texts[seat].live_until, now + CLAIM_WITHIN_S)

    def claim(self, seat: int) -> None:
        if self._unclaimed_until.pop(seat, None) is not None and self.host[seat] == HOME:
            self.bring_home(seat)

    def hasten(self, seat: int, now: float, waited_s: float) -> None:
        """The session is owed a turn within the usual time, and not that of a resume, so its text goes first."""
        if (text := self.texts.get(seat)) is None:
            return
        text.deadline = self.deadline[seat] = now + TURN_WITHIN_S - waited_s
        for helper in self._helpers.all.values():
            if helper.number == self.host[seat]:
                helper.order(seat, len(text.tokens), Rank.URGENT, text.deadline)

    def remove(self, seat: int, now: float) -> None:
        if (text := self.texts.pop(seat, None)) is not None:
            self._leave_home(seat)
            self.ready[seat], self.host[seat] = True, HOME
            self.unadmitted.discard(seat)
            self._unclaimed_until.pop(seat, None)
            del self.seats[text.entry.key]
            self.prefill.close(text, now)
            for helper in self._helpers.all.values():
                helper.clear(seat)
                self.lacking(helper, seat)

    def cached(self, seat: int) -> bool:
        """Whether its host could check it now."""
        if seat in self._queued:
            self.bring_home(seat)
        return bool(self.ready[seat]) or any(seats[seat] for seats in self.hosts.values())

    def ready_at_home(self) -> Flags | None:
        """None if all are."""
        for seat in list(self._queued):
            self.bring_home(seat)
        return None if self.ready.all() else self.ready.copy()

    def may_grow(self) -> Flags | None:
        """None unless the cache is so full that only the replies that are near their end may run ahead."""
        if (most := self.prefill.budget.may_grow) == NO_LIMIT:
            return None
        growing = np.zeros(MAX_SEATS, dtype=bool)
        growing[[seat for seat, text in self.texts.items() if text.longest - len(text.tokens) <= most]] = True
        return growing

    def check(self, seat: int, job: Job, space: Space) -> bool:
        """Put a turn in a batch at home. False if it does not fit, or if its text has been dropped."""
        lacking = self._with_check.pop(seat, 0)
        self.with_checks -= lacking
        fits = self.prefill.cache.check(self.texts[seat], job, lacking, space)
        if not fits:
            self.bring_home(seat)
            if not self.ready[seat] and seat not in self.unadmitted:
                self._use_warm_copy(seat)
        return fits

    def _use_warm_copy(self, seat: int) -> None:
        """The cache at home has dropped the text. A lender that has most of it is quicker than a new prefill."""
        text, lenders = self.texts[seat], [helper for helper in self.lendable if not helper.stock.leaving]
        helper = max(lenders, key=lambda helper: helper.warm[seat], default=None)
        if helper is not None and len(text.tokens) - helper.warm[seat] < text.own_missing() / 2:
            self.send_away(seat, helper.number)
            self._helpers.changed = True

    def served(self, seats: list[int], now: float) -> None:
        self.deadline[seats] = now + TURN_WITHIN_S

    def nearly_home(self, seat: int) -> bool:
        """Its next check at home could prefill all that it lacks, beside what the others' checks must."""
        missing, pace = self.texts[seat].missing(), self.prefill.pace
        others = self.with_checks - self._with_check.get(seat, 0)
        return not missing or (missing <= pace.top_up and others + missing <= pace.with_checks)

    def bring_home(self, seat: int) -> None:
        text, queue = self.texts[seat], self.prefill.queue
        rank = Rank.NEW if seat in self.unadmitted else Rank.URGENT
        self.with_checks -= self._with_check.pop(seat, 0)
        lacking, pace = text.own_missing(), self.prefill.pace
        # While phones wait for the queue, a check prefills only a little, or it would pass those that are due sooner.
        most = min(pace.with_checks - self.with_checks, pace.top_up if queue.waiting[Rank.URGENT] else NO_LIMIT)
        ready = not text.shared_missing() and lacking <= max(most, 0)
        if ready:
            self._leave_home(seat)
            text.rank = rank
            if lacking:
                self._with_check[seat] = lacking
                self.with_checks += lacking
        elif text.rank != rank or not queue.holds(text):
            queue.add(text, rank, self.deadline[seat])
            self._queued[seat] = text
        self.ready[seat], self.host[seat], text.live_until = ready, HOME, self._unclaimed_until.get(seat, inf)

    def send_away(self, seat: int, host: int) -> None:
        if self.host[seat] == HOME:
            self._leave_home(seat)
            self.texts[seat].rank, self.texts[seat].live_until = Rank.NEEDED, 0.0
        self.ready[seat], self.host[seat] = False, host

    def cached_on(self, helper: Helper) -> Flags | None:
        """None if a verifier can check any session."""
        return self.lendable.get(helper, np.zeros(MAX_SEATS, dtype=bool)) if self.prefill.needed else None

    def lacking(self, helper: Helper, seat: int) -> None:
        for masks in (self.hosts, self.lendable):
            if helper in masks:
                masks[helper][seat] = False

    def withdraw(self, helper: Helper, seat: int) -> None:
        """The helper is to forget the text."""
        helper.unwanted.append(self.texts[seat].entry.key)
        helper.clear(seat)
        self.lacking(helper, seat)

    def checked_on(self, helper: Helper, seats: list[int]) -> None:
        """The helper made these seats' newest tokens, so no other cache has them."""
        for seat in seats:
            if (text := self.texts.get(seat)) is None:
                continue
            helper.warm[seat] = len(text.tokens)
            if self.host[seat] == HOME and self.nearly_home(seat):
                self.bring_home(seat)
            elif self.host[seat] != helper.number:
                self.send_away(seat, helper.number)
                for other in self.hosts.values():
                    other[seat] = False
                self.hosts.setdefault(helper, np.zeros(MAX_SEATS, dtype=bool))[seat] = True

    def _leave_home(self, seat: int) -> None:
        self.with_checks -= self._with_check.pop(seat, 0)
        self._queued.pop(seat, None)
        if (text := self.texts.get(seat)) is not None:
            self.prefill.queue.remove(text)
