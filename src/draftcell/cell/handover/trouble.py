"""Why a primary is failing its phones, and how much of its time a server loses to stalls."""

from collections import deque
from enum import Enum
from math import inf
from typing import NamedTuple

WINDOW_S = 1.6  # two long stalls, after which a third would break a promise
LONGEST_STALL_S = 0.7  # of one stall that counts, so that a single pause or a jump of the clock is not slowness
LONG_PAUSE_S = 0.5
SLOW_SHARE = 0.5
FIRST_REST_S = 10.0
LONGEST_REST_S = 600.0
STALLED_DISK_S = 0.7
STUCK_DISK_S = 1.0  # with no write released at all
AILING_S = 2.0  # after a disk was last seen stalled
BORNE_S = 10.0


class Cause(Enum):
    BROKEN = "broken"  # any healthy standby would do better
    SLOW = "slow"  # one with room for the sessions would
    UNREACHED = "unreached"  # one that the phones reach would


class Trouble(NamedTuple):
    cause: Cause
    reason: str
    for_s: float = 0.0  # how long it has lasted, if some phones got tokens meanwhile
    bearable: bool = False  # phones still get tokens, so a successor can first be warmed


class Pace:
    """Owns a server's recent stalls, and its rest after it has given up a cell for being slow.

    A server that was slow only because of its load looks well once the load has gone. So it takes no cell by choice for
    a time, which doubles whenever that happens again.
    """

    def __init__(self) -> None:
        self.woke_at = -inf  # from a long pause or a jump of the clock, after which everything looks overdue
        self._stalls: deque[tuple[float, float]] = deque()  # when each ended, and its length
        self._rest_until = -inf
        self._rest_s = 0.0

    def stalled(self, now: float, seconds: float) -> None:
        self._stalls.append((now, min(seconds, LONGEST_STALL_S)))
        self.lost_share(now)
        if seconds > LONG_PAUSE_S:
            self.woke_at = now

    def lost_share(self, now: float) -> float:
        while self._stalls and self._stalls[0][0] < now - WINDOW_S:
            self._stalls.popleft()
        return min(sum(seconds for _, seconds in self._stalls) / WINDOW_S, 1.0)

    def stalling(self, now: float) -> bool:
        return self.lost_share(now) > SLOW_SHARE

    def stalling_for_s(self, now: float) -> float:
        return max((now - ended_at + seconds for ended_at, seconds in self._stalls), default=0.0)

    def resting(self, now: float) -> bool:
        return now < self._rest_until

    def rest(self, now: float) -> None:
        if not self.resting(now):
            again = now < self._rest_until + LONGEST_REST_S
            self._rest_s = min(2 * self._rest_s, LONGEST_REST_S) if again else FIRST_REST_S
            self._rest_until = now + self._rest_s


class SlowDisk:
    """Owns the span in which a primary puts up with a disk that still syncs, while its successor prefills."""

    def __init__(self) -> None:
        self.until = -inf
        self._since = -inf

    def trouble(self, now: float, stalled_s: float, released_at: float, cold: bool) -> Trouble | None:
        if stalled_s > STALLED_DISK_S:
            self._since = self._since if now < self.until else now
            self.until = now + AILING_S if cold else -inf
        elif now >= self.until:
            return None
        bearable = now < min(self.until, released_at + STUCK_DISK_S, self._since + BORNE_S)
        return Trouble(Cause.BROKEN, "its disk has stalled", bearable=bearable)
