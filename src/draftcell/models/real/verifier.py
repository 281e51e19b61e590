"""The verifier for a real model: what the server's thread sees of it."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import lru_cache, partial

from draftcell.models.base import NO_LIMIT, Job, Part, Verified
from draftcell.models.real.backlog import LONE_PROMPT_S, REBUILD_S, Backlog
from draftcell.models.real.batches import Batches
from draftcell.models.real.context import CHUNK_TOKENS
from draftcell.models.real.model import Model
from draftcell.ports import Clock
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

log = logging.getLogger(__name__)

BATCH_A_THREAD = 8
PATIENCE_S = 1.5  # a batch may spend most of a second on reading, which its size does not show
SLOW_PATIENCE_S = 4.0  # a pass that is only slow ends sooner than a successor could read every session again
STILL_S = 0.5


class RealVerifier:
    max_batch_tokens = NO_LIMIT
    cache_tokens = 0

    def __init__(self, model: Model, settings: ModelSettings, clock: Clock) -> None:
        self._model = model
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self.context_tokens = model.context_tokens
        self._batches = model.call(lambda: Batches(model, self.context_tokens, settings.cache_mb * 2**20))
        self._backlog = Backlog()
        self._count = lru_cache(256)(model.text.count)
        self._reader = self._batches.reader
        self.max_batch = min(settings.max_batch, BATCH_A_THREAD * model.threads)
        self.tokenizer = model.text.tokenizer
        self.text = model.text
        self.fingerprint = (
            f"weights {model.digest[:12]}, tokenizer {model.text.digest[:12]}, "
            f"context {self.context_tokens}, arithmetic {self._reader.arithmetic[:12]}"
        )
        self._timing: Future[None] | None = None
        self._warned = False

    @property
    def patience_s(self) -> float:
        return SLOW_PATIENCE_S if time.monotonic() - self._model.moved_at < STILL_S else PATIENCE_S

    def objection(self, request: Request) -> str:
        tokens = self._count(request.text)
        if tokens >= self.context_tokens:
            return f"the prompt has {tokens} tokens, and prompt and reply must fit in {self.context_tokens}"
        if self._reader.fresh and tokens > (readable := int(LONE_PROMPT_S * self._reader.best_tokens_s)):
            return f"the prompt has {tokens} tokens, and this server reads only {readable} in time for a first token"
        return ""

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return ()

    def reserve(self, session: bytes, request: Request) -> bool:
        if session in self._backlog:
            return True
        if self._timing is not None and not self._timing.done():
            return False  # it would wait behind the timing
        (prompt, longest), now, tokens_s = self._claim(request), self._clock.time(), self._reader.tokens_s
        if not self._backlog.fits(prompt, longest, tokens_s, now):
            # Short prompts hold no whole chunk to time, so a refusal may rest on an old speed.
            if not self._reader.fresh and self._backlog.calm(CHUNK_TOKENS / tokens_s, now):
                self._timing = self._model.thread.submit(self._reader.refresh)
            return False
        self._backlog.add(session, prompt, longest, now)
        if longest > REBUILD_S * tokens_s and self._reader.fresh and not self._warned:
            self._warned = True
            log.warning(
                "at %.0f tokens/s, a session of %d tokens may need more than 5 s to resume: "
                "raise model.threads or lower model.context_tokens",
                tokens_s,
                longest,
            )
        return True

    def expect(self, session: bytes, request: Request, position: int) -> None:
        self._backlog.expect(session, *self._claim(request), position, self._clock.time())

    def rebuild_s(self, sessions: Iterable[bytes]) -> float:
        return self._backlog.live_tokens(sessions, self._clock.time()) / self._reader.tokens_s

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        for job in jobs:
            if job.session not in self._backlog:  # it was admitted elsewhere, and is never turned away
                self._backlog.add(job.session, *self._claim(job.request), self._clock.time())
        own = [Job(job.session, job.request, job.tokens[: job.position], job.position, job.draft[:]) for job in jobs]
        work = self._loop.run_in_executor(self._model.thread, self._verify, own)
        work.add_done_callback(partial(self._answer, own, done))

    def forget(self, session: bytes) -> None:
        self._backlog.remove(session)
        self._model.thread.submit(self._batches.forget, session)

    def _claim(self, request: Request) -> tuple[int, int]:
        tokens = self._count(request.text)
        return tokens, min(tokens + request.max_tokens, self.context_tokens)

    def _verify(self, jobs: list[Job]) -> Verified:
        start = self._clock.time()
        verdicts = self._batches.verify(jobs)
        return Verified(verdicts, start, self._clock.time(), typical=not self._batches.has_read)

    def _answer(self, jobs: list[Job], done: Callable[[Verified], object], work: asyncio.Future[Verified]) -> None:
        """If the model raised, so does this. The batch is never answered, and the server treats that as a hang."""
        verified = work.result()
        for job, verdict in zip(jobs, verified.verdicts, strict=True):
            self._backlog.served(job.session, job.position, len(verdict.tokens), verified.end)
            if verdict.finish:
                self._backlog.remove(job.session)
        done(verified)
