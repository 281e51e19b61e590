"""What goes into the next batch: checks that are due, then prefill in chunks, then the checks that earn most.

While a phone waits for a long prefill, as in a recovery, every other session gets only the turns that it is owed.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from draftcell.control.base import Room
from draftcell.control.estimates.crowd import Floats
from draftcell.engine.lending.lender import Guests, Lender
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import Rank
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Job, Verifier

LEAVING_WEIGHT = 4  # how much more of a shared verifier a cell gets just before its handover
SHARED_DUE_S = 1.1  # a wait that takes a slot in another cell's batch
SMALLEST_CELL = 1 / 8  # of a batch, that a cell counts as, so that a few phones need not wait out a crowd's whole round
LATE_TURN_S = 1.3  # a cell with a longer wait goes first on a shared verifier
MOST_OWED = 2.0  # rounds
PREFILL_SLOTS = 1 / 8  # of a batch, that prefill may take from checks
WARMING_BATCHES = 1.5  # the time that a batch may spend on keeping text warm, in full batches


@dataclass
class Batch:
    jobs: list[Job]  # those that only prefill, then the cells', then the guests'
    prefills: int
    cells: list[tuple[CellScheduler, list[Turn]]]
    guests: list[Guests]
    reserved: int  # of the cache


class BatchPlanner:
    """Owns the division of the verifier's time between this server's cells, its guests and prefill."""

    def __init__(self, verifier: Verifier, prefill: Prefill, lender: Lender) -> None:
        self._verifier = verifier
        self._prefill = prefill
        self._lender = lender

    def plan(self, now: float, schedulers: list[CellScheduler], queued: bool) -> Batch | None:
        """A batch is `queued` behind a running one only if it fills without that one's sessions."""
        max_batch, lender = self._verifier.max_batch, self._lender
        ready = {scheduler: count for scheduler in schedulers if (count := scheduler.ready(now))}
        prefill, pace = self._prefill, self._prefill.pace
        rushed = prefill.needed and (prefill.rushed() or self._waits_s(ready, now).max(initial=0) > pace.late_s)
        if rushed:
            ready = {scheduler: int((scheduler.waits_at_home_s(now) > pace.due_s).sum()) for scheduler in ready}
        wanted = sum(ready.values())
        if queued and (rushed or wanted < max_batch):
            return None
        space = Space(now, max_batch, self._verifier.max_batch_tokens)
        guests = lender.take_due(max(max_batch // 2, max_batch - wanted), space)
        prefills = self._prefills(list(ready), wanted, space) if self._prefill.needed else []
        cells = self._turns([scheduler for scheduler, count in ready.items() if count], rushed, space)
        guests += lender.take_offered(space)
        jobs = [job for _, turns in cells for _, job in turns]
        jobs += [loan[1] for group in guests for loan in group.loans if loan is not None]
        if not jobs and not prefills and not queued and self._prefill.needed:
            prefills = prefill.queue.take(Rank.SPARE, pace.tokens(pace.chunk_s), space.slots, space)
        return Batch(prefills + jobs, len(prefills), cells, guests, space.reserved) if jobs or prefills else None

    def _turns(
        self, schedulers: list[CellScheduler], rushed: bool, space: Space
    ) -> list[tuple[CellScheduler, list[Turn]]]:
        """Cells that share the verifier get turns in proportion to their sessions, or by their waits in a rush."""
        cells: list[tuple[CellScheduler, list[Turn]]] = []
        least_due = min((scheduler.turns_due for scheduler in schedulers), default=0.0)
        waits_s = self._waits_s(schedulers, space.now) if rushed else None
        longest_s = self._prefill.pace.due_s
        if waits_s is not None and len(waits_s) > space.slots:
            longest_s = max(longest_s, float(-np.sort(-waits_s)[space.slots]) - 1e-6)
        claims = {each: each.turns_due for each in schedulers}
        for each in schedulers if len(schedulers) > 1 else ():
            if (wait_s := each.waits_at_home_s(space.now).max()) > LATE_TURN_S or rushed:
                claims[each] = -wait_s
        ordered = sorted(schedulers, key=claims.__getitem__)
        if self._prefill.needed and not rushed:
            cells += [(scheduler, self._due_turns(scheduler, space)) for scheduler in ordered[1:]]
        for scheduler in ordered:
            slots = min(space.slots, space.tokens)
            if rushed:
                room = Room(slots, drafted_tokens=0, seats=scheduler.waits_at_home_s(space.now) > longest_s, due=True)
            else:
                drafted = space.tokens - slots - scheduler.placement.with_checks
                drafted = min(drafted, self._prefill.pace.most_drafted(space.tokens))
                room = Room(slots, drafted_tokens=drafted, seats=scheduler.checkable(space.now))
            turns = scheduler.take_at_home(room, space) if slots else []
            weight = LEAVING_WEIGHT if space.now < scheduler.leaving_until else 1
            sessions = max(scheduler.at_home, SMALLEST_CELL * self._verifier.max_batch, 1)
            # Without a limit, the slots that the others had left would cost the cell its turns later.
            scheduler.turns_due = min(scheduler.turns_due + len(turns) / (weight * sessions) - least_due, MOST_OWED)
            cells.append((scheduler, turns))
        return cells

    def _due_turns(self, scheduler: CellScheduler, space: Space) -> list[Turn]:
        """A cell with few sessions here seldom goes first, which its policy does not allow for."""
        due = scheduler.waits_at_home_s(space.now) > SHARED_DUE_S
        slots = min(space.slots // 2, space.tokens, int(np.count_nonzero(due)))
        return scheduler.take_at_home(Room(slots, drafted_tokens=0, seats=due, due=True), space) if slots else []

    def _prefills(self, schedulers: list[CellScheduler], wanted: int, space: Space) -> list[Job]:
        """As much as leaves every session its turn in time."""
        queue, pace = self._prefill.queue, self._prefill.pace
        ranks = [rank for rank in (Rank.URGENT, Rank.NEW, Rank.NEEDED) if queue.waiting[rank]]
        if not ranks:
            return []
        texts = sum(len(queue.waiting[rank]) for rank in ranks)
        slots = min(max(int(PREFILL_SLOTS * space.slots), space.slots - wanted, 1), texts + 1)
        spare_s = pace.spare_s(self._waits_s(schedulers, space.now), max(space.slots - slots, 0))
        tokens = min(pace.tokens(spare_s), space.tokens - slots - min(wanted, space.tokens // 2))
        tokens -= min(sum(scheduler.placement.with_checks for scheduler in schedulers), tokens // 2)
        jobs: list[Job] = []
        for rank in ranks:
            if rank == Rank.NEEDED and wanted:
                tokens = min(tokens, pace.tokens(WARMING_BATCHES * pace.batch_s))
            more = queue.take(rank, tokens, slots - len(jobs), space)
            tokens -= sum(job.prefill for job in more)
            jobs += more
        return jobs

    def _waits_s(self, schedulers: Iterable[CellScheduler], now: float) -> Floats:
        waits_s = np.concatenate([np.zeros(0), *(scheduler.waits_at_home_s(now) for scheduler in schedulers)])
        return waits_s[waits_s >= 0]
