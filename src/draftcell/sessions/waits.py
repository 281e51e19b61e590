"""The requests that were told to wait (`replication.doubt`). One that came in time keeps any copy that matches it.

A wait has a second in each line in which its phone asked, and expires by the same marks as sessions. So copies merge
them by taking the larger second. One is therefore never removed early, but cancelled by a twin that is `void`.

What had expired as a phone began to wait stays so. A cell keeps the mark of every line that it has had, so waits that
began at the same marks share one entry for them, which lives as long as any of those waits.
"""

from msgspec import Struct
from msgspec.structs import replace

from draftcell.protocol.peer import AwaitedText, Waits
from draftcell.protocol.phone import Count
from draftcell.protocol.ranges import Hash
from draftcell.sessions.erasures import owner
from draftcell.sessions.lines import Marks, draw

LATEST_NOTICE = b"notice"  # in the place of a session's id: whichever is that in each copy
SOUGHT = -20  # in the place of a cell's id: the record store's list of waiting requests (`cell.sought`)
SOUGHT_AT = -1000  # less a cell's id: the list of those whose replies that cell is thought to have


class Sought(Struct, array_like=True, frozen=True, gc=False):
    """A waiting request, in terms that hold in any cell."""

    session: bytes
    owner: bytes
    position: Count
    text_hash: Hash | None
    at_cell: Count
    from_cell: Count | None  # that is thought to have the reply

    def by(self, phone: str) -> bool:
        return owner(phone) == self.owner


def begun(waits: Waits, wait: AwaitedText, marks: Marks) -> tuple[AwaitedText, AwaitedText]:
    """The entries to save: that wait, and the marks at which its session's first standing one began."""
    first = next(iter(standing({each: at for each, at in waits.items() if each.session == wait.session})), None)
    noted = tuple(sorted((gone_before(waits, first) if first else marks).items()))
    since = draw(noted)
    return replace(wait, since=since), AwaitedText(b"", b"", 0, None, wait.line, since=since, marks=noted)


def gone_before(waits: Waits, wait: AwaitedText) -> Marks:
    return dict(next((each.marks for each in waits if each.since == wait.since and each.marks), ()))


def news(ours: Waits, theirs: Waits) -> Waits:
    return {} if ours is theirs else {wait: second for wait, second in theirs.items() if second > ours.get(wait, -1)}


def living(waits: Waits, marks: Marks) -> Waits:
    return {wait: second for wait, second in waits.items() if second >= marks.get(wait.line, 0)}


def standing(waits: Waits) -> Waits:
    return {wait: second for wait, second in waits.items() if second > waits.get(replace(wait, void=True), -1)}
