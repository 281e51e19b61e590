"""A server's dealings with the record store's copy of the settings."""

from pathlib import Path

from draftcell.editions.edition import Edition
from draftcell.editions.shelf import Shelf, Shelved
from draftcell.errors import UserError
from draftcell.records.lineage import Lineage, decoded, read_stamp
from draftcell.records.store import EDITION, LINEAGE, Store, StoreError
from draftcell.replication.context import logger
from draftcell.settings import OwnSettings


class StoreCopy:
    """Owns the keys that seal it, which are those of the last reload, and what is wrong with it."""

    def __init__(self, name: str, folder: Path, store: Store, own: OwnSettings) -> None:
        self.problem = ""
        self.resealing = False  # the secrets have changed, and the copy has yet to follow
        self._name, self._folder, self._store, self._shelf = name, folder, store, Shelf(store, own)
        self._retired: set[str] = set()
        self._seen: object = None  # the store's mark and this server's edition, when nothing was left to do

    def use(self, own: OwnSettings) -> None:
        before, self._shelf, self._seen = self._shelf.names, Shelf(self._store, own), None
        self._retired = (self._retired | before) - self._shelf.names
        self.resealing |= before != self._shelf.names

    async def read(self, ours: Edition) -> Shelved:
        """Raises `StoreError` if it has another edition, and is not the store of this folder's fleet."""
        found = await self._shelf.read()
        if found.edition not in (None, ours) and read_stamp(self._folder):
            await self._check_fleet()
        return found

    async def mend(self, ours: Edition) -> Edition | None:
        """Put that edition back, if the store has lost it or lacks a secret. Returns any other that is news."""
        try:
            if (seen := (await self._store.mark(EDITION), ours.id)) == self._seen:
                return None
            found, problem = await self.read(ours), ""
            afresh = not self._retired.isdisjoint(found.sealed.copies)
            if found.sealed.id in ("", ours.id, *ours.past):
                if ours.id and (afresh or not self._shelf.holds(found, ours)):
                    await self._check_fleet()
                    if not await self._shelf.write(found, ours, afresh):  # another server came first
                        return await self.mend(ours)
                    if found.sealed.id != ours.id:
                        lost = f"the record store had lost edition {ours.id}"
                        logger.warning("%s: %s, and has it again", self._name, lost)
            elif not found.edition:
                problem = f"its secret does not open edition {found.sealed.id}"
            elif not found.edition.follows(ours):
                problem = f"edition {found.edition.id} was made with no knowledge of {ours.id}, which this server keeps"
        except StoreError:
            return None
        except UserError as error:
            self.problem = f"it cannot put edition {ours.id} in the record store: {error}"
            return None
        self._seen, self.problem = seen, problem and f"{problem}; run `draftcell apply`"
        self._retired, self.resealing = set(), False
        return found.edition

    async def _check_fleet(self) -> None:
        lineage, stamp = decoded(await self._store.read(LINEAGE), Lineage), read_stamp(self._folder)
        if lineage is None or stamp is None or stamp.lineage.fleet not in (lineage.fleet, lineage.replaces):
            raise StoreError("it does not hold this data folder's fleet")
