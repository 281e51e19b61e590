"""The message with which a server says which settings it has."""

from draftcell.protocol.message import CellMessage


class EditionNews(CellMessage):
    """It is about no cell."""

    edition: str  # the id of the sender's
