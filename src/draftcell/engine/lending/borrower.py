"""Having a cell's turns checked on other servers. This primary stays the only one that commits.

A packed cell takes the slots that quiet neighbours offer. A session whose text is cached only on a helper is sent
there when its turn is due, whether or not that helper has room to spare.
"""

from array import array
from dataclasses import dataclass
from typing import cast

import numpy as np

from draftcell.control.base import Room
from draftcell.control.estimates.crowd import Flags
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.loop import BatchLoop
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import NO_LIMIT, Job, Verdict
from draftcell.protocol.peer import Borrow, Lent, Need, Offer
from draftcell.protocol.phone import Finish
from draftcell.replication.context import Context
from draftcell.sessions.running_hash import hash_at

ASK_EVERY_S = 0.2
SLACK_S = 0.15
LONGEST_LOAN_S = 0.6
SHUN_S = 2.0  # after a lender has been late
DUE_AFTER_S = 0.55  # leaves the time to notice a helper's loss, and to prefill its sessions elsewhere
SEND_DUE_EVERY_S = 0.035
LONGEST_DUE_LOAN_S = 1.2
LACKING = Verdict([], Finish.NOT_YET)


def believed(jobs: list[Job], lent: Lent) -> list[Verdict]:
    """A verdict counts only for the text that it was computed from. Any other is as if the lender lacked the text."""
    return [
        Verdict(*verdict) if theirs == hash_at(cast("array[int]", job.tokens), job.position) else LACKING
        for job, verdict, theirs in zip(jobs, lent.verdicts, lent.hashes, strict=False)
    ]


@dataclass
class Out:
    lender: Helper
    turns: list[Turn]
    until: float
    due: bool


class Borrower:
    """Owns one cell's turns that are out on loan."""

    def __init__(self, context: Context, scheduler: CellScheduler, helpers: Helpers, loop: BatchLoop) -> None:
        self._context = context
        self._scheduler = scheduler
        self._helpers = helpers
        self._loop = loop
        self._shunned_until: dict[str, float] = {}
        self._out: dict[int, Out] = {}
        self._serial = scheduler.primary.epoch << 32
        self._ask_at = self._send_due_at = 0.0
        self._asked: list[str] = []

    def tick(self, now: float, neighbours: list[str], max_batch: int) -> None:
        """`neighbours` are the servers to ask: none while the cell's own verifier is enough."""
        hosts = self._scheduler.placement.hosts
        self._asked = neighbours + [helper.name for helper in hosts if helper.name not in neighbours]
        for serial, out in list(self._out.items()):
            if now > out.until or (out.due and not out.lender.up):
                self._shunned_until[out.lender.name] = now + SHUN_S
                self._settle(serial, [])
        if now >= self._ask_at:
            self._ask_at = now + ASK_EVERY_S
            for name in self._asked:
                self._context.send(name, Need(self._context.cell))
        if hosts and now >= self._send_due_at and self._scheduler.ready(now):
            self._send_due_at = now + SEND_DUE_EVERY_S
            due = self._scheduler.controller.waits_s(now) > DUE_AFTER_S
            for helper, hosted in hosts.items():
                self._send_due(helper, due & hosted, max(max_batch // 2, 1), now)

    def offered(self, lender: str, offer: Offer, now: float) -> None:
        shunned = now < self._shunned_until.get(lender, 0.0) or offer.within_s > LONGEST_LOAN_S
        if shunned or not offer.hashes or lender not in self._asked or not self._scheduler.ready(now):
            return
        helper = self._helpers.named(lender)
        helper.offered_at = now
        room = Room(offer.slots, helper.number, offer.drafted_tokens, self._scheduler.placement.cached_on(helper))
        self._lend(helper, room, now, min(2 * offer.within_s + SLACK_S, LONGEST_LOAN_S), offer.sent_at)

    def lent(self, lent: Lent) -> None:
        if (out := self._out.get(lent.serial)) is not None:
            self._settle(lent.serial, believed([job for _, job in out.turns], lent))

    def _send_due(self, helper: Helper, due: Flags, most: int, now: float) -> None:
        drafted = 0 if helper.stock.urgent_tokens or helper.stock.leaving else NO_LIMIT
        for _ in range(0, int(np.count_nonzero(due)), most):
            self._lend(helper, Room(most, helper.number, drafted, due, due=True), now, LONGEST_DUE_LOAN_S, None)

    def _lend(self, helper: Helper, room: Room, now: float, within_s: float, offered_at: float | None) -> None:
        if turns := self._scheduler.take(now, room):
            self._serial += 1
            self._out[self._serial] = Out(helper, turns, now + within_s, room.due)
            hosted = (self._scheduler.placement.host == helper.number).item
            loans = [helper.loan(seat.number, job, hosted(seat.number)) for seat, job in turns]
            self._context.send(helper.name, Borrow(self._context.cell, self._serial, offered_at, loans))

    def _settle(self, serial: int, verdicts: list[Verdict]) -> None:
        """An empty verdict means that the lender lacks the text. One that is left out means that it had no room."""
        out = self._out.pop(serial)
        helper, checked = out.lender, []
        for (seat, job), verdict in zip(out.turns, verdicts, strict=False):
            if seat.job is job and verdict.tokens:
                helper.known[seat.number] = job.session, job.position + len(verdict.tokens)
                checked.append(seat.number)
            elif seat.job is job:
                helper.clear(seat.number)
                self._scheduler.placement.lacking(helper, seat.number)
        self._loop.lent(self._scheduler, out.turns, verdicts)
        self._scheduler.placement.checked_on(helper, checked)
