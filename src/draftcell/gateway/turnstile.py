"""Keeping the event loop's turns short, however many streams have new text."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

A_TURN = 4  # streams
LONGEST_WAIT_S = 0.4


class Turnstile:
    """Owns the line of streams that have text to send, and wakes a few of them in each turn of the loop.

    A cell acks hundreds of streams at once, and a new rider needs some thirty turns to reach her first token. If all
    those streams were written in one turn, each of her steps could wait for them all. Streams that wait here have text
    on the screen already, and they lose nothing: one that falls behind sends more when it is woken.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: OrderedDict[Callable[[], object], float] = OrderedDict()  # each with the time that it came

    def enter(self, wake: Callable[[], object]) -> None:
        """A stream that is in the line already keeps its place."""
        if not self._waiting:
            self._loop.call_soon(self._let_some_through)
        self._waiting.setdefault(wake, self._loop.time())

    def _let_some_through(self) -> None:
        """If reading acks alone makes the turns long, a few in each would starve the rest. So none waits for long."""
        woken, overdue_before = 0, self._loop.time() - LONGEST_WAIT_S
        while self._waiting and (woken < A_TURN or next(iter(self._waiting.values())) < overdue_before):
            wake, _ = self._waiting.popitem(last=False)
            wake()
            woken += 1
        if self._waiting:
            self._loop.call_soon(self._let_some_through)
