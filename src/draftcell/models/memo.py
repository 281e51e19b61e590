"""Results that are worked out from a rider's text, and kept only while they are in use.

No cache is told of every erasure, expiry and refusal. So one that holds text must lose it by itself, and one that must
last longer holds only a `digest`.
"""

import os
from collections.abc import Callable, Hashable
from hashlib import sha256
from threading import Lock, Timer
from typing import Generic, TypeVar

from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request, encode

TURN_S = 20.0  # a running reply is used ten times as often

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")

_turning = Lock()
# A child has none of the timers' threads, so one that was forked during a turn would wait for that turn for ever.
os.register_at_fork(before=_turning.acquire, after_in_parent=_turning.release, after_in_child=_turning.release)


class Memo(Generic[K, V]):
    """Owns the results of this turn and the last. A turn ends after `TURN_S`, or at `most` results. For any thread."""

    def __init__(self, work: Callable[[K], V], most: int) -> None:
        self._work = work
        self._most = most
        self._young: dict[K, V] = {}
        self._old: dict[K, V] = {}
        self._timer: Timer | None = None

    def __call__(self, key: K) -> V:
        if (value := self._young.get(key)) is None:
            if (value := self._old.get(key)) is None:
                value = self._work(key)
            self._young[key] = value
            if len(self._young) >= self._most or not (self._timer and self._timer.is_alive()):
                self._turn()
        return value

    def _turn(self) -> None:
        with _turning:
            if self._timer is not None:
                self._timer.cancel()
            self._timer = None  # first, so that a result which misses this turn begins the next
            self._old, self._young = self._young, {}
            if self._old:
                self._timer = Timer(TURN_S, self._turn)
                self._timer.daemon = True
                self._timer.start()


digest = Memo[Request, bytes](lambda request: sha256(encode(request)).digest(), 4 * MAX_SEATS)
