"""Where a reply is, after moves.

A cell that hands a reply to another saves a `Departure` with its own copy first. That copy is then only a prefix, and a
request that meets it follows the departures to the copy that has none. Each cell that takes the reply counts one more
move, so the trail never runs in a circle.

A rider may turn back, or an answer be lost, before the other cell has taken the reply. Only that cell can tell, and it
gives up its claim as it says so. The copy that was left behind is then whole again.

The first cell may stand still for longer than the other keeps anything. So a cell reports each reply that it takes, and
a reply counts as expired there only if one of the two knows that it arrived.
"""

from enum import Enum, auto

from draftcell.protocol.peer import Departure
from draftcell.protocol.phone import Resume
from draftcell.replication.primary import Primary
from draftcell.sessions import lines, waits
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session


class Fate(Enum):
    """Of a reply in the cell that it was handed to."""

    TAKEN = auto()  # that cell's copy is the later one
    UNTAKEN = auto()
    EXPIRED = auto()  # after it was taken
    UNKNOWN = auto()  # a missing server may have taken it


def fate(primary: Primary, phone: str, request: Resume, left: Departure) -> Fate:
    """A copy that this cell took was stamped no earlier than `left`, so it is still here unless that stamp has expired.

    A wait would have kept it too. A doubt hides nothing of the present line, which began after the recovery.
    """
    table, doubt = primary.table, primary.doubt
    copy = table.owned(phone, request.session)
    if primary.unanswered.get(left.migration) == left.stamp:
        return Fate.UNTAKEN
    moves = (copy.left or copy).moves if copy else 0  # without any that `fence` has added
    if copy is not None and moves > left.moves and (moves > left.had or len(copy.tokens) >= left.length):
        return Fate.TAKEN
    cleared = request.position <= left.length and (request.vouch == doubt.name or not doubt.left_s)
    if doubt.missing and lines.line_of(left.stamp) != table.line and not cleared:
        return Fate.UNKNOWN
    named = request.session, owner(phone), request.position, request.text_hash
    own = (each for each in table.waits if (each.session, each.owner, each.position, each.text_hash) == named)
    marks = next((waits.gone_before(table.waits, wait) for wait in own), table.marks)
    if not (lines.expired(left.stamp, marks) and (left.taken or primary.taken.get(left.migration) == left.stamp)):
        return Fate.UNTAKEN
    return Fate.EXPIRED if copy is None or copy.left else Fate.TAKEN


def fence(primary: Primary, copy: Session, untaken: Departure, vouch: int = 0) -> bool:
    """This cell lets the reply go on elsewhere, since nobody took it. True if its copy must be saved again.

    An earlier primary may have taken it on its own disk alone. The departure here must win when that disk returns.
    """
    if copy.left is None or not (vouch == primary.doubt.name or primary.doubt.whole(copy)):
        return False
    copy.moves = max(copy.moves, untaken.moves) + 2  # the most that `Migrations.news` gives
    copy.rank = primary.next_rank(copy.rank)
    return True
