"""The servers that could hold a cell under an earlier fleet file.

Usually the record names them. But if it is lost, or its servers have lost their disks, they may have the only copies.
So a founding and a recovery wait for them too, until the cell has been served for as long as text is kept.
"""

from collections.abc import Callable

from draftcell.settings import Fleet

Candidates = dict[int, list[str]]  # by cell, present and former


class FormerCandidates:
    """Owns what this server remembers of every cell, since it may be a candidate of any under the next file."""

    def __init__(self, known: Candidates | None = None, keep: Callable[[Candidates], object] = lambda _: None) -> None:
        self._known = known or {}
        self._keep = keep
        self._former: dict[int, tuple[str, ...]] = {}
        self._served_s: dict[int, float] = {}  # since the cell's candidates changed, or it last had no primary

    def of(self, cell: int) -> tuple[str, ...]:
        return self._former.get(cell, ())

    def reload(self, fleet: Fleet) -> None:
        """A server that has left the file is gone by its operator's word. A cell that has left it may return."""
        names, before, self._former = {server.name for server in fleet.servers}, self._former, {}
        known = dict(self._known)
        for cell in fleet.cells:
            present = fleet.candidates(cell)
            former = tuple(name for name in known.get(cell.id, ()) if name in names and name not in present)
            known[cell.id] = [*present, *former]
            if former:
                self._former[cell.id] = former
            if former != before.get(cell.id):
                self.stopped(cell.id)
        self._remember(known)

    def stopped(self, cell: int) -> None:
        self._served_s.pop(cell, None)

    def tick(self, elapsed_s: float, retention_s: int) -> None:
        self._served_s = {cell: self._served_s.get(cell, 0.0) + elapsed_s for cell in self._former}
        if over := {cell: self._former.pop(cell) for cell, seconds in self._served_s.items() if seconds > retention_s}:
            known = self._known.items()
            self._remember({cell: [name for name in names if name not in over.get(cell, ())] for cell, names in known})

    def _remember(self, known: Candidates) -> None:
        if known != self._known:
            self._known = known
            self._keep(known)
