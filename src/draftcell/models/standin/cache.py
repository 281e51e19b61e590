"""The stand-in's KV cache. It holds only counts, and refuses any job that a real cache could not run."""

from hashlib import sha256

from draftcell.errors import BrokenPromiseError
from draftcell.models.base import Job, Part
from draftcell.models.memo import Memo
from draftcell.models.standin.words import Words
from draftcell.protocol.phone import Request, encode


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


class CountingCache:
    """Owns the number of tokens held under each key."""

    def __init__(self) -> None:
        self.tokens = 0
        self._held: dict[bytes, int] = {}
        self._checked: dict[bytes, tuple[Request, tuple[Part, ...]]] = {}  # by session, to save cutting it up again

    def prefill(self, job: Job) -> None:
        """Raises unless all that comes before the job's tokens is held, and the whole text if it is checked."""
        request, cut = self._checked.get(job.session, (None, ()))
        if request is not job.request:
            cut = parts(job.session, job.request)
            if job.check:
                self._checked[job.session] = job.request, cut
        for part in cut:
            held = self._held.get(part.key, 0)
            if part.key == job.session:
                length, end = part.tokens + job.position, job.cached + job.prefill
                if job.cached > held or end > length or (job.check and end < length):
                    break
                if end != held:
                    self.add(part.key, end - held)
                return
            if held < part.tokens:
                break
        raise BrokenPromiseError(f"a job for {job.session.hex()} needs text that this verifier does not hold")

    def add(self, key: bytes, tokens: int) -> None:
        self._held[key] = self._held.get(key, 0) + tokens
        self.tokens += tokens

    def drop(self, key: bytes) -> None:
        self.tokens -= self._held.pop(key, 0)
        self._checked.pop(key, None)
