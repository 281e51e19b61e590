"""Turns that last for several batches, and so cost the process little. See journal/runs.md.

A filler's turn yields one token, whose ack is gathered anyway. So it may *run on* in a later batch, with no commit,
write, order or bid in between. Until it ends its tokens are only in its job, and are lost with that like any verdict.
"""

from draftcell.control.base import Controller, Room
from draftcell.control.estimates.crowd import one_by_one
from draftcell.engine.prefill.cache import Cache, Space
from draftcell.engine.seating.seat import Turn
from draftcell.models.base import Verdict

Step = tuple[Turn, Verdict]


class Runs:
    """Owns a cell's turns that are between two batches at home, each with its latest verdict."""

    def __init__(self, cache: Cache, controller: Controller) -> None:
        self.waiting: list[Step] = []
        self._cache = cache
        self._controller = controller

    def keep(self, now: float, steps: list[Step]) -> list[Step]:
        """Keep those that may run on, and return the rest."""
        ended, may_run_on = [], self._controller.may_run_on
        for step in steps:
            (seat, job), verdict = step
            bare = now < seat.gather_until and verdict.tokens and not (verdict.finish or verdict.spent_s)
            if bare and (job.ran or (not job.draft and may_run_on(seat.number))):
                self.waiting.append(step)
            else:
                ended.append(step)
        return ended

    def overdue(self, now: float) -> list[Step]:
        """Give up those that may run no longer."""
        steps, self.waiting = self.waiting, []
        return self.keep(now, steps) if steps else steps

    def resume(self, room: Room, space: Space) -> tuple[list[Turn], list[Step]]:
        """Give them the slots that due turns leave. Returns the turns that have one, and the rest."""
        if not self.waiting:
            return [], []
        steps, self.waiting, turns, ended = self.waiting, [], list[Turn](), []
        most = 0 if room.due else room.slots - (0 if room.first is None else len(room.first))
        checkable, run_on = None if room.seats is None else one_by_one(room.seats), self._cache.run_on
        for step in reversed(steps):
            (seat, job), verdict = step
            wanted = len(turns) < most and seat.job is job and (checkable is None or checkable[seat.number])
            if wanted and run_on(job, verdict.tokens, space):
                turns.append(step[0])
            else:
                ended.append(step)
        room.slots, room.running_on = room.slots - len(turns), len(turns)
        return turns, ended
