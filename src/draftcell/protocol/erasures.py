"""The messages about erasures between servers, and the sizes of their parts. `sessions.erasures` has the rules."""

from typing import Annotated

from msgspec import Meta

from draftcell.protocol.message import CellMessage
from draftcell.protocol.phone import OWNER_BYTES as OWNER_BYTES
from draftcell.protocol.phone import Born
from draftcell.protocol.ranges import Seconds

ID_BYTES = 8
ERASURE_BYTES = OWNER_BYTES + ID_BYTES
PARTS, SUM_BYTES = 256, 8
MOST_WANTED = 32  # parts in one message: 250 kB of a set of 100,000

# A number is no date: it is unknown, or from 0.7.0 (`sessions.births`).
# It must have no range, or msgspec crashes in the garbage collector.
Birth = Born | int
UNKNOWN_BIRTH = 0  # so any erasure that the session does not name takes it


class ErasureNews(CellMessage):
    """It is about no cell."""

    erasures: bytes = b""  # new ones, or the whole parts that were wanted
    sums: bytes = b""  # of the sender's set, unless this link has had them and every erasure since
    wanted: Annotated[bytes, Meta(max_length=MOST_WANTED)] = b""  # the numbers of parts

    def __post_init__(self) -> None:
        if len(self.erasures) % ERASURE_BYTES or len(self.sums) not in (0, PARTS * SUM_BYTES):
            raise ValueError("erasures or their sums have an impossible length")


class Today(CellMessage):
    """The sender's date, at the earliest (`sessions.known_dates`). The cell only chooses the worker."""

    date: Seconds
