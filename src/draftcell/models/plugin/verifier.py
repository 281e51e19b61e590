"""A plug-in's verifier, as the batch loop sees it."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from hashlib import blake2b

from msgspec.structs import replace

from draftcell.models.base import NO_LIMIT, Job, Part, Verdict, Verified
from draftcell.models.plugin.find import describe, find_engine, loading
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.recovery import CANARY, CANARY_KEY, Supervisor
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.models.text import stops_of
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish, Request
from draftcell.settings import ModelSettings

MOST_BLAMED = 256
LOOK_EVERY_S = 1.0
BLAMED = "the engine keeps failing on this request, and answers others"
UNREADABLE = "the engine cannot read this request"

log = logging.getLogger(__name__)


class PluginVerifier:
    """Owns the thread that waits for the verifier's process. It weeds drafts, and decides where replies end.

    Unless it is `forgiving`, the first failure of a batch is raised.
    """

    def __init__(self, settings: ModelSettings, clock: Clock, forgiving: bool = True) -> None:
        self._engine = find_engine(settings.name)
        self._parts = lru_cache(4 * MAX_SEATS)(self._engine.parts)
        self._blamed: dict[Request, None] = {}
        with loading(settings.name):
            self._supervisor = Supervisor(settings, self.parts(CANARY_KEY, CANARY), self._blame)
        self._traits = traits = self._supervisor.traits
        self.text = self._engine.text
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
        self._thread = ThreadPoolExecutor(1, "engine")
        self._reader = ThreadPoolExecutor(1, "grammars")
        self._watching = self._loop.create_task(self._watch()) if forgiving else None

    def close(self) -> None:
        if self._watching is not None:
            self._watching.cancel()
        self._thread.shutdown()
        self._supervisor.process.close()

    async def rehearse(self, earlier: Tokens) -> Tokens:
        """Its trial replies, which come sooner if they are the `earlier` ones. Call it while nothing is cached."""
        return await self._loop.run_in_executor(self._thread, self._supervisor.rehearse, Rehearsal(self.parts, earlier))

    def objection(self, request: Request) -> str:
        if request in self._blamed:
            return BLAMED
        try:
            reason = self._engine.objection(request)
            tokens = 0 if reason else sum(part.tokens for part in self.parts(b"", request))
        except Exception as error:
            log.warning("the engine cannot read a request: %s", describe(error))
            return UNREADABLE
        if tokens >= self.context_tokens:
            return f"the prompt has {tokens} tokens, and prompt and reply must fit in {self.context_tokens}"
        return reason

    def vet(self, request: Request, done: Callable[[str, float], object]) -> None:
        began = time.monotonic()
        reason = self.objection(request)
        quick_s = time.monotonic() - began

        def read() -> tuple[str, float]:
            began = time.monotonic()
            try:
                reason = self._engine.slow_objection(request)
            except Exception as error:
                log.warning("the engine cannot read a grammar: %s", describe(error))
                reason = UNREADABLE
            return reason, quick_s + time.monotonic() - began

        if reason or request.decoding is None or not request.decoding.grammar:
            done(reason, quick_s)
        else:
            self._loop.run_in_executor(self._reader, read).add_done_callback(lambda work: done(*work.result()))

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        if not (parts := tuple(self._parts(session, request))) or parts[-1].key != session:
            raise EngineError("the last of its parts must have the session as its key")
        return parts

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """If the engine cannot answer anything, a callback on the server's thread raises."""
        apart = jobs if self.cache_tokens else _with_own_keys(jobs)
        batch = [self._prepare(job) for job in apart]
        work = self._loop.run_in_executor(self._thread, self._verify, batch)
        work.add_done_callback(partial(self._finish, batch, done))
        for lent in {job.session for job in apart} - {job.session for job in jobs}:
            self.forget(lent)

    def forget(self, session: bytes) -> None:
        self._thread.submit(lambda: self._supervisor.process.forget(session))

    async def _watch(self) -> None:
        """An idle standby must not find out at a takeover that its verifier has ended."""
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                await self._loop.run_in_executor(self._thread, self._supervisor.revive)
        except Exception as error:
            self._loop.call_exception_handler({"message": "the engine cannot start again", "exception": error})

    def _prepare(self, job: Job) -> Work:
        parts = self.parts(job.session, job.request)
        draft, parents = _usable(job, self._traits.vocabulary, self._room(job, parts) - 1)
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
        self,
        batch: list[Work],
        done: Callable[[Verified], object],
        work: asyncio.Future[tuple[list[list[int]], Verified]],
    ) -> None:
        answers, verified = work.result()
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
            return stops_of(self.text, request.stop).cut(job, verdict)
        return verdict

    def _blame(self, request: Request) -> None:
        self._blamed[request] = None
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


def _usable(job: Job, vocabulary: int, deepest: int) -> tuple[list[int], list[int]]:
    """The draft and its parents, without ids that the model lacks, repeated guesses, or tokens past the reply's end."""
    edges: dict[tuple[int, int], int] = {}
    places = {-1: (-1, 0)}  # each kept node's new number, and its depth
    for node, (parent, token) in enumerate(zip(job.parents, job.draft, strict=False)):
        if parent in places and 0 <= token < vocabulary and places[parent][1] < deepest:
            places[node] = edges.setdefault((places[parent][0], token), len(edges)), places[parent][1] + 1
    return [token for _, token in edges], [parent for parent, _ in edges]
