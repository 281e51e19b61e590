"""What each home of the cell records provides."""

from typing import NamedTuple, Protocol

from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.settings import RecordSettings

ANSWER_WITHIN_S = 2.0
TRY_FOR_S = 1.8  # a store gives up a little early, so that it can say why
LINEAGE, SERVERS, ERASURE_SUMS = -1, -2, -3  # kept beside the cells' records, in the place of a cell's id
EDITION, RESTART = -10, -11  # the fleet's settings, and the progress of `draftcell restart`


class StoreError(Exception):
    """No sure answer. A swap may have landed, or may still land."""


class OtherStoreError(StoreError):
    """What answered is not the store that was expected."""


class Identity(NamedTuple):
    """What tells one store from another."""

    cluster: str
    lineage: bytes | None  # the value at LINEAGE


class Store(Protocol):
    """A read or a swap with `expected` is answered only by a store that has that identity at that moment."""

    name: str
    place: str  # which records these are, among all that the cluster holds
    certificate_ends_at: float  # of the client certificate in use, in seconds since 1970

    @property
    def site(self) -> str:
        """Equal on two servers of one lineage only if they use the same records. A restore can change it."""

    async def survey(self, patient: bool) -> dict[str, Identity | str]:
        """Each endpoint's identity, or why it gave none. Unless `patient`, slow ones are not awaited."""

    async def read(self, cell: int, expected: Identity | None = None) -> bytes | None:
        return (await self.look(cell, expected)).value

    async def look(self, cell: int, expected: Identity | None = None) -> Reading:
        """Without the date, so that two are equal unless something has changed."""
        return (await self.look_at([cell], expected))[0]._replace(date=None)

    async def look_at(self, cells: list[int], expected: Identity | None = None) -> list[Reading]: ...

    async def mark(self, cell: int, expected: Identity | None = None) -> object:
        """Something that changes whenever the value does, and may be far smaller."""
        return await self.look(cell, expected)

    async def swap(self, cell: int, old: Reading | bytes | None, new: bytes, expected: Identity | None = None) -> bool:
        """True: it landed, and cannot land again. False: it did not land, and never will.

        A whole reading must still hold in every part.
        """

    async def read_erasures(self, parts: list[int], expected: Identity | None = None) -> StoredErasures: ...

    async def write_erasures(self, write: ErasureWrite, expected: Identity | None = None) -> bool:
        """False if the store has other sums, as it has after an earlier try that landed."""

    async def growth(self) -> str:
        """What to tell an operator, if old values are piling up in it."""
        return ""

    async def probe(self, expected: Identity | None = None) -> None:
        """Try a swap that can never land, which a store that takes none refuses all the same."""

    async def reload(self, settings: RecordSettings) -> None:
        """Use these endpoints, and read their certificates and password again. If they are bad, raise `UserError`."""

    async def close(self) -> None: ...
