"""The verifier for a real model: what the server's thread sees of it."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from typing import Protocol

from msgspec.structs import replace

from draftcell.models.base import Job, Verdict, Verified
from draftcell.models.memo import digest
from draftcell.models.plugin.child import ClosedError
from draftcell.models.real.choice import Chooser
from draftcell.models.real.prompts import Prompt
from draftcell.models.real.requests import RealReader
from draftcell.models.real.tokenizer import RealText
from draftcell.ports import Clock
from draftcell.protocol.phone import Decoding, Finish, Request

TYPICAL_GRAMMAR_S = 0.02  # for one check


class Backend(Protocol):
    """What holds a model's weights and its KV cache. Its methods block, and are called on its `thread`."""

    text: RealText
    thread: ThreadPoolExecutor
    vocabulary: int
    fingerprint: str  # this and the rest are as a `Verifier` has them
    context_tokens: int
    max_batch: int
    max_batch_tokens: int
    cache_tokens: int
    cache_sequences: int

    @property
    def patience_s(self) -> float: ...

    def run(self, chooser: Chooser, jobs: list[tuple[Job, Prompt]]) -> Verified:
        """One batch. The caller fills in its times."""

    def drop(self, key: bytes) -> None: ...


class RealVerifier(RealReader):
    """Reads requests, and runs the batches that it is given on its backend's thread, in order. It decides nothing."""

    obeys = frozenset(Decoding.__struct_fields__)

    def __init__(self, model: Backend, clock: Clock) -> None:
        self._chooser = Chooser(model.text, model.vocabulary, exact=True)
        super().__init__(model.text, self._chooser.grammars, model.context_tokens)
        self.max_batch = model.max_batch
        self.max_batch_tokens = model.max_batch_tokens
        self.cache_tokens = model.cache_tokens
        self.cache_sequences = model.cache_sequences
        self.tokenizer = model.text.tokenizer
        self.fingerprint = model.fingerprint
        self._model = model
        self._clock = clock

    @property
    def patience_s(self) -> float:
        return self._model.patience_s

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """If the model raises, so does a callback on the server's thread, and the batch is never answered.

        A job that the model cannot take is not run, and gets no token. Its session may have been saved by a server
        that read it as another model would, and must not stop each server that comes to hold it.
        """
        runnable = [not self._beyond_the_model(job.request, self.context_tokens) for job in jobs]
        copies = [(_snapshot(job), self._prompt(job.request)) for job in compress(jobs, runnable)]
        work = self._loop.run_in_executor(self._model.thread, self._verify, copies)

        def answer(work: asyncio.Future[tuple[Verified, list[Request]]]) -> None:
            if isinstance(work.exception(), ClosedError):
                return  # the server is stopping
            verified, costly = work.result()
            self._costly.extend(map(digest, costly))
            given = iter(verified.verdicts)
            verdicts = [next(given) if ran else Verdict([], Finish.NOT_YET) for ran in runnable]
            done(replace(verified, verdicts=verdicts, typical=verified.typical and all(runnable)))

        work.add_done_callback(answer)

    def forget(self, session: bytes) -> None:
        self._model.thread.submit(self._drop, session)

    def _drop(self, key: bytes) -> None:
        self._chooser.forget(key)
        self._model.drop(key)

    def _verify(self, jobs: list[tuple[Job, Prompt]]) -> tuple[Verified, list[Request]]:
        """With the requests whose grammars will give no more tokens."""
        start = self._clock.time()
        verified = self._model.run(self._chooser, jobs)
        verdicts = verified.verdicts
        empty = [job for (job, _), verdict in zip(jobs, verdicts, strict=True) if job.check and not verdict.tokens]
        typical = not empty and all(verdict.spent_s < TYPICAL_GRAMMAR_S for verdict in verdicts)
        costly = [job.request for job in empty if self._chooser.matches[job.session].costly]
        return replace(verified, start=start, end=self._clock.time(), typical=verified.typical and typical), costly


def _snapshot(job: Job) -> Job:
    """For the model's thread, since the server's goes on changing a session's reply and draft."""
    return replace(job, tokens=job.tokens[: job.position], draft=job.draft[:], parents=job.parents[:])
