"""When to plan the next batch: as late as can be, so that it has the newest drafts, and still before the last ends."""

from collections.abc import Callable
from functools import partial

from draftcell.ports import Clock, Timer

LEAST_LEAD_S = 0.001  # also the longest read that the lead covers; one that usually takes longer is begun ahead of it
MOST_LEAD_S = 0.015
LEAD_MARGIN = 0.3  # of the least lead
READ_MARGIN = 2  # times the usual read, or every other one would make the plan late
LEAD_FADE, READ_SMOOTHING = 0.98, 0.1
TOLERABLE_LATENESS = 0.03  # of the least lead, in the mean


class Lookahead:
    """Owns the loop's one timer, and how long it takes to read the phones' messages and to plan."""

    def __init__(self, clock: Clock, wanted: Callable[[], bool], read: Callable[[], None], plan: Callable[[], None]):
        self.at = 0.0  # when the timer fires, or 0 if none is set
        self._clock = clock
        self._wanted = wanted
        self._read = read
        self._plan = plan
        self._lead_s = LEAST_LEAD_S
        self._read_s = self._late_s = self._ends_at = 0.0
        self._timer: Timer | None = None

    @property
    def behind(self) -> bool:
        """The verifier has lately had to wait for this process."""
        return self._late_s > TOLERABLE_LATENESS * LEAST_LEAD_S

    def before(self, ends_at: float) -> None:
        """Read and plan in time for a batch that starts then."""
        plan_at, self._ends_at = ends_at - self._lead_s, ends_at
        if self._read_s > LEAST_LEAD_S:
            self._call_at(plan_at - READ_MARGIN * self._read_s, partial(self._read_ahead, plan_at))
        else:
            self._call_at(plan_at, partial(self._step, self._timed_read))

    def put_off(self, wanted_at: float) -> bool:
        """False if it is time to plan a batch that is wanted then."""
        early = self._clock.time() < wanted_at - self._lead_s - LEAD_MARGIN * LEAST_LEAD_S
        if early and not (self.at and self._ends_at == wanted_at):
            self.before(wanted_at)
        return early

    def _read_ahead(self, plan_at: float, due_at: float) -> None:
        self._timed_read()
        self._call_at(plan_at, partial(self._step, self._read))

    def _step(self, read: Callable[[], None], due_at: float) -> None:
        ends_at = self._ends_at
        read()
        self._plan()
        took_s = (now := self._clock.time()) - due_at + LEAD_MARGIN * LEAST_LEAD_S
        self._late_s += (1 - LEAD_FADE) * (min(max(now - ends_at, 0.0), LEAST_LEAD_S) - self._late_s)
        self._lead_s = min(max(LEAST_LEAD_S, self._lead_s * LEAD_FADE, took_s), MOST_LEAD_S)

    def _timed_read(self) -> None:
        began = self._clock.time()
        self._read()
        self._read_s += READ_SMOOTHING * (min(self._clock.time() - began, MOST_LEAD_S) - self._read_s)

    def _call_at(self, when: float, callback: Callable[[float], None]) -> None:
        """Replace the timer. The callback is given the time at which it was due, or now if that has passed."""
        if self._timer is not None:
            self._timer.cancel()
        if when <= (now := self._clock.time()):
            self._fire(now, callback)
        else:
            self._timer, self.at = self._clock.call_at(when, partial(self._fire, when, callback)), when

    def _fire(self, due_at: float, callback: Callable[[float], None]) -> None:
        self._timer, self.at = None, 0.0
        if self._wanted():
            callback(due_at)
