"""The work of one batch, on the model's thread: read what is new, then check every draft in one pass."""

import time
from collections import deque
from hashlib import sha256
from itertools import takewhile
from statistics import median

from draftcell.models.base import Job, Verdict
from draftcell.models.real.choice import Logits, clear_winner, scores
from draftcell.models.real.context import CHUNK_TOKENS, Context
from draftcell.models.real.model import Model
from draftcell.models.stops import cut_at_stop
from draftcell.protocol.phone import Finish

READING_S = 0.3  # of each batch, give or take a chunk, so that a long prompt does not hold up the others
TIE_S = 0.4  # long replies are settled as they grow, so that a near tie never has more than this to read


class Batches:
    def __init__(self, model: Model, context_tokens: int, cache_bytes: int) -> None:
        self._model = model
        self._context_tokens = context_tokens
        self._cache_bytes = cache_bytes
        self._contexts: dict[bytes, Context] = {}  # the least recently used first
        self._reading: dict[bytes, None] = {}  # the longest waiting first
        self._chunk_times_s: deque[float] = deque(maxlen=15)
        self.read_tokens_s = 0.0
        self.ties = 0

        trial = Context([token % model.vocabulary for token in range(4 * CHUNK_TOKENS + 3)])
        while trial.unread > CHUNK_TOKENS:
            self._read_chunk(trial)
        # Another processor or library may round the fixed computation differently, and settle a tie the other way.
        self.arithmetic = sha256(model.run([trial.rest()])[0].tobytes()).hexdigest()

    @property
    def size_bytes(self) -> int:
        return sum(context.cache.size_bytes for context in self._contexts.values())

    def verify(self, jobs: list[Job]) -> list[Verdict]:
        """A job that is still being read gets no tokens, and one that meets a near tie gets those before it."""
        contexts = {job.session: self._context(job) for job in jobs}
        ready = self._read(contexts)
        verdicts = {job.session: Verdict([], Finish.NOT_YET) for job in jobs}
        tied = [job for job in jobs if job.session in ready and contexts[job.session].tied]
        plain = [job for job in jobs if job.session in ready and not contexts[job.session].tied]
        for group in filter(None, (plain, *([job] for job in tied))):
            drafts = [self._usable_draft(job) for job in group]
            spans = [contexts[job.session].rest(draft) for job, draft in zip(group, drafts, strict=True)]
            for job, draft, logits in zip(group, drafts, self._model.run(spans), strict=True):
                verdicts[job.session] = self._judge(job, draft, logits)
        self._evict(keep=len(contexts))
        return [verdicts[job.session] for job in jobs]

    def forget(self, session: bytes) -> None:
        self._contexts.pop(session, None)
        self._reading.pop(session, None)

    def _context(self, job: Job) -> Context:
        context = self._contexts.pop(job.session, None) or Context(self._model.text.encode(job.request.prompt))
        self._contexts[job.session] = context
        context.move_to(job.tokens[: job.position])
        if context.unread > 1:
            self._reading.setdefault(job.session)
        return context

    def _read(self, contexts: dict[bytes, Context]) -> set[bytes]:
        """Spend this batch's reading time. Returns the sessions whose next token can now be chosen."""
        budget = READING_S * self.read_tokens_s
        waiting = [session for session in self._reading if session in contexts]
        ready = contexts.keys() - waiting
        # The longest waiting always takes a step, so nobody starves. After that the shortest go first.
        steps = waiting[:1]
        while steps:
            session, context = steps[0], contexts[steps[0]]
            budget -= min(context.unread, CHUNK_TOKENS)
            if context.unread > CHUNK_TOKENS:
                self._read_chunk(context)
            else:
                ready.add(session)
                waiting.remove(session)
                del self._reading[session]
            steps = sorted(waiting, key=lambda other: contexts[other].unread) if budget > 0 else []
        behind = max(contexts.values(), key=lambda context: context.read - context.settled, default=None)
        if budget > 0 and behind and behind.read - behind.settled > max(TIE_S * self.read_tokens_s, CHUNK_TOKENS):
            self._read_chunk(behind)
        return ready

    def _read_chunk(self, context: Context) -> None:
        start = time.perf_counter()
        self._model.run([context.next_chunk()])
        self._chunk_times_s.append(time.perf_counter() - start)
        self.read_tokens_s = CHUNK_TOKENS / median(self._chunk_times_s)

    def _room(self, job: Job) -> int:
        fitting = self._context_tokens - self._contexts[job.session].prompt_tokens
        return min(job.request.max_tokens, fitting) - job.position

    def _usable_draft(self, job: Job) -> list[int]:
        """An id that the model lacks is a mismatch, so nothing from there on needs checking."""
        if self._contexts[job.session].tied:
            return []
        known = takewhile(lambda token: 0 <= token < self._model.vocabulary, job.draft)
        return list(known)[: max(self._room(job) - 1, 0)]

    def _judge(self, job: Job, draft: list[int], logits: Logits) -> Verdict:
        context = self._contexts[job.session]
        verdict = Verdict([], Finish.NOT_YET)
        token: int | None = None
        for row, guess in zip(logits, (*draft, None), strict=True):
            scored = scores(row, job.request, job.position + len(verdict.tokens))
            token = int(scored.argmax()) if context.tied else clear_winner(scored)
            if token is None:
                break
            verdict.tokens.append(token)
            if token in self._model.end_tokens:
                verdict.finish = Finish.END_TOKEN
            elif len(verdict.tokens) >= self._room(job):
                verdict.finish = Finish.LENGTH
            if verdict.finish or token != guess:
                break
        context.extend(verdict.tokens)
        if token is None:
            context.tied = True
            self.ties += 1
        if job.request.stop:
            verdict = cut_at_stop(job, verdict, self._model.text.piece)
        if verdict.finish:
            self.forget(job.session)
        return verdict

    def _evict(self, keep: int) -> None:
        """The last batch's own sessions stay, or a cache too small for them would have them read forever."""
        while len(self._contexts) > keep and self.size_bytes > self._cache_bytes:
            self.forget(next(iter(self._contexts)))
