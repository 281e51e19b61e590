"""The messages about erasures between servers, and the sizes of their parts. `sessions.erasures` has the rules."""

from typing import Annotated

from msgspec import Meta, field

from draftcell.protocol.message import CellMessage
from draftcell.protocol.phone import OWNER_BYTES as OWNER_BYTES
from draftcell.protocol.ranges import Seconds, Serial, Stamp

ID_BYTES = 8
ERASURE_BYTES = OWNER_BYTES + ID_BYTES
PARTS, SUM_BYTES = 256, 8
MOST_WANTED = 32  # parts in one message: 250 kB of a set of 100,000
MOST_STOPWATCHES = 256  # that a server remembers for one cell, so as many restarts of its servers

Moment = tuple[Seconds, Seconds]  # by one process's steady clock, and by its date


class ErasureNews(CellMessage):
    """It is about no cell."""

    erasures: bytes = b""  # new ones, or the whole parts that were wanted
    sums: bytes = b""  # of the sender's set, unless this link has had them and every erasure since
    wanted: Annotated[bytes, Meta(max_length=MOST_WANTED)] = b""  # the numbers of parts
    ages_s: dict[bytes, Seconds] = field(default_factory=dict)  # at least, of each erasure whose age is known
    undated: bytes = b""  # erasures whose ages the sender needs

    def __post_init__(self) -> None:
        whole = len(self.erasures) % ERASURE_BYTES == len(self.undated) % ERASURE_BYTES == 0
        if not whole or len(self.sums) not in (0, PARTS * SUM_BYTES):
            raise ValueError("erasures or their sums have an impossible length")


class AskAges(CellMessage):
    """What do the stopwatches of the cell's servers show (`sessions.births`)?"""

    start: int  # of the asker
    asked: Moment
    heard: tuple[int, Serial]  # the start of the process that answered last, and its `count`


class Ages(CellMessage):
    question: AskAges
    ages_s: dict[Stamp, Seconds]  # of one reading of each, at most
    count: Serial
