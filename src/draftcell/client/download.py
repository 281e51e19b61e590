"""A published file, from the cache or from the fleet. Either way, only bytes with the right hash are used."""

import asyncio
import os
import ssl
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import aiohttp

from draftcell.client.errors import UnavailableError
from draftcell.client.links import REDIAL_S
from draftcell.net.resolver import Resolver
from draftcell.protocol.phone import File

TRIES = 3  # a radio drops out, and in the middle of a reload only some of a proxy's servers have a new file


async def download(
    urls: list[str], file: File, tls: ssl.SSLContext | None, patience_s: float, cache: Path | None
) -> bytes:
    usual = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "draftcell", "files")
    path = (cache or usual) / file.sha256
    with suppress(OSError, ValueError):
        return await asyncio.to_thread(lambda: _checked(path.read_bytes(), file))
    for failures, url in [*((0, url) for url in urls), *((failures, urls[0]) for failures in range(1, TRIES))]:
        await asyncio.sleep(failures * REDIAL_S)
        try:
            data = await asyncio.to_thread(_checked, await _get(url, file, tls, patience_s), file)
        except (aiohttp.ClientError, OSError, EOFError, ValueError) as error:
            problem = str(error) or "no answer in time"
        else:
            with suppress(OSError):  # it is then downloaded again next time, as it is after a write that was cut short
                path.parent.mkdir(parents=True, exist_ok=True)
                await asyncio.to_thread(path.write_bytes, data)
            return data
    raise UnavailableError(f"cannot download from {url}: {problem}")


async def _get(url: str, file: File, tls: ssl.SSLContext | None, patience_s: float) -> bytes:
    connector = aiohttp.TCPConnector(ssl=tls or True, resolver=Resolver())
    timeout = aiohttp.ClientTimeout(connect=patience_s, sock_read=patience_s)
    async with (
        aiohttp.ClientSession(connector=connector, timeout=timeout, raise_for_status=True) as http,
        http.get(url, params={"file": file.sha256}, allow_redirects=False) as response,
    ):
        return await response.content.readexactly(file.size)


def _checked(data: bytes, file: File) -> bytes:
    if sha256(data).hexdigest() != file.sha256:
        raise ValueError("the file is not the one that was named")
    return data
