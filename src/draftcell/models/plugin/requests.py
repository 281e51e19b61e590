"""How a plug-in reads requests, in processes apart from the server's and from its verifier's."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from threading import Event, Lock
from typing import Literal, TypeVar

from draftcell.models.base import NO_LIMIT, Part, RequestReader
from draftcell.models.memo import Memo
from draftcell.models.plugin import reading
from draftcell.models.plugin.find import loading
from draftcell.models.plugin.reader import Reader, ReadError, ReadText
from draftcell.models.plugin.recovery import BLAMED
from draftcell.models.plugin.splits import Splits
from draftcell.models.text import Text
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request
from draftcell.protocol.requests import over_context

MOST_BLAMED = 256
BLAMED_FOR_S = 60.0  # the fault may have been the machine's, and the session can be resumed
LOOK_EVERY_S = 1.0
GRAMMAR_WITHIN_S = 10.0
UNREADABLE = "the engine cannot read this request"

T = TypeVar("T")
Queue = Literal["new", "grammars", "saved"]

log = logging.getLogger(__name__)


class PluginReader(RequestReader):
    """Owns the reading processes, the threads that wait for them, and the requests that the plug-in has failed on.

    Unless it is `serving`, it starts a process only when one is needed, and nothing watches them.
    """

    context_tokens = NO_LIMIT  # only a plug-in's verifier states one

    def __init__(self, name: str, serving: bool = True) -> None:
        self._closed = Event()
        self._blamed: dict[Request, tuple[str, float]] = {}  # why, and since when
        self._blaming = Lock()
        self._loop = asyncio.get_running_loop()
        with ExitStack() as stack, loading(name):
            self._new_reader = partial(Reader, name, self._closed)
            self._reader = stack.enter_context(closing(self._new_reader()))  # the server's thread waits for this one
            self._splits = Splits(self._reader)
            self._parts = self._splits.parts
            self._objection = Memo(self._ask_objection, 4 * MAX_SEATS)
            self._vetters: dict[Queue, tuple[Reader, ThreadPoolExecutor]] = {}
            self._stack = stack
            if serving:
                self._vetter("new")
                self._vetter("saved")
            self._start_engine()
            for reader, _ in self._vetters.values():
                reader.ready()  # or one that is killed or stopped before its first call would fail that call
            self._read_text = ReadText(self._reader)
            self.text: Text = self._read_text
            self._stack = stack.pop_all()
        if serving:
            self._reviving = self._stack.enter_context(ThreadPoolExecutor(1, "readers"))
            watching = self._loop.create_task(self._watch())
            watching.add_done_callback(lambda _: self.close())  # the loop cancels it as the server stops
            self._stack.callback(watching.cancel)

    def close(self) -> None:
        """It waits for no call, however long that had been given."""
        self._closed.set()
        self._stack.close()

    def objection(self, request: Request) -> str:
        return self._read(request, lambda: self._objection(request))

    def guests_objection(self, request: Request) -> str | None:
        """Only its length is judged, since the plug-in's own objection would take a second reading on the loop."""
        if not self.at_hand(request):
            return None
        return over_context(sum(part.tokens for part in self.parts(b"", request)), self.context_tokens)

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        """In a process of its own, so a request that hangs the reading delays only other new requests."""
        grammar = bool(request.decoding and request.decoding.grammar)
        reader, thread = self._vetter("grammars" if grammar else "new")

        def objection() -> str:
            reason, split = reader.call(reading.first_read, request, context_tokens or self.context_tokens)
            if not reason:
                self._splits.keep(request, split)
            if reason or not grammar:
                return reason
            return reader.call(reading.slow_objection, request, within_s=GRAMMAR_WITHIN_S)

        def read() -> tuple[str, float]:
            reader.ready()  # which the phone does not pay for
            began = time.monotonic()
            return self._read(request, objection), time.monotonic() - began

        self._run_on(thread, read, lambda answer: done(*answer))

    def at_hand(self, request: Request) -> bool:
        return self._splits.at_hand(request, *self._vetter("saved"), spare=self._vetter("new"))

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]]) -> None:
        if not self._closed.is_set():
            self._splits.read_ahead(requests, *self._vetter("saved"))

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        """A session that another server admitted may fail here. It is then held as one token until its turn ends it."""
        if not (self._blamed and request in self._blamed):
            try:
                return self._parts(session, request)
            except ReadError as error:
                log.warning("%s: %s", UNREADABLE, error)
                self._blame(request)
        return (Part(session, 1),)

    def _start_engine(self) -> None:
        """A verifier starts its own process here, while the readers load."""

    async def _tend_engine(self) -> None:
        """A verifier looks after its own process here."""

    def _run_on(self, thread: ThreadPoolExecutor, work: Callable[[], T], then: Callable[[T], object]) -> None:
        def ended(future: asyncio.Future[T]) -> None:
            if self._closed.is_set():
                future.exception()  # or asyncio would report, as an internal error, the work that the stop cut short
            else:
                then(future.result())

        self._loop.run_in_executor(thread, work).add_done_callback(ended)

    def _ask_objection(self, request: Request) -> str:
        return self._reader.call(reading.read, request, self.context_tokens)[0]

    def _vetter(self, queue: Queue) -> tuple[Reader, ThreadPoolExecutor]:
        """Apart, so that a request with no grammar never waits for another's, nor a saved one for a new one."""
        if queue not in self._vetters:
            reader = self._stack.enter_context(closing(self._new_reader()))
            self._vetters[queue] = reader, self._stack.enter_context(ThreadPoolExecutor(1, "requests"))
        return self._vetters[queue]

    def _read(self, request: Request, objection: Callable[[], str]) -> str:
        try:
            return blame[0] if (blame := self._blamed.get(request)) else objection()
        except ReadError as error:
            log.warning("%s: %s", UNREADABLE, error)
            return UNREADABLE

    async def _watch(self) -> None:
        """An idle standby must not find out at a takeover that one of its processes has ended."""
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                self._forgive()
                await self._tend_engine()
                for reader in (self._reader, *(reader for reader, _ in self._vetters.values())):
                    await self._loop.run_in_executor(self._reviving, reader.revive)
        except Exception as error:
            self._loop.call_exception_handler({"message": "the engine cannot start again", "exception": error})

    def _forgive(self) -> None:
        with self._blaming:
            since = time.monotonic() - BLAMED_FOR_S
            self._blamed = {request: blame for request, blame in self._blamed.items() if blame[1] > since}

    def _blame(self, request: Request, reason: str = BLAMED) -> None:
        with self._blaming:
            self._blamed.setdefault(request, (reason, time.monotonic()))
            if len(self._blamed) > MOST_BLAMED:
                del self._blamed[next(iter(self._blamed))]
