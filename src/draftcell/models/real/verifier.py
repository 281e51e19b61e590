"""The verifier for a real model: what the server's thread sees of it."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from draftcell.models.base import UNVETTED, Job, Part, RequestReader, Verified
from draftcell.models.memo import Memo, digest
from draftcell.models.plugin.child import ClosedError
from draftcell.models.real.choice import Chooser
from draftcell.models.real.grammars import NoAnswerError
from draftcell.models.real.markers import ESCAPE
from draftcell.models.real.prompts import Prompt, split_prompt
from draftcell.models.real.tokenizer import RealText
from draftcell.models.text import Text
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Decoding, Request

COSTLY_KEPT = 256
TYPICAL_GRAMMAR_S = 0.02  # for one check
SHORT_CHARS = 8192  # tokenised in 4 ms, which is less than a wait for the next tick
BAD_GRAMMAR = "grammar is not supported as it is: {}"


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


class RealVerifier(RequestReader):
    """Reads requests, and runs the batches that it is given on its backend's thread, in order. It decides nothing."""

    obeys = frozenset(Decoding.__struct_fields__)

    def __init__(self, model: Backend, clock: Clock) -> None:
        self.max_batch = model.max_batch
        self.max_batch_tokens = model.max_batch_tokens
        self.cache_tokens = model.cache_tokens
        self.cache_sequences = model.cache_sequences
        self.context_tokens = model.context_tokens
        self.tokenizer = model.text.tokenizer
        self.text: Text = model.text
        self.fingerprint = model.fingerprint
        self._model = model
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._chooser = Chooser(model.text, model.vocabulary, exact=True)
        self._chooser.grammars.orders()  # so that the first grammar need not wait for it
        self._prompt = Memo(partial(split_prompt, model.text), 2 * MAX_SEATS)
        model.text.count(ESCAPE)  # the first escape builds a second tokenizer, which would stall the server
        self._costly: deque[bytes] = deque(maxlen=COSTLY_KEPT)  # requests' digests
        # Apart, so that a request with no grammar never waits for another's.
        self._readers = {False: ThreadPoolExecutor(1, "prompts"), True: ThreadPoolExecutor(1, "grammars")}

    @property
    def patience_s(self) -> float:
        return self._model.patience_s

    def objection(self, request: Request) -> str:
        return self._objection(request, self.context_tokens)

    def _objection(self, request: Request, context_tokens: int) -> str:
        prompt = self._prompt(request)
        if prompt.length >= context_tokens:
            return f"the prompt has {prompt.length} tokens, and prompt and reply must fit in {context_tokens}"
        if prompt.highest >= self._model.vocabulary:
            return f"the prompt has token {prompt.highest}, which the tokenizer knows and the model does not"
        rules = request.decoding or Decoding()
        if any(token >= self._model.vocabulary for token, _ in rules.logit_bias):
            return f"logit_bias may name only the model's tokens, which are below {self._model.vocabulary}"
        if rules.min_tokens and self.text.stop_strings:
            return "min_tokens is not supported by a model that has stop strings of its own"
        return BAD_GRAMMAR.format("it takes too long to follow") if digest(request) in self._costly else ""

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        grammar = request.decoding.grammar if request.decoding else ""

        def read() -> tuple[str, float]:
            began = time.monotonic()
            self._prompt(request)
            seconds = time.monotonic() - began
            try:
                problem, trial_s = self._chooser.grammars.trial(grammar) if grammar else ("", 0.0)
            except NoAnswerError:
                return UNVETTED, seconds
            return problem and BAD_GRAMMAR.format(problem), seconds + trial_s

        def answer(problem: str, seconds: float) -> None:
            while digest(request) in self._costly:  # it may have been another phone's, of which this one must not hear
                self._costly.remove(digest(request))
            done(problem or self._objection(request, context_tokens or self.context_tokens), seconds)

        if grammar or len(request.text) > SHORT_CHARS:
            work = self._loop.run_in_executor(self._readers[bool(grammar)], read)
            work.add_done_callback(lambda work: answer(*work.result()))
        else:
            answer(*read())

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        prompt = self._prompt(request)
        return *(Part(key, len(tokens)) for key, tokens in prompt.shared.items()), Part(session, len(prompt.own))

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """If the model raises, so does a callback on the server's thread, and the batch is never answered."""
        copies = [(_snapshot(job), self._prompt(job.request)) for job in jobs]
        work = self._loop.run_in_executor(self._model.thread, self._verify, copies)

        def answer(work: asyncio.Future[tuple[Verified, list[Request]]]) -> None:
            if isinstance(work.exception(), ClosedError):
                return  # the server is stopping
            verified, costly = work.result()
            self._costly.extend(map(digest, costly))
            done(verified)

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
