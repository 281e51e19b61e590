"""The requests that were told to wait (`replication.doubt`). While one lives, no copy that matches it expires.

A wait has a second in each line in which its phone asked, and expires by the same marks as sessions. So copies merge
them by taking the larger second.
"""

from draftcell.protocol.peer import Waits
from draftcell.sessions.lines import Marks


def news(ours: Waits, theirs: Waits) -> Waits:
    return {} if ours is theirs else {wait: second for wait, second in theirs.items() if second > ours.get(wait, -1)}


def living(waits: Waits, marks: Marks) -> Waits:
    return {wait: second for wait, second in waits.items() if second >= marks.get(wait.line, 0)}
