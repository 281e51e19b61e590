"""The messages about erasures between servers, and the sizes of their parts. `sessions.erasures` has the rules."""

from typing import Annotated

from msgspec import Meta, field

from draftcell.protocol.message import CellMessage
from draftcell.protocol.phone import OWNER_BYTES as OWNER_BYTES
from draftcell.protocol.ranges import Seconds, Serial

ID_BYTES = 8
ERASURE_BYTES = OWNER_BYTES + ID_BYTES
PARTS, SUM_BYTES = 256, 8
MOST_WANTED = 32  # parts in one message: 250 kB of a set of 100,000
MOST_AGES = 5000  # in one message

Moment = tuple[Seconds, Seconds]  # by one process's steady clock, and by its date


class ErasureNews(CellMessage):
    """It is about no cell."""

    erasures: bytes = b""  # new ones, or the whole parts that were wanted
    sums: bytes = b""  # of the sender's set, unless this link has had them and every erasure since
    wanted: Annotated[bytes, Meta(max_length=MOST_WANTED)] = b""  # the numbers of parts
    ages_s: dict[bytes, Seconds] = field(default_factory=dict)  # of some of `erasures`, at least

    def __post_init__(self) -> None:
        if len(self.erasures) % ERASURE_BYTES or len(self.sums) not in (0, PARTS * SUM_BYTES):
            raise ValueError("erasures or their sums have an impossible length")


class AskAges(CellMessage):
    """When did the cell's recent sessions begin (`sessions.births`)?"""

    start: int  # of the asker
    asked: Moment
    heard: tuple[int, Serial]  # the start of the process that answered last, and its `count`


class Ages(CellMessage):
    question: AskAges
    ages_s: dict[bytes, Seconds]  # by session, at most
    count: Serial
