"""Running a plug-in's batches through its failures. The server's picture of the cache stays true, at a cost in time."""

import logging
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from draftcell.models.base import Job, Part
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.process import Deadlines, HungError, VerifierProcess
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

TRIES_ALONE = 3
CANARY_KEY, CANARY = b"canary", Request("Hello", 0, 1)

log = logging.getLogger(__name__)


class Supervisor:
    """Owns the verifier's process, and starts another when it ends. Every call blocks."""

    def __init__(self, settings: ModelSettings, canary: tuple[Part, ...], blame: Callable[[Request], object]) -> None:
        self._deadlines = Deadlines()
        self.process = VerifierProcess(settings, self._deadlines)
        self.traits = self.process.traits
        self.detours = 0  # times that it has spent on more than the batch
        self._settings = settings
        self._canary = (
            Job(CANARY_KEY, CANARY, (), 0, [], cached=canary[-1].tokens if self.traits.cache_tokens else 0),
            canary,
        )
        self._blame = blame
        self._rehearsal: Rehearsal | None = None

    def rehearse(self, rehearsal: Rehearsal) -> Tokens:
        """From now on, each new process must give the same replies."""
        self._rehearsal = rehearsal
        return rehearsal.run(self.traits, self._settings.max_batch, self.attempt, self.process.forget)

    def run(self, batch: list[Work]) -> list[list[int]]:
        """A failed batch is halved until it passes. A job that only ever fails gets no tokens, and is blamed.

        Raises `EngineError` if the verifier cannot answer anything.
        """
        for _ in range(TRIES_ALONE if len(batch) == 1 else 1):
            try:
                return self.attempt(batch)
            except EngineError as error:
                log.warning("the engine failed a batch of %d: %s", len(batch), error)
                self.detours += 1
                if isinstance(error, HungError):
                    return self._single_out(batch)
            if len(batch) == 1 or not self.process.running:
                self._mend()
        if half := len(batch) // 2:
            return self.run(batch[:half]) + self.run(batch[half:])
        self._blame(batch[0][0].request)
        return [[]]

    def attempt(self, batch: list[Work]) -> list[list[int]]:
        if self.traits.cache_tokens:
            for jobs in in_batches(self._lost(batch), self._settings.max_batch, self.traits.max_batch_tokens):
                self.detours += 1
                self.process.run(jobs)
        return self.process.run([job for job, _ in batch])

    def revive(self) -> None:
        if not self.process.running:
            self._mend()

    def _single_out(self, batch: list[Work]) -> list[list[int]]:
        """Each hang costs a deadline and a restart, so the jobs run one by one, and one more hang is proof enough."""
        self._mend()
        answers = []
        for work in batch:
            try:
                answers += self.attempt([work])
            except EngineError as error:
                log.warning("the engine failed a batch of 1: %s", error)
                self._mend()
                if isinstance(error, HungError):
                    self._blame(work[0].request)
                    answers.append([])
                else:
                    answers += self.run([work])
        return answers

    def _lost(self, batch: list[Work]) -> Iterator[Job]:
        """Prefills of the text that the server takes to be cached, and that a failure has lost."""
        held, seen = self.process.held, set()
        for job, parts in batch:
            for part in parts:
                own = part.key == job.session
                have, need = held.get(part.key, 0), job.cached if own else part.tokens
                if have < need and part.key not in seen:
                    lost = job if own else replace(job, session=part.key, tokens=(), position=0)
                    yield replace(lost, draft=[], cached=have, prefill=need - have, check=False)
                seen.add(part.key)
                if own:
                    break

    def _mend(self) -> None:
        """Returns once the verifier has answered a harmless request, in a new process if need be."""
        if self.process.running:
            try:
                return self._try_canary()
            except EngineError as error:
                log.warning("the engine failed a harmless request: %s", error)
        self.process.close()
        log.warning("the engine is starting again")
        self.process = VerifierProcess(self._settings, self._deadlines)
        if self.process.traits != self.traits:
            raise EngineError(f"it has started again as another model: {self.process.traits}")
        if (rehearsal := self._rehearsal) is None:
            return self._try_canary()
        before = rehearsal.replies
        if self.rehearse(rehearsal) != before:
            raise EngineError("it has started again, and gives other trial replies than it did")
        return None

    def _try_canary(self) -> None:
        self.attempt([self._canary])
        self.process.forget(CANARY_KEY)


def in_batches(prefills: Iterable[Job], max_batch: int, max_batch_tokens: int) -> Iterator[list[Job]]:
    """The prefills in order, cut to fit."""
    batch: list[Job] = []
    room = max_batch_tokens
    for job in prefills:
        while job.prefill:
            batch.append(chunk := replace(job, prefill=min(job.prefill, room - 1)))
            job = replace(job, cached=job.cached + chunk.prefill, prefill=job.prefill - chunk.prefill)
            if (room := room - 1 - chunk.prefill) < 2 or len(batch) == max_batch:
                yield batch
                batch, room = [], max_batch_tokens
    if batch:
        yield batch
