"""The operator who publishes one cell's notices, to whichever server takes them."""

from functools import partial
from typing import TYPE_CHECKING

from draftcell.lab.scenario import notices
from draftcell.lab.sim.machine import Machine
from draftcell.models.notices import PUBLISH_WITHIN_S, checked, read

if TYPE_CHECKING:
    from draftcell.lab.sim.cluster import Cluster


class NoticePublisher:
    """Owns the notice that is due, and the one call that may still succeed with it."""

    def __init__(self, cluster: "Cluster", cell: int) -> None:
        self._cluster = cluster
        self._cell = cell
        self._schedule = notices.schedule(cluster.scenario, cell)
        self._text = ""
        self._first_at = self._called_at = 0.0
        self._called: tuple[Machine, object] | None = None
        self._next()

    def _next(self) -> None:
        self._text, self._called = "", None
        if (due := next(self._schedule, None)) is not None:
            at = self._first_at = max(self._cluster.start_s + due[0], self._cluster.world.now)
            self._cluster.world.call_at(at, partial(self._begin, due[1]))

    def _begin(self, text: str) -> None:
        self._text = text
        self._cluster.rows.append(notices.posting(self._cell, text, self._first_at))
        self._try(text)

    def _try(self, text: str) -> None:
        """A call lasts for as long as its server serves, or until it times out."""
        cluster, cell = self._cluster, self._cell
        if text != self._text:
            return
        cluster.world.after(notices.RETRY_S, partial(self._try, text))
        primary = cluster.primary(cell) if cluster.record(cell) else None
        board = primary.node.board(cell) if primary and primary.process.alive and not primary.process.paused else None
        waiting = self._called == (primary, board) and cluster.world.now < self._called_at + PUBLISH_WITHIN_S
        if primary and board and not waiting:
            self._called, self._called_at = (primary, board), cluster.world.now
            done = partial(self._done, text)
            cluster.call(primary, partial(board.publish, checked(notices.body(text)), done))

    def _done(self, text: str, objection: str) -> None:
        if text == self._text and not objection:
            self._cluster.on_published(self._cell, bytes.fromhex(read(checked(notices.body(text))).version))
            self._cluster.rows.append(notices.published(self._cell, text, self._first_at, self._cluster.world.now))
            self._next()
