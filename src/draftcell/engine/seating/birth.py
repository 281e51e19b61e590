"""The birth with which a new session is saved (`sessions.births`)."""

from draftcell.protocol.erasures import UNKNOWN_BIRTH, Birth
from draftcell.protocol.phone import Ask, Blocks, Compose, Said
from draftcell.sessions.births import new_birth
from draftcell.sessions.table import Table


def birth_of(ask: Ask, table: Table) -> Birth:
    """A session that quotes earlier ones is as old as they are. Text from a gateway's memory has no known age."""
    circle = ask.request.circle
    if table.dates is None or (circle is not None and circle.erasures is not None):
        return UNKNOWN_BIRTH
    quoted: list[tuple[Birth, bool]] = []
    for passage in ask.passages if isinstance(ask, Compose) else ():
        if isinstance(passage, Blocks | Said):
            if (source := table.get(passage.session)) is None:
                return UNKNOWN_BIRTH
            quoted.append((source.born, source.head.request.user == ask.request.user))
    return new_birth(table.dates.earliest(), quoted)
