"""The birth with which a new session is saved (`sessions.births`)."""

from draftcell.protocol.erasures import UNKNOWN_BIRTH, Birth
from draftcell.protocol.phone import Ask, Blocks, Compose, Said
from draftcell.sessions.births import new_birth
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table


def birth_of(ask: Ask, table: Table, saved: Session | None) -> Birth:
    """A session is as old as any that it quotes, and as the text that it has from a gateway's memory.

    If it starts a `saved` one over, an ask with a key may have taken its prompt from that, so it is as old as that too.
    """
    if table.dates is None:
        return UNKNOWN_BIRTH
    quoted: list[tuple[Birth | None, bool]] = []
    if saved is not None and ask.request.key is not None:
        quoted.append((saved.born, True))
    if (circle := ask.request.circle) is not None and circle.erasures is not None:
        quoted.append((circle.born, True))
    for passage in ask.passages if isinstance(ask, Compose) else ():
        if isinstance(passage, Blocks | Said):
            if (source := table.get(passage.session)) is None:
                return UNKNOWN_BIRTH
            quoted.append((source.born, source.head.request.user == ask.request.user))
    return new_birth(table.dates.earliest(), quoted)
