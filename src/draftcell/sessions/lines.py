"""What happens to a copy's seconds when it meets one whose clock ran on elsewhere.

A recovery begins a line of primaries. If it had only old disks, the line's clock is behind that of a copy which was
away, and that copy's mark would expire all that the line has served. Yet a copy that is merely stale looks just as far
behind, and its sessions have truly expired. So each copy lists the lines that it has followed, with the second at which
each began. A copy that is behind, and has a line which the other lacks, carries that line's seconds forward: each of
its sessions keeps its age. The line's own second moves with them, which tells its other copies to do the same.
"""

from math import inf
from operator import itemgetter
from typing import NamedTuple

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Lines, Piece
from draftcell.sessions.table import Erasures, Table

MOST_LINES = 256
SLACK_S = PROMISED_RESUME_S  # clocks this close need no carrying


class Shift(NamedTuple):
    lines: Lines  # that must move
    seconds: int


def join(table: Table, theirs: Lines) -> None:
    if later := {line: since for line, since in theirs.items() if since > table.lines.get(line, -1)}:
        newest = sorted((table.lines | later).items(), key=itemgetter(1, 0))[-MOST_LINES:]
        table.lines = dict(newest)


def behind(ours: Lines | None, our_clock: int, theirs: Lines | None, their_clock: int) -> Shift | None:
    """What our copy must carry before it takes the other's clock. The last release lists no lines, and gives None."""
    if ours is None or theirs is None or their_clock - our_clock <= SLACK_S:
        return None
    remembered = min(theirs.values()) if len(theirs) >= MOST_LINES else 0
    gaps = {line: theirs.get(line, inf if since >= remembered else 0) - since for line, since in ours.items()}
    late = {line: ours[line] for line, gap in gaps.items() if gap > SLACK_S}
    return Shift(late, int(min(their_clock - our_clock, max(gaps.values())))) if late else None


def carry(table: Table, shift: Shift) -> tuple[list[Piece], Erasures]:
    """Returns the pieces to save, and the erasures to apply next. They move too, or a stale copy would outrun them.

    An erasure that is ahead of this clock came from the other copy, and is in its seconds already.
    """
    since, pieces = min(shift.lines.values()), []
    for session in table.touched_since(since):
        table.hold(session.id)
        session.touched += shift.seconds
        pieces.append(session.piece(len(session.tokens)))
    ours = {name: before for name, before in table.erasures.items() if since < before <= table.clock + SLACK_S}
    table.clock += shift.seconds
    table.lines = table.lines | {line: second + shift.seconds for line, second in shift.lines.items()}
    return pieces, {name: before + shift.seconds for name, before in ours.items()}
