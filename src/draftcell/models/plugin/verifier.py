"""A plug-in's verifier, as the batch loop sees it."""

import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from hashlib import blake2b

from msgspec.structs import replace

from draftcell.models.base import NO_LIMIT, Job, Part, Verdict, Verified
from draftcell.models.plugin.reader import ReadError
from draftcell.models.plugin.recovery import Supervisor
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.models.plugin.requests import PluginReader
from draftcell.models.stops import Stops
from draftcell.ports import Clock
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish
from draftcell.settings import ModelSettings

log = logging.getLogger(__name__)


class PluginVerifier(PluginReader):
    """Owns the verifier's process, and the thread that waits for it. It weeds drafts, and decides where replies end.

    Unless it is `forgiving`, the first failure of a batch is raised.
    """

    def __init__(self, settings: ModelSettings, clock: Clock, forgiving: bool = True) -> None:
        self._settings = settings
        super().__init__(settings.name, serving=forgiving)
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

    async def rehearse(self, earlier: Tokens) -> Tokens:
        """Its trial replies, which come sooner if they are the `earlier` ones. Call it while nothing is cached."""
        rehearsal = Rehearsal(self._parts, earlier)
        return await self._loop.run_in_executor(self._thread, self._supervisor.rehearse, rehearsal)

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

    def _start_engine(self) -> None:
        self._supervisor = Supervisor(self._settings, self._parts, self._blame, self._closed)
        self._stack.callback(lambda: self._supervisor.process.close())  # the process may be replaced
        self._thread = self._stack.enter_context(ThreadPoolExecutor(1, "engine"))

    async def _tend_engine(self) -> None:
        await self._loop.run_in_executor(self._thread, self._supervisor.tend)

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
