"""The hash verifier, as an accelerator that keeps true time, and can hang or waver."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from draftcell.engine.runner import OnBatch
from draftcell.lab.sim.world import Process, World
from draftcell.models.base import Job, Verdict, Verified
from draftcell.models.standin.hashed import HashVerifier, advance, first_state
from draftcell.protocol.phone import Finish
from draftcell.settings import ModelSettings

Waver = Callable[[bytes], int | None]  # for an engine's state, sometimes a token to give in place of the target's


class Accelerator(HashVerifier):
    def __init__(self, settings: ModelSettings, world: World, name: str, process: Process, on_batch: OnBatch) -> None:
        super().__init__(settings, world, name)
        self.seed = settings.seed
        self._process = process
        self._on_batch = on_batch
        self.waver: Waver | None = None
        self._hung = 0
        self._held: list[Callable[[], object]] = []

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        super().submit(jobs, partial(self._ended, jobs, done))

    def follow(self, last: "Accelerator | None") -> None:
        """Go on with the draws of the server's last process, or a storm's restarts would each repeat the first few."""
        if last is not None:
            self._jitter = last._jitter

    def slow_to(self, fixed_ms: float) -> None:
        self._settings = replace(self._settings, fixed_ms=fixed_ms)

    def hang(self) -> None:
        self._hung += 1

    def wake(self) -> None:
        self._hung -= 1
        if not self._hung:
            held, self._held = self._held, []
            for answer in held:
                self._process.run(self, answer)

    def _check(self, job: Job) -> Verdict:
        """An engine that wavers goes on from what its cache holds. With no cache, it has only the job's text."""
        if self.waver is None:
            return super()._check(job)
        if not self.cache_tokens:
            self._states.pop(job.session, None)
        position, state = self._states.get(job.session) or (0, b"")
        if not state or position > job.position:
            position, state = 0, first_state(self._settings.seed, job.request)
        state = advance(state, job.tokens[position : job.position])
        verdict = super()._check(job)
        state = advance(state, verdict.tokens[:-1])
        if verdict.finish is Finish.END_TOKEN or (token := self.waver(state)) is None:
            return verdict
        self._states[job.session] = job.position + len(verdict.tokens), advance(state, [token])
        return Verdict([*verdict.tokens[:-1], token], verdict.finish)

    def _finish(self, done: Callable[[Verified], object], verified: Verified) -> None:
        for key in self._drops[0]:  # which this batch may have cached again
            self._states.pop(key, None)
        super()._finish(done, verified)

    def _ended(self, jobs: list[Job], done: Callable[[Verified], object], verified: Verified) -> None:
        process = self._process
        if not process.alive:
            return
        self._on_batch(jobs, verified)
        answer = partial(done, Verified(verified.verdicts, process.local(verified.start), process.local(verified.end)))
        if self._hung:
            self._held.append(answer)
        else:
            process.run(self, answer)
