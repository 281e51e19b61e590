"""A server's dealings with the record store's copy of the settings."""

from contextlib import suppress
from pathlib import Path

from draftcell.editions.edition import Edition
from draftcell.editions.shelf import Shelf, Shelved
from draftcell.errors import UserError
from draftcell.records.lineage import Lineage, decoded, read_stamp
from draftcell.records.store import EDITION, LINEAGE, Store, StoreError
from draftcell.replication.context import logger
from draftcell.settings import OwnSettings

MOST_TRIES = 3  # servers reload together, so their writes collide


class StoreCopy:
    """Owns the keys that seal it, which are those of the last reload, and what is wrong with it."""

    def __init__(self, name: str, folder: Path, store: Store, own: OwnSettings) -> None:
        self.problem = ""
        self.resealing = False  # the secrets have changed, and the copy has yet to follow
        self._name, self._folder, self._store, self._shelf = name, folder, store, Shelf(store, own)
        self._retired: set[str] = set()
        self._starting = True  # so any secret that it lacks may have been removed while it was stopped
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
        """Put that edition back, if the store has lost it or lacks a secret. Returns the store's, if it may be news."""
        try:
            for _ in range(MOST_TRIES):
                if (seen := (await self._store.mark(EDITION), ours.id)) == self._seen:
                    return None
                if await self._put_back(found := await self.read(ours), ours):
                    self._seen, self.problem, self._retired, self.resealing = seen, _problem(found, ours), set(), False
                    self._starting = False
                    return found.edition
        except StoreError:
            pass  # the next look tries again, and the store's failure is a concern of its own
        except UserError as error:
            self.problem = f"it cannot put edition {ours.id} in the record store: {error}"
        return None

    async def _put_back(self, found: Shelved, ours: Edition) -> bool:
        """False if another server may have come first."""
        if self._starting and found.edition:
            self._retired |= found.sealed.copies.keys() - self._shelf.names
        afresh = not self._retired.isdisjoint(found.sealed.copies)
        if not ours.id or _is_other(found, ours) or (self._shelf.holds(found, ours) and not afresh):
            return True
        await self._check_fleet()
        with suppress(StoreError):
            if await self._shelf.write(found, ours, afresh):
                if found.sealed.id != ours.id:
                    logger.warning("%s: the record store had lost edition %s, and has it again", self._name, ours.id)
                return True
        return False

    async def _check_fleet(self) -> None:
        lineage, stamp = decoded(await self._store.read(LINEAGE), Lineage), read_stamp(self._folder)
        if lineage is None or stamp is None or stamp.lineage.fleet not in (lineage.fleet, lineage.replaces):
            raise StoreError("it does not hold this data folder's fleet")


def _is_other(found: Shelved, ours: Edition) -> bool:
    return found.sealed.id not in ("", ours.id, *ours.past)


def _problem(found: Shelved, ours: Edition) -> str:
    if not _is_other(found, ours) or (found.edition and found.edition.follows(ours)):
        return ""
    rival = f"edition {found.sealed.id} was made with no knowledge of {ours.id}, which this server keeps"
    return f"{rival if found.edition else f'its secret does not open edition {found.sealed.id}'}; run `draftcell apply`"
