"""When a server drops its copy of a cell that its fleet file lacks.

Its own file may be the only one that lacks the cell, and its copy may be the last, so it asks the others:

- If the cell is served without it, the copy goes once the cell's marks have expired all of it, as a spare's does.
- If most of them have the same cells as it has for `retention_s`, and none still holds this one, the cell was removed.
  The copy then leaves a note of how far it had got, since a server that was away keeps a shorter one.
  That note can expire the others' copies, so it waits for the longest `retention_s` that any of them has.

The seconds are saved with the copy, so a restart goes on counting. They start again if the server has missed an
edition, since that one may have put the cell back, and they stand still while it knows of one that it has not taken.
"""

from collections.abc import Container
from dataclasses import dataclass
from math import inf

from draftcell.cell.peers import Peers
from draftcell.protocol.peer import PreVote, Record, Witness
from draftcell.replication.claims import newest_of
from draftcell.replication.copies import StoredCopies
from draftcell.replication.log_format import Absent
from draftcell.replication.session_log import SessionLog
from draftcell.replication.timing import ABSENT_S
from draftcell.settings import edition_number

HEARING_S = 2 * ABSENT_S  # after a start, for a server that still holds the cell to say so


@dataclass
class Absence:
    """Of one cell from this server's fleet file."""

    record: Record | None  # the newest that has been heard of
    edition: int
    seconds: float
    agreed_s: float
    retentions_s: dict[str, int]  # of the other servers
    heard_s: float = 0.0  # the part of `agreed_s` that this process has counted
    asked_at: float = -inf

    @property
    def saved(self) -> Absent:
        return Absent(self.edition, int(self.seconds), int(self.agreed_s), tuple(self.retentions_s.items()))


class Removals:
    """Owns the timers of the copies that no cell of this server looks after."""

    def __init__(self, name: str, copies: StoredCopies, peers: Peers) -> None:
        self._name = name
        self._copies = copies
        self._peers = peers
        self._absences: dict[int, Absence] = {}

    def tick(self, now: float, elapsed_s: float, held: Container[int]) -> None:
        copies, peers = self._copies, self._peers
        unheld = [cell for cell, copy in copies.items() if cell not in held and copy.table]
        self._absences = {cell: self._absence(cell, copies[cell]) for cell in unheld}
        for cell, copy in copies.items():
            if (absent := self._absences[cell].saved if cell in unheld else None) != copy.absent:
                copy.absent = absent
                copy.save([])
        for cell, absence in self._absences.items():
            holders = filter(peers.fleet.server, absence.record.holders if absence.record else ())
            others = sorted({*holders, *peers.fleet.neighbours(self._name)} - {self._name})
            if now >= absence.asked_at + ABSENT_S:
                absence.asked_at = now
                for name in others:
                    peers.send(name, PreVote(cell, 0, retention_s=copies[cell].retention_s))
            absence.seconds += elapsed_s
            agreeing = sum(peers.shares(name, "cells") for name in others)
            if agreeing and 2 * (agreeing + 1) > len(others) + 1:
                absence.agreed_s += elapsed_s
                absence.heard_s += elapsed_s
            longest_s = max([copies[cell].retention_s, *absence.retentions_s.values()])
            if absence.agreed_s > longest_s and absence.heard_s > HEARING_S:
                copies[cell].discard(removed=True)

    def _absence(self, cell: int, copy: SessionLog) -> Absence:
        edition = edition_number(self._peers.fleet.edition)
        if (absence := self._absences.get(cell)) is None:
            saved = copy.absent or Absent()
            absence = Absence(copy.record, saved.edition, saved.seconds, saved.agreed_s, dict(saved.retentions_s))
        if edition > absence.edition + 1:
            absence.seconds = absence.agreed_s = 0.0
        absence.edition = edition
        return absence

    def counts_on_it(self, cell: int) -> bool:
        """Whether the cell would need this copy if it were put back, by the newest record that has been heard of."""
        record = self._absences[cell].record if cell in self._absences else self._copies[cell].record
        return bool(self._copies[cell].table) and (record is None or self._name in record.holders)

    def still_held(self, cell: int) -> None:
        """Another server has the cell in its fleet file, and may be waiting for this copy."""
        if (absence := self._absences.get(cell)) is not None:
            absence.agreed_s = 0.0

    def probed(self, name: str, probe: PreVote) -> None:
        if (absence := self._absences.get(probe.cell)) is not None:
            absence.retentions_s[name] = probe.retention_s
        elif 0 < probe.retention_s < (own_s := self._peers.fleet.retention_s):
            self._peers.send(name, PreVote(probe.cell, 0, retention_s=own_s))

    def witnessed(self, theirs: Witness) -> None:
        if (absence := self._absences.get(theirs.cell)) is None:
            return
        self.still_held(theirs.cell)
        copy, record = self._copies[theirs.cell], newest_of(absence.record, theirs.known)
        absence.record, counted = record, record is not None and self._name in record.holders
        waited = absence.seconds > copy.retention_s
        if not counted and copy.table and waited and copy.outlived(theirs, absence.seconds):
            copy.discard()
