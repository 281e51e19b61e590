"""All of a server's copies, including those of cells that have left its fleet file."""

from collections.abc import Container

from draftcell.ports import Clock, Disk
from draftcell.replication.session_log import SessionLog

SWEEP_EVERY_S = 5.0


class Copies:
    """Owns the copies in one data folder, and sees that text which no cell expires still leaves it."""

    def __init__(self, disk: Disk, clock: Clock) -> None:
        self._disk = disk
        self._clock = clock
        self._copies = {cell: SessionLog(cell, disk, clock, entries) for cell, entries in disk.load().items()}
        self._unheld_s: dict[int, float] = {}
        self._sweep_at = 0.0
        self._sweeps = 0  # under way

    def __contains__(self, cell: int) -> bool:
        return cell in self._copies

    @property
    def settled(self) -> bool:
        """The disk has done all that it was asked to."""
        return not self._sweeps and all(copy.synced == copy.written for copy in self._copies.values())

    def of(self, cell: int) -> SessionLog:
        if cell not in self._copies:
            self._copies[cell] = SessionLog(cell, self._disk, self._clock, [])
        return self._copies[cell]

    def tick(self, now: float, elapsed_s: float, held: Container[int], retention_s: int) -> None:
        self._unheld_s = {cell: self._unheld_s.get(cell, 0.0) + elapsed_s for cell in self._copies if cell not in held}
        for cell, unheld_s in self._unheld_s.items():
            if unheld_s > retention_s and len(self._copies[cell].table):
                self._copies[cell].discard()
        if now >= self._sweep_at and not self._sweeps:
            self._sweep_at = now + SWEEP_EVERY_S
            self._sweep(retention_s)

    def discard_unheld(self, held: Container[int]) -> None:
        for cell, copy in self._copies.items():
            if cell not in held:
                copy.discard()
        self._sweep(0)

    def _sweep(self, older_than_s: float) -> None:
        self._sweeps += 1
        self._disk.sweep(older_than_s, self._swept)

    def _swept(self) -> None:
        self._sweeps -= 1
