"""The record store's copy of the lineage: whether a server belongs to it, and the operator's changes to it."""

import asyncio
import secrets
import time

import msgspec
from msgspec.structs import replace

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.protocol.greeting import release_order
from draftcell.protocol.peer import Record
from draftcell.records.identity import describe, identify
from draftcell.records.lineage import FENCE, Lineage, Stamp, decoded
from draftcell.records.store import LINEAGE, SERVERS, Identity, Store, StoreError
from draftcell.settings import Fleet

ADOPT = "If the old store is gone for good, run `draftcell adopt-store --data FOLDER` on this server"
UNITE = (
    "Keep the folder, which may have the only copy of some replies. If that fleet is this one's own servers, started "
    "with empty folders after the records were lost, run `draftcell adopt-store --data FOLDER` on this server"
)


class Registry:
    """Owns the lineage in the store. A mismatch raises UserError before anything is written; StoreError means retry."""

    def __init__(self, store: Store, fleet: Fleet, name: str = "") -> None:
        """`name` is the server's, if it is one."""
        self._store = store
        self._name = name
        self._cells = [cell.id for cell in fleet.cells]
        self._servers = {f"{server.host}:{server.peer_port}" for server in fleet.servers}

    async def join(self, stamp: Stamp | None, patient: bool) -> tuple[Lineage, Identity]:
        """For a server with this stamp on its data folder. Fills in a lineage that the store lacks."""
        found, most_answer = await self._look(patient, stamp)
        stored = decoded(found.lineage, Lineage)
        if stamp is None or (stored is not None and stored.replaces == stamp.lineage.fleet):
            await self._check_servers(found, stored)
            lineage = stored or self._first(found)
        else:
            lineage = await self._newer(found, stored, stamp)
            if lineage is not stored and not most_answer:
                raise StoreError("it has lost the fleet's lineage, and too few endpoints answer to put that back")
        if lineage.store != found.cluster:
            raise UserError(f"the records were made in {lineage.store}, and are now in {found.cluster}. {ADOPT}")
        if lineage.release != __version__:
            lineage = _ours(lineage, found)
        return lineage, found if lineage is stored else await self._write(found, lineage)

    async def allows(self, model: str) -> bool:
        """Whether a server may run that model. Before the first server has upgraded it, a fleet has only one."""
        stored = decoded((await self._look(patient=False))[0].lineage, Lineage)
        return stored is not None and (stored.model == model or stored.release != "0")

    async def note_servers(self, found: Identity) -> None:
        noted = await self._store.read(SERVERS, found)
        if noted != (servers := msgspec.json.encode(sorted(self._servers))):
            await self._store.swap(SERVERS, noted, servers, found)

    async def adopt(self, held: Lineage) -> Lineage:
        """Make this store the home of the fleet that stamped a folder."""
        found, _ = await self._look(patient=True)
        stored = decoded(found.lineage, Lineage)
        if stored is not None and stored.replaces == held.fleet:
            held = stored
        elif stored is not None and stored.fleet != held.fleet:
            held = await self._displace(found, stored, held)
        elif stored is not None:
            held = _later(stored, held)
        lineage = _ours(held, found)
        await self._write(found, lineage)
        return lineage

    def _first(self, found: Identity) -> Lineage:
        return Lineage(fleet=secrets.token_hex(8), model="", cluster=FENCE.format(found.cluster, __version__))

    async def _awaited(self, found: Identity) -> bool:
        """Every cell that the store has is in doubt of this server's copy."""
        values = await asyncio.gather(*(self._store.read(cell, found) for cell in self._cells))
        records = (decoded(value, Record) for value in values if value)
        return all(record is not None and self._name in record.unmerged for record in records)

    async def _look(self, patient: bool, stamp: Stamp | None = None) -> tuple[Identity, bool]:
        found, most_answer = await identify(self._store, patient, stamp.lineage.store if stamp else "")
        _check_release(decoded(found.lineage, Lineage))
        return found, most_answer

    async def _newer(self, found: Identity, stored: Lineage | None, stamp: Stamp) -> Lineage:
        """The store's lineage, or the folder's if this same store has been emptied or rolled back since."""
        held, here = stamp.lineage, (found.cluster, self._store.place)
        if stored is not None and stored.fleet == held.fleet and not held.newer_than(stored):
            return stored
        if here != (held.store, stamp.place):
            ours = f"the data folder is of fleet {held.fleet}, with its records in {held.store} at {stamp.place}"
            advice = ADOPT if stored is None or stored.fleet == held.fleet else UNITE
            raise UserError(f"{ours}, but the fleet file names {describe(found)}, at {here[1]}. {advice}")
        if stored is None:
            return held
        if stored.fleet == held.fleet:
            return _later(stored, held)
        if not await self._awaited(found):
            sides = f"the data folder is of fleet {held.fleet}, and the records are of fleet {stored.fleet}"
            raise UserError(f"{sides}. {UNITE}")
        return await self._displace(found, stored, held)

    async def _displace(self, found: Identity, stored: Lineage, held: Lineage) -> Lineage:
        """Servers with empty folders may be first at an emptied store. Their fleet takes the folder's id.

        Its cells go on, and merge the folder's copies as they would any server's that had been away.
        """
        await self._check_servers(found, stored)
        return replace(held, replaces=stored.fleet, revision=_after(held.revision))

    async def _check_servers(self, found: Identity, stored: Lineage | None) -> None:
        """With no stamp to go by, two fleets are told apart by having no server in common."""
        theirs = decoded(await self._store.read(SERVERS, found), list[str])
        if stored is not None and theirs and self._servers.isdisjoint(theirs):
            raise UserError(
                f"the records at {self._store.place} are of fleet {stored.fleet}, which has the server {theirs[0]} "
                f"and none in this fleet file, such as {min(self._servers)}. Give this fleet records of its own"
            )

    async def _write(self, found: Identity, lineage: Lineage) -> Identity:
        value = msgspec.json.encode(lineage)
        if not await self._store.swap(LINEAGE, found.lineage, value, found):
            raise StoreError("the lineage changed while it was being written")
        return Identity(found.cluster, value)


def _ours(lineage: Lineage, found: Identity) -> Lineage:
    """Once this is written, no server of an older release can start on that store, read it or change it."""
    _check_release(lineage)
    return replace(lineage, cluster=FENCE.format(found.cluster, __version__), revision=_after(lineage.revision))


def _check_release(lineage: Lineage | None) -> None:
    if lineage is not None and release_order(lineage.release) > release_order(__version__):
        upgraded = f"the fleet has been upgraded to draftcell {lineage.release}, and this is {__version__}"
        raise UserError(f"{upgraded}. Install that release here, and keep the data folder")


def _later(stored: Lineage, held: Lineage) -> Lineage:
    if not held.newer_than(stored):
        return stored
    revision = held.revision if held.revision > stored.revision else _after(stored.revision)
    return replace(held, revision=revision, replaces=stored.replaces or held.replaces)


def _after(revision: int) -> int:
    """The time of day, so that no number is used again after the store is rolled back."""
    return max(revision + 1, int(time.time()))
