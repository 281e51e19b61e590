"""Borrowing slots in the neighbours' batches for a packed cell. This primary stays the only one that commits."""

from array import array
from dataclasses import dataclass
from typing import cast

from draftcell.control.base import Room
from draftcell.engine.loop import BatchLoop
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Verdict
from draftcell.protocol.peer import Borrow, Lent, Loan, Need, Offer
from draftcell.replication.context import Context

ASK_EVERY_S = 0.2
SLACK_S = 0.15
LONGEST_LOAN_S = 0.6
SHUN_S = 2.0  # after a lender has been late


@dataclass
class Out:
    lender: str
    turns: list[Turn]
    until: float


class Borrower:
    """Owns one cell's turns that are out on loan."""

    def __init__(self, context: Context, scheduler: CellScheduler, loop: BatchLoop) -> None:
        self._loop = loop
        self._context = context
        self._scheduler = scheduler
        self._numbers: dict[str, int] = {}
        self._shunned_until: dict[str, float] = {}
        self._out: dict[int, Out] = {}
        self._serial = scheduler.primary.epoch << 32
        self._ask_at = 0.0
        self._neighbours: list[str] = []

    def tick(self, now: float, neighbours: list[str]) -> None:
        """`neighbours` are the servers to ask: none while the cell's own verifier is enough."""
        self._neighbours = neighbours
        for serial, out in list(self._out.items()):
            if now > out.until:
                self._shunned_until[out.lender] = now + SHUN_S
                self._settle(serial, [])
        if now >= self._ask_at:
            self._ask_at = now + ASK_EVERY_S
            for name in neighbours:
                self._context.send(name, Need(self._context.cell))

    def offered(self, lender: str, offer: Offer, now: float) -> None:
        shunned = now < self._shunned_until.get(lender, 0.0) or offer.within_s > LONGEST_LOAN_S
        if shunned or lender not in self._neighbours or not self._scheduler.ready(now):
            return
        number = self._numbers.setdefault(lender, len(self._numbers) + 1)
        turns = self._scheduler.take(now, Room(offer.slots, number, offer.drafted_tokens))
        if turns:
            self._serial += 1
            self._out[self._serial] = Out(lender, turns, now + min(2 * offer.within_s + SLACK_S, LONGEST_LOAN_S))
            loans = [Loan(j.session, j.request, cast("array[int]", j.tokens).tobytes(), j.draft) for _, j in turns]
            self._context.send(lender, Borrow(self._context.cell, self._serial, offer.sent_at, loans))

    def lent(self, lent: Lent, now: float) -> None:
        if lent.serial in self._out:
            self._settle(lent.serial, [Verdict(tokens, finish) for tokens, finish in lent.verdicts])

    def _settle(self, serial: int, verdicts: list[Verdict]) -> None:
        self._loop.lent(self._scheduler, self._out.pop(serial).turns, verdicts)
