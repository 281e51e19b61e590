"""A plug-in's verifier, as the batch loop sees it."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from hashlib import blake2b
from threading import Event, Lock
from typing import Literal, TypeVar

from msgspec.structs import replace

from draftcell.models.base import NO_LIMIT, Job, Part, RequestReader, Verdict, Verified
from draftcell.models.memo import Memo
from draftcell.models.plugin import reading
from draftcell.models.plugin.find import loading
from draftcell.models.plugin.reader import Reader, ReadError, ReadText
from draftcell.models.plugin.recovery import BLAMED, Supervisor
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.models.plugin.splits import Splits
from draftcell.models.stops import Stops
from draftcell.models.text import Text
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish, Request
from draftcell.settings import ModelSettings

MOST_BLAMED = 256
BLAMED_FOR_S = 60.0  # the fault may have been the machine's, and the session can be resumed
LOOK_EVERY_S = 1.0
GRAMMAR_WITHIN_S = 10.0
UNREADABLE = "the engine cannot read this request"

T = TypeVar("T")
Queue = Literal["new", "grammars", "saved"]

log = logging.getLogger(__name__)


class PluginVerifier(RequestReader):
    """Owns the plug-in's processes, and the threads that wait for them. It weeds drafts, and decides where replies end.

    Unless it is `forgiving`, the first failure of a batch is raised.
    """

    def __init__(self, settings: ModelSettings, clock: Clock, forgiving: bool = True) -> None:
        self._closed = Event()
        self._blamed: dict[Request, tuple[str, float]] = {}  # why, and since when
        self._blaming = Lock()
        with ExitStack() as stack, loading(settings.name):
            self._new_reader = partial(Reader, settings.name, self._closed)
            self._reader = stack.enter_context(closing(self._new_reader()))  # the server's thread waits for this one
            self._splits = Splits(self._reader)
            self._parts = self._splits.parts
            self._objection = Memo(self._ask_objection, 4 * MAX_SEATS)
            self._vetters: dict[Queue, tuple[Reader, ThreadPoolExecutor]] = {}
            self._stack = stack
            if forgiving:
                self._vetter("new")
                self._vetter("saved")
            self._supervisor = Supervisor(settings, self._parts, self._blame, self._closed)
            stack.callback(lambda: self._supervisor.process.close())  # the process may be replaced
            for reader, _ in self._vetters.values():
                reader.ready()  # or one that is killed or stopped before its first call would fail that call
            self._read_text = ReadText(self._reader)
            self.text: Text = self._read_text
            self._stack = stack.pop_all()
        self._traits = traits = self._supervisor.traits
        self.tokenizer = self.text.tokenizer
        limited = traits.cache_tokens and traits.cache_sequences < NO_LIMIT
        self.cache_sequences = traits.cache_sequences - 1 if limited else NO_LIMIT  # one is for the harmless request
        self.max_batch = min(settings.max_batch, self.cache_sequences)
        self.max_batch_tokens = traits.max_batch_tokens
        self.cache_tokens = traits.cache_tokens
        self.context_tokens = traits.context_tokens
        self.patience_s = traits.patience_s
        self.obeys = traits.obeys | {"ignore_eos"}
        self.fingerprint = f"{traits.fingerprint}, context {traits.context_tokens}"
        self._run = self._supervisor.run if forgiving else self._supervisor.attempt
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._thread = self._stack.enter_context(ThreadPoolExecutor(1, "engine"))
        if forgiving:
            self._reviving = self._stack.enter_context(ThreadPoolExecutor(1, "readers"))
            watching = self._loop.create_task(self._watch())
            watching.add_done_callback(lambda _: self.close())  # the loop cancels it as the server stops
            self._stack.callback(watching.cancel)

    def close(self) -> None:
        """It waits for no call, however long that had been given."""
        self._closed.set()
        self._stack.close()

    async def rehearse(self, earlier: Tokens) -> Tokens:
        """Its trial replies, which come sooner if they are the `earlier` ones. Call it while nothing is cached."""
        rehearsal = Rehearsal(self._parts, earlier)
        return await self._loop.run_in_executor(self._thread, self._supervisor.rehearse, rehearsal)

    def objection(self, request: Request) -> str:
        return self._read(request, lambda: self._objection(request))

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

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """If the engine cannot answer anything, a callback on the server's thread raises."""
        apart = jobs if self.cache_tokens else _with_own_keys(jobs)
        batch = [self._prepare(job) for job in apart]
        self._run_on(self._thread, partial(self._verify, batch), lambda result: self._finish(batch, done, *result))
        for lent in {job.session for job in apart} - {job.session for job in jobs}:
            self.forget(lent)

    def forget(self, session: bytes) -> None:
        if not self._closed.is_set():
            self._thread.submit(lambda: self._supervisor.process.forget(session))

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
                await self._loop.run_in_executor(self._thread, self._supervisor.tend)
                for reader in (self._reader, *(reader for reader, _ in self._vetters.values())):
                    await self._loop.run_in_executor(self._reviving, reader.revive)
        except Exception as error:
            self._loop.call_exception_handler({"message": "the engine cannot start again", "exception": error})

    def _prepare(self, job: Job) -> Work:
        parts = self.parts(job.session, job.request)
        if self.cache_tokens and job.check and job.cached + job.prefill != parts[-1].tokens + job.position:
            self._blame(job.request)  # its parts are not those by which it was cached, so its text would be wrong
        rows = job.usable_rows(self._traits.vocabulary, self._room(job, parts) - 1)
        draft, parents = [token for _, token in rows], [row - 1 for row, _ in rows]
        return replace(job, tokens=job.tokens[: job.position], draft=draft, parents=parents), parts

    def _room(self, job: Job, parts: tuple[Part, ...]) -> int:
        return min(job.request.max_tokens, self.context_tokens - sum(part.tokens for part in parts)) - job.position

    def _verify(self, batch: list[Work]) -> tuple[list[list[int]], Verified]:
        start, detours = self._clock.time(), self._supervisor.detours
        skipped = [bool(self._blamed) and job.request in self._blamed for job, _ in batch]
        wanted = [work for work, skip in zip(batch, skipped, strict=True) if not skip]
        given = iter(self._run(wanted) if wanted else ())
        typical = detours == self._supervisor.detours and not any(skipped)
        cached = sum(self._supervisor.process.held.values()) if self.cache_tokens else 0
        answers = [[] if skip else next(given) for skip in skipped]
        return answers, Verified([], start, self._clock.time(), typical, cached)

    def _finish(
        self, batch: list[Work], done: Callable[[Verified], object], answers: list[list[int]], verified: Verified
    ) -> None:
        verified.verdicts = [self._verdict(*each, tokens) for each, tokens in zip(batch, answers, strict=True)]
        done(verified)

    def _verdict(self, job: Job, parts: tuple[Part, ...], tokens: list[int]) -> Verdict:
        request, ends = job.request, self._traits.end_tokens
        if not ends.isdisjoint(tokens) and not (request.decoding and request.decoding.ignore_eos):
            end = next(at for at, token in enumerate(tokens) if token in ends)
            verdict = Verdict(tokens[: end + 1], Finish.END_TOKEN)
        else:
            verdict = Verdict(tokens, Finish.LENGTH if len(tokens) >= self._room(job, parts) else Finish.NOT_YET)
        if tokens and (request.stop or self.text.stop_strings):
            stops = Stops((*request.stop, *self.text.stop_strings), self._read_text.sure_piece, self.text.controls)
            try:
                return stops.cut(job, verdict)
            except ReadError as error:
                log.warning("the engine cannot read a reply: %s", error)
                self._blame(request)
                return Verdict([], Finish.NOT_YET)
        return verdict

    def _forgive(self) -> None:
        with self._blaming:
            since = time.monotonic() - BLAMED_FOR_S
            self._blamed = {request: blame for request, blame in self._blamed.items() if blame[1] > since}

    def _blame(self, request: Request, reason: str = BLAMED) -> None:
        with self._blaming:
            self._blamed.setdefault(request, (reason, time.monotonic()))
            if len(self._blamed) > MOST_BLAMED:
                del self._blamed[next(iter(self._blamed))]


def _with_own_keys(jobs: list[Job]) -> list[Job]:
    """The cell that a rider has left may go on with the reply, on the verifier that the new cell uses.

    No trial puts a key in a batch twice, so neither may a server. With no cache, any other key serves as well.
    """
    apart: dict[bytes, Job] = {}
    for job in jobs:
        while job.session in apart:
            job = replace(job, session=blake2b(job.session, digest_size=SESSION_ID_BYTES).digest())
        apart[job.session] = job
    return list(apart.values())
