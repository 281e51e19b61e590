"""The work of one batch, on the model's thread: read what is new, then check every draft in one pass."""

import time
from itertools import takewhile
from math import inf

from draftcell.models.base import Job, Verdict
from draftcell.models.real.choice import Logits, clear_winner, scores
from draftcell.models.real.context import CHUNK_TOKENS, Context
from draftcell.models.real.model import Model
from draftcell.models.real.reader import Reader
from draftcell.models.text import stops_of
from draftcell.protocol.phone import Finish

READING_S = 0.9  # a batch reads until a session that is ready has waited this long, and leaves the rest for the next
OVERDUE_S = 0.7  # after such a wait, a session gets a batch with no reading at all, though never two in a row
ABSENT_S = 2.0  # a session that has had no turn for this long has lost its phone
DRAFTS_S = 0.25  # of a batch, for drafted tokens, however many the phones send; less if reading has used the time
TIE_S = 0.4  # long replies are settled as they grow, so that a near tie never has more than this to read


class Batches:
    def __init__(self, model: Model, context_tokens: int, cache_bytes: int) -> None:
        self._model = model
        self._context_tokens = context_tokens
        self._cache_bytes = cache_bytes
        self._contexts: dict[bytes, Context] = {}  # the least recently used first
        self._reading: dict[bytes, None] = {}  # the longest waiting first
        self._advanced_at: dict[bytes, float] = {}
        self.reader = Reader(model)
        self.has_read = False  # the last batch did more than check drafts
        self._hurried = False
        self.ties = 0

    @property
    def size_bytes(self) -> int:
        return sum(context.cache.size_bytes for context in self._contexts.values())

    def verify(self, jobs: list[Job]) -> list[Verdict]:
        """A job that is still being read gets no tokens, and one that meets a near tie gets those before it."""
        contexts = {job.session: self._context(job) for job in jobs}
        ready, spare_tokens = self._read(contexts)
        verdicts = {job.session: Verdict([], Finish.NOT_YET) for job in jobs}
        tied = [job for job in jobs if job.session in ready and contexts[job.session].tied]
        plain = [job for job in jobs if job.session in ready and not contexts[job.session].tied]
        longest_draft = int(max(min(DRAFTS_S * self.reader.tokens_s, spare_tokens), 0) / max(len(plain), 1))
        for group in filter(None, (plain, *([job] for job in tied))):
            drafts = [self._usable_draft(job)[:longest_draft] for job in group]
            spans = [contexts[job.session].rest(draft) for job, draft in zip(group, drafts, strict=True)]
            start = time.perf_counter()
            results = self._model.run(spans)
            self.reader.saw_pass(sum(len(span.tokens) for span in spans), time.perf_counter() - start)
            for job, draft, logits in zip(group, drafts, results, strict=True):
                verdicts[job.session] = self._judge(job, draft, logits)
        self._evict(keep=len(contexts))
        return [verdicts[job.session] for job in jobs]

    def forget(self, session: bytes) -> None:
        self._contexts.pop(session, None)
        self._reading.pop(session, None)
        self._advanced_at.pop(session, None)

    def _context(self, job: Job) -> Context:
        context = self._contexts.pop(job.session, None) or Context(self._model.text.encode(job.request.text))
        self._contexts[job.session] = context
        context.move_to(job.tokens[: job.position])
        if context.unread > 1 or context.tied:
            self._reading.setdefault(job.session)
        return context

    def _read(self, contexts: dict[bytes, Context]) -> tuple[set[bytes], float]:
        """Spend this batch's reading time. Returns the sessions whose next token can now be chosen, and the tokens
        that there is still time for.
        """
        waiting = [session for session in self._reading if session in contexts]
        ready, now = contexts.keys() - waiting, time.monotonic()
        waited_s = self._longest_wait_s(ready, now)
        budget = (READING_S - waited_s) * self.reader.tokens_s
        self._hurried = waited_s > OVERDUE_S and not self._hurried
        self.has_read = bool(waiting) and not self._hurried
        if self._hurried:
            return ready, inf
        # The longest waiting always takes a step, so nobody starves. After that the shortest go first.
        session = waiting[0] if waiting else None
        while session is not None:
            context = contexts[session]
            budget -= min(context.unread, CHUNK_TOKENS)
            if context.unread > CHUNK_TOKENS:
                self.reader.read_chunk(context)
            else:
                ready.add(session)
                waiting.remove(session)
                del self._reading[session]
            affordable = (other for other in waiting if min(contexts[other].unread, CHUNK_TOKENS) <= budget)
            session = min(affordable, key=lambda other: contexts[other].unread, default=None)
        if contexts and budget >= CHUNK_TOKENS:
            behind = max(contexts.values(), key=lambda context: context.read - context.settled)
            if behind.read - behind.settled > max(TIE_S * self.reader.tokens_s, CHUNK_TOKENS):
                self.reader.read_chunk(behind)
                self.has_read = True
                budget -= CHUNK_TOKENS
        return ready, budget if self.has_read else inf

    def _longest_wait_s(self, ready: set[bytes], now: float) -> float:
        """Sessions that the controller left out of this batch wait for it too."""
        waits = ((session, now - at) for session, at in self._advanced_at.items() if session not in self._reading)
        return max((wait_s for session, wait_s in waits if session in ready or wait_s < ABSENT_S), default=0.0)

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
            if token in self._model.text.end_tokens:
                verdict.finish = Finish.END_TOKEN
            elif len(verdict.tokens) >= self._room(job):
                verdict.finish = Finish.LENGTH
            if verdict.finish or token != guess:
                break
        context.extend(verdict.tokens)
        self._advanced_at[job.session] = time.monotonic()
        if token is None:
            context.tied = True
            self.ties += 1
        verdict = stops_of(self._model.text, job.request.stop).cut(job, verdict)
        if verdict.finish:
            self.forget(job.session)
        return verdict

    def _evict(self, keep: int) -> None:
        """The last batch's own sessions stay, or a cache too small for them would have them read forever."""
        while len(self._contexts) > keep and self.size_bytes > self._cache_bytes:
            self.forget(next(iter(self._contexts)))
