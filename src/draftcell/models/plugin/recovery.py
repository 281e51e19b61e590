"""Running a plug-in's batches through its failures. The server's picture of the cache stays true, at a cost in time."""

import logging
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from threading import Event

from msgspec.structs import replace

from draftcell.models.base import CRASHES, Job, Part
from draftcell.models.plugin.child import Program, despite_signals, weight
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.process import WORKER, BatchDeadlines, VerifierProcess
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

TRIES_ALONE = 3
BLAMED = "the engine keeps failing on this request, and answers others"
CANARY_KEY, CANARY = b"canary", Request("Hello", 0, 1)

log = logging.getLogger(__name__)


class Supervisor:
    """Owns the verifier's process, and starts another when it ends. Every call blocks."""

    def __init__(
        self,
        settings: ModelSettings,
        parts: Callable[[bytes, Request], tuple[Part, ...]],
        blame: Callable[[Request, str], object],
        closed: Event,
    ) -> None:
        self._start = partial(VerifierProcess, Program(WORKER, closed), settings, BatchDeadlines())
        self.process = despite_signals(self._start)
        self.traits = self.process.traits
        self.detours = 0  # times that it has spent on more than the batch
        self._settings = settings
        self._parts = parts
        self._blame = blame
        self._rehearsal: Rehearsal | None = None

    def rehearse(self, rehearsal: Rehearsal) -> Tokens:
        """From now on, each new process must give the same replies."""

        def attempt() -> Tokens:
            self.revive()
            return self._run_rehearsal(rehearsal)

        replies = despite_signals(attempt)
        self._rehearsal = rehearsal
        return replies

    def _run_rehearsal(self, rehearsal: Rehearsal) -> Tokens:
        return rehearsal.run(self.traits, self._settings.max_batch, self.attempt, self.process.forget)

    def run(self, batch: list[Work]) -> list[list[int]]:
        """A failed batch is halved until it passes. A job that only ever fails gets no tokens, and is blamed.

        Raises `EngineError` if the verifier cannot answer anything.
        """
        self.revive()
        for _ in range(TRIES_ALONE if len(batch) == 1 else 1):
            if not isinstance(answers := self._try(batch), EngineError):
                return answers
            if self._mend():
                return [self._alone(work) for work in batch]
        if half := len(batch) // 2:
            return self.run(batch[:half]) + self.run(batch[half:])
        self._blame(batch[0][0].request, BLAMED)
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

    def tend(self) -> None:
        """Call it often, or an idle process would keep the text that it is to forget until the next batch."""
        if self.process.forgotten:
            self._try([])
        self.revive()

    def _try(self, batch: list[Work]) -> list[list[int]] | EngineError:
        try:
            return self.attempt(batch)
        except EngineError as error:
            log.warning("the engine failed a batch of %d: %s", len(batch), error)
            self.detours += 1
            return error

    def _alone(self, work: Work) -> list[int]:
        """Its batch cost a restart, and halves would cost one each. A crash or a hang on it alone is proof enough."""
        errors, restarts = 0, 0.0
        while errors < TRIES_ALONE and restarts < 1:
            if not isinstance(answers := self._try([work]), EngineError):
                return answers[0]
            if self._mend():
                restarts += weight(answers)
            else:
                errors += 1
        self._blame(work[0].request, CRASHES if restarts else BLAMED)
        return []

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

    def _mend(self) -> bool:
        """Returns once the verifier has answered a harmless request. True if that took a new process."""
        self.detours += 1
        if self.process.running:
            try:
                self._try_canary()
                return False
            except EngineError as error:
                log.warning("the engine failed a harmless request: %s", error)
        despite_signals(self._restart)
        return True

    def _restart(self) -> None:
        self.process.close()
        log.warning("the engine is starting again")
        self.process = self._start()
        if self.process.traits != self.traits:
            raise EngineError(f"it has started again as another model: {self.process.traits}")
        if (rehearsal := self._rehearsal) is None:
            self._try_canary()
        elif rehearsal.replies != self._run_rehearsal(rehearsal):
            raise EngineError("it has started again, and gives other trial replies than it did")

    def _try_canary(self) -> None:
        parts = self._parts(CANARY_KEY, CANARY)
        cached = parts[-1].tokens if self.traits.cache_tokens else 0
        self.attempt([(Job(CANARY_KEY, CANARY, (), 0, [], cached=cached), parts)])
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
