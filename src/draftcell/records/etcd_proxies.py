"""Refusing a way to etcd whose connections could outlive it, and so hide a restore (`etcd_connections`).

An HTTP proxy need add no header, so it is known by what it does. etcd is sent three requests on one connection:

1. One that it refuses, for a header that is meant for the next hop alone. A proxy may drop that header.
2. One that it refuses, for an unknown expectation, and then hangs up. A proxy may drop that too, or stay connected.
3. One that it therefore never answers.

A TCP proxy passes, and is safe, since each of its connections leads to one process.
"""

import asyncio
import re
import ssl
from contextlib import closing, suppress
from urllib.parse import SplitResult, urlsplit

from draftcell.net.websocket import open_directly

HEADERS = "Connection: Grpc-Timeout\r\nGrpc-Timeout: x", "Expect: no-proxy", "Connection: close"
STATUS = re.compile(r"HTTP/1\.[01] (\d{3}) ")
MOST_BYTES = 16_384
PROXIED = "an HTTP proxy answers there, which would hide a restore. records.etcd must name members, or TCP proxies"


async def objection(url: str, tls: ssl.SSLContext | None) -> str:
    """Why connections to that URL are not known to end with etcd, or nothing if they are."""
    try:
        return judged(await _answers(urlsplit(url), tls))
    except (OSError, ValueError) as error:
        return str(error) or type(error).__name__


def judged(answers: str) -> str:
    statuses = STATUS.findall(answers)
    if statuses == ["400", "417"] and "invalid grpc-timeout" in answers:
        return ""
    if statuses[:1] in (["404"], ["421"]) or "CommonName" in answers:  # etcd is set up wrongly, and refuses any call
        return f"HTTP {statuses[0]} {answers}"
    return PROXIED if statuses[1:] else "the connection was closed early, by etcd or by an HTTP proxy"


async def _answers(url: SplitResult, tls: ssl.SSLContext | None) -> str:
    host, secure, answers = url.hostname or "", url.scheme == "https", b""
    start = f"POST /v3/maintenance/status HTTP/1.1\r\nHost: {url.netloc}"
    reader, writer = await asyncio.open_connection(
        sock=await open_directly(host, url.port or 0),
        ssl=(tls or True) if secure else None,
        server_hostname=host if secure else None,
    )
    with closing(writer), suppress(ConnectionResetError):  # as etcd may leave the last request unread
        writer.write("".join(f"{start}\r\nContent-Length: 0\r\n{each}\r\n\r\n" for each in HEADERS).encode())
        # A peer port may hang after its 404.
        while len(statuses := STATUS.findall(answers.decode("latin-1"))) < len(HEADERS) and "404" not in statuses:
            if not (data := await reader.read(MOST_BYTES - len(answers))):
                break
            answers += data
    return answers.decode("latin-1")
