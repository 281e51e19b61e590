"""Where a reply is, after moves.

A cell that hands a reply to another saves a `Departure` with its own copy first. That copy is then only a prefix, and a
request that meets it follows the departures to the copy that has none. Each cell that takes the reply counts one more
move, so the trail never runs in a circle.

A rider may turn back, or an answer be lost, before the other cell has taken the reply. Only that cell can tell, and it
gives up its claim as it says so. The copy that was left behind is then whole again.

The first cell may stand still for longer than the other keeps anything. So a reply counts as expired there only if it
is known to have arrived (`receipts`).
"""

from enum import Enum, auto

from draftcell.protocol.peer import Behind, Departure
from draftcell.protocol.phone import Resume
from draftcell.replication.primary import Primary
from draftcell.sessions import lines, waits
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session

TAKEN_BACK = 2  # moves, which is one more than a take that was never confirmed can have added
OUT_OF_DOUBT = 1000  # moves, which is more than a missing server can have counted while the rider heard nothing


class Fate(Enum):
    """Of a reply in the cell that it was handed to."""

    TAKEN = auto()  # that cell's copy is the later one
    UNTAKEN = auto()
    EXPIRED = auto()  # after it was taken
    UNKNOWN = auto()  # a missing server may have taken it


def fate(primary: Primary, phone: str, request: Resume, left: Departure, took: bool | None = None) -> Fate:
    """A copy that this cell took was stamped no earlier than `left`, so it is still here unless that stamp has expired.

    A wait would have kept it too. A doubt hides nothing of the present line, which began after the recovery.
    `took` is what this cell's receipt says, if it has one.
    """
    table, doubt = primary.table, primary.doubt
    copy = table.owned(phone, request.session)
    if took is False and not left.taken:
        return Fate.UNTAKEN
    moves = (copy.left or copy).moves if copy else 0  # without any that `fence` has added
    arrived = left.taken or took
    if moves > left.moves and (moves > left.had or arrived):
        return Fate.TAKEN
    asked = [each for each in table.waits if each.session == request.session and each.owner == owner(phone)]
    if doubt.missing and lines.line_of(left.stamp) != table.line:
        vouched = request.vouch == doubt.name and not left.taken
        aged = not doubt.left_s and all(wait.position <= left.length for wait in asked)
        if request.position > left.length or not (vouched or aged):
            return Fate.UNKNOWN
    own = (each for each in asked if (each.position, each.text_hash) == (request.position, request.text_hash))
    marks = next((waits.gone_before(table.waits, wait) for wait in own), table.marks)
    if not (lines.expired(left.stamp, marks) and arrived):
        return Fate.UNTAKEN
    return Fate.EXPIRED if copy is None or copy.left else Fate.TAKEN


def fence(primary: Primary, copy: Session, untaken: Departure, behind: Behind) -> bool:
    """This cell lets the reply go on from the copy `behind`. True if its own copy must be saved again.

    An earlier primary may have taken the reply on its own disk alone, so the copy here gets a rank and moves that win
    when that disk returns. But it may be a restored copy, which would then hide a later departure. So it now points to
    the one behind, which is later than any that this cell has had.
    """
    if copy.left is None or not (copy.left.moves < untaken.moves or primary.doubt.whole(copy)):
        return False
    copy.moves, copy.rank = max(copy.moves, untaken.moves) + TAKEN_BACK, primary.next_rank(copy.rank)
    if copy.left.moves < untaken.moves:
        copy.left = Departure(*behind, untaken.moves - 1, len(copy.tokens), copy.rank, taken=True)
    return True
