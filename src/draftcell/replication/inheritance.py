"""What a new primary must merge before its copy may be shown, or spread as complete.

A write is on every member of the record, or on all but one standby and on the reserve. Only a process that has run
since the record listed it knows that it has forgotten nothing. So a listed process may go on alone where acks never
skip, and otherwise once it has merged one more such process. Any other primary needs a census.
Where the record names a `site`, one of those processes must be there.

Copies that were dropped with a removed cell leave only a note of how far they had got. If a census finds none left that
got as far, the rest may be short, so their sessions expire too. They also do if all but one of the record's servers
have such a note: an ack needs two of them, so the cell has not been served since.
A census that left a server out cannot tell that no copy got as far, so it leaves that to its `doubt`.
"""

from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol.peer import CensusBasis, Holdings, Lines, Member, Record, Removal
from draftcell.replication.claims import EpochClaim
from draftcell.replication.context import Context
from draftcell.replication.timing import LATE_S
from draftcell.sessions import lines

FOUNDING = 1  # the version of a new cell's record
AHEAD_S = 2  # of a line's clock, that a removal reaches: a deposed primary's disk may hold the next second


def vouchers(record: Record, name: str) -> tuple[Member, ...] | None:
    """The processes of which that listed server must merge one to have every write. None if it has them all itself."""
    if record.site and name not in record.site:
        return record.on_site
    return record.backers if record.skips else None


class Inheritance:
    """Owns which of the record's servers have been merged. Each of those has also refused all earlier epochs."""

    def __init__(self, context: Context, claim: EpochClaim, begin_line: Callable[[], object]) -> None:
        self.complete = False
        self.written = 0  # once this write is synced, the disk has all that was inherited
        self.found: CensusBasis | None = None  # by a census that left a server out, if no process vouched for it
        self.began_at = context.clock.time()
        self._context = context
        record = self._record = claim.record
        self._listed = not (record.quorum or claim.on_site)
        self._vouchers = vouchers(record, context.me.name)
        self._vouched = self._listed and self._vouchers is None
        self._merged: set[str] = set()
        copy = context.copy
        self._furthest = copy.progress if copy.whole else (0, 0)  # of the copies that are left
        self._dropped: dict[str, Removal] = {context.me.name: copy.removed} if copy.removed else {}
        self._stamps = copy.table.stamps()  # as the copies had them, since two that meet may take a new one
        self._begin_line = begin_line
        # Only a process that has followed a line can know how far its clock has run.
        self._new_line = not (self._listed and copy.in_step_epoch) or record.version == FOUNDING
        if self._new_line:
            begin_line()

    @property
    def awaited(self) -> list[str]:
        unmerged = [member.name for member in self._record.backers if member.name not in self._merged]
        return unmerged if self._listed and not (self._vouched or self.complete) else []

    def merged(self, member: Member, theirs: Holdings) -> None:
        self._merged.add(member.name)
        self._stamps.update(theirs.stamps)
        if theirs.whole and not theirs.barred:
            self._vouched |= self._listed and member in (self._vouchers or ())
        if theirs.removed:
            self._dropped.setdefault(member.name, theirs.removed)
        elif theirs.whole:
            self._furthest = max(self._furthest, theirs.progress)

    def needs_census(self, now: float) -> bool:
        """A takeover first has the time that it usually takes, so that it seldom troubles the other candidates."""
        patience_s = LATE_S + self._context.longest_round_trip_s(self.awaited) if self._listed else 0.0
        return not self.complete and now - self.began_at >= patience_s

    def review(self, read_back: bool, census_at: float, left_out: tuple[str, ...]) -> bool:
        """True if it is complete. `read_back` says that the store was seen to hold the claim after it was won."""
        if not self.complete and (census_at >= self.began_at or (self._vouched and read_back)):
            copy = self._context.copy
            self.complete, copy.whole, self.written = True, True, copy.written
            if census_at >= self.began_at and (self._removed(left_out) or not (self._new_line or self._vouched)):
                self._begin_line()
        return self.complete

    def _removed(self, left_out: tuple[str, ...]) -> bool:
        """A dropped copy says nothing if sessions were served in a line that it did not know.

        A line that no record names, and whose first second never ended, has only what a census stamped in it.
        """
        table = self._context.copy.table
        stamps, record, notes = table.stamps() | self._stamps, self._record, self._dropped
        stamped = set(map(lines.line_of, stamps))
        served = stamped & {*record.open_lines, *map(lines.line_of, filter(lines.second_of, stamps))}
        served -= table.joint_lines
        found = CensusBasis(
            self._furthest, tuple(sorted(served)), left_out, None, record.term - 1, tuple(stamped - served)
        )
        further = [note.progress for note in notes.values() if note.passed(found) and not self._vouched]
        epoch, _ = max([self._furthest, *further])
        last = {name for name, note in notes.items() if note.knew(found) and note.progress[0] == epoch}
        if (further and not left_out) or (last and len(set(record.savers) - last) < 2):
            self._context.log("the cell was out of the fleet file for too long, so the sessions that are left expire")
            table.meet(run_out(table.lines))
            return True
        if further:
            self.found = replace(found, lines=lines.still_open(table.lines), dropped=max(further))
        elif table and left_out and not self._vouched:
            self.found = found
        return bool(further)


def run_out(known: Lines) -> Lines:
    """Those lines, with marks past every session."""
    return {line: (clock + AHEAD_S, clock + AHEAD_S) for line, (clock, *_) in known.items()}
