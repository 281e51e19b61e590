"""All of a server's copies, including those of cells that have left its fleet file."""

from draftcell.ports import Clock, Disk, Stored
from draftcell.replication.session_log import SessionLog
from draftcell.replication.timing import AUDIT_S
from draftcell.sessions.erasures import Erasures
from draftcell.sessions.known_dates import KnownDates


class StoredCopies(dict[int, SessionLog]):
    """Owns the copies in one data folder, and the sweeps of its files."""

    def __init__(self, disk: Disk, clock: Clock, retention_s: int, erasures: Erasures) -> None:
        super().__init__()
        self.dates = KnownDates(clock)
        self.erased = 0  # sessions, in the cells that this server led at the time
        self._erasures = erasures
        self._disk = disk
        self._clock = clock
        self._retention_s = retention_s
        self._sweep_at = 0.0
        self._sweeping = False
        self._purges_asked = self.purges_done = 0
        self._purge_of_all = 0  # the last one
        for cell, stored in disk.load().items():
            self._open(cell, stored)
        erasures.listeners.append(lambda new: self.purge())  # files that were set aside may hold that text too

    def __missing__(self, cell: int) -> SessionLog:
        return self._open(cell, Stored([]))

    def tick(self, now: float, retention_s: int) -> None:
        self._retention_s = retention_s
        for copy in self.values():
            copy.retention_s = retention_s
        if self._sweeping:
            return
        if self._purges_asked > self.purges_done and not any(copy.purging for copy in self.values()):
            self._sweep(0, self._purges_asked)
        elif now >= self._sweep_at:
            self._sweep_at = now + AUDIT_S
            self._sweep(retention_s, self.purges_done)

    @property
    def purging(self) -> bool:
        """An operator is waiting for that."""
        return self._purges_asked > self.purges_done

    @property
    def unread(self) -> bool:
        """Some file cannot be read yet, so nothing shows whose text it has."""
        return self._disk.unread

    @property
    def strays(self) -> list[str]:
        return self._disk.strays

    def purge(self, unread_too: bool = False) -> int:
        """No readable file has what was erased or discarded so far, once `purges_done` reaches the result."""
        self._purges_asked += 1
        if unread_too:
            self._purge_of_all = self._purges_asked
        return self._purges_asked

    def _open(self, cell: int, stored: Stored) -> SessionLog:
        self[cell] = SessionLog(cell, self._disk, self._clock, stored, self._retention_s, self._erasures, self.dates)
        return self[cell]

    def _sweep(self, older_than_s: float, purges: int) -> None:
        def swept() -> None:
            self._sweeping, self.purges_done = False, purges

        self._sweeping = True
        unread_s = 0 if self.purges_done < self._purge_of_all <= purges else self._retention_s
        self._disk.sweep(older_than_s, swept, unread_s)
