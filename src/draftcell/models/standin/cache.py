"""The stand-in's KV cache. It holds only counts, and refuses any job that a real cache could not run."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from hashlib import sha256

from draftcell.errors import BrokenPromiseError
from draftcell.models.base import Job, Part, Verdict
from draftcell.models.memo import Memo
from draftcell.models.standin.words import Words
from draftcell.protocol.phone import Finish, Request, encode


def _cut(salted: tuple[tuple[str, ...], tuple[bytes, ...]]) -> tuple[Part, ...]:
    parts, key = [], b""
    for block, salt in zip(*salted, strict=True):
        key = sha256(encode((key, salt, block))).digest()[:16]
        parts.append(Part(key, Words.count(block)))
    return tuple(parts)


_shared_parts = Memo(_cut, 4096)


def parts(session: bytes, request: Request) -> tuple[Part, ...]:
    salts = tuple(map(request.salt, range(len(request.prefix))))
    return (*_shared_parts((request.prefix, salts)), Part(session, Words.count(request.prompt)))


@dataclass(slots=True)
class CachedSequence:
    tokens: int = 0
    request: Request | None = None  # a session's, so that it is not cut up again
    before: Sequence[Part] = ()
    prompt_tokens: int = 0


class CountingCache:
    """Owns the number of tokens held under each key."""

    def __init__(self, parts: Callable[[bytes, Request], tuple[Part, ...]]) -> None:
        self.tokens = 0
        self._parts = parts
        self._held = defaultdict[bytes, CachedSequence](CachedSequence)

    def run(self, job: Job, check: Callable[[Job], Verdict]) -> Verdict:
        """Raises unless all that comes before the job's tokens is held, and the whole text if it is checked."""
        held = self._held[job.session]
        if held.request is not job.request:
            cut = self._parts(job.session, job.request)
            place = [part.key for part in cut].index(job.session)
            held.before, held.prompt_tokens = cut[:place], cut[place].tokens
            held.request = None if cut[place + 1 :] else job.request
        length, end = held.prompt_tokens + job.position, job.cached + job.prefill
        lacking = job.cached > held.tokens or (end != length and (job.check or end > length))
        for part in held.before:
            lacking = lacking or self._held[part.key].tokens < part.tokens
        if lacking:
            raise BrokenPromiseError(f"a job for {job.session.hex()} needs text that this verifier does not hold")
        verdict = check(job) if job.check else Verdict([], Finish.NOT_YET)
        end += len(verdict.tokens)
        self.tokens, held.tokens = self.tokens + end - held.tokens, end
        return verdict

    def drop(self, key: bytes) -> None:
        self.tokens -= self._held.pop(key, CachedSequence()).tokens
