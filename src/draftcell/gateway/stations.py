"""The stations that a gateway may be at."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from draftcell.client import DeniedError, OtherModelError
from draftcell.models.text import Text
from draftcell.protocol.wording import Wording, checksum

NO_MODEL = Wording(name=checksum(""), engine=checksum(""))


class CellModel(NamedTuple):
    """What a phone must know of a cell's model, to put a chat in its words."""

    name: str
    text: Text
    context_tokens: int | None
    wording: Wording = Wording()


@dataclass
class Stations:
    """Each cell's servers, and the cell in use. Callers only choose among these, since a server is shown tokens."""

    servers: Mapping[int, Sequence[str]]
    cell: int
    names: Mapping[str, int] = field(default_factory=dict)  # the cells of those that were found by name
    models: dict[int, CellModel] = field(default_factory=dict)  # by cell, since a pilot's have their own
    load: Callable[[OtherModelError], Awaitable[CellModel]] | None = None
    known: dict[Wording, CellModel] = field(default_factory=dict)  # all that a cell has given, and may give again
    unreadable: int | None = None  # the cell, if it last gave a model that cannot be loaded here
    _told: set[Wording] = field(default_factory=set)  # by a cell, which alone knows a model's engine
    _loading: dict[Wording, asyncio.Future[CellModel]] = field(default_factory=dict)

    @property
    def model(self) -> CellModel:
        return self.models[self.cell]

    def renumber(self, old: int, new: int) -> None:
        """That station has put the gateway in another of its cells."""
        self.names = {name: new if cell == old else cell for name, cell in self.names.items()}
        if old in self.models:
            self.models.setdefault(new, self.models[old])
        if self.cell == old:
            self.cell = new

    def wording_of(self, model: CellModel) -> Wording:
        """To ask with. A model that no cell has named yet fits none, so that the cell says which it is."""
        return NO_MODEL if self.load and model.wording not in self._told else model.wording

    async def follow(self, other: OtherModelError) -> CellModel:
        """Take the model that the cell now gives. Requests share one load, which outlasts a caller who hangs up."""
        wording, cell = other.wording, self.cell
        self.known.setdefault(self.model.wording, self.model)
        self._told.add(wording)
        if wording not in self.known:
            if self.load is None:
                raise other
            if (loading := self._loading.get(wording)) is None or (loading.done() and loading.exception()):
                loading = self._loading[wording] = asyncio.ensure_future(self.load(other))
            try:
                self.known[wording] = await asyncio.shield(loading)
            except DeniedError:
                self.unreadable = cell
                raise
        self.models[cell], self.unreadable = self.known[wording], None
        return self.known[wording]
