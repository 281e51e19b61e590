"""What the parts of a primary know of it, so that none of them imports the class that owns them all.

The parts are layered: ageing, doubt, notice, outsiders, site, stand-in, streams. One that needs another says so by
extending `PrimaryCore`. If the other is in a later layer, it names only the calls that it makes.
"""

from collections.abc import Callable
from typing import Protocol

from draftcell.protocol.peer import Piece
from draftcell.replication.catch_up import Adopted
from draftcell.replication.census import Census
from draftcell.replication.holders import Former
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.membership import Membership
from draftcell.sessions.table import Table


class Occupant(Protocol):
    """What serves the phones during a primary's epoch."""

    open: bool  # it answers phones

    def adopted(self, adopted: Adopted, now: float) -> None:
        """These came from another server's copy, and may have changed sessions that are being served."""

    def flush(self) -> None:
        """Write whatever is waiting."""

    def touch_seated(self, mark: int) -> None:
        """The mark is about to rise to that stamp, so touch every session that must stay."""


class PrimaryCore(Protocol):
    """See `Primary`."""

    epoch: int
    table: Table
    membership: Membership
    in_sync: InSyncSet
    census: Census
    former: Former
    occupant: Occupant
    released: int

    @property
    def seq(self) -> int: ...

    @property
    def retention_s(self) -> int: ...

    def write(self, pieces: list[Piece], release: Callable[[], object] | None = None) -> None: ...
