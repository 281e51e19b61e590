"""Calls to the operator's moderation service, which has the format of OpenAI's `POST /v1/moderations`."""

import asyncio
import ssl
from collections.abc import Callable, Iterator
from http import HTTPStatus
from pathlib import Path

import aiohttp
import msgspec

from draftcell.errors import UserError
from draftcell.net.resolver import Resolver
from draftcell.net.tls import client_context
from draftcell.protocol.admin import Concern
from draftcell.replication.context import logger
from draftcell.rules.moderation import ModerationFinding, ModerationOutcome
from draftcell.settings import Fleet, ModerationSettings, TlsSettings
from draftcell.textfile import read_text

MOST_BYTES = 64 << 10
MOST_CATEGORIES = 16
# A phone can cause these by what it sends, so they must not count as an outage, which may let a request through.
ABOUT_THE_TEXT = HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE, HTTPStatus.UNPROCESSABLE_ENTITY


class _Result(msgspec.Struct):
    flagged: bool
    categories: dict[str, bool | None] | None = None


class _Answer(msgspec.Struct):
    results: list[_Result]


class _Credentials(msgspec.Struct):
    settings: ModerationSettings
    headers: dict[str, str]
    tls: ssl.SSLContext | None


def credentials_of(settings: ModerationSettings) -> _Credentials:
    """Reads the files that the settings name. Raises UserError if one will not do."""
    headers = {}
    if settings.key_file is not None:
        key = read_text(Path(settings.key_file)).strip()
        if not (key and key.isascii() and key.isprintable()):
            raise UserError(f"{settings.key_file}: must have the moderation service's API key, on one line")
        headers["Authorization"] = f"Bearer {key}"
    return _Credentials(settings, headers, client_context(TlsSettings(ca=settings.ca)))


class HttpModerator:
    """Owns one process's connections to the service, which it keeps open between calls."""

    def __init__(self, name: str, fleet: Callable[[], Fleet]) -> None:
        self._name = name
        self._fleet = fleet
        self._http: aiohttp.ClientSession | None = None
        self._credentials: _Credentials | None = None
        self._calls: set[asyncio.Task[None]] = set()
        self._problem = ""  # with the latest call

    def screen(self, settings: ModerationSettings, text: str, done: Callable[[ModerationFinding], object]) -> None:
        call = asyncio.create_task(self._screen(settings, text, done))
        self._calls.add(call)
        call.add_done_callback(self._calls.discard)

    def concerns(self) -> Iterator[Concern]:
        rules = self._fleet().rules
        if self._problem and rules is not None and rules.moderation is not None:
            fate = "let through unchecked" if rules.moderation.when_down == "allow" else "refused"
            yield Concern("moderation", f"new requests are {fate}, since {self._problem}")

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        if self._http is not None:
            await self._http.close()

    async def _screen(
        self, settings: ModerationSettings, text: str, done: Callable[[ModerationFinding], object]
    ) -> None:
        problem = ""
        try:
            async with asyncio.timeout(settings.timeout_s):
                finding = await self._post(settings, text)
        except (aiohttp.ClientError, OSError, ValueError, RecursionError, UserError) as error:
            finding, self._credentials = ModerationFinding(ModerationOutcome.DOWN), None
            problem = f"the moderation service fails: {str(error) or 'no answer in time'}"
        if bool(problem) != bool(self._problem):
            logger.warning("%s: %s", self._name, problem or "the moderation service answers again")
        self._problem = problem
        done(finding)

    async def _post(self, settings: ModerationSettings, text: str) -> ModerationFinding:
        """The key is read again after each reload and each failure, so a new one needs no restart."""
        credentials = self._credentials
        if credentials is None or credentials.settings is not settings:
            credentials = self._credentials = await asyncio.to_thread(credentials_of, settings)
        if self._http is None:
            self._http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, resolver=Resolver()))
        body = {"input": text} if settings.model is None else {"input": text, "model": settings.model}
        async with self._http.post(
            settings.url, json=body, headers=credentials.headers, ssl=credentials.tls or True, allow_redirects=False
        ) as response:
            if response.status in ABOUT_THE_TEXT:
                logger.warning("%s: the moderation service rejects a text with status %d", self._name, response.status)
                return ModerationFinding(ModerationOutcome.UNREADABLE)
            if response.status != HTTPStatus.OK:
                raise UserError(f"it answers with status {response.status}")
            return _finding_in(await _body_of(response))


async def _body_of(response: aiohttp.ClientResponse) -> bytes:
    body = b""
    async for chunk in response.content.iter_any():
        body += chunk
        if len(body) > MOST_BYTES:
            raise UserError(f"its answer has over {MOST_BYTES >> 10} KiB")
    return body


def _finding_in(body: bytes) -> ModerationFinding:
    try:
        results = msgspec.json.decode(body, type=_Answer).results
    except msgspec.DecodeError as error:
        raise UserError(f"its answer is not in OpenAI's format: {error}") from None
    if not results:
        raise UserError("its answer has no results")
    flagged = [result for result in results if result.flagged]
    if not flagged:
        return ModerationFinding(ModerationOutcome.PASSED)
    categories = {name for result in flagged for name, found in (result.categories or {}).items() if found}
    return ModerationFinding(ModerationOutcome.FLAGGED, tuple(sorted(categories)[:MOST_CATEGORIES]))
