"""Lending the spare slots of this server's batches to neighbouring cells.

The lender sets the pace: it offers room once a batch, timed so that the sequences arrive just before the batch is
planned. It commits nothing and keeps nothing but the verifier's cache, so losing it costs the borrower one retry.
"""

from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from draftcell.control.estimates.cost import VerifierCost
from draftcell.models.base import Job, Verdict
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.peer import Borrow, Lent, Offer, PeerMessage
from draftcell.sessions.table import TOKEN_TYPE

NEED_KEPT_S = 0.6
OWN_SLOWDOWN = 0.06  # the most that guests may lengthen a batch that holds this server's own riders
MARGIN_S = 0.003
MOST_WAITING_BATCHES = 3


@dataclass
class Demand:
    until: float = 0.0
    round_trip_s: float = 0.0


@dataclass
class Guests:
    server: str
    cell: int
    serial: int
    jobs: list[Job]
    until: float


class Lender:
    """Owns the neighbours' sequences that wait for this server's verifier."""

    def __init__(self, cost: VerifierCost, clock: Clock, send: Callable[[str, PeerMessage], object]) -> None:
        self.sequences = 0  # verified for others
        self._cost = cost
        self._clock = clock
        self._send = send
        self._borrowers: dict[tuple[str, int], Demand] = {}
        self._waiting: deque[Guests] = deque()
        self._offers = 0

    def needed(self, server: str, cell: int) -> None:
        self._borrowers.setdefault((server, cell), Demand()).until = self._clock.time() + NEED_KEPT_S

    def offer(self, planned_at: float, own: int) -> None:
        """Offer the room that `own` sessions leave in the batch that is planned next, or in a later one."""
        if not self._borrowers:
            return
        now, cost = self._clock.time(), self._cost
        self._borrowers = {key: borrower for key, borrower in self._borrowers.items() if borrower.until > now}
        slots, drafted = self._room(own)
        slots -= sum(len(group.jobs) for group in self._waiting)
        if slots <= 0 or not self._borrowers:
            return
        self._offers += 1
        (server, cell), borrower = list(self._borrowers.items())[self._offers % len(self._borrowers)]
        batch_s = cost.predict(own + slots, min(drafted, 2 * slots))
        when = planned_at - borrower.round_trip_s - MARGIN_S
        if when < now:
            when = now + (when - now) % batch_s if planned_at > now else now
        within_s = borrower.round_trip_s + 2 * batch_s
        self._clock.call_at(when, partial(self._send_offer, server, cell, slots, drafted, within_s))

    def borrowed(self, server: str, borrow: Borrow) -> None:
        now = self._clock.time()
        if (borrower := self._borrowers.get((server, borrow.cell))) is not None:
            sample_s = min(now - borrow.offered_at, NEED_KEPT_S)
            borrower.round_trip_s += (sample_s - borrower.round_trip_s) * (
                0.2 if sample_s > borrower.round_trip_s else 0.03
            )
        jobs = []
        for loan in borrow.loans:
            tokens = array(TOKEN_TYPE, loan.tokens)
            jobs.append(Job(loan.session, loan.request, tokens, len(tokens), loan.draft))
        until = now + MOST_WAITING_BATCHES * self._cost.predict(self._cost.max_batch, 0)
        self._waiting.append(Guests(server, borrow.cell, borrow.serial, jobs, until))
        while len(self._waiting) > 2 * MOST_WAITING_BATCHES:
            self.answer([self._waiting.popleft()], [])

    def take(self, now: float, own: list[Job]) -> list[Guests]:
        """Guests for the slots that this server's own sessions have left. Those that do not fit go back."""
        if not self._waiting:
            return []
        room = self._room(len(own))[0]
        sessions = {job.session for job in own}
        taken: list[Guests] = []
        while self._waiting and (room > 0 or now > self._waiting[0].until):
            if taken and len(self._waiting[0].jobs) > room:
                break
            group = self._waiting.popleft()
            group.jobs = group.jobs[: room if now <= group.until else 0]
            if not group.jobs or any(job.session in sessions for job in group.jobs):
                self.answer([group], [])
                continue
            sessions.update(job.session for job in group.jobs)
            room -= len(group.jobs)
            taken.append(group)
        return taken

    def answer(self, guests: list[Guests], verdicts: list[Verdict]) -> None:
        self.sequences += len(verdicts)
        for group in guests:
            theirs, verdicts = verdicts[: len(group.jobs)], verdicts[len(group.jobs) :]
            self._send(group.server, Lent(group.cell, group.serial, [(v.tokens, v.finish) for v in theirs]))

    def _room(self, own: int) -> tuple[int, int]:
        """The slots and drafted tokens that guests may have beside `own` sequences."""
        cost = self._cost
        slots = max(0, cost.max_batch - own)
        if not own:
            return slots, slots * MAX_DRAFT_TOKENS
        spare_s = OWN_SLOWDOWN * cost.predict(own, 0)
        slots = min(slots, int(spare_s / max(cost.per_sequence_s + cost.per_token_s, 1e-9)))
        drafted = (spare_s - slots * cost.per_sequence_s) / max(cost.per_token_s, 1e-9)
        return slots, min(int(drafted), slots * MAX_DRAFT_TOKENS)

    def _send_offer(self, server: str, cell: int, slots: int, drafted: int, within_s: float) -> None:
        self._send(server, Offer(cell, slots, drafted, within_s, self._clock.time()))
