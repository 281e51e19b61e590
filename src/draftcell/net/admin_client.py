"""Calls to the servers' admin ports."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import Self

import aiohttp
import msgspec

from draftcell.errors import UserError
from draftcell.net.credentials import Credentials
from draftcell.net.names import Resolver
from draftcell.net.tls import client_context
from draftcell.protocol.admin import ServerStatus, StoredSession
from draftcell.settings import Fleet, ServerSettings

STATUS_WITHIN_S = 2.0
COMMAND_WITHIN_S = 5.0
SESSIONS_WITHIN_S = 60.0
SHOWN_CHARS = 300

_stored_decoder = msgspec.json.Decoder(StoredSession)


class AdminError(UserError):
    """A server did not answer, or refused."""


class AdminClient:
    """Use as `async with AdminClient(fleet) as admin`."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        headers = Credentials(fleet.secret_file).headers("admin", "operator")
        connector = aiohttp.TCPConnector(ssl=client_context(fleet.tls) or True, limit=0, resolver=Resolver())
        self._http = aiohttp.ClientSession(connector=connector, headers=headers)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *error: object) -> None:
        await self._http.close()

    @asynccontextmanager
    async def request(
        self, method: str, server: ServerSettings, path: str, within_s: float, body: bytes | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A successful response. Any failure, also while it is read, is an `AdminError`."""
        url, timeout = self._fleet.admin_url(server) + path, aiohttp.ClientTimeout(within_s)
        try:
            async with self._http.request(method, url, data=body, timeout=timeout, allow_redirects=False) as response:
                if response.status >= 300:
                    text = " ".join((await response.content.read(SHOWN_CHARS)).decode(errors="replace").split())
                    raise AdminError(f"{server.name}: {text or response.reason}")
                yield response
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise AdminError(f"{server.name}: {str(error) or 'no answer in time'}") from error

    async def status(self, server: ServerSettings, within_s: float = STATUS_WITHIN_S) -> ServerStatus:
        return await self.call("GET", server, "/status", within_s)

    async def call(
        self, method: str, server: ServerSettings, path: str, within_s: float = COMMAND_WITHIN_S
    ) -> ServerStatus:
        """Every command is answered with the status that follows it."""
        async with self.request(method, server, path, within_s) as response:
            return msgspec.json.decode(await response.read(), type=ServerStatus)

    async def statuses(
        self, servers: Iterable[ServerSettings], within_s: float = STATUS_WITHIN_S
    ) -> dict[str, ServerStatus | AdminError]:
        """Ask them all at once."""

        async def ask(server: ServerSettings) -> tuple[str, ServerStatus | AdminError]:
            try:
                return server.name, await self.status(server, within_s)
            except AdminError as error:
                return server.name, error

        return dict(await asyncio.gather(*map(ask, servers)))

    async def sessions(self, server: ServerSettings, cell: int) -> list[StoredSession]:
        """All that the cell has saved. Only its serving primary answers."""
        async with self.request("GET", server, f"/cells/{cell}/sessions", SESSIONS_WITHIN_S) as response:
            return _stored_decoder.decode_lines(await response.read())
