"""What a server's host and disk have lately added to the waits of its phones, or would if it had any."""

from collections import deque
from math import inf
from statistics import median

from draftcell.ports import Clock
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.replication.timing import ABSENT_S, HEARTBEAT_S, LATE_S

TIMER_S = 0.002  # any timer may be this late
LATE_MEMORY_S = 1.0
BATCH_TURNS = 4  # of the loop, in which it hears the end of two batches
RECENT_SYNCS = 5


class Delays:
    """Owns the delays that ended within the last 2 s."""

    def __init__(self) -> None:
        self.longest_s = self.repeated_s = self.total_s = 0.0
        self._ended: deque[tuple[float, float]] = deque()  # when, and how long each was

    def note(self, now: float, seconds: float) -> None:
        """Call it at every tick."""
        ended, since = self._ended, now - PROMISED_WAIT_S
        if seconds > 0:
            ended.append((now, min(seconds, PROMISED_WAIT_S)))
        if seconds > 0 or (ended and ended[0][0] < since):
            while ended and ended[0][0] < since:
                ended.popleft()
            lengths_s = sorted([0.0, 0.0, *(each for _, each in ended)])
            self.repeated_s, self.longest_s, self.total_s = *lengths_s[-2:], sum(lengths_s)


class Syncs(Delays):
    """Owns how long a cell's writes have lately waited, and how long the disk took over each group of them."""

    def __init__(self) -> None:
        super().__init__()
        self.usual_s = 0.0  # to within a tick, and so 0 for a quick disk
        self._took_s = deque([0.0] * RECENT_SYNCS, maxlen=RECENT_SYNCS)
        self._synced = 0
        self._synced_at = -inf
        self._running_s = 0.0  # the group that was under way at the last tick

    def tick(self, now: float, synced: int, stalled_s: float) -> None:
        """`synced` counts the writes that are done, and the oldest of the others has waited `stalled_s`."""
        self.note(now, stalled_s)
        if synced != self._synced:
            self._synced, self._synced_at = synced, now
            self._took_s.append(self._running_s)
            self.usual_s = median(self._took_s)
        self._running_s = min(stalled_s, now - self._synced_at)


class Stalls(Delays):
    """Owns the times in which this process was due to run and did not.

    The server's own work is left out, in whichever process, since that would go with its cells. `late_s` counts both.
    """

    def __init__(self, clock: Clock) -> None:
        super().__init__()
        self.woke_at = -inf  # from a pause, a long task or a jump of the clock, after which everything looks overdue
        self.late_s = 0.0  # by which its ticks usually run late
        self.crawling = False  # its last two were so late that a turn's steps would leave no time for a move
        self.bogged = False  # its last was very late, and all because of its own work
        self._turns_s = deque([0.0], maxlen=BATCH_TURNS)  # by which the latest were
        self._clock = clock
        self._due_at, self._ticked_at, self._cpu_s = inf, -inf, 0.0

    @property
    def lost_s(self) -> float:
        """One pause, or a jump of the clock, says nothing of the next. So none counts for more than another."""
        return self.total_s - self.longest_s + self.repeated_s

    @property
    def behind_s(self) -> float:
        """By how much a punctual verifier may look late."""
        return sum(self._turns_s)

    @property
    def stalling(self) -> bool:
        return self.lost_s > ABSENT_S or self.repeated_s > LATE_S

    def tick(self, now: float, next_at: float, crowded: float = 0.0) -> None:
        """The server's own processes have lately taken that part of its cores, and so caused that part of a stall."""
        cpu_s = self._clock.cpu_s()
        self.note(now, max(now - self._due_at - (cpu_s - self._cpu_s) - TIMER_S, 0.0) * (1 - crowded))
        late_s = min(max(now - self._due_at - TIMER_S, 0.0), LATE_S)
        repeated_s = min(late_s, self._turns_s[-1])  # so that one pause counts for nothing
        since_s = min(max(self._due_at - self._ticked_at, 0.0), HEARTBEAT_S)
        self.late_s += (repeated_s - self.late_s) * (since_s + repeated_s) / LATE_MEMORY_S
        self.crawling = repeated_s > HEARTBEAT_S and now - self._due_at + self._turns_s[-1] > 2 * LATE_S
        self.bogged = late_s == LATE_S and cpu_s - self._cpu_s > now - self._due_at
        self._due_at, self._ticked_at, self._cpu_s = next_at, now, cpu_s
        self._turns_s.append(late_s)
        if late_s == LATE_S:
            self.woke_at = now

    def expect(self, tick_at: float) -> None:
        """The next tick was set for another time than the last one said."""
        self._due_at = tick_at

    def lately_s(self, now: float) -> float:
        """With one that no tick has seen yet, since a process that wakes may read its links first."""
        return self.total_s + max(now - self._due_at - LATE_S, 0.0)
