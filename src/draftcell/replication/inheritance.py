"""What a new primary must merge before its copy may be shown, or spread as complete.

A write is on every member of the record, or on all but one standby and on the reserve. Only a process that has run
since the record listed it knows that it has forgotten nothing. So a listed process may go on alone where acks never
skip, and otherwise once it has merged one more such process. Any other primary needs a census.

Copies that were dropped with a removed cell leave only a note of how far they had got. If a census finds none left that
got as far, the rest may be short, so their sessions expire too. They also do if all but one of the record's servers
have such a note: an ack needs two of them, so the cell has not been served since.
"""

from draftcell.protocol.peer import Holdings, Lines, Member, Progress, Record
from draftcell.replication.context import Context
from draftcell.replication.timing import LATE_S
from draftcell.sessions import lines

FOUNDING = 1  # the version of a new cell's record


class Inheritance:
    """Owns which of the record's servers have been merged. Each of those has also refused all earlier epochs."""

    def __init__(self, context: Context, record: Record) -> None:
        self.complete = False
        self.written = 0  # once this write is synced, the disk has all that was inherited
        self.began_at = context.clock.time()
        self._context = context
        self._record = record
        self._listed = not record.quorum
        self._vouched = self._listed and not record.skips
        self._merged: set[str] = set()
        self._mixed = False  # a server of the last release was among them
        copy = context.copy
        self._furthest = copy.progress if copy.whole else (0, 0)  # of the copies that are left
        self._dropped: dict[str, tuple[Progress, Lines]] = {}
        if copy.removed:
            self._dropped[context.me.name] = copy.removed, copy.table.lines

    @property
    def awaited(self) -> list[str]:
        unmerged = [member.name for member in self._record.backers if member.name not in self._merged]
        return unmerged if self._listed and not (self._vouched or self.complete) else []

    def merged(self, member: Member, theirs: Holdings) -> None:
        self._merged.add(member.name)
        whole = theirs.whole
        self._vouched |= self._listed and whole and member in self._record.backers
        self._mixed |= theirs.lines is None
        if theirs.lines is None and whole and not self.complete:
            lines.followed_unnamed(self._context.copy.table, self._record.epoch - 1)
        if theirs.removed:
            self._dropped.setdefault(member.name, (theirs.removed, theirs.lines or {}))
        elif whole:  # the last release does not say how far it got, so it may be the furthest
            progress = (self._record.epoch if theirs.lines is None else theirs.in_step_epoch), theirs.in_step_seq
            self._furthest = max(self._furthest, progress)

    def needs_census(self, now: float) -> bool:
        """A takeover first has the time that it usually takes, so that it seldom troubles the other candidates."""
        patience_s = LATE_S + self._context.longest_round_trip_s(self.awaited) if self._listed else 0.0
        return not self.complete and now - self.began_at >= patience_s

    def review(self, read_back: bool, census_at: float) -> bool:
        """True if it is complete. `read_back` says that the store was seen to hold the claim after it was won."""
        if not self.complete and (census_at >= self.began_at or (self._vouched and read_back)):
            copy = self._context.copy
            self.complete, copy.whole, self.written = True, True, copy.written
            if census_at >= self.began_at:
                self._context.log("merged the copy of every server that may hold the cell")
                self._expire_if_removed()
            if census_at >= self.began_at or self._record.version == FOUNDING:
                lines.begin(copy.table, self._record.epoch, self._context.me.start, self._mixed)
        return self.complete

    def _expire_if_removed(self) -> None:
        """A dropped copy that lacks one of our lines says nothing of what that line served."""
        table = self._context.copy.table
        notes = {name: note for name, (note, known) in self._dropped.items() if table.lines.keys() <= known.keys()}
        short = not self._vouched and any(note > self._furthest for note in notes.values())
        last = {name for name, (epoch, _) in notes.items() if epoch == self._furthest[0]}
        if short or (last and len(set(self._record.holders) - last) < 2):
            self._context.log("the cell was out of the fleet file for too long, so the sessions that are left expire")
            table.clock += lines.AHEAD_S
            table.expire(table.clock)
