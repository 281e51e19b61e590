"""The model that a gateway's cell gives, and the names by which callers may ask for it."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Collection
from http import HTTPStatus
from typing import TypeVar

from draftcell.client import Client, ClientError, OtherModelError, RefusedError, UnavailableError
from draftcell.gateway.errors import ApiError, lacks_verifier
from draftcell.gateway.fields import ANY_MODEL
from draftcell.gateway.pool import PROBE_S, PhonePool
from draftcell.gateway.stations import NO_MODEL, CellModel, Stations
from draftcell.models.names import VLLM
from draftcell.protocol.phone import Request
from draftcell.protocol.wording import Wording

WRITINGS = 3  # of one request, since the cell's model or its rules may change again meanwhile

T = TypeVar("T")


class Catalogue:
    """Owns the look that finds out which model the cell gives now. With no `stations`, that is always the `first`."""

    def __init__(self, pool: PhonePool, first: CellModel, stations: Stations | None, aliases: Collection[str]) -> None:
        self.no_verifier = False  # by the cell's latest word, to a caller or to a look
        self._pool = pool
        self._first = first
        self._stations = stations
        self._aliases = {*ANY_MODEL, *aliases}
        self._created = int(time.time())
        self._looking: asyncio.Task[None] | None = None

    @property
    def model(self) -> CellModel:
        return self._stations.model if self._stations else self._first

    @property
    def unreadable(self) -> bool:
        """Whether the cell last gave a model that cannot be loaded here."""
        return self._stations is not None and self._stations.unreadable == self._stations.cell

    def known(self) -> list[CellModel]:
        return [self.model, *(self._stations.known.values() if self._stations else ())]

    def can_read(self, model: CellModel) -> bool:
        return model.text.tokenizer in (self.model.text.tokenizer, self._first.text.tokenizer)

    def listing(self) -> dict[str, object]:
        listing = {"id": self.model.name, "object": "model", "created": self._created, "owned_by": "draftcell"}
        return listing | ({"exact": False} if self.model.wording.inexact else {})

    def named(self, name: str, models: list[CellModel]) -> CellModel:
        name = name.removeprefix(VLLM)
        for model in models:
            unpinned = model.name.partition("@")[0].rstrip("/")
            if name in {model.name, unpinned, unpinned.rpartition("/")[2], *self._aliases} or "*" in self._aliases:
                return model
        message = f"the only model here is {models[0].name}; the gateway's --model-alias gives it other names"
        raise ApiError(HTTPStatus.NOT_FOUND, "model_not_found", message, param="model")

    def fit(self, client: Client, model: CellModel) -> None:
        """A phone that names no tokenizer is told of the cell's first choice, so a pilot that returns is found."""
        client.use_text(model.text if model.text.tokenizer == self._first.text.tokenizer else None)

    def prepare(self, client: Client, model: CellModel) -> Wording:
        """Make the phone ready to ask with a prompt that is written for that model, and give the ask's wording."""
        if self._stations is None:
            return model.wording
        self.fit(client, model)
        return self._stations.wording_of(model)

    async def look(self) -> None:
        """A cell names its model in answer to a request that fits none. Callers share one look."""

        async def ask(client: Client) -> None:
            self.fit(client, self.model)
            with client.ask(
                Request("?", secrets.randbits(63), 1), new=True, seat_within_s=0, wording=NO_MODEL
            ) as reply:
                await reply.admission()

        async def look(stations: Stations) -> None:
            with contextlib.suppress(TimeoutError, ClientError, ApiError):  # the last word then stands
                try:
                    await asyncio.wait_for(self._pool.run("", ask), PROBE_S)
                except RefusedError as refusal:
                    self.no_verifier = lacks_verifier(refusal)
                except OtherModelError as other:
                    self.no_verifier = False
                    if not other.wording.fits(stations.wording_of(stations.model)):
                        await stations.follow(other)
                    stations.unreadable = None

        if self._stations is not None and self._stations.load is not None:
            if self._looking is None or self._looking.done():
                self._looking = asyncio.create_task(look(self._stations))
            await asyncio.shield(self._looking)

    async def for_the_cells_model(self, answer: Callable[[list[CellModel]], Awaitable[T]]) -> T:
        """Only the cell knows which model it gives now. So a caller may also name one that it gave before."""
        if (stations := self._stations) is None:
            return await answer([self.model])
        models = self.known()
        for _ in range(WRITINGS):
            try:
                return await answer(models)
            except OtherModelError as other:
                models = [await stations.follow(other)]
            except ApiError as error:
                if error.code not in ("model_not_found", "context_length_exceeded"):
                    raise
                await self.look()
                if stations.model == models[0]:
                    raise
                models = [stations.model]
        raise UnavailableError("the cell's model keeps changing")
