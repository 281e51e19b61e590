"""How a plug-in caches each request. Its tokenizer may be slow, so a server's loop should find the answer waiting."""

import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, Future, wait
from contextlib import contextmanager, nullcontext, suppress
from threading import Lock, get_ident

from draftcell.models.base import Part
from draftcell.models.memo import digest
from draftcell.models.plugin import reading
from draftcell.models.plugin.reader import Reader, ReadError
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request

MOST_KEPT = 4 * MAX_SEATS
SHORT_CHARS = 4096  # even a tokenizer in plain Python reads these within a heartbeat
WAIT_S = 0.05  # for all that come together, so that a quick tokenizer loses no poll
AHEAD_S = 0.1  # between looks for requests to read ahead, and the longest that it starts more while a resume may wait

Lane = tuple[Reader, Executor]


class Splits:
    """Owns the parts of the requests that were used last, and the readings that are under way, by their digests."""

    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._kept: dict[bytes, tuple[Part, ...]] = {}
        self._lock = Lock()
        self._loop_thread = get_ident()
        self._reading: dict[bytes, Future[None]] = {}
        self._repaid_at = 0.0  # by when the loop will have run for as long as it has waited
        self._ahead: Future[None] | None = None
        self._look_at = 0.0
        self._keeps = 0  # since the running replies' were last renewed
        self._tried: set[bytes] = set()  # the sessions that were read ahead, well or not

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        """Blocks if they are not at hand, and may raise `ReadError`."""
        request = request.laid_out()  # as it was vetted
        if (split := self._kept.get(digest(request))) is None:
            with self._waiting() if get_ident() == self._loop_thread else nullcontext():
                split = self._reader.call(reading.parts, b"", request)
        self.keep(request, split)
        return *split[:-1], Part(session, split[-1].tokens)

    def keep(self, request: Request, split: tuple[Part, ...]) -> None:
        key = digest(request)
        with self._lock:
            self._keeps += 1
            self._kept[key] = self._kept.pop(key, split)
            if len(self._kept) > MOST_KEPT:
                del self._kept[next(iter(self._kept))]

    def at_hand(self, request: Request, reader: Reader, thread: Executor, spare: Lane | None = None) -> bool:
        """If not, that reader is set to work. Once it has failed, it is for `parts` to say so.

        If it is busy, the `spare` one may get there first.
        """
        if (key := digest(request)) in self._kept:
            return True
        if (work := self._reading.get(key)) is None:
            if len(request.text) <= SHORT_CHARS and self._owed_s < WAIT_S:
                return True
            self._reading = {each: work for each, work in self._reading.items() if not work.done()}
            work, taken = Future[None](), Lock()
            thread.submit(self._read_once, request, reader, work, taken)
            if not self._reading:
                with self._waiting():
                    wait([work], max(WAIT_S - self._owed_s, 0))
            elif spare:
                spare[1].submit(self._read_once, request, spare[0], work, taken)
            self._reading[key] = work
        return work.done()

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]], reader: Reader, thread: Executor) -> None:
        """Call it often. It never waits, and reads each session's request once, a few at a time."""
        if (now := time.monotonic()) < self._look_at or not (self._ahead is None or self._ahead.done()):
            return
        self._look_at, running = now + AHEAD_S, dict(requests)
        self._tried.intersection_update(running)
        if self._keeps > MOST_KEPT // 8:  # nothing else uses them on a standby, so finished ones would push them out
            for request in map(Request.laid_out, running.values()):
                if split := self._kept.get(digest(request)):
                    self.keep(request, split)
            self._keeps = 0
        if new := {session: request for session, request in running.items() if session not in self._tried}:
            self._ahead = thread.submit(self._read_some, new, reader)

    def _read_some(self, requests: dict[bytes, Request], reader: Reader) -> None:
        until = time.monotonic() + AHEAD_S
        for session, request in requests.items():
            self._tried.add(session)
            self._read(request.laid_out(), reader)
            if time.monotonic() > until:
                break

    def _read(self, request: Request, reader: Reader) -> None:
        if digest(request) not in self._kept:
            with suppress(ReadError):  # whose traceback would hold the request
                self.keep(request, reader.call(reading.parts, b"", request))

    def _read_once(self, request: Request, reader: Reader, work: Future[None], taken: Lock) -> None:
        if taken.acquire(blocking=False):
            try:
                self._read(request, reader)
            finally:
                work.set_result(None)

    @property
    def _owed_s(self) -> float:
        return max(self._repaid_at - time.monotonic(), 0)

    @contextmanager
    def _waiting(self) -> Iterator[None]:
        owed_s, began = self._owed_s, time.monotonic()
        try:
            yield
        finally:
            self._repaid_at = (now := time.monotonic()) + owed_s + (now - began)
