"""The servers that could hold a cell under an earlier fleet file.

The record names them (`replication.holders`), but it may be lost or restored, and they may have the only copies.
So each server remembers them too, until the text that the cell had as they left has expired.
"""

from collections.abc import Callable

from msgspec import Struct

from draftcell.protocol.peer import Lines
from draftcell.protocol.ranges import Stamp
from draftcell.sessions.lines import expired, line_of, marks_of
from draftcell.settings import Fleet


class Stamped(Struct, frozen=True):
    names: list[str]
    since: Stamp  # a second of the cell's service, after the last of those left


Candidates = dict[int, list[str] | Stamped]  # by cell, present and former


class FormerCandidates:
    """Owns what this server remembers of every cell, since it may be a candidate of any under the next file."""

    def __init__(self, known: Candidates | None = None, keep: Callable[[Candidates], object] = lambda _: None) -> None:
        self._saved = saved = known or {}
        self._known = {cell: each.names if isinstance(each, Stamped) else each for cell, each in saved.items()}
        self._keep = keep
        self._former: dict[int, tuple[str, ...]] = {}
        self._added: dict[int, tuple[str, ...]] = {}

    def of(self, cell: int) -> tuple[str, ...]:
        return self._former.get(cell, ())

    def added_with(self, cell: int) -> tuple[str, ...]:
        """The candidates of a cell that earlier fleet files lacked, for as long as it has had no others."""
        return self._added.get(cell, ())

    def reload(self, fleet: Fleet) -> None:
        """A server that an edit has removed is gone by its operator's word. A removed cell may return."""
        gone, self._former = {name for name in fleet.removed if fleet.server(name) is None}, {}
        known, added, self._added = dict(self._known), self._added, {}
        for cell in fleet.cells:
            present = fleet.candidates(cell)
            former = tuple(name for name in known.get(cell.id, ()) if name not in gone and name not in present)
            if (self._known and cell.id not in known) or added.get(cell.id) == tuple(present):
                self._added[cell.id] = tuple(present)
            known[cell.id] = [*present, *former]
            if former:
                self._former[cell.id] = former
        self._remember(known)

    def offered(self, cell: int, name: str) -> None:
        """That server has said that it has a copy."""
        if name not in self._known[cell]:
            self._former[cell] = (*self.of(cell), name)
            self._added.pop(cell, None)
            self._remember(self._known | {cell: [*self._known[cell], name]})

    def served(self, cell: int, clock: int, lines: Lines) -> None:
        """Note a running primary's clock and lines. A cell whose disks were restored may have forgotten a line."""
        if cell not in self._former:
            return
        saved = self._saved[cell]
        if not isinstance(saved, Stamped) or (line := line_of(saved.since)) not in lines:
            self._save(self._saved | {cell: Stamped(self._known[cell], clock)})
        elif expired(saved.since, marks_of({line: lines[line]})):
            former = self._former.pop(cell)
            self._remember(self._known | {cell: [name for name in self._known[cell] if name not in former]})

    def keep_again(self) -> None:
        self._keep(self._saved)

    def _remember(self, known: dict[int, list[str]]) -> None:
        """A list that has changed loses its stamp."""
        changed = {cell: names for cell, names in known.items() if names != self._known.get(cell)}
        self._known = known
        self._save(self._saved | changed)

    def _save(self, saved: Candidates) -> None:
        if saved != self._saved:
            self._saved = saved
            self._keep(saved)
