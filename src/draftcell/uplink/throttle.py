"""Holding a phone that does not pace itself to its share. The server stops reading, and TCP then stops the phone."""

from collections import deque
from collections.abc import Callable

from draftcell.ports import Clock, Link, Timer
from draftcell.protocol.phone import Alive, encode
from draftcell.uplink.bucket import HELD_S, Bucket

SMALL_BYTES = 48  # the most that a resume, a sign of life or a leave takes
SMALL_EVERY_S, SMALL_BURST_S = 1.0, 8.0
MOST_WAITING_BYTES = 8 << 20  # more than the sockets' buffers hold
LOOK_EVERY_S = 0.25  # since the share may grow
ALIVE = encode(Alive())


class PhoneBucket(Bucket):
    """A phone's bucket on one server. It outlives the phone's links, so dialling again earns nothing."""

    __slots__ = ("_small_until", "seated", "share")

    def __init__(self, bytes_s: int, overhead_bytes: int) -> None:
        super().__init__(bytes_s, overhead_bytes)
        self.seated = False  # as of the last review
        self.share = 0
        self._small_until = 0.0

    def spend(self, size_bytes: int, now: float) -> bool:
        """False if the message must wait. A few small ones never do, so that no debt can cost a phone its resume."""
        if self.owed_s(now) > HELD_S:
            if size_bytes > SMALL_BYTES or self._small_until > now + SMALL_BURST_S:
                return False
            self._small_until = max(self._small_until, now) + SMALL_EVERY_S
        self.charge(size_bytes, now)
        return True


class Throttle:
    """Owns the messages of one link that are waiting for their phone's share. The link is not read meanwhile."""

    __slots__ = ("_clock", "_deliver", "_link", "_timer", "_waiting", "_waiting_bytes", "account")

    def __init__(
        self, account: PhoneBucket, link: Link, clock: Clock, deliver: Callable[[bytes, float], object]
    ) -> None:
        self.account = account
        self._link = link
        self._clock = clock
        self._deliver = deliver
        self._waiting: deque[bytes] = deque()
        self._waiting_bytes = 0
        self._timer: Timer | None = None

    def received(self, data: bytes, now: float) -> bool:
        """False if too much is waiting."""
        if not self._waiting:
            if self.account.spend(len(data), now):
                self._deliver(data, now)
                return True
            self._link.read(False)
            self._look_later(now)
        self._waiting.append(data)
        self._waiting_bytes += len(data)
        return self._waiting_bytes <= MOST_WAITING_BYTES

    def close(self) -> None:
        """What was never acted on still used the uplink."""
        for data in self._stop():
            self.account.charge(len(data), self._clock.time())

    def lift(self) -> None:
        """A shaper has taken over."""
        if waiting := self._stop():
            self._link.read(True)
        for data in waiting:
            self._deliver(data, self._clock.time())

    def _stop(self) -> deque[bytes]:
        if self._timer is not None:
            self._timer.cancel()
        waiting, self._waiting, self._waiting_bytes = self._waiting, deque(), 0
        return waiting

    def _look_later(self, now: float) -> None:
        wait_s = min(max(self.account.owed_s(now) - HELD_S, 0.0) + 0.001, LOOK_EVERY_S)
        self._timer = self._clock.call_at(now + wait_s, self._look)

    def _look(self) -> None:
        now, self._timer = self._clock.time(), None
        if self.account.owed_s(now) > HELD_S:
            self._deliver(ALIVE, now)  # the silence is this server's doing, so the phone keeps its seat
        while self._waiting and self.account.spend(len(self._waiting[0]), now):
            self._waiting_bytes -= len(data := self._waiting.popleft())
            self._deliver(data, now)
        if self._waiting:
            self._look_later(now)
        else:
            self._link.read(True)
