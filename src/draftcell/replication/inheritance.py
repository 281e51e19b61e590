"""What a new primary must merge before its copy may be shown, or spread as complete."""

from draftcell.protocol.peer import Member, Record
from draftcell.replication.context import Context
from draftcell.replication.survey import Survey
from draftcell.replication.timing import LATE_S


class Inheritance:
    """Owns the list of copies merged so far. Each of their servers has also refused all earlier epochs."""

    def __init__(self, context: Context, record: Record, survey: Survey) -> None:
        self.complete = not record.quorum and not record.skips
        self.written = 0  # once this write is synced, the disk has all that was inherited
        self._context = context
        self._record = record
        self._survey = survey
        self._began_at = context.clock.time()
        self._whole = {context.me.name: context.copy.whole}
        self._certain = False
        context.copy.whole |= self.complete

    @property
    def awaited(self) -> list[str]:
        return [] if self.complete else [m.name for m in self._record.backers if m.name not in self._whole]

    def merged(self, member: Member, whole: bool) -> None:
        if member.name in self.awaited:
            self._whole[member.name] = whole
            # A process that the record names has forgotten nothing, unlike a disk.
            self._certain |= whole and member in self._record.backers

    def review(self, now: float, merging: bool) -> bool:
        """True if it is now complete. `merging` says that another copy is on its way."""
        context, missing = self._context, self.awaited
        if missing and not self._certain:
            enough = sum(self._whole.values()) >= self._record.quorum and len(self._whole) > 1
            if merging or not enough or now - self._began_at < LATE_S + context.longest_round_trip_s(missing):
                return False
            self._survey.doubt(missing)  # it must do without them, although they may have more
        if not self._certain:
            context.log(f"merged the disks of {', '.join(self._whole)}")
        self.complete, context.copy.whole, self.written = True, True, context.copy.written
        return True
