"""What goes into the next batch."""

from dataclasses import dataclass

from draftcell.control.base import Room
from draftcell.engine.lending.lender import Guests, Lender
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Job

LEAVING_WEIGHT = 4  # how much more of a shared verifier a cell gets just before its handover


@dataclass
class Batch:
    cells: list[tuple[CellScheduler, list[Turn]]]
    guests: list[Guests]
    jobs: list[Job]  # those of the cells, then those of the guests


class BatchPlanner:
    """Owns the division of each batch between the cells that this server leads and its neighbours."""

    def __init__(self, max_batch: int, lender: Lender) -> None:
        self._max_batch = max_batch
        self._lender = lender

    def plan(self, now: float, schedulers: list[CellScheduler], queued: bool) -> Batch | None:
        """A batch is `queued` behind a running one only if it fills without that one's sessions."""
        room = self._max_batch
        ready = [(scheduler, count) for scheduler in schedulers if (count := scheduler.ready(now))]
        if queued and sum(count for _, count in ready) < room:
            return None
        cells: list[tuple[CellScheduler, list[Turn]]] = []
        # Cells that share the verifier get turns in proportion to their sessions.
        least_due = min((scheduler.turns_due for scheduler, _ in ready), default=0.0)
        for scheduler, _ in sorted(ready, key=lambda pair: pair[0].turns_due):
            turns = scheduler.take(now, Room(room)) if room else []
            weight = LEAVING_WEIGHT if now < scheduler.leaving_until else 1
            scheduler.turns_due += len(turns) / (weight * scheduler.running) - least_due
            room -= len(turns)
            cells.append((scheduler, turns))
        jobs = [job for _, turns in cells for _, job in turns]
        guests = self._lender.take(now, jobs)
        jobs += [job for group in guests for job in group.jobs]
        return Batch(cells, guests, jobs) if jobs else None
