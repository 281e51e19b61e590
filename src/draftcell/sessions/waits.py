"""The requests that were told to wait (`replication.doubt`). One that came in time keeps any copy that matches it.

A wait has a second in each line in which its phone asked, and expires by the same marks as sessions. So copies merge
them by taking the larger second. One is therefore never removed early, but cancelled by a twin that is `void`.
"""

from msgspec.structs import replace

from draftcell.protocol.peer import Waits
from draftcell.sessions.lines import Marks

LINES_NOTED = 4  # the latest, since a cell keeps the mark of every line that it has had


def first_marks(waits: Waits, session: bytes, marks: Marks) -> tuple[tuple[int, int], ...]:
    return next((wait.marks for wait in waits if wait.session == session), tuple(marks.items())[-LINES_NOTED:])


def news(ours: Waits, theirs: Waits) -> Waits:
    return {} if ours is theirs else {wait: second for wait, second in theirs.items() if second > ours.get(wait, -1)}


def living(waits: Waits, marks: Marks) -> Waits:
    return {wait: second for wait, second in waits.items() if second >= marks.get(wait.line, 0)}


def standing(waits: Waits) -> Waits:
    return {wait: second for wait, second in waits.items() if second > waits.get(replace(wait, void=True), -1)}
