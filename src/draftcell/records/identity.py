"""Which store has answered. An etcd machine that is installed afresh answers as an empty cluster of its own."""

from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from draftcell.errors import UserError
from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.records.lineage import Lineage, decoded
from draftcell.records.store import Identity, OtherStoreError, Store, StoreError
from draftcell.settings import RecordSettings

T = TypeVar("T")


async def identify(store: Store, patient: bool, stamped: str = "") -> tuple[Identity, bool]:
    """The store's identity, and whether most endpoints give it. `stamped` is the cluster that a data folder names.

    Raises `UserError` if every endpoint answers and nothing shows which cluster is meant.
    """
    before = None
    while True:
        survey = await store.survey(patient)
        answers = {url: answer for url, answer in survey.items() if isinstance(answer, Identity)}
        cluster = meant(list(answers.values()), len(survey), stamped)
        agreeing = [answer for answer in answers.values() if answer.cluster == cluster]
        if len(set(agreeing)) == 1:
            return agreeing[0], 2 * len(agreeing) > len(survey)
        said = (f"{url} is {describe(answers[url])}" if url in answers else f"{url}: {survey[url]}" for url in survey)
        if not answers or (patient and not agreeing and len(answers) < len(survey)):
            raise StoreError("; ".join(said))
        if patient and answers == before:  # so no write fell between the reads
            raise UserError(f"records.etcd: these are separate clusters, and must be members of one: {'; '.join(said)}")
        before, patient = answers, patient or not agreeing or answers == before


def meant(answers: list[Identity], endpoints: int, stamped: str) -> str:
    """The cluster that counts, if any. An empty one never outvotes another, nor speaks for a silent majority.

    Nor does a copy speak for one, such as a member that was restored alone from a snapshot.
    """
    votes, used = Counter(each.cluster for each in answers), {each.cluster for each in answers if each.lineage}
    for cluster, count in votes.items():
        if cluster in used and (2 * count > endpoints or (len(votes) == 1 and any(map(_is_original, answers)))):
            return cluster
        if len(votes) == 1 and 2 * count >= endpoints:
            return cluster
    return stamped if stamped in votes else ""


def _is_original(found: Identity) -> bool:
    """It holds a fleet, whose lineage names no other cluster."""
    lineage = decoded(found.lineage, Lineage)
    return lineage.store == found.cluster if lineage else bool(found.lineage)


def describe(found: Identity) -> str:
    lineage = decoded(found.lineage, Lineage)
    return f"{found.cluster}, which holds {'no fleet' if lineage is None else f'fleet {lineage.fleet}'}"


class CheckedStore(Store):
    """A store on which a call that expects no identity is answered only by the one that `identify` finds."""

    def __init__(self, store: Store, known: Identity | None = None) -> None:
        self.name, self.place, self.certificate_ends_at = store.name, store.place, store.certificate_ends_at
        self._store, self._known = store, known if known and known.cluster else None

    @property
    def site(self) -> str:
        return self._store.site

    async def survey(self, patient: bool) -> dict[str, Identity | str]:
        return await self._store.survey(patient)

    async def read(self, cell: int, expected: Identity | None = None) -> bytes | None:
        return await self._read(partial(self._store.read, cell), expected)

    async def look_at(self, cells: list[int], expected: Identity | None = None) -> list[Reading]:
        return await self._read(partial(self._store.look_at, cells), expected)

    async def mark(self, cell: int, expected: Identity | None = None) -> object:
        return await self._read(partial(self._store.mark, cell), expected)

    async def swap(self, cell: int, old: Reading | bytes | None, new: bytes, expected: Identity | None = None) -> bool:
        return await self._call(partial(self._store.swap, cell, old, new), expected)

    async def read_erasures(self, parts: list[int], expected: Identity | None = None) -> StoredErasures:
        return await self._read(partial(self._store.read_erasures, parts), expected)

    async def write_erasures(self, write: ErasureWrite, expected: Identity | None = None) -> bool:
        return await self._call(partial(self._store.write_erasures, write), expected)

    async def growth(self) -> str:
        return await self._store.growth()

    async def probe(self, expected: Identity | None = None) -> None:
        await self._read(self._store.probe, expected)

    async def reload(self, settings: RecordSettings) -> None:
        await self._store.reload(settings)
        self.certificate_ends_at = self._store.certificate_ends_at

    async def close(self) -> None:
        await self._store.close()

    async def _read(self, ask: Callable[[Identity], Awaitable[T]], expected: Identity | None) -> T:
        """The lineage changes with a fleet's first start, an upgrade and a restore."""
        try:
            return await self._call(ask, expected)
        except OtherStoreError:
            if expected:
                raise
        return await self._call(ask, None)

    async def _call(self, ask: Callable[[Identity], Awaitable[T]], expected: Identity | None) -> T:
        try:
            return await ask(expected or self._known or await self._identify())
        except OtherStoreError:
            self._known = None
            raise

    async def _identify(self) -> Identity:
        try:
            found, most_answer = await identify(self._store, patient=False)
            if not (_is_original(found) or most_answer):
                found, most_answer = await identify(self._store, patient=True)
        except UserError as error:
            raise StoreError(str(error)) from None
        if not (_is_original(found) or most_answer):
            raise StoreError(f"too few endpoints answer to show that {describe(found)}, is the right one")
        self._known = found
        return found
