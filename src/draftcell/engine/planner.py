"""What goes into the next batch: the turns that are due, then prefill as far as the deadlines allow, and then
whatever the cells' policies and guests make of the rest. While phones wait for a long prefill, there is no rest.
"""

from dataclasses import dataclass
from math import ceil

import numpy as np

from draftcell.control.base import Room
from draftcell.control.estimates.cost import RESERVE_S, TURNS_PART, VerifierCost
from draftcell.control.estimates.crowd import Ints
from draftcell.engine.deadlines import Line
from draftcell.engine.lending.lender import Lender
from draftcell.engine.lending.loans import Guests
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import PRESSING, Prefill
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.engine.seating.capacity import MARGIN_S
from draftcell.models.base import NO_LIMIT, Job, Verifier
from draftcell.pool.forecast import MOVE_S, may_host
from draftcell.protocol.lending import Rank
from draftcell.replication.timing import LATE_S, TICK_S

SMALLEST_CELL = 1 / 8  # of a batch, that a cell counts as, so that a few phones need not wait out a crowd's whole round
MOST_OWED = 2.0  # rounds
PREFILL_SLOTS = 1 / 8  # of a batch, that prefill may take from checks
DRAFTED_SMOOTHING = 0.2
LOOK_EVERY_S = TICK_S  # at the deadlines, which takes as long however short the batches are
STRAINED_LOOK_S = 0.05  # with a cache too, if the process fills its core
NOBODY = np.zeros(0, np.int64)


@dataclass
class Batch:
    jobs: list[Job]  # those that only prefill, then the cells', then the guests'
    prefills: int
    cells: list[tuple[CellScheduler, list[Turn]]]
    guests: list[Guests]
    reserved: int  # of the cache


def _jobs_of(guests: list[Guests]) -> list[Job]:
    return [guest.job for group in guests for guest in group.in_batch]


class BatchPlanner:
    """Owns the division of the verifier's time between this server's cells, its guests and prefill."""

    def __init__(self, verifier: Verifier, cost: VerifierCost, prefill: Prefill, lender: Lender) -> None:
        self._verifier = verifier
        self._cost = cost
        self._prefill = prefill
        self._lender = lender
        self._drafted = 0.0  # tokens in a usual batch
        self._look_at, self._most_drafted = 0.0, 0
        self._prefilled_at, self._prefilled_last = 0.0, False  # with one slot

    @property
    def behind(self) -> bool:
        """The last batch left prefill that somebody needs, which goes before finishing replies early."""
        return any(self._prefill.queue.waiting[rank] for rank in PRESSING)

    def may_have_work(self, schedulers: list[CellScheduler]) -> bool:
        if self._lender.has_guests or any(self._prefill.queue.waiting.values()):
            return True
        return any(scheduler.running and scheduler.at_home for scheduler in schedulers)

    def plan(self, now: float, starts_at: float, schedulers: list[CellScheduler], queued: bool) -> Batch | None:
        """A batch is `queued` behind a running one only if it fills without that one's sessions."""
        cost, prefill, lender, pace = self._cost, self._prefill, self._lender, self._prefill.pace
        cells = [scheduler for scheduler in schedulers if scheduler.serving(now)]
        if not (cells or lender.has_guests or any(prefill.queue.waiting.values())):
            return None
        wanted, recovering = sum(cell.wanted(now) for cell in cells), prefill.recovering()
        if queued and (recovering or wanted + lender.due < cost.max_batch):
            return None
        space = Space(now, cost.max_batch, self._verifier.max_batch_tokens)
        if lender.due or starts_at >= self._look_at or any(prefill.queue.waiting[rank] for rank in PRESSING):
            jobs, guests, due = self._pressing(cells, wanted, recovering, starts_at, queued, space)
        else:
            jobs, guests, due = [], [], [NOBODY] * len(cells)
        prefills, taken = len(jobs), self._turns(cells, due, self._most_drafted, space)
        jobs += [job for _, turns in taken for _, job in turns]
        if len(jobs) > prefills and not recovering:
            self._drafted += DRAFTED_SMOOTHING * (sum([len(job.draft) for job in jobs]) - self._drafted)
        guests += lender.take_offered(space)
        if lender.runs and recovering:
            lender.end_runs()
        elif lender.runs:
            guests += lender.take_runs(space)
        jobs += _jobs_of(guests)
        if not jobs and not queued and prefill.needed and not cost.cpu.rest_s:
            jobs = prefill.queue.take(Rank.SPARE, pace.chunk(pace.unhurried_s(now)), space.slots, space)
            prefills = len(jobs)
        return Batch(jobs, prefills, taken, guests, space.reserved) if jobs else None

    def _pressing(
        self, cells: list[CellScheduler], wanted: int, recovering: bool, starts_at: float, queued: bool, space: Space
    ) -> tuple[list[Job], list[Guests], list[Ints]]:
        """The prefills, and the guests and each cell's seats that are due. It also limits the drafts."""
        cost, prefill, lender, pace, now = self._cost, self._prefill, self._lender, self._prefill.pace, space.now
        texts, backlog_s = prefill.backlog() if prefill.needed else (0, 0.0)
        left_s = [cell.deadlines.left_s(now, cell.placement.ready_at_home(), backlog_s) for cell in cells]
        line = Line([*left_s, lender.left_s(now)] if lender.due else left_s, starts_at - now, cost.max_batch * queued)
        checks_s = cost.batch_s(0 if recovering else self._drafted)
        top_ups = sum(cell.placement.with_checks for cell in cells)
        urgent = bool(prefill.queue.waiting[Rank.URGENT])
        if pace.squeezed and (urgent or line.spare_s(cost.max_batch, checks_s, paced=False) < LATE_S):
            pace.behind_until = now + LATE_S

        slots, spare_s = self._for_prefill(line, texts, wanted + lender.due, checks_s)
        if slots and cost.max_batch == 1:
            if jobs := self._prefill_alone(line, checks_s, starts_at, space):
                return jobs, [], [NOBODY] * len(cells)
            slots = 0
        backlog_s += top_ups * cost.prefill_token_s
        due = line.due(max(space.slots - slots, 1), checks_s, pace.chunk_s, backlog_s, urgent)[: len(cells)]
        owed = sum(map(len, due))
        bare = recovering or any(cell.deadlines.outgrown for cell in cells)
        guests = self._guests(cells, space.slots - slots, owed, bare, space)
        top_ups += sum(job.prefill for job in _jobs_of(guests))

        kept = top_ups + slots + (owed if recovering else wanted)  # of the batch's tokens
        # Only the turns that are due keep their slots, or a chunk would end where one text does.
        if slots and (prefill.queue.waiting[Rank.URGENT] or prefill.overdrawn()):
            slots = 2 * texts
        spare_s, slots = spare_s - top_ups * cost.prefill_token_s, min(slots, space.slots - owed)
        jobs = self._prefills(spare_s, slots, kept, space) if prefill.needed else []
        prefill_s = top_ups * cost.prefill_token_s + pace.queued_s(sum(job.prefill for job in jobs))
        self._most_drafted = 0 if bare else self._for_drafts(line, prefill_s)
        every_s = max(LOOK_EVERY_S * (not prefill.needed), STRAINED_LOOK_S * cost.cpu.strain)
        self._look_at = starts_at + every_s * (owed < cost.max_batch) if every_s else 0.0
        return jobs, guests, due

    def _guests(self, cells: list[CellScheduler], slots: int, owed: int, bare: bool, space: Space) -> list[Guests]:
        """They share the slots with this server's riders who outbid the same price, and the first come first."""
        lender, waiting, own = self._lender, self._lender.due, 0
        if lender.hosted and not bare:
            winners = (cell.controller.outbidding(space.now, lender.price) & cell.placement.ready for cell in cells)
            own = sum(int(np.count_nonzero(seats)) for seats in winners)
        share = max(ceil(slots * waiting / max(waiting + own, 1)), lender.overdue(space.now))
        kept = min(owed, space.tokens // 2)
        space.tokens -= kept
        guests = lender.take_due(min(slots - owed, share), space)
        space.tokens += kept
        lender.reprice(waiting + own, slots, waiting - lender.due, bare or self._cost.cpu.rest_s > 0)
        return guests

    @property
    def _least_s(self) -> float:
        """For prefill, and again for drafts, however many are due."""
        return (1 - TURNS_PART) * self._cost.batch_s()

    def _for_prefill(self, line: Line, texts: int, wanted: int, checks_s: float) -> tuple[int, float]:
        """The slots and the time that the pace leaves. A phone that waits for its prefill is as late as any turn."""
        prefill, size = self._prefill, self._cost.max_batch
        if not prefill.needed:
            return 0, 0.0
        slots = min(max(int(PREFILL_SLOTS * size), size - wanted, 1), 2 * texts)
        late_s = MARGIN_S if prefill.queue.waiting[Rank.URGENT] else 0.0
        if not late_s and line.spare_s(max(size - 1, 1), checks_s, paced=False) < -RESERVE_S / 2 and size > 1:
            return 0, self._least_s  # the turns are using up the reserve, and no admitted phone waits for this
        spare_s = line.spare_s(max(size - slots, 1), checks_s, paced=True, late_s=late_s)
        if late_s and (tokens := prefill.queue.tokens(Rank.URGENT, most := prefill.pace.tokens(MOVE_S))) <= most:
            # A move leaves so little, and its budget counts on it being done at once. That may spend half the reserve.
            # Each text needs a slot too, which it takes from turns that are due only by the pace.
            prefill_s = tokens * self._cost.prefill_token_s
            more = min(len(prefill.queue.waiting[Rank.URGENT]), size // 2)
            while more > slots and line.spare_s(size - more, checks_s, paced=False) < prefill_s:
                more = 3 * more // 4
            slots = max(slots, more)
            left_s = line.spare_s(max(size - slots, 1), checks_s, paced=False) + RESERVE_S / 2
            spare_s = max(spare_s, min(left_s, prefill_s + self._least_s))
        spare_s = min(spare_s, prefill.pace.chunk_s)
        return (slots, spare_s) if spare_s >= self._least_s else (min(slots, 1), self._least_s)

    def _prefill_alone(self, line: Line, checks_s: float, starts_at: float, space: Space) -> list[Job]:
        """With one slot, prefill takes whole batches: those that every turn can sit out, and its least part of the
        time. While a phone waits for it, that is one batch in three. A reply that resumes sits none out."""
        prefill = self._prefill
        spare_s = 0.0 if line.behind(0) else min(line.spare_s(1, checks_s, paced=True) - checks_s, prefill.pace.chunk_s)
        urgent = bool(prefill.queue.waiting[Rank.URGENT])
        too_soon = starts_at < self._prefilled_at + checks_s / (0.5 if urgent else 1 - TURNS_PART)
        # A worker's batches may come so far apart that the time alone would allow prefill in every one.
        if spare_s < self._least_s and (too_soon or self._prefilled_last):
            self._prefilled_last = False
            return []
        jobs = self._prefills(max(spare_s, checks_s), 1, 0, space)
        self._prefilled_last = bool(jobs)
        if jobs:
            self._prefilled_at = starts_at + checks_s
        return jobs

    def _for_drafts(self, line: Line, prefill_s: float) -> int:
        """The tokens that can be checked without pushing a turn past the longest wait."""
        cost = self._cost
        if not cost.per_token_s:
            return NO_LIMIT
        spare_s = 0.0 if line.behind(cost.max_batch) else line.spare_s(cost.max_batch, cost.batch_s(), paced=False)
        return ceil(min(max(spare_s - prefill_s, self._least_s) / cost.per_token_s, NO_LIMIT))

    def _prefills(self, spare_s: float, slots: int, kept: int, space: Space) -> list[Job]:
        """So many of the batch's tokens are `kept` for its turns, up to three quarters."""
        queue, pace = self._prefill.queue, self._prefill.pace
        spare_s = max(spare_s, self._least_s if queue.waiting[Rank.URGENT] else 0.0)
        if space.now < pace.brief_until and not queue.waiting[Rank.URGENT]:
            spare_s = min(spare_s, pace.unhurried_s(space.now))
        tokens = min(pace.queued_chunk(spare_s), max(space.tokens - kept, space.tokens // 4, 1))
        jobs: list[Job] = []
        speed = pace.speed
        sharing = may_host(speed, speed)  # with longer batches, a failover has no slack to give prompts
        for rank in PRESSING if slots > 0 else ():
            if queue.waiting[rank]:
                jobs += queue.take(rank, tokens - sum(job.prefill for job in jobs), slots - len(jobs), space, sharing)
        pace.allowed_s, pace.spare_s = spare_s, spare_s - pace.queued_s(sum(job.prefill for job in jobs))
        return jobs

    def _turns(
        self, cells: list[CellScheduler], due: list[Ints], drafted: int, space: Space
    ) -> list[tuple[CellScheduler, list[Turn]]]:
        """Cells take it in turn to spend the slots that are left, in proportion to their sessions.

        With no time for drafts, only those that are due have turns.
        """
        taken: list[tuple[CellScheduler, list[Turn]]] = []
        least_due, kept = min((cell.turns_due for cell in cells), default=0.0), sum(map(len, due))
        each = drafted / max(space.slots, 1)
        for cell, first in sorted(zip(cells, due, strict=True), key=lambda pair: pair[0].turns_due):
            kept -= len(first)
            free = min(space.slots, space.tokens)
            spends = drafted and cell.wanted(space.now) and (free - kept > len(first) or not taken)
            slots = min(max(free - kept if spends else 0, len(first)), free)
            most = min(ceil(each * slots), space.tokens - slots - kept - cell.placement.with_checks)
            room = Room(slots, drafted_tokens=most, seats=cell.checkable(), due=not spends, first=first[:slots])
            turns = cell.take_at_home(room, space) if slots else []
            sessions = max(cell.at_home, SMALLEST_CELL * self._cost.max_batch, 1)
            # Without a limit, the slots that the others had left would cost the cell its turns later.
            cell.turns_due = min(cell.turns_due + len(turns) / sessions - least_due, MOST_OWED)
            taken.append((cell, turns))
        return taken
