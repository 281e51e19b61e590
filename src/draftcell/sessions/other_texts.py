"""Texts that lost a merge, which only an engine that is not deterministic brings about.

Ranks keep the text that was shown last, unless an epoch was forgotten under a wrong date, or a release before 0.5.0
stored both. Only the phone can tell then. So a loser is saved as a session under a longer id, which no phone can name,
and expires or is erased as it would have been. A resume whose hash it matches brings it back.
A move may have replaced a text, and a late message may name that. So the phone must then repeat its request.
"""

from msgspec.structs import replace

from draftcell.protocol.peer import Piece
from draftcell.protocol.phone import SESSION_ID_BYTES, Resume
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table

MOST_KEPT = 4  # for one session


def set_aside(table: Table, loser: Piece) -> list[Piece]:
    """Keep that whole text. Returns what to write."""
    if loser.left:
        return []
    pieces = (replace(loser, session=name) for name in _names(loser.session))
    if (piece := next((each for each in pieces if not table.contradicts(each)), None)) is None:
        return []
    table.merge(piece)
    return [kept.piece(0)] if (kept := table.get(piece.session)) else []


def named_by(table: Table, resume: Resume, session: Session) -> Session | None:
    """The loser that the phone has, if the session's own text is not that."""
    if resume.text_hash is None or session.left:
        return None
    if session.begins_with(resume.position, resume.text_hash):
        return None
    losers = filter(None, map(table.get, _names(session.id)))
    return next((each for each in losers if each.begins_with(resume.position, resume.text_hash)), None)


def _names(session: bytes) -> list[bytes]:
    return [session[:SESSION_ID_BYTES] + bytes([number]) for number in range(MOST_KEPT)]
