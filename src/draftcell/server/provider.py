"""Keeping the keys for riders' tokens the same as the identity provider's, and keeping them while it is down."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from time import monotonic

import aiohttp
import msgspec

from draftcell.disk.files import write_durably
from draftcell.errors import UserError
from draftcell.net.resolver import Resolver
from draftcell.net.rider_keys import RiderKeys, read_keys
from draftcell.net.tls import client_context
from draftcell.protocol.admin import Concern
from draftcell.replication.context import logger
from draftcell.settings import RiderSettings, TlsSettings
from draftcell.textfile import read_text

FILE_NAME = "rider-keys.json"
EVERY_S = 300.0
AFTER_A_FAILURE_S = 15.0
LEAST_GAP_S = 2.0  # anybody can ask for a fetch, by naming a key that does not exist
WITHIN_S = 4.0  # under the time that `draftcell reload` waits
MOST_BYTES = 256 << 10
NO_KEY = "it has no key for signatures: RSA of 2,048 bits or more, EC or Ed25519"


class KeptKeys(msgspec.Struct, frozen=True):
    jwks: str
    document: str


class Provider:
    """Owns the fetching of the keys, and their copy in the data folder."""

    def __init__(self, name: str, keys: RiderKeys, folder: Path) -> None:
        self._name = name
        self._keys = keys
        self._path = folder / FILE_NAME
        self._kept: KeptKeys | None = None
        self._problem = ""
        self._asked_at = -inf  # for the keys in use
        self._writing = asyncio.Lock()
        self._untried = False  # the provider in use was named by settings that could not be taken

    def start(self, settings: RiderSettings | None) -> None:
        """A start never waits for the provider, which the same power cut may have taken down."""
        keys = {}
        if settings and not settings.is_url:
            if not (keys := read_keys(read_text(Path(settings.jwks)), settings)):
                raise UserError(f"{settings.jwks}: {NO_KEY}")
        elif settings:
            with suppress(OSError, ValueError, msgspec.DecodeError, UserError):  # then the next fetch writes it again
                if (kept := msgspec.json.decode(self._path.read_bytes(), type=KeptKeys)).jwks == settings.jwks:
                    keys, self._kept = read_keys(kept.document, settings), kept
        self._keys.use(settings, keys, -inf)

    async def prepare(self, settings: RiderSettings | None) -> Callable[[], None]:
        """Returns what puts these settings in use. An outage stops only a reload that names a new provider."""
        keys, before = {}, self._keys.settings
        if settings and settings.is_url and settings == before and not self._untried:
            await self._refresh_and_note()  # so that a withdrawn key is gone when the reload returns
            return self._keys.wanted.set
        if settings and not (keys := read_keys(await _fetch(settings), settings)):
            raise UserError(f"{settings.jwks}: {NO_KEY}")

        def use() -> None:
            self._keys.use(settings, keys, -inf)
            self._keys.wanted.set()
            self._untried, self._problem = False, ""

        return use

    async def insist_on(self, settings: RiderSettings | None) -> None:
        """The old provider loses its trust even if the new one's keys cannot be had."""
        if settings != self._keys.settings or self._untried:
            try:
                (await self.prepare(settings))()
            except UserError:
                if settings != self._keys.settings:
                    self._keys.use(settings, {}, -inf)
                self._untried = True
                raise

    async def follow(self) -> None:
        while True:
            self._keys.wanted.clear()
            await self._refresh_and_note()
            await asyncio.sleep(LEAST_GAP_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(AFTER_A_FAILURE_S if self._problem else EVERY_S):
                    await self._keys.wanted.wait()

    async def _refresh_and_note(self) -> None:
        if (problem := await self._refresh()) != self._problem:
            logger.warning("%s: %s", self._name, problem or "has the identity provider's keys again")
        self._problem = problem

    async def _refresh(self) -> str:
        """Returns what is wrong. A sound answer is obeyed even if it has no key, as after an urgent withdrawal."""
        if (settings := self._keys.settings) is None:
            return ""
        asked_at = monotonic()
        try:
            keys = read_keys(document := await _fetch(settings), settings)
        except UserError as error:
            return f"checking riders' tokens with the {len(self._keys.keys)} keys that it had: {error}"
        if settings is not self._keys.settings or asked_at < self._asked_at:  # a reload came in between
            return ""
        self._asked_at = asked_at
        self._keys.use(settings, keys, asked_at)
        async with self._writing:
            if settings.is_url and (kept := KeptKeys(settings.jwks, document)) != self._kept:
                try:
                    await asyncio.to_thread(write_durably, self._path, msgspec.json.encode(kept))
                except OSError as error:
                    return f"cannot keep the identity provider's keys in {self._path}: {error.strerror}"
                self._kept = kept
        return "" if keys else f"{settings.jwks}: {NO_KEY}"

    def concerns(self) -> Iterator[Concern]:
        if self._problem:
            yield Concern("secrets", self._problem, undone=True)


async def _fetch(settings: RiderSettings) -> str:
    if not settings.is_url:
        return await asyncio.to_thread(read_text, Path(settings.jwks))
    tls = await asyncio.to_thread(client_context, TlsSettings(ca=settings.ca))
    connector, body = aiohttp.TCPConnector(ssl=tls or True, resolver=Resolver()), b""
    try:
        async with (
            aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(WITHIN_S)) as http,
            http.get(settings.jwks, allow_redirects=False) as response,  # which could lead to plain HTTP
        ):
            if response.status != 200:
                raise UserError(f"{settings.jwks}: it answers with status {response.status}")
            async for chunk in response.content.iter_any():
                if len(body := body + chunk) > MOST_BYTES:
                    raise UserError(f"{settings.jwks}: a key set must be under {MOST_BYTES >> 10} KiB")
        return body.decode("utf-8-sig")
    except (aiohttp.ClientError, OSError, UnicodeError) as error:
        raise UserError(f"{settings.jwks}: {str(error) or 'no answer in time'}") from None
