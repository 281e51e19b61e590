"""A phone's own keeping to its share of the uplink."""

from collections import deque
from collections.abc import Callable

from draftcell.ports import Clock, Timer
from draftcell.protocol.phone import Status
from draftcell.uplink.bucket import PACED_S, Bucket


class Pacer:
    """Owns the asks and drafts that are waiting for the share. Other messages are small, and never wait."""

    def __init__(self, clock: Clock, transmit: Callable[[bytes], object]) -> None:
        self._clock = clock
        self._transmit = transmit
        self._bucket: Bucket | None = None  # None while a shaper does the pacing
        self._waiting: deque[bytes] = deque()
        self._timer: Timer | None = None

    def follow(self, status: Status) -> None:
        if not status.share_bytes_s:
            self._bucket = None
        elif self._bucket is None:
            self._bucket = Bucket(status.share_bytes_s, status.overhead_bytes)
        else:
            self._bucket.change(status.share_bytes_s, self._clock.time())
        self._release()

    def wait_s(self) -> float:
        return 0.0 if self._bucket is None else max(self._bucket.owed_s(self._clock.time()) - PACED_S, 0.0)

    def send(self, data: bytes) -> None:
        if self._bucket is not None:
            self._bucket.charge(len(data), self._clock.time())
        self._transmit(data)

    def queue(self, data: bytes) -> None:
        if self._bucket is None:
            self._transmit(data)
        else:
            self._waiting.append(data)
            self._release()

    def clear(self) -> None:
        self._waiting.clear()

    def _release(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        while self._waiting and not self.wait_s():
            self.send(self._waiting.popleft())
        if self._waiting:
            self._timer = self._clock.call_at(self._clock.time() + self.wait_s() + 0.001, self._release)
