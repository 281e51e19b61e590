"""A published file, from the cache or from the fleet. Either way, only bytes with the right hash are used."""

import asyncio
import os
import ssl
from contextlib import suppress
from hashlib import sha256
from math import inf
from pathlib import Path
from time import monotonic

import aiohttp

from draftcell.client.errors import UnavailableError
from draftcell.client.links import REDIAL_S
from draftcell.net.resolver import Resolver
from draftcell.protocol.phone import File

QUIET_S = 2.0
TRIES = 3  # in the middle of a reload, only some of a proxy's servers have a new file
WRONG_ANSWERS = aiohttp.ClientResponseError, aiohttp.ClientSSLError, ValueError  # which no dropout explains


async def download(
    urls: list[str], file: File, tls: ssl.SSLContext | None, patience_s: float, cache: Path | None
) -> bytes:
    usual = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "draftcell", "files")
    path = (cache or usual) / file.sha256
    with suppress(OSError, ValueError):
        return await asyncio.to_thread(lambda: _checked(path.read_bytes(), file))
    data = await _Race(file, tls, patience_s).run(urls)
    with suppress(OSError):  # it is then downloaded again next time, as it is after a write that was cut short
        path.parent.mkdir(parents=True, exist_ok=True)
        await asyncio.to_thread(path.write_bytes, data)
    return data


class _Race:
    """Owns the tries at one file. If they are all quiet, the next begins.

    None is given up for that, since the silence may be the radio's. If two then go on, the one that is behind stops.
    A try that breaks is made again, until patience runs out.
    """

    def __init__(self, file: File, tls: ssl.SSLContext | None, patience_s: float) -> None:
        self._file, self._tls, self._patience_s = file, tls, patience_s
        self._most = 0  # bytes that any try has had
        self._waited_s = 0.0  # with no bytes coming, since that last grew
        self._heard_at = self._most_at = -inf

    async def run(self, urls: list[str]) -> bytes:
        left = [*((url, 0) for url in urls), *((urls[0], failures) for failures in range(1, TRIES))]
        running: dict[asyncio.Task[bytes | Exception], str] = {}
        try:
            while running or left:
                quiet = not running or monotonic() >= self._heard_at + QUIET_S
                free = [each for each in left if each[0] not in running.values()]
                if quiet and free:
                    (url, failures), self._heard_at = left.pop(left.index(free[0])), monotonic()
                    running[asyncio.create_task(self._try(url, failures * REDIAL_S))] = url
                began = monotonic()
                done, _ = await asyncio.wait(running, timeout=QUIET_S / 4, return_when=asyncio.FIRST_COMPLETED)
                if done or self._heard_at <= began:
                    self._waited_s += min(monotonic() - began, QUIET_S)  # the process may have been suspended
                for task in done:
                    if isinstance(outcome := task.result(), bytes):
                        return outcome
                    url = running.pop(task)
                    problem = f"cannot download from {url}: {str(outcome) or 'no answer in time'}"
                    if not isinstance(outcome, WRONG_ANSWERS):
                        left.append((url, 1))
                if done and self._waited_s >= self._patience_s:
                    left = [(url, failures) for url, failures in left if not failures]
        finally:
            for task in running:
                task.cancel()
        raise UnavailableError(problem)

    async def _try(self, url: str, after_s: float) -> bytes | Exception:
        await asyncio.sleep(after_s)
        try:
            return await asyncio.to_thread(_checked, await self._get(url), self._file)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            self._most_at = -inf  # it may have been the one in front
            return error

    async def _get(self, url: str) -> bytes:
        file, data = self._file, bytearray()
        connector = aiohttp.TCPConnector(ssl=self._tls or True, resolver=Resolver())
        timeout = aiohttp.ClientTimeout(connect=self._patience_s, sock_read=self._patience_s)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout, raise_for_status=True) as http,
            http.get(url, params={"file": file.sha256}, allow_redirects=False) as response,
        ):
            while len(data) < file.size and (chunk := await response.content.read(file.size - len(data))):
                data += chunk
                self._heard_at = now = monotonic()
                if len(data) > self._most:
                    self._waited_s = 0.0
                if len(data) >= self._most:
                    self._most, self._most_at = len(data), now
                elif now < self._most_at + QUIET_S:
                    raise ConnectionAbortedError("another server was quicker")
        return bytes(data)


def _checked(data: bytes, file: File) -> bytes:
    if sha256(data).hexdigest() != file.sha256:
        raise ValueError("the file is not the one that was named")
    return data
