"""What a node does when there may be a later edition than its server's (journal/serving-on-the-latest-denials.md).

It has the keeper look, and holds phones' requests until the keeper has that edition's denials in force. If that cannot
be done, or the rest of the edition cannot be taken, the node leaves its cells to the servers that have it. If none has,
each is as fit to lead as any other.
"""

import asyncio
from math import inf
from time import monotonic

import msgspec

from draftcell.cell.node import Node
from draftcell.replication.timing import PROBE_EVERY_S
from draftcell.server.keeper import Obey
from draftcell.server.later import EditionProgress, EditionQuestion

SOONEST_S, SLOWEST_S = 0.1, 2.0  # between two questions
STUCK_S = 3.0
OUT_OF_TOUCH_S = PROBE_EVERY_S + 1.5


class KeepingUp:
    """Owns the barrier before phones' requests, and the node's word on whether it should lead."""

    def __init__(self, node: Node, obey: Obey) -> None:
        self._editions, self._resources, self._obey = node.editions, node.resources, obey
        self._progress = EditionProgress(0, stuck=False)
        self._wanted = asyncio.Event()
        self._store_heard_at = -inf
        self._store_due = False
        self._starting = False  # every server may have been down for an edit, and then only the store knows of it
        self._down_since = inf
        self._others: dict[str, str] = {}  # by server: an edition that the keeper has yet to look at
        self._looked_at: set[str] = set()  # requests wait for one look only, or two rivals could stop each other
        node.editions.on_news, node.editions.on_other = self._review, self._hear_other

    def start(self) -> asyncio.Task[None]:
        self._wanted.set()  # its folder may have a later edition that it could not take
        task = asyncio.create_task(self._run())
        task.add_done_callback(lambda ended: ended.cancelled() or ended.result())  # or requests would wait for ever
        return task

    async def _run(self) -> None:
        pause_s = SOONEST_S
        while True:
            await self._wanted.wait()
            self._wanted.clear()
            question = EditionQuestion(
                self._editions.ahead_of(self._progress.obeyed), self._store_due, dict(self._others)
            )
            self._store_due = False
            answer = await self._obey("catch up", msgspec.json.encode(question))
            self._progress = msgspec.json.decode(answer, type=EditionProgress)
            self._starting &= not question.store
            self._looked_at.update(question.others.values())
            self._others = dict(self._others.items() - question.others.items())
            self._editions.compare_again(self._progress.rivals)
            self._review()
            if unfinished := self._lacking or self._progress.rivals:
                await self._rest(pause_s)
            pause_s = min(2 * pause_s, SLOWEST_S) if unfinished else SOONEST_S

    @property
    def _lacking(self) -> bool:
        """It knows of a later edition, even if no server that has that is in touch now."""
        return self._resources.behind or self._progress.obeyed > self._editions.number

    async def _rest(self, seconds: float) -> None:
        """Unless requests begin to wait."""
        was_since = self._down_since
        for _ in range(round(seconds / SOONEST_S)):
            if self._down_since == was_since and (self._lacking or self._progress.rivals):
                await asyncio.sleep(SOONEST_S)
                self._review()

    def store_answers(self) -> None:
        """After a start, a pause or a cut, the store may have an edition that no server in reach has."""
        before, self._store_heard_at = self._store_heard_at, monotonic()
        if self._store_heard_at > before + OUT_OF_TOUCH_S:
            self._starting |= before == -inf
            self._store_due = True
            self._review()
        self._wanted.set()  # the keeper may also have found one by itself

    def dated(self, wrongly: bool) -> None:
        self._resources.misdated = wrongly

    def _hear_other(self, name: str, edition: str) -> None:
        self._others[name] = edition
        self._review()

    def _review(self) -> None:
        resources, barrier, now = self._resources, self._resources.listener.barrier, monotonic()
        unseen = not self._looked_at.issuperset(self._others.values())
        if self._starting or unseen or self._editions.ahead_of(self._progress.obeyed):
            barrier.down, self._down_since = True, min(self._down_since, now)
        elif barrier.down:
            self._down_since = inf
            barrier.lift()
        resources.behind = bool(self._editions.ahead_of(self._editions.number))
        self._editions.latest = not (self._lacking or barrier.down)
        self._editions.later_retention_s = self._progress.retention_s * self._lacking
        cannot_take = self._lacking and (self._progress.stuck or now > self._down_since + STUCK_S)
        resources.outdated = cannot_take and self._editions.overtaken
        if self._lacking or self._others:
            self._wanted.set()
