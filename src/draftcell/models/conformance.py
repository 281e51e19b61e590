"""Whether a verifier gives each request one reply, however its work is batched, drafted, prefilled and dropped.

The reference is its own reply to each request alone, one token at a time. Every trial must then give the same.
"""

import asyncio
import dataclasses
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from draftcell.models.base import Job, Part, Verdict, Verified, Verifier
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_PROMPT_BYTES
from draftcell.protocol.phone import Decoding, Finish, Request

SENTENCE = "the next train to Harrow leaves from platform 4 , is it late ? où fährt 東京 🚆 \n"
WORDS = SENTENCE.split(" ")
REQUESTS = 12
LEAST_WORDS = 4
MOST_PARTS = 3  # of a trial request
BRIEF_PROMPT_TOKENS = 100
BRIEF_REPLY_TOKENS = 8
BRIEF_TEMPERATURE = 1.5
# By the number of the request that has it. Requests 5, 8 and 9 are greedy, and 10 and 11 are sampled.
RULES: dict[int, tuple[str, object]] = {
    5: ("presence_penalty", 2.0),
    8: ("frequency_penalty", 1.5),
    9: ("repetition_penalty", 1.8),
    10: ("min_p", 0.2),
    11: ("logit_bias", tuple((token, 4.0) for token in range(32, 64))),
}


class NonconformingError(Exception):
    pass


@dataclass(frozen=True)
class ConformanceTrial:
    name: str
    mixed: bool = False
    chains: bool = False
    trees: bool = False
    chunks: bool = False
    losses: bool = False


ALONE = ConformanceTrial("alone, in a new process")
TRIALS = (
    ConformanceTrial("batch mixes", mixed=True),
    ConformanceTrial("chains", chains=True),
    ConformanceTrial("trees", trees=True),
    ConformanceTrial("prefill in chunks", chunks=True),
    ConformanceTrial("cache loss", losses=True),
    ConformanceTrial("all at once", mixed=True, chains=True, trees=True, chunks=True, losses=True),
)


def trials_of(takes_trees: bool) -> list[ConformanceTrial]:
    """An engine that takes no trees is given chains in their place."""
    if takes_trees:
        return list(TRIALS)
    return [dataclasses.replace(trial, trees=False) for trial in TRIALS if trial.chains or not trial.trees]


@dataclass
class Case:
    number: int
    request: Request
    parts: tuple[Part, ...]
    reference: Verdict | None  # the whole reply
    tokens: list[int] = field(default_factory=list)
    finish: Finish = Finish.NOT_YET


def make_requests(verifier: Verifier, seed: int, prompt_tokens: int, reply_tokens: int) -> list[Request]:
    """Short and long, greedy and sampled, with shared, private and no prefixes. Together they fit the cache."""
    rng = Random(seed)
    room = min(verifier.context_tokens, (verifier.cache_tokens or verifier.context_tokens * REQUESTS) // REQUESTS)
    reply_tokens = max(min(reply_tokens, room // 2), 1)
    longest = min(prompt_tokens, room - reply_tokens)

    def words(tokens: int) -> str:
        chosen = rng.choices(WORDS, k=max(tokens, 1))
        while len(chosen) > 1 and (
            verifier.text.count(" ".join(chosen)) > tokens or len(" ".join(chosen).encode()) > MAX_PROMPT_BYTES // 2
        ):
            del chosen[len(chosen) * 9 // 10 :]
        return " ".join(chosen)

    system, turn = words(longest // 8), words(longest // 16)
    requests = []
    for number in range(REQUESTS):
        prefix = ((), (system,), (system, turn))[number % 3]
        prompt = words(longest if number == 0 else max(longest >> rng.randint(2, 8), LEAST_WORDS))
        length, temperature = rng.randint(-(-reply_tokens // 2), reply_tokens), (0.0, 0.9)[number // 2 % 2]
        owner, public = f"phone {number % 2}", min(len(prefix), 1)
        requests.append(Request(prompt, rng.getrandbits(64), length, temperature, (), prefix, None, owner, public))
    if reason := next(filter(None, map(verifier.objection, requests)), ""):
        raise NonconformingError(f"it refuses a trial request: {reason}")
    return requests


def with_rules(verifier: Verifier, requests: list[Request]) -> list[Request]:
    """The same requests, of which some have one rule on sampling, if the engine says that it obeys that rule.

    An engine that keeps counts of a session's tokens must drop those of a rejected draft, and recount a lost cache.
    """
    ruled = list(requests)
    for number, (name, value) in RULES.items():
        if name in verifier.obeys:
            ruled[number] = replace(requests[number], decoding=replace(Decoding(), **{name: value}))
    return ruled


async def try_briefly(verifier: Verifier, takes_trees: bool = True) -> None:
    """What a server asks of an engine before it serves. Rounding shows at near ties, so most replies are sampled."""
    requests = [
        replace(request, temperature=BRIEF_TEMPERATURE) if number % 4 else request
        for number, request in enumerate(make_requests(verifier, 0, BRIEF_PROMPT_TOKENS, BRIEF_REPLY_TOKENS))
    ]
    replies = await Examiner(verifier, ALONE, requests, None, 0).run()
    trials = trials_of(takes_trees)
    for trial in (trials[0], trials[-1]):
        await Examiner(verifier, trial, requests, replies, 0).run()


class Examiner:
    """Owns one trial's sessions and its count of what is cached, as a server would."""

    def __init__(
        self,
        verifier: Verifier,
        trial: ConformanceTrial,
        requests: list[Request],
        references: list[Verdict] | None,
        seed: int,
    ) -> None:
        self.batches = 0
        self._verifier = verifier
        self._trial = trial
        self._rng = Random(f"{seed} {trial.name}")
        self._few_keys = verifier.cache_sequences < REQUESTS * MOST_PARTS
        self._held: dict[bytes, int] = {}
        self._cases = [
            Case(n, request, verifier.parts(self._rng.randbytes(12), request), references[n] if references else None)
            for n, request in enumerate(requests)
        ]
        self._seen = sorted({token for reply in references or () for token in reply.tokens})

    async def run(self) -> list[Verdict]:
        """The whole replies. Raises at the first token that differs from the reference."""
        try:
            await self._finish_replies()
        finally:
            for key in reversed(self._held):
                self._verifier.forget(key)
        return [Verdict(case.tokens, case.finish) for case in self._cases]

    async def _finish_replies(self) -> None:
        rng, verifier = self._rng, self._verifier
        while cases := [case for case in self._cases if not case.finish][: verifier.cache_sequences // MOST_PARTS]:
            size = rng.randint(1, min(len(cases), verifier.max_batch)) if self._trial.mixed else 1
            room, batch = verifier.max_batch_tokens, dict[bytes, tuple[Case, Job]]()
            for case in rng.sample(cases, size) if self._trial.mixed else cases[:1]:
                if room >= 2 and (job := self._next_job(case, room)).session not in batch:
                    batch[job.session] = case, job
                    self._held[job.session] = job.cached + job.prefill
                    room -= 1 + job.prefill + len(job.draft)
            verdicts = await verify(verifier, [job for _, job in batch.values()])
            self.batches += 1
            for (case, job), verdict in zip(batch.values(), verdicts, strict=True):
                self._take(case, job, verdict)

    def _next_job(self, case: Case, room: int) -> Job:
        rng, position, key = self._rng, len(case.tokens), case.parts[-1].key
        most = max(int(room * rng.random() ** 4), 1) if self._trial.chunks and rng.random() < 0.1 else room
        cached = prefill = 0
        for part in case.parts if self._verifier.cache_tokens else ():
            own = part.key == key
            cached, length = self._held.get(part.key, 0), part.tokens + position * own
            if self._trial.chunks:
                most = min(most, rng.choice((1, rng.randint(1, 20), rng.randint(1, length or 1), length or 1)))
            prefill = min(length - cached, room - 1, most)
            if cached + prefill < length or (prefill and (not own or (self._trial.chunks and rng.random() < 0.5))):
                tokens = case.tokens if own else []
                return Job(
                    part.key, case.request, tokens, len(tokens), [], [], cached=cached, prefill=prefill, check=False
                )
        draft, parents = self._draft(case)
        size = min(room - 1 - prefill, MAX_DRAFT_TOKENS)
        return Job(key, case.request, case.tokens, position, draft[:size], parents[:size], cached, prefill)

    def _draft(self, case: Case) -> tuple[list[int], list[int]]:
        """The right path for a while, and then a wrong one. In a tree, wrong branches hold right tokens too."""
        rng, trial = self._rng, self._trial
        tree = trial.trees and (not trial.chains or rng.random() < 0.5)
        if case.reference is None or not (tree or trial.chains):
            return [], []
        depth = min(rng.choice((1, 3, 6, 12)), case.request.max_tokens - len(case.tokens) - 1)
        ahead = case.reference.tokens[len(case.tokens) :][:depth]
        wrong_at, draft, parents, parent, decoy = rng.randint(0, 2 * depth), list[int](), list[int](), -1, -1
        for at, token in enumerate(ahead):
            others = [other for other in self._seen if other != token] or [int(not token)]
            guesses = rng.sample(others, min(rng.randint(0, 2) * tree + (at == wrong_at), len(others)))
            if at != wrong_at:
                guesses.insert(rng.randint(0, len(guesses)), token)
            if decoy >= 0:
                draft.append(token)
                parents.append(decoy)
            first = len(draft)
            draft += guesses
            parents += [parent] * len(guesses)
            parent = first + (guesses.index(token) if token in guesses else 0)
            decoy = next((node for node in range(first, len(draft)) if node != parent), -1)
        return draft, parents

    def _take(self, case: Case, job: Job, verdict: Verdict) -> None:
        expected = Verdict([], Finish.NOT_YET) if not job.check else case.reference and _expected(job, case.reference)
        if (expected is not None and verdict != expected) or job.check != bool(verdict.tokens):
            raise NonconformingError(
                f"request {case.number} at position {job.position}: expected {expected}, and got {verdict}; "
                f"cached {job.cached}, prefill {job.prefill}, draft {job.draft}, parents {list(job.parents)}"
            )
        if not job.check:
            return
        loss = self._rng.random() if self._trial.losses else 1.0
        if loss < 0.1:
            return  # the verdict is lost, as when a phone's link is cut, and the turn is taken again
        self._held[job.session] += len(verdict.tokens)
        case.tokens += verdict.tokens
        case.finish = verdict.finish
        if loss < 0.2:
            self._held[job.session] = self._rng.randint(0, self._held[job.session])
        elif loss < 0.25 or case.finish:
            self._drop(case)

    def _drop(self, case: Case) -> None:
        """Its own text, and in a trial of losses or with few keys any shared part that no cached text follows."""
        for part in reversed(case.parts if self._trial.losses or self._few_keys else case.parts[-1:]):
            others = (other.parts for other in self._cases if part in other.parts[:-1])
            if any(later.key in self._held for parts in others for later in parts[parts.index(part) + 1 :]):
                return
            self._held.pop(part.key, None)
            self._verifier.forget(part.key)


def _expected(job: Job, reply: Verdict) -> Verdict:
    children = {edge: node for node, edge in enumerate(zip(job.parents, job.draft, strict=False))}
    node, end = -1, job.position + 1
    while end < len(reply.tokens) and (edge := (node, reply.tokens[end - 1])) in children:
        node, end = children[edge], end + 1
    return Verdict(reply.tokens[job.position : end], reply.finish if end == len(reply.tokens) else Finish.NOT_YET)


async def verify(verifier: Verifier, jobs: list[Job]) -> list[Verdict]:
    return (await run_batch(verifier, jobs)).verdicts


async def run_batch(verifier: Verifier, jobs: list[Job]) -> Verified:
    """A verifier fails by raising in a callback, and here that error is raised to the caller."""
    loop = asyncio.get_running_loop()
    done: asyncio.Future[Verified] = loop.create_future()
    before = loop.get_exception_handler()
    loop.set_exception_handler(lambda _, context: done.set_exception(context.get("exception", RuntimeError(context))))
    try:
        verifier.submit(jobs, done.set_result)
        return await done
    finally:
        loop.set_exception_handler(before)
