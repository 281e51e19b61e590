"""The threads that read requests' bodies. One body can take seconds, so none is read on the event loop."""

import asyncio
from collections.abc import Callable
from concurrent import futures
from typing import Any, TypeVar

USUALLY_WITHIN_S = 0.002

T = TypeVar("T")


class BodyReader:
    """Owns one thread, which reads one body at a time."""

    def __init__(self, name: str) -> None:
        self._thread = futures.ThreadPoolExecutor(1, name)
        self._callers = 0
        self._unfinished: set[futures.Future[Any]] = set()  # a job goes on after its caller has left

    @property
    def busy(self) -> bool:
        """Whether a body is being read, or its caller has yet to be given the outcome."""
        return bool(self._callers or self._unfinished)

    async def run(self, read: Callable[[], T]) -> T:
        """What `read` gives. If the thread is free, the loop stands still for as long as a usual body takes.

        A busy loop gives the interpreter up at each system call, and has taken it back before the thread wakes. Beside
        it, a body that needs under a millisecond took ten (journal/station-gateway.md).
        """
        free = all(each.done() for each in self._unfinished.copy())
        job = self._thread.submit(read)
        self._unfinished.add(job)
        job.add_done_callback(self._unfinished.discard)
        self._callers += 1
        try:
            if free:
                futures.wait([job], USUALLY_WITHIN_S)
            if job.done():
                return job.result()
            return await asyncio.wrap_future(job)
        finally:
            self._callers -= 1
            del job  # it holds any error, whose traceback holds this frame
