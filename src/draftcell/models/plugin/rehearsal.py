"""The replies by which engines are compared: between servers, and across each start and restart of one.

Sessions record their hash, so these requests must never change. They depend on no setting, as servers' may differ.
"""

from collections.abc import Callable, Sequence
from typing import Protocol

from draftcell.models.base import NO_LIMIT, Job, Part
from draftcell.protocol.phone import Request

REPLY_TOKENS = 24
PROMPTS = ("Hello", "Why?", "Next train", "1, 2, 3,", "Once", "The", "Dear Ada,", "def f(")
REQUESTS = tuple(
    Request(prompt, seed, REPLY_TOKENS, 1.5 if seed % 4 else 0.0) for seed, prompt in enumerate(PROMPTS, start=1)
)

Work = tuple[Job, tuple[Part, ...]]  # a job, and the parts of its request
Tokens = list[list[int]]


class EngineLimits(Protocol):
    """Those of an engine's traits that a rehearsal keeps within."""

    @property
    def vocabulary(self) -> int: ...
    @property
    def end_tokens(self) -> frozenset[int]: ...
    @property
    def context_tokens(self) -> int: ...
    @property
    def cache_tokens(self) -> int: ...
    @property
    def cache_sequences(self) -> int: ...
    @property
    def max_batch_tokens(self) -> int: ...


class Rehearsal:
    """Owns the latest replies. They are the drafts for the next, so an engine that is as it was needs one batch."""

    def __init__(self, parts: Callable[[bytes, Request], tuple[Part, ...]], earlier: Tokens) -> None:
        self._parts = [parts(b"rehearsal %d" % request.seed, request) for request in REQUESTS]
        self.replies = earlier if len(earlier) == len(REQUESTS) else [[] for _ in REQUESTS]

    def run(
        self,
        traits: EngineLimits,
        max_batch: int,
        attempt: Callable[[list[Work]], Tokens],
        forget: Callable[[bytes], None],
    ) -> Tokens:
        """Blocks. The engine's cache must be empty, and is left so."""
        longest = max(sum(part.tokens for part in parts) for parts in self._parts) + REPLY_TOKENS
        room = min(traits.cache_tokens or NO_LIMIT, traits.max_batch_tokens)
        size = max(min(max_batch, traits.cache_sequences // max(map(len, self._parts)), room // longest), 1)
        replies: Tokens = [[] for _ in REQUESTS]
        for first in range(0, len(REQUESTS), size):
            group = range(len(REQUESTS))[first : first + size]
            while jobs := {n: job for n in group if (job := self._next_job(traits, n, replies[n]))}:
                for n, tokens in zip(jobs, attempt([(job, self._parts[n]) for n, job in jobs.items()]), strict=True):
                    replies[n] = _until_end(replies[n] + tokens, traits.end_tokens)
            for part in reversed([part for n in group for part in self._parts[n]]):
                forget(part.key)
        self.replies = replies
        return replies

    def _next_job(self, traits: EngineLimits, number: int, reply: list[int]) -> Job | None:
        parts, position = self._parts[number], len(reply)
        left = min(REPLY_TOKENS, traits.context_tokens - sum(part.tokens for part in parts)) - position
        if left <= 0 or not traits.end_tokens.isdisjoint(reply):
            return None
        ahead = self.replies[number][position:][: min(left, traits.max_batch_tokens) - 1]
        draft = [token for token in ahead if 0 <= token < traits.vocabulary]
        length = parts[-1].tokens + position if traits.cache_tokens else 0
        prefill = 0 if reply or 1 + length + len(draft) > traits.max_batch_tokens else length
        parents = list(range(-1, len(draft) - 1))
        return Job(parts[-1].key, REQUESTS[number], reply, position, draft, parents, length - prefill, prefill)


def _until_end(tokens: Sequence[int], ends: frozenset[int]) -> list[int]:
    return list(tokens[: next((at + 1 for at, token in enumerate(tokens) if token in ends), None)])
