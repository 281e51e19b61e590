"""Calls to the operator's moderation service, which has the format of OpenAI's `POST /v1/moderations`."""

import asyncio
import ssl
from collections.abc import Callable, Coroutine, Iterator
from http import HTTPStatus
from math import inf
from pathlib import Path
from typing import Any, TypeVar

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
HARMLESS = "When is the next train?"
TRIALS_APART = 1 / 8  # of the timeout, so that rejected texts cause few, and none waits long for one
LOOK_AGAIN_S = 5.0
REJECTIONS = HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE, HTTPStatus.UNPROCESSABLE_ENTITY

T = TypeVar("T")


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


class _RejectedError(UserError):
    """The service is up, and will not take the call. The cause may be the text, or the settings."""


FAILURES = aiohttp.ClientError, OSError, ValueError, RecursionError, UserError


class HttpModerator:
    """Owns one process's connections to the service, which it keeps open between calls, and its view of its health.

    Each request makes its own call, so none is judged by an outage that may have ended. A trial with a harmless text
    tells a faulty service from a faulty request.
    """

    def __init__(self, name: str, fleet: Callable[[], Fleet]) -> None:
        self._name = name
        self._fleet = fleet
        self._sessions: dict[bool, aiohttp.ClientSession] = {}  # by whether each call gets a new connection
        self._credentials: _Credentials | None = None
        self._read_at = -inf
        self._reading = asyncio.Lock()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._trial: asyncio.Task[Exception | None] | None = None
        self._tried_at = -inf
        self._watch: asyncio.Task[None] | None = None
        self._problem = ""  # with the latest call

    def screen(self, settings: ModerationSettings, text: str, done: Callable[[ModerationFinding], object]) -> None:
        self._start(self._screen(settings, text, done))

    def concerns(self) -> Iterator[Concern]:
        if self._problem and (settings := self._settings()):
            fate = "let through unchecked" if settings.when_down == "allow" else "refused"
            yield Concern("moderation", f"new requests are {fate}, since {self._problem}")

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for session in self._sessions.values():
            await session.close()

    def _settings(self) -> ModerationSettings | None:
        rules = self._fleet().rules
        return rules.moderation if rules else None

    def _start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _screen(
        self, settings: ModerationSettings, text: str, done: Callable[[ModerationFinding], object]
    ) -> None:
        finding = ModerationFinding(ModerationOutcome.DOWN)
        deadline = asyncio.get_running_loop().time() + settings.timeout_s
        try:
            async with asyncio.timeout_at(deadline):
                finding = await self._post(settings, text)
            self._note(None)
        except _RejectedError as error:
            # A phone can cause this by what it sends, and an outage may let its request through.
            if not isinstance(await self._tried(settings, deadline), _RejectedError):
                logger.warning("%s: the moderation service rejects a text: %s", self._name, error)
                finding = ModerationFinding(ModerationOutcome.UNREADABLE)
        except FAILURES as error:
            self._note(error)
        done(finding)

    async def _tried(self, settings: ModerationSettings, deadline: float | None = None) -> Exception | None:
        """How the trial that is under way fails, or else the next one. None if it passes."""
        if self._trial is None or self._trial.done():
            self._trial = self._start(self._try(settings))
        try:
            async with asyncio.timeout_at(deadline):
                return await asyncio.shield(self._trial)
        except TimeoutError as error:
            return error

    async def _try(self, settings: ModerationSettings) -> Exception | None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._tried_at + TRIALS_APART * settings.timeout_s - loop.time())
        self._tried_at, failure = loop.time(), None
        try:
            async with asyncio.timeout(settings.timeout_s):
                await self._post(settings, HARMLESS)
        except FAILURES as error:
            failure = error
        self._note(failure)
        return failure

    def _note(self, failure: Exception | None) -> None:
        problem = f"the moderation service fails: {str(failure) or 'no answer in time'}" if failure else ""
        if bool(problem) != bool(self._problem):
            logger.warning("%s: %s", self._name, problem or "the moderation service answers again")
        self._problem = problem
        if problem and (self._watch is None or self._watch.done()):
            self._watch = self._start(self._watch_for_repair())

    async def _watch_for_repair(self) -> None:
        """No rider may come to show it, as on a server that has handed its cells over."""
        while self._problem:
            await asyncio.sleep(LOOK_AGAIN_S)
            if (settings := self._settings()) is None:
                self._problem = ""
            elif self._problem:
                await self._tried(settings)

    async def _current_credentials(self, settings: ModerationSettings) -> _Credentials:
        """Read again after each reload, and now and then while calls fail, so a new key needs no restart.

        Never for each call, since building a TLS context takes tens of milliseconds of CPU.
        """
        async with self._reading:
            now, known = asyncio.get_running_loop().time(), self._credentials
            suspect = bool(self._problem) and now > self._read_at + LOOK_AGAIN_S
            if known is None or known.settings is not settings or suspect:
                known = self._credentials = await asyncio.to_thread(credentials_of, settings)
                self._read_at = now
            return known

    async def _post(self, settings: ModerationSettings, text: str) -> ModerationFinding:
        """A healthy service may have just closed an idle connection, so a lost one is no failure until a new one is."""
        credentials = await self._current_credentials(settings)
        try:
            return await _call(self._session(fresh=False), credentials, text)
        except aiohttp.ClientConnectorError:
            raise
        except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError, aiohttp.ClientConnectionResetError):
            return await _call(self._session(fresh=True), credentials, text)

    def _session(self, fresh: bool) -> aiohttp.ClientSession:
        if fresh not in self._sessions:
            connector = aiohttp.TCPConnector(limit=0, resolver=Resolver(), force_close=fresh)
            self._sessions[fresh] = aiohttp.ClientSession(connector=connector)
        return self._sessions[fresh]


async def _call(http: aiohttp.ClientSession, credentials: _Credentials, text: str) -> ModerationFinding:
    settings = credentials.settings
    body = {"input": text} if settings.model is None else {"input": text, "model": settings.model}
    async with http.post(
        settings.url, json=body, headers=credentials.headers, ssl=credentials.tls or True, allow_redirects=False
    ) as response:
        if response.status != HTTPStatus.OK:
            kind = _RejectedError if response.status in REJECTIONS else UserError
            raise kind(f"it answers with status {response.status}")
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
