"""Checking this server's engine against saved text that no hash goes with, as none from before 0.4.0 does.

The engine makes no token for a cell before some of its text is checked. One difference bars it while that session
is kept. Once it has reproduced as many tokens as the trial replies have, its hash is the one that goes with the text.
If another server has vouched for it, one check is enough.
"""

from collections.abc import Callable, Iterable, Iterator
from heapq import nsmallest

from draftcell.cell.agreement import Agreement
from draftcell.cell.service import Resources
from draftcell.engine.replay import Replay
from draftcell.engine.scheduler import CellScheduler
from draftcell.models.base import Job, Verdict, Verified
from draftcell.ports import Clock
from draftcell.replication.context import logger
from draftcell.replication.copies import Copies
from draftcell.sessions.session import Session

ENOUGH_TOKENS = 192
AT_ONCE = 2  # replies, since riders wait meanwhile
REST_S = 1.0  # between such checks

Step = tuple[list[Job], int, Callable[[list[Job], list[Verdict]], object]]  # a batch, and who takes its verdicts


class Audit:
    """Owns what the engine has been tried on, and the batches that try it."""

    def __init__(self, agreement: Agreement, copies: Copies, resources: Resources, clock: Clock) -> None:
        self._agreement = agreement
        self._copies = copies
        self._resources = resources
        self._clock = clock
        self._tried: dict[bytes, int] = {}  # each reply's length at the time
        self._matched: dict[bytes, int] = {}
        self._looked_at: list[CellScheduler] = []  # those of the cells that it leads, whose text has been tried
        self._next_at = 0.0
        self._running = False
        self._differing = b""

    def pending(self) -> bool:
        """Whether the engine has saved text to check before any other work. That starts once the verifier is free."""
        agreement, runner = self._agreement, self._resources.loop.runner
        if agreement.refuted and not any(copy.table.get(self._differing) for copy in self._copies.values()):
            agreement.refuted = False
        if self._running:
            return True
        if not agreement.in_doubt or agreement.refuted or not (sample := self._sample()):
            return False
        at_hand = [self._resources.verifier.at_hand(session.head.request.laid_out()) for session in sample]
        if runner.measured and not runner.batches and all(at_hand):
            self._submit_next(self._check(sample))
        return True

    def _sample(self) -> list[Session]:
        """From a cell that this server has begun to lead, at once. From any cell, after a rest for riders' turns.

        A reply that is growing is checked again when it has doubled, and at a takeover.
        """
        for scheduler in self._resources.loop.schedulers:
            if scheduler not in self._looked_at and (sample := self._best(scheduler.primary.table.recent())):
                return sample
        if self._clock.time() < self._next_at and not self._agreement.objection:
            return []
        sessions = (session for copy in self._copies.values() for session in copy.table.recent())
        return self._best(each for each in sessions if len(each.tokens) >= 2 * self._tried.get(each.id, 0))

    def _best(self, sessions: Iterable[Session]) -> list[Session]:
        """Those that show the most for their prefill. While it may make no tokens, the most for all of their time."""
        barred, predict = self._agreement.objection, self._resources.cost.predict

        def cost_per_token(session: Session) -> float:
            prompt = len(session.head.request.text)
            return (predict(1, 0, prompt) if barred else prompt) / min(len(session.tokens), ENOUGH_TOKENS)

        return nsmallest(AT_ONCE, (session for session in sessions if session.tokens), key=cost_per_token)

    def _check(self, sample: list[Session]) -> Iterator[Step]:
        agreement, verifier, prefill = self._agreement, self._resources.verifier, self._resources.prefill
        self._looked_at = [
            scheduler
            for scheduler in self._resources.loop.schedulers
            if scheduler in self._looked_at or scheduler.primary.table.get(sample[0].id) is sample[0]
        ]
        for session in sample:
            self._tried[session.id] = len(session.tokens)
            replay = Replay(verifier, prefill, session, ENOUGH_TOKENS)
            yield from ((*batch, replay.verified) for batch in replay.batches(self._clock.time()))
            if replay.differs:
                logger.warning("this server's engine differs from session %s at %d", session.id.hex(), replay.matched)
                agreement.refuted, self._differing = True, session.id
                self._tried, self._matched, self._looked_at = {}, {}, []
                return
            self._matched[session.id] = replay.matched
            if replay.matched >= ENOUGH_TOKENS:
                break
        self._next_at = self._clock.time() + REST_S
        if agreement.vouched or sum(self._matched.values()) >= ENOUGH_TOKENS:
            agreement.confirmed()

    def _submit_next(self, steps: Iterator[Step]) -> None:
        step = next(steps, None)
        self._running = step is not None
        if step is not None:
            jobs, reserved, take = step

            def then(verified: Verified) -> None:
                take(jobs, verified.verdicts)
                self._submit_next(steps)

            self._resources.loop.runner.submit(jobs, reserved, then)
