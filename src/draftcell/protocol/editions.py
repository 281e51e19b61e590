"""The message with which a server says which settings it has."""

from draftcell.protocol.message import Message
from draftcell.protocol.phone import Count


class EditionNews(Message):
    """It is about no cell."""

    number: Count  # of the sender's edition
