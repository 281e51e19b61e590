"""The stand-in target: a hash chain, and a verifier that makes a batch take as long as an accelerator would."""

from collections.abc import Callable, Iterable
from functools import partial
from hashlib import sha256

from draftcell.models.base import NO_LIMIT, Job, Part, Verdict, Verified
from draftcell.models.stops import cut_at_stop
from draftcell.models.words import END_TOKEN as END_TOKEN
from draftcell.models.words import VOCABULARY as VOCABULARY
from draftcell.models.words import Words
from draftcell.ports import Clock
from draftcell.protocol.phone import Finish, Request
from draftcell.settings import ModelSettings

TOKENIZER = Words.tokenizer
CACHED_SESSIONS = 8192


def first_state(model_seed: int, request: Request) -> bytes:
    seeds = model_seed.to_bytes(8, "little") + request.seed.to_bytes(8, "little")
    return sha256(seeds + request.text.encode()).digest()


def next_token(state: bytes) -> int:
    return int.from_bytes(state[:8], "little") % VOCABULARY


def advance(state: bytes, tokens: Iterable[int]) -> bytes:
    for token in tokens:
        state = sha256(state + token.to_bytes(4, "little")).digest()
    return state


class HashVerifier:
    patience_s = 0.7
    tokenizer = TOKENIZER
    max_batch_tokens = NO_LIMIT
    cache_tokens = 0

    def __init__(self, settings: ModelSettings, clock: Clock) -> None:
        self.max_batch = settings.max_batch
        self.fingerprint = f"hash, seed {settings.seed}"
        self._settings = settings
        self._clock = clock
        self._busy_until = 0.0
        self._states: dict[bytes, tuple[int, bytes]] = {}  # position and state, as a KV cache would hold them

    def objection(self, request: Request) -> str:
        return ""

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return ()

    def reserve(self, session: bytes, request: Request) -> bool:
        return True

    def expect(self, session: bytes, request: Request, position: int) -> None:
        pass

    def rebuild_s(self, sessions: Iterable[bytes]) -> float:
        return 0.0

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        cost = self._settings
        tokens = len(jobs) + sum(len(job.draft) for job in jobs)
        start = max(self._clock.time(), self._busy_until)
        end = start + (cost.fixed_ms + cost.per_sequence_ms * len(jobs) + cost.per_token_ms * tokens) / 1000
        self._busy_until = end
        self._clock.call_at(end, partial(self._finish, jobs, done, start, end))

    def forget(self, session: bytes) -> None:
        self._states.pop(session, None)

    def _finish(self, jobs: list[Job], done: Callable[[Verified], object], start: float, end: float) -> None:
        verdicts = [self._check_to_stop(job) if job.request.stop else self._check(job) for job in jobs]
        while len(self._states) > CACHED_SESSIONS:
            del self._states[next(iter(self._states))]
        done(Verified(verdicts, start, end))

    def _check_to_stop(self, job: Job) -> Verdict:
        return cut_at_stop(job, self._check(job), Words().piece)

    def _check(self, job: Job) -> Verdict:
        position, state = self._states.pop(job.session, (0, b""))
        if not state or position > job.position:
            position, state = 0, first_state(self._settings.seed, job.request)
        if position < job.position:
            state = advance(state, job.tokens[position : job.position])
        room = job.request.max_tokens - job.position
        tokens: list[int] = []
        for guess in (*job.draft, None):
            token = next_token(state)
            tokens.append(token)
            if token == END_TOKEN:
                return Verdict(tokens, Finish.END_TOKEN)
            if len(tokens) == room:
                return Verdict(tokens, Finish.LENGTH)
            state = advance(state, (token,))
            if token != guess:
                break
        self._states[job.session] = job.position + len(tokens), state
        return Verdict(tokens, Finish.NOT_YET)
