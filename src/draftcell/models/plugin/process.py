"""A server's end of the process that runs a plug-in's verifier."""

import time
from collections.abc import Sequence

import msgspec

from draftcell.models.base import Job
from draftcell.models.plugin.child import Child, Program
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.worker import JobStep, Traits
from draftcell.protocol.phone import Request, encode
from draftcell.settings import ModelSettings

WORKER = "draftcell.models.plugin.worker"
STUCK_S = 60.0  # for a process's first batch, which may compile kernels
PATIENCES = 3  # so a server has handed its cells over before it gives a batch up
MOST_TEXTS = 8192  # of a verifier with no cache, which is not told of every session's end

decode_traits = msgspec.msgpack.Decoder(Traits | str).decode
decode_tokens = msgspec.msgpack.Decoder(list[list[int]] | str).decode


class BatchDeadlines:
    """Owns the longest and the largest batch so far, from which it judges when one has hung."""

    def __init__(self) -> None:
        self._longest_s = 0.0
        self._largest = 0

    def within_s(self, tokens: int, patience_s: float) -> float:
        if not self._largest:
            return STUCK_S
        return PATIENCES * patience_s + min(2 * self._longest_s * max(tokens / self._largest, 1), STUCK_S)

    def took(self, tokens: int, seconds: float) -> None:
        self._longest_s, self._largest = max(self._longest_s, seconds), max(self._largest, tokens)


class VerifierProcess:
    """Owns the process, and knows what it has been sent and what it has cached. Every call blocks."""

    def __init__(self, program: Program, settings: ModelSettings, deadlines: BatchDeadlines) -> None:
        self._deadlines = deadlines
        self._warm = False
        self.held: dict[bytes, int] = {}  # tokens, by key
        self._sent: dict[bytes, tuple[Request | None, Sequence[int]]] = {}  # and its reply
        self.forgotten: list[bytes] = []  # keys that it has yet to be told of
        self._child = Child(program, encode(settings))
        traits = decode_traits(self._child.loaded())
        if isinstance(traits, str):
            self.close()
            raise EngineError(traits.removeprefix(f"model {settings.name} cannot be loaded: "))
        self.traits: Traits = traits

    @property
    def running(self) -> bool:
        return self._child.running

    def close(self) -> None:
        self._child.close()

    def forget(self, key: bytes) -> None:
        self.held.pop(key, None)
        if self._sent.pop(key, None) is not None:
            self.forgotten.append(key)

    def run(self, jobs: list[Job]) -> list[list[int]]:
        """After an `EngineError`, nothing is held under the jobs' keys, or at all if the process has ended."""
        while not self.traits.cache_tokens and len(self._sent) > MOST_TEXTS:
            self.forget(next(iter(self._sent)))
        forgotten, self.forgotten = self.forgotten, []
        size, began = sum(1 + len(job.draft) + job.prefill for job in jobs), time.monotonic()
        within_s = self._deadlines.within_s(size, self.traits.patience_s) if self._warm else STUCK_S
        try:
            answer = decode_tokens(self._child.call(encode((forgotten, list(map(self._step, jobs)))), within_s))
            if isinstance(answer, str):
                raise EngineError(answer)
            if len(answer) != len(jobs):
                raise EngineError(f"it gave {len(answer)} answers to {len(jobs)} jobs")
            for job, tokens in zip(jobs, answer, strict=True):
                _check(job, tokens, self.traits.vocabulary)
                self.held[job.session] = job.cached + job.prefill + len(tokens)
        except EngineError:
            for job in jobs:
                self.forget(job.session)
            raise
        if self._warm:
            self._deadlines.took(size, time.monotonic() - began)
        self._warm |= bool(jobs)
        return answer

    def _step(self, job: Job) -> JobStep:
        """Two cells' copies of a reply may differ, so a length cannot say that the process has a job's text."""
        known, sent = self._sent.pop(job.session, (None, ()))
        new = known is not job.request and known != job.request
        reply = job.tokens[: job.position]
        kept = 0 if new or reply[: len(sent)] != sent else len(sent)
        self._sent[job.session] = job.request if job.check else None, reply
        request, added = job.request if new else None, list(reply[kept:])
        parents = list(job.parents[: len(job.draft)])
        return JobStep(job.session, request, kept, added, job.draft, parents, job.cached, job.prefill, job.check)


def _check(job: Job, tokens: list[int], vocabulary: int) -> None:
    """Whatever can be seen to be wrong without the model."""
    if bool(tokens) != job.check:
        raise EngineError("it must give tokens for a job that is checked, and for no other")
    if tokens and not 0 <= tokens[-1] < vocabulary:
        raise EngineError(f"it gave the token {tokens[-1]}, which is outside its vocabulary")
    if len(tokens) > 1:
        edges, nodes = list(enumerate(zip(job.parents, job.draft, strict=False))), {-1}
        for token in tokens[:-1]:
            if not (nodes := {node for node, (parent, guess) in edges if guess == token and parent in nodes}):
                raise EngineError("it gave tokens that are not a path in the draft and one more")
