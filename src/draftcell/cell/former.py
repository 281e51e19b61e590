"""The servers that could hold a cell under an earlier fleet file.

The record names them (`replication.holders`), but it may be lost or restored, and they may have the only copies.
So each server remembers them too, until the cell has been served for as long as text is kept.
"""

from collections.abc import Callable

from draftcell.replication.timing import AUDIT_S
from draftcell.sessions.lines import line_of
from draftcell.settings import Fleet

Candidates = dict[int, list[str]]  # by cell, present and former


class FormerCandidates:
    """Owns what this server remembers of every cell, since it may be a candidate of any under the next file."""

    def __init__(self, known: Candidates | None = None, keep: Callable[[Candidates], object] = lambda _: None) -> None:
        self._known = known or {}
        self._keep = keep
        self._former: dict[int, tuple[str, ...]] = {}
        self._added: dict[int, tuple[str, ...]] = {}
        self._served: dict[int, tuple[int, int]] = {}  # seconds since the cell's candidates changed, and its last clock

    def of(self, cell: int) -> tuple[str, ...]:
        return self._former.get(cell, ())

    def added_with(self, cell: int) -> tuple[str, ...]:
        """The candidates of a cell that earlier fleet files lacked, for as long as it has had no others."""
        return self._added.get(cell, ())

    def reload(self, fleet: Fleet) -> None:
        """A server that has left the file is gone by its operator's word. A cell that has left it may return."""
        names, before, self._former = {server.name for server in fleet.servers}, self._former, {}
        known, added, self._added = dict(self._known), self._added, {}
        for cell in fleet.cells:
            present = fleet.candidates(cell)
            former = tuple(name for name in known.get(cell.id, ()) if name in names and name not in present)
            if (self._known and cell.id not in known) or added.get(cell.id) == tuple(present):
                self._added[cell.id] = tuple(present)
            known[cell.id] = [*present, *former]
            if former:
                self._former[cell.id] = former
            if former != before.get(cell.id):
                self._served.pop(cell.id, None)
        self._remember(known)

    def offered(self, cell: int, name: str) -> None:
        """That server has said that it has a copy."""
        if name not in self._known[cell]:
            self._former[cell] = (*self.of(cell), name)
            self._added.pop(cell, None)
            self._served.pop(cell, None)
            self._remember(self._known | {cell: [*self._known[cell], name]})

    def served(self, cell: int, clock: int, retention_s: int) -> None:
        """Note a primary's clock, which runs only while the cell is served. A jump counts for little."""
        if cell not in self._former:
            return
        served_s, last = self._served.get(cell, (0, clock))
        if line_of(clock) == line_of(last):
            served_s += min(max(clock - last, 0), int(AUDIT_S))
        self._served[cell] = served_s, clock
        if served_s > retention_s:
            former = self._former.pop(cell)
            self._remember(self._known | {cell: [name for name in self._known[cell] if name not in former]})

    def keep_again(self) -> None:
        self._keep(self._known)

    def _remember(self, known: Candidates) -> None:
        if known != self._known:
            self._known = known
            self._keep(known)
