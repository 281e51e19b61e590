"""One server's part in erasing a rider's sessions."""

from functools import partial

from draftcell.cell.node import Node
from draftcell.ports import Reading
from draftcell.protocol.admin import Erased, Erasure
from draftcell.replication.marks import has_erasure, with_erasure
from draftcell.replication.primary import Primary
from draftcell.replication.standby import Standby
from draftcell.sessions.lines import AHEAD_S, erasure_second
from draftcell.sessions.table import owner


class Erasing:
    """Erases from each copy here whose cell has named a second, and names one for each cell that it serves."""

    def __init__(self, node: Node, erasure: Erasure) -> None:
        self.before = dict(erasure.before)
        self.sessions = 0  # in the cells that this server leads
        self.unconfirmed: set[int] = set()  # cells whose second is not recorded, or may be a deposed primary's
        self.left: list[int] = []  # cells whose copy here has a later session of the rider, or is fetching one
        self.removed: dict[int, bool | None] = {}  # see `Erased`
        self._led: dict[int, Primary] = {}
        self._name = name = owner(erasure.phone)
        for number, copy in node.copies.items():
            cell = node.cells.get(number)
            role = cell and cell.replica.role
            if cell is not None and isinstance(primary := role, Primary):
                if number not in self.before and cell.serving:
                    self.before[number] = erasure_second(copy.table)
                    self.unconfirmed.add(number)
                self._led[number] = primary
                self.sessions += primary.erase({name: self.before.get(number, 0)})
                primary.write([], partial(self.unconfirmed.discard, number))
            elif copy.table or (isinstance(role, Standby) and role.streaming):  # a write may be on its way
                # A cell that has left the fleet file has no primary, and its clock has stopped.
                copy.erase({name: self.before.get(number, 0) if cell else copy.table.clock + AHEAD_S})
                copy.save([])
            if cell is None and (copy.whole or copy.removed or name in copy.table.erasures):
                self.unconfirmed.add(number)
                self._record(node, number)
            fetching = cell and cell.service and cell.service.session_manager.fetching(erasure.phone)
            if fetching or copy.table.owned_by([name]):
                self.left.append(number)

    def _record(self, node: Node, cell: int) -> None:
        """No primary writes the record of a cell that has left the fleet file, and old disks may yet bring it back.

        A swap that loses to another server's is tried again. After a failure the command must ask again.
        """

        def read(old: Reading) -> None:
            table = node.copies[cell].table
            if (new := with_erasure(old.value, table, self._name)) is None:
                self.removed[cell] = has_erasure(old.value, table, self._name)
                self.unconfirmed.discard(cell)
            else:
                node.records.swap(cell, old, new, lambda landed: self._record(node, cell), lambda reason: None)

        node.records.read(cell, read, lambda reason: None)

    @property
    def answer(self) -> Erased:
        return Erased(self.before, self.sessions, self.recorded, self.left, self.removed)

    @property
    def recorded(self) -> dict[int, int]:
        """For each cell led here, the second before which its record erases the rider's sessions."""
        marks = {number: primary.membership.marks for number, primary in self._led.items()}
        return {number: kept.erasures.get(self._name, kept.expired) for number, kept in marks.items()}
