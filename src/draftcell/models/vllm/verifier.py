"""The verifier for `vllm:MODEL`: a real model's, which also outlives vLLM's process as a plug-in's does."""

import asyncio
import logging
from contextlib import suppress

from msgspec.structs import replace

from draftcell.models.base import Job, Verified
from draftcell.models.conformance import NonconformingError
from draftcell.models.plugin.child import ClosedError
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.rehearsal import Rehearsal, Tokens, Work
from draftcell.models.plugin.requests import LOOK_EVERY_S
from draftcell.models.real.prompts import Prompt
from draftcell.models.real.verifier import RealVerifier
from draftcell.models.vllm.backend import VllmBackend
from draftcell.models.vllm.drift import MOST_DRIFT
from draftcell.ports import Clock
from draftcell.protocol.phone import Request

log = logging.getLogger(__name__)


class VllmVerifier(RealVerifier):
    """Owns the restarts of vLLM. Unless it is `forgiving`, the first failure of a batch is raised.

    vLLM sees only token ids that the model has, so no request is suspected of a failure. A batch that fails again
    after a restart stops the server.
    """

    def __init__(self, backend: VllmBackend, clock: Clock, forgiving: bool = True) -> None:
        super().__init__(backend, clock)
        self.vocabulary, self.end_tokens = backend.vocabulary, backend.text.end_tokens
        self._backend = backend
        self._forgiving = forgiving
        self._rehearsal: Rehearsal | None = None
        self._watching = self._loop.create_task(self._watch())
        self._watching.add_done_callback(lambda _: backend.close())  # the loop cancels it as the server stops

    def close(self) -> None:
        self._watching.cancel()
        self._backend.close()

    async def rehearse(self, earlier: Tokens) -> Tokens:
        """Its trial replies, which each new process must give too. Call it while nothing is cached."""
        self._rehearsal = Rehearsal(self.parts, earlier)
        return await self._loop.run_in_executor(self._backend.thread, self._rehearse, self._rehearsal)

    async def try_logits(self) -> str:
        """Says how far they move with the batch. Raises `NonconformingError` if that would often change a token."""
        moved = await self._loop.run_in_executor(self._backend.thread, self._backend.drift)
        found = f"its logits move with the batch by {moved:.1e} of the largest"
        if not moved <= MOST_DRIFT:  # a NaN fails too
            raise NonconformingError(f"{found}, and may by {MOST_DRIFT:.0e}")
        return found

    def _rehearse(self, rehearsal: Rehearsal) -> Tokens:
        def attempt(batch: list[Work]) -> Tokens:
            verified = self._backend.run(self._chooser, [(job, self._prompt(job.request)) for job, _ in batch])
            return [verdict.tokens for verdict in verified.verdicts]

        return rehearsal.run(self, self.max_batch, attempt, self._drop)

    def _verify(self, jobs: list[tuple[Job, Prompt]]) -> tuple[Verified, list[Request]]:
        start = self._clock.time()
        try:
            return super()._verify(jobs)
        except EngineError as error:
            if not self._forgiving:
                raise
            log.warning("vLLM failed a batch of %d: %s", len(jobs), error)
        self._restart()
        verified, costly = super()._verify(jobs)
        return replace(verified, start=start, typical=False), costly

    def _restart(self) -> None:
        self._backend.restart()
        if self._rehearsal is not None and self._rehearsal.replies != self._rehearse(self._rehearsal):
            raise EngineError("vLLM has started again, and gives other trial replies than it did")

    def _revive(self) -> None:
        if self._forgiving and not self._backend.running:
            with suppress(ClosedError):
                self._restart()

    async def _watch(self) -> None:
        """An idle standby must not find out at a takeover that vLLM has ended."""
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                await self._loop.run_in_executor(self._backend.thread, self._revive)
        except Exception as error:
            self._loop.call_exception_handler({"message": "vLLM cannot start again", "exception": error})
