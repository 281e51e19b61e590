"""When a server wakes by itself. A wake-up costs more than most of what is done in it. See journal/calm-servers.md.

A *tick* looks at every timer. While anything is amiss there are five for each heartbeat. A calm server has one, and if
it has few riders, every second one only sends the heartbeats and checks that all is still calm.

A *dispatch* moves the requests and turns that are waiting, and comes only when there are some.
"""

from math import floor, inf
from typing import Protocol

from draftcell.pool.forecast import LEG_S
from draftcell.ports import Clock, Timer
from draftcell.replication.timing import HEARTBEAT_S, TICK_S

TICKS_PART = 0.1  # of a process's time, that quick ticks may take
EARLY_S = TICK_S / 2  # a tick is never set for sooner than this


class Server(Protocol):
    """What a pulse drives."""

    def measure(self, now: float, due_at: float) -> bool:
        """Note how late this wake-up is. True if the process has lately been stalled."""

    def tick(self, now: float, elapsed_s: float) -> None:
        """Look at every timer."""

    def keep_alive(self, now: float, next_at: float) -> None:
        """Send the heartbeats that cannot wait until then."""

    def calm(self, now: float) -> bool:
        """Nothing is amiss, or about to be."""

    def quiet(self) -> bool:
        """It has so few riders that ticks would be much of its work."""

    def dispatch(self, now: float) -> None:
        """Move on what is waiting."""

    def next_dispatch_at(self, now: float) -> float:
        """When something may be."""


class Pulse:
    """Owns a server's two timers.

    Heartbeats keep to the date's tenths of a second. So those of other servers arrive while this one is awake for its
    own, as far as their clocks agree. Nothing else depends on that.
    """

    def __init__(self, clock: Clock, odd: bool) -> None:
        """An `odd` server makes its regular writes at the other heartbeats, which spreads the helpers' work."""
        self._server: Server
        self._clock = clock
        now = self._woke_at = self._wake_at = self._beat_at = self._tick_at = clock.time()
        self._origin = now - clock.date() % LEG_S + HEARTBEAT_S * odd
        self._elapsed_s = 0.0  # since the last tick
        self._dispatch_at, self._dispatched_at = inf, now - TICK_S  # not -inf, which a real timer cannot take
        self._wake_timer: Timer | None = None
        self._dispatch_timer: Timer | None = None

    def start(self, server: Server) -> None:
        self._server = server
        self._wake_at_time(self._clock.time())

    def save_after(self, moment: float) -> float:
        """The next regular write, which saves what no phone is waiting for."""
        return self._after(moment, LEG_S)

    def rouse(self) -> None:
        """Something unusual has happened, so the next tick is a quick one."""
        if (when := self._after(self._clock.time(), TICK_S)) < self._tick_at:
            self._tick_at, self._beat_at = when, min(when, self._beat_at)
            if when < self._wake_at:
                self._wake_at_time(when)

    def dispatch_soon(self) -> None:
        """Something has happened that may let a request or a turn go on."""
        if self._dispatch_at > self._dispatched_at + TICK_S:
            self.dispatch_at(self._clock.time())

    def dispatch_at(self, when: float) -> None:
        """Dispatches are never closer than quick ticks, so a busy server does several things at each."""
        when = max(when, self._dispatched_at + TICK_S)
        if when < min(self._dispatch_at, self._wake_at - EARLY_S / 2):  # or else the next wake-up will do
            if self._dispatch_timer is not None:
                self._dispatch_timer.cancel()
            self._dispatch_at, self._dispatch_timer = when, self._clock.call_at(when, self._dispatch)

    def _after(self, moment: float, every_s: float) -> float:
        return self._origin + (floor((moment - self._origin) / every_s) + 1) * every_s

    def _wake_at_time(self, when: float) -> None:
        if self._wake_timer is not None:
            self._wake_timer.cancel()
        self._wake_at, self._wake_timer = when, self._clock.call_at(when, self._wake)

    def _wake(self) -> None:
        """A calm process that has lately been stalled still wakes often, but only to measure any further stall."""
        server, now = self._server, self._clock.time()
        # Time that this process spent paused says nothing about the others.
        self._elapsed_s += min(now, self._wake_at + HEARTBEAT_S - TICK_S) - self._woke_at
        stalled, soon = server.measure(now, self._wake_at), now + EARLY_S
        quick_at = self._after(soon, TICK_S)
        self._woke_at, self._wake_at, self._wake_timer = now, quick_at, None
        beating = soon >= self._beat_at
        if soon >= self._tick_at or (beating and not server.calm(now)):
            self._tick(now, quick_at)
        elif server.next_dispatch_at(now) <= soon:
            server.dispatch(now)
        if beating or self._tick_at < self._beat_at:
            self._beat_at = min(self._after(soon, HEARTBEAT_S), self._tick_at)
            server.keep_alive(now, self._beat_at)
        self._wake_at_time(quick_at if stalled else self._beat_at)
        self.dispatch_at(max(server.next_dispatch_at(now), now + TICK_S))

    def _tick(self, now: float, quick_at: float) -> None:
        """A busy process that is slow at its ticks has fewer, or they would take the time that a recovery needs."""
        elapsed_s, self._elapsed_s, began_s = self._elapsed_s, 0.0, self._clock.thread_s()
        self._server.tick(now, elapsed_s)
        quiet = self._server.quiet()
        if self._server.calm(now):
            self._tick_at = self._after(now + EARLY_S, LEG_S if quiet else HEARTBEAT_S)
        elif quiet:
            self._tick_at = quick_at
        else:
            rest_s = min((self._clock.thread_s() - began_s) / TICKS_PART, HEARTBEAT_S - TICK_S)
            self._tick_at = max(quick_at, self._after(now + rest_s, TICK_S))

    def _dispatch(self) -> None:
        self._dispatch_at, self._dispatch_timer = inf, None
        now = self._dispatched_at = self._clock.time()
        self._server.dispatch(now)
        self.dispatch_at(self._server.next_dispatch_at(now))
