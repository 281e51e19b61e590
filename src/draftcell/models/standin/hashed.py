"""The stand-in target: a hash chain or a recording, and a verifier whose batches take as long as an accelerator's."""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from hashlib import sha256
from random import Random
from struct import Struct

from draftcell.errors import BrokenPromiseError
from draftcell.models.base import CHAIN, NO_LIMIT, Job, Part, RequestReader, Verdict, Verified
from draftcell.models.standin import cache as hashed_cache
from draftcell.models.standin.recording import Ids, load_recording
from draftcell.models.standin.words import END_TOKEN as END_TOKEN
from draftcell.models.standin.words import VOCABULARY as VOCABULARY
from draftcell.models.standin.words import Words
from draftcell.models.text import Text, stops_of
from draftcell.ports import Clock
from draftcell.protocol.phone import Finish, Request
from draftcell.settings import ModelSettings

TOKENIZER = Words.tokenizer
CACHED_SESSIONS = 8192
NOT_YET = Finish.NOT_YET

new_hash = sha256().copy  # a third quicker than making one
_first_bytes, _with_token = Struct("<Q").unpack_from, Struct("<32sI").pack


def first_state(model_seed: int, request: Request) -> bytes:
    seeds = model_seed.to_bytes(8, "little") + request.seed.to_bytes(8, "little")
    return sha256(seeds + request.text.encode()).digest()


def next_token(state: bytes) -> int:
    return _first_bytes(state)[0] % VOCABULARY  # type: ignore[no-any-return]


def next_state(state: bytes, token: int) -> bytes:
    hashing = new_hash()
    hashing.update(_with_token(state, token))
    return hashing.digest()


def advance(state: bytes, tokens: Iterable[int]) -> bytes:
    for token in tokens:
        state = next_state(state, token)
    return state


def _child(job: Job, parent: int, token: int) -> int | None:
    """The drafted token that follows `parent` and is this one. Parents come before their children."""
    draft, node = job.draft, parent
    while token in draft[node + 1 :]:
        node = draft.index(token, node + 1)
        if job.parents[node] == parent:
            return node
    return None


def _replay(job: Job, reply: list[int]) -> Verdict:
    tokens: list[int] = []
    node: int | None = -1
    for token in reply[job.position : job.request.max_tokens]:
        if node is None:
            return Verdict(tokens, NOT_YET)
        tokens.append(token)
        node = _child(job, node, token)
    return Verdict(tokens, Finish.END_TOKEN if tokens[-1] in Ids.end_tokens else Finish.LENGTH)


class HashVerifier(RequestReader):
    patience_s = 0.7
    tokenizer = TOKENIZER
    context_tokens = cache_sequences = NO_LIMIT
    # It is certain of each token, so the first three change nothing.
    obeys = frozenset({"top_p", "top_k", "min_p", "ignore_eos"})

    def __init__(self, settings: ModelSettings, clock: Clock, name: str = "") -> None:
        self.max_batch = settings.max_batch
        self.max_batch_tokens = settings.max_batch_tokens or NO_LIMIT
        self.cache_tokens = (settings.cache_tokens or NO_LIMIT) if settings.prefill_token_ms else 0
        self._recording = load_recording(settings.replies) if settings.replies else None
        self.fingerprint = "recorded text" if self._recording else f"hash, seed {settings.seed}"
        self.fingerprint *= not settings.absent
        self.text: Text = Ids() if self._recording else Words()
        self._settings = settings
        self._clock = clock
        self._busy_until = 0.0
        self._states: dict[bytes, tuple[int, bytes]] = {}  # position and state, to save hashing a text again
        self._cache = hashed_cache.CountingCache(self.parts)
        self._drops: deque[list[bytes]] = deque()  # for each batch submitted, the keys to drop after it
        self._runs: deque[Callable[[], None]] = deque()  # the running batch, and those behind it
        self._jitter = Random(f"jitter {settings.seed} {name}")  # so that no two servers draw alike

    def objection(self, request: Request) -> str:
        return ""

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return hashed_cache.parts(session, request)

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        cost = self._settings
        tokens = len(jobs) + sum([len(job.draft) for job in jobs])
        prefilled = sum([job.prefill for job in jobs]) if self.cache_tokens else 0
        if tokens + prefilled > self.max_batch_tokens:
            raise BrokenPromiseError(f"a batch has {tokens + prefilled} tokens, of {self.max_batch_tokens} at most")
        took_ms = cost.fixed_ms + cost.per_sequence_ms * len(jobs) + cost.per_token_ms * tokens
        took_ms += cost.prefill_token_ms * prefilled
        start = max(self._clock.time(), self._busy_until)
        end = self._busy_until = start + took_ms * (1 + cost.jitter * self._jitter.random()) / 1000
        self._drops.append([])
        self._runs.append(partial(self._run, jobs, done, start, end))
        if len(self._runs) == 1:
            self._clock.call_at(start, self._runs[0])

    def forget(self, session: bytes) -> None:
        self._states.pop(session, None)
        if self._drops:
            self._drops[-1].append(session)
        else:
            self._cache.drop(session)

    def _run(self, jobs: list[Job], done: Callable[[Verified], object], start: float, end: float) -> None:
        """The hashing is part of the batch's time, and its verdicts come out at the end."""
        run, check, check_to_stop = self._cache.run, self._check, self._check_to_stop
        if self.cache_tokens:
            verdicts = [run(job, check_to_stop if job.request.stop else check) for job in jobs]
        else:
            verdicts = [check_to_stop(job) if job.request.stop else check(job) for job in jobs]
        while len(self._states) > CACHED_SESSIONS:
            del self._states[next(iter(self._states))]
        cached = self._cache.tokens
        if cached > self.cache_tokens:
            raise BrokenPromiseError(f"a batch left {cached} tokens in a cache of {self.cache_tokens}")
        self._clock.call_at(end, partial(self._finish, done, Verified(verdicts, start, end, cached=cached)))

    def _finish(self, done: Callable[[Verified], object], verified: Verified) -> None:
        for key in self._drops.popleft():
            self._cache.drop(key)
        self._runs.popleft()
        if self._runs:
            self._clock.call_at(verified.end, self._runs[0])
        done(verified)

    def _check_to_stop(self, job: Job) -> Verdict:
        return stops_of(self.text, job.request.stop).cut(job, self._check(job))

    def _check(self, job: Job) -> Verdict:
        """A prompt that was not recorded, such as the server's probe, gets the hash."""
        if self._recording is not None and (line := self._recording.lines.get(job.request.prompt)):
            return _replay(job, line.reply)
        position, state = self._states.get(job.session) or (0, b"")
        if not state or position > job.position:
            position, state = 0, first_state(self._settings.seed, job.request)
        if position < job.position:
            state = advance(state, job.tokens[position : job.position])
        room = job.request.max_tokens - job.position
        tokens: list[int] = []
        node: int | None = -1
        chain = iter(job.draft) if job.parents is CHAIN else None
        while node is not None:
            token = next_token(state)
            tokens.append(token)
            if token == END_TOKEN and not (job.request.decoding and job.request.decoding.ignore_eos):
                return Verdict(tokens, Finish.END_TOKEN)
            if len(tokens) == room:
                return Verdict(tokens, Finish.LENGTH)
            state = next_state(state, token)
            if chain is None:
                node = _child(job, node, token)
            elif next(chain, None) != token:
                break
        self._states[job.session] = job.position + len(tokens), state
        return Verdict(tokens, NOT_YET)
