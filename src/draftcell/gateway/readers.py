"""The threads that read requests' bodies. One body can take seconds, so none is read on the event loop."""

import asyncio
from collections.abc import Callable
from concurrent import futures
from typing import Any, TypeVar

USUALLY_WITHIN_S = 0.002
SHORT_BYTES = 1 << 14
SHORT_OBJECTS = 64

T = TypeVar("T")


def is_short(body: bytes) -> bool:
    """Short bodies have threads of their own, and never wait for a long one.

    A chat is rendered once for each of its turns, so many small turns cost far more than their bytes.
    """
    return len(body) <= SHORT_BYTES and body.count(b"{") <= SHORT_OBJECTS


class BodyReader:
    """Owns some threads, each of which reads one body at a time."""

    def __init__(self, name: str, threads: int = 1) -> None:
        self._threads = futures.ThreadPoolExecutor(threads, name)
        self._callers = 0
        self._unfinished: set[futures.Future[Any]] = set()  # a job goes on after its caller has left

    @property
    def busy(self) -> bool:
        """Whether a body is being read, or its caller has yet to be given the outcome."""
        return bool(self._callers or self._unfinished)

    async def run(self, read: Callable[[], T], turn: asyncio.Lock | None = None) -> T:
        """What `read` gives. The job holds the `turn` until it has ended, even if its caller leaves first.

        If no thread is busy, the loop stands still for as long as a usual body takes. A busy loop gives the interpreter
        up at each system call, and has taken it back before the thread wakes. Beside it, a body that needs under a
        millisecond took ten (journal/station-gateway.md).
        """
        if turn is not None:
            await turn.acquire()
        free = all(each.done() for each in self._unfinished.copy())
        job = self._threads.submit(read)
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
            if turn is not None:
                _release_after(job, turn)
            del job  # it holds any error, whose traceback holds this frame


def _release_after(job: futures.Future[T], turn: asyncio.Lock) -> None:
    if job.done():
        turn.release()
    else:
        loop = asyncio.get_running_loop()
        job.add_done_callback(lambda _: loop.call_soon_threadsafe(turn.release))
