"""How many seats a process has the CPU for.

A busy share of a core proves nothing, since a fast verifier keeps any process full while waits are short. What counts
is a round: one turn for each seat, at the turns that the process gives now and those that its spare time would add.
A process with no spare time is so judged by what it achieves, whatever else its time goes on.

Riders that it cannot refuse may still be too many. It then makes each *rest* between turns, for as long as it takes to
keep its own work punctual. The turns are fewer and longer, and its standbys, guests and record store get answers.
"""

from collections import deque
from collections.abc import Sequence
from math import exp, inf
from statistics import median_low
from typing import NamedTuple

from draftcell.protocol.limits import MAX_SEATS
from draftcell.replication.timing import LATE_S, TICK_S

MEMORY_S = 1.0
FULL_AT_S = 2 * TICK_S  # a process whose ticks run this late has no spare time, however little of a core it gets
LEAST_TURN_S = 1e-6
RESTS_FROM_S = 3 * TICK_S  # of lateness. One large batch may take a process nearly as long.
LONGEST_REST_S, FULL_REST_TO_S = 0.9, 0.1
STRAINED_FROM = 0.5  # of a core
LONGEST_RUN_S = 0.15

# What other work costs, in turns. This only prices spare time, so it need not be exact.
TICK, COPIED, ARRIVAL = 2.0, 0.5, 3.0

# What an heir needs for each rider who is to resume in time, by a standby's own estimate. That is higher than it would
# achieve, and a resume costs several turns. See journal/bugs/late-waits-after-a-hubs-crash.md.
RESUME_TURNS_S = 10.0
LEEWAY = 3  # by which that estimate falls while a crowd is opening its links
# What it costs to resume a rider, in visits of the heartbeat to a link. That is all that a standby does for each rider.
# See journal/bugs/planned-moves-over-budget.md.
RESUME_VISITS = 100
VISITS_KEPT = 9


class CpuCost:
    """Owns one process's recent turns, other work and CPU, as fading sums."""

    def __init__(self) -> None:
        self.turns = 0  # since the last tick: committed here, or checked for a guest
        self.chores = 0.0  # the same for other work
        self.rest_s = 0.0  # after a turn, in which a session has another only if that is due
        self.strain = 0.0  # it rises to 1 as its own thread comes to fill a core
        self.spare = 1.0  # of its time
        self.turns_s = 1 / LEAST_TURN_S  # the most that it could give
        self._gap_s = self._elapsed_s = self._cpu_s = self._turns = self._work = self._seats = 0.0
        self._last: tuple[float, float] | None = None

    def tick(self, now: float, cpu_s: float, late_s: float, crowded: float, seats: int, stall_s: float = 0.0) -> None:
        """`cpu_s` is its thread's so far. The server's other processes leave it no more than `1 - crowded` spare.

        `stall_s` is the longest for which its host has lately stopped it.
        """
        (last_at, last_cpu_s), self._last = self._last or (now - TICK_S, cpu_s), (now, cpu_s)
        elapsed_s = self._gap_s = min(now - last_at, max(LATE_S, 2 * self._gap_s))  # one pause says nothing of the next
        kept = exp(-elapsed_s / MEMORY_S)
        self._elapsed_s = kept * self._elapsed_s + elapsed_s
        self._cpu_s = kept * self._cpu_s + min(cpu_s - last_cpu_s, elapsed_s)
        self._turns = kept * self._turns + self.turns
        self._work = kept * self._work + self.turns + self.chores + TICK
        self._seats += (1 - kept) * (seats - self._seats)
        self.turns, self.chores = 0, 0.0
        self.spare = max(1 - max(self._cpu_s / self._elapsed_s, crowded), 0.0) * max(1 - late_s / FULL_AT_S, 0.0)
        self.turns_s = self._turns / self._elapsed_s + self.spare / max(self._cpu_s / self._work, LEAST_TURN_S)
        self.strain = max(self._cpu_s / self._elapsed_s - STRAINED_FROM, 0.0) / (1 - STRAINED_FROM)
        # A rest adds to the process's own delays, so the later it is, the less it can afford.
        longest_s = LONGEST_REST_S * min((LATE_S - late_s) / (LATE_S - FULL_REST_TO_S), 1)
        longest_s -= min(stall_s, longest_s / 2)
        rest_s = self.rest_s + elapsed_s / MEMORY_S * min(late_s / RESTS_FROM_S - 1, 1)
        self.rest_s = max(min(rest_s, longest_s), 0.0)

    @property
    def run_s(self) -> float:
        """By which a gathered ack may be later still, so that its turn runs on (`engine/runs.py`)."""
        return self.strain * LONGEST_RUN_S

    def seats(self, round_s: float) -> int:
        return int(round_s * self.turns_s)

    def seats_now(self, round_s: float) -> int:
        """Half of the way there, from the seats with which it was measured. So no rush outruns the measure."""
        return int((self._seats + self.seats(round_s)) / 2)


class ResumeCost:
    """Owns what a process has lately spent on visits to one cell's links."""

    def __init__(self) -> None:
        self.rider_s = self.latest_s = 0.0  # to resume one rider, as a rule and by the latest visits alone
        self._riders_s: deque[float] = deque(maxlen=VISITS_KEPT)

    def visited(self, links: int, cpu_s: float) -> None:
        if links:
            self.latest_s = RESUME_VISITS * cpu_s / links
            self._riders_s.append(self.latest_s)
            self.rider_s = median_low(self._riders_s)


class Heir(NamedTuple):
    """A standby's process."""

    turns_s: float
    seats: int  # of its own
    cells: int  # of the hub, that it stands by for


class HeirsCpu:
    """Owns the seats of one of a hub's cells that its heirs could resume, if they lost the hub and so all its cells.

    The limit fades rather than falls, so that one stall of the heirs turns nobody out. But a cell does not grow
    far beyond their latest word, or a crowd would have seconds in which to outrun it.
    """

    def __init__(self) -> None:
        self.seats = inf

    def tick(self, elapsed_s: float, heirs: Sequence[Heir], seated: int) -> None:
        """A cell has its part of each heir's CPU, but goes whole to one of them."""
        rooms = [max(heir.turns_s - heir.seats, 0) / RESUME_TURNS_S for heir in heirs]
        seats = min(sum(room / heir.cells for room, heir in zip(rooms, heirs, strict=True)), max(rooms, default=0))
        faded = min(self.seats * exp(-elapsed_s / MEMORY_S), max(seated, LEEWAY * seats)) if self.seats < inf else 0.0
        self.seats = min(max(seats, faded), MAX_SEATS) if heirs else inf
