"""Calls to the servers' admin ports."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from http import HTTPStatus
from typing import Self, TypeVar
from urllib.parse import urlencode

import aiohttp
import msgspec

from draftcell.errors import UserError
from draftcell.net.credentials import Audience, Credentials
from draftcell.net.resolver import Resolver
from draftcell.net.tls import client_context
from draftcell.protocol.admin import ServerStatus, StoredSession
from draftcell.settings import Fleet, ServerSettings

STATUS_WITHIN_S = 2.0
COMMAND_WITHIN_S = 5.0
SESSIONS_WITHIN_S = 60.0
SHOWN_CHARS = 300
AT_ONCE = 32  # calls. The time of each starts with its turn, so a small core makes a command slow, and not wrong.
CERT_HAS_EXPIRED, NO_CHECK_TIME = 10, 0x200000  # OpenSSL's X509_V_ERR and X509_V_FLAG, which `ssl` does not name

T = TypeVar("T")

_stored_decoder = msgspec.json.Decoder(StoredSession)


class AdminError(UserError):
    """A server did not answer, or refused."""


class AbsentError(AdminError):
    """A server cannot be reached, or says nothing."""


class AdminRefusedError(AdminError):
    """A server took the caller's token, and says why it will not do that."""


class ExpiredError(AdminError):
    """A server's certificate, or one of its authorities, has expired."""


def answering(answers: Mapping[str, ServerStatus | AdminError]) -> dict[str, ServerStatus]:
    return {name: answer for name, answer in answers.items() if isinstance(answer, ServerStatus)}


def alive(answers: Mapping[str, ServerStatus | AdminError]) -> list[str]:
    """A server that refuses the caller is running too."""
    return [name for name, answer in answers.items() if not isinstance(answer, AbsentError)]


class AdminClient:
    """Use as `async with AdminClient(fleet) as admin`.

    With `expired`, certificates' dates are not checked. An old key may have been given away, so such a server is
    shown a token that allows only a reload. A server gives its own credentials as `reader`, for that audience.
    """

    def __init__(
        self, fleet: Fleet, expired: bool = False, reader: Credentials | None = None, audience: Audience = "metrics"
    ) -> None:
        self.step_s: float | None = None  # that a server has to connect, and again to answer
        self._fleet = fleet
        self._turns = asyncio.Semaphore(AT_ONCE)
        name = f"operator-{secrets.token_hex(6)}"  # any fixed name could be revoked, and then nothing could undo that
        credentials = reader or Credentials(fleet.secret_file)
        headers = credentials.headers(audience if reader else "reload" if expired else "admin", name)
        if (tls := client_context(fleet.tls)) and expired:
            tls.verify_flags |= NO_CHECK_TIME
        connector = aiohttp.TCPConnector(ssl=tls or True, limit=0, resolver=Resolver())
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
        url = self._fleet.admin_url(server) + path
        timeout = aiohttp.ClientTimeout(within_s, sock_connect=self.step_s, sock_read=self.step_s)
        try:
            async with (
                self._turns,
                self._http.request(method, url, data=body, timeout=timeout, allow_redirects=False) as response,
            ):
                if response.status >= 300:
                    text = " ".join((await response.content.read(SHOWN_CHARS)).decode(errors="replace").split())
                    kind = AdminRefusedError if response.status == HTTPStatus.CONFLICT else AdminError
                    raise kind(f"{server.name}: {text or response.reason}")
                yield response
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            code = getattr(getattr(error, "certificate_error", None), "verify_code", None)
            answers = isinstance(error, aiohttp.ClientSSLError | aiohttp.ClientResponseError | msgspec.DecodeError)
            kind = ExpiredError if code == CERT_HAS_EXPIRED else AdminError if answers else AbsentError
            raise kind(f"{server.name}: {'no answer in time' if isinstance(error, TimeoutError) else error}") from error

    async def status(self, server: ServerSettings, within_s: float = STATUS_WITHIN_S) -> ServerStatus:
        return await self.call("GET", server, "/status", within_s)

    async def call(
        self, method: str, server: ServerSettings, path: str, within_s: float = COMMAND_WITHIN_S, body: bytes = b""
    ) -> ServerStatus:
        """Every command is answered with the status that follows it."""
        async with self.request(method, server, path, within_s, body or None) as response:
            return msgspec.json.decode(await response.read(), type=ServerStatus)

    async def get(self, server: ServerSettings, path: str, kind: type[T], within_s: float = COMMAND_WITHIN_S) -> T:
        async with self.request("GET", server, path, within_s) as response:
            return msgspec.json.decode(await response.read(), type=kind)

    async def statuses(
        self, servers: Iterable[ServerSettings], within_s: float = STATUS_WITHIN_S
    ) -> dict[str, ServerStatus | AdminError]:
        async def ask(server: ServerSettings) -> tuple[str, ServerStatus | AdminError]:
            try:
                return server.name, await self.status(server, within_s)
            except AdminError as error:
                return server.name, error

        return dict(await asyncio.gather(*map(ask, servers)))

    async def recover(self, server: ServerSettings, cell: int, without: Iterable[str]) -> None:
        """No failure is reported, since only a later status shows whether the cell has recovered."""
        query = urlencode([("without", name) for name in without])
        with suppress(AdminError):
            await self.call("POST", server, f"/cells/{cell}/recover?{query}")

    async def sessions(self, server: ServerSettings, cell: int) -> list[StoredSession]:
        """All that the cell has saved. Only its serving primary answers."""
        async with self.request("GET", server, f"/cells/{cell}/sessions", SESSIONS_WITHIN_S) as response:
            return _stored_decoder.decode_lines(await response.read())
