"""The hash verifier, as an accelerator that keeps true time and can hang."""

from collections.abc import Callable
from functools import partial

from draftcell.engine.runner import OnBatch
from draftcell.lab.sim.world import Process, World
from draftcell.models.base import Job, Verified
from draftcell.models.standin.hashed import HashVerifier
from draftcell.settings import ModelSettings


class Accelerator(HashVerifier):
    def __init__(self, settings: ModelSettings, world: World, name: str, process: Process, on_batch: OnBatch) -> None:
        super().__init__(settings, world, name)
        self._process = process
        self._on_batch = on_batch
        self._hung = 0
        self._held: list[Callable[[], object]] = []

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        super().submit(jobs, partial(self._ended, jobs, done))

    def hang(self) -> None:
        self._hung += 1

    def wake(self) -> None:
        self._hung -= 1
        if not self._hung:
            held, self._held = self._held, []
            for answer in held:
                self._process.run(self, answer)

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
