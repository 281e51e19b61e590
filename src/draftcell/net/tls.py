"""TLS contexts from settings."""

import asyncio
import contextlib
import os
import ssl
from collections.abc import Iterator
from pathlib import Path

from draftcell.errors import UserError
from draftcell.settings import TlsSettings
from draftcell.textfile import read_text


def server_context(settings: TlsSettings | None) -> ssl.SSLContext | None:
    if settings is None:
        return None
    if settings.cert is None:
        raise UserError("tls.cert: a certificate is needed in order to listen")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.num_tickets = 0  # resuming a TLS session costs a phone more uplink than starting one
    _load_certificate(context, settings.cert, settings.key)
    return context


def client_context(settings: TlsSettings | None, *, identify: bool = False) -> ssl.SSLContext | None:
    """With `identify`, the certificate is shown to a server that asks for one, as etcd may."""
    if settings is None:
        return None
    try:
        context = ssl.create_default_context(cafile=settings.ca)
    except OSError as error:
        _pem(str(settings.ca), "CERTIFICATE")
        raise UserError(f"{settings.ca}: the certificate authority is damaged: {error}") from error
    if identify and settings.cert is not None:
        _load_certificate(context, settings.cert, settings.key)
    return context


@contextlib.contextmanager
def authorities_hidden() -> Iterator[None]:
    """Importing aiohttp reads the system's twice, which is a tenth of a start. A server passes contexts of its own."""
    usual, os.environ["SSL_CERT_FILE"] = os.environ.copy(), os.devnull
    try:
        yield
    finally:
        del os.environ["SSL_CERT_FILE"]
        os.environ.update(usual)


def renew(listener: asyncio.Server, context: ssl.SSLContext | None) -> None:
    # aiofastnet has no call for this. Listening afresh would cut the handshakes that are under way, and loading
    # into the old context would keep the old certificate beside one with another kind of key.
    listener._ssl_context = context  # type: ignore[attr-defined]


def handshake_problem(server: ssl.SSLContext, client: ssl.SSLContext, host: str) -> str:
    """Why the client would refuse the server at `host`; empty if it would not."""
    try:
        shake_hands(server, client, host)
    except ssl.SSLError as error:
        return str(getattr(error, "verify_message", None) or error.reason)
    return ""


def shake_hands(server: ssl.SSLContext, client: ssl.SSLContext, host: str) -> ssl.SSLObject:
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    dialler, listener = client.wrap_bio(down, up, server_hostname=host), server.wrap_bio(up, down, server_side=True)
    for end in (dialler, listener) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return dialler


def _load_certificate(context: ssl.SSLContext, cert: str, key: str | None) -> None:
    try:
        context.load_cert_chain(cert, key, password="")  # or an encrypted key would wait for a terminal
    except OSError as error:
        # OpenSSL says "PEM lib" of almost any fault, and does not say which file has it.
        _pem(cert, "CERTIFICATE")
        if "ENCRYPTED" in _pem(key or cert, "PRIVATE KEY"):
            raise UserError(f"{key or cert}: the key must not have a passphrase") from None
        mismatch = getattr(error, "reason", "") in ("KEY_VALUES_MISMATCH", "NO_CERTIFICATE_ASSIGNED")
        cause = "the key is of another certificate" if mismatch else f"the certificate or its key is refused: {error}"
        raise UserError(f"{cert}{f' and {key}' if key else ''}: {cause}") from error


def _pem(name: str, kind: str) -> str:
    text = read_text(Path(name))
    if not (ends := text.count(f"{kind}-----")):
        raise UserError(f"{name}: there is no {kind.lower()} in it; it must be in PEM format")
    if ends % 2:
        raise UserError(f"{name}: its {kind.lower()} is cut short")
    return text
