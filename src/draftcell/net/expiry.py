"""When certificates end. They are read from a handshake in memory, which needs no X.509 library."""

import ssl
from collections.abc import Mapping
from math import inf

from draftcell.net.tls import server_context, shake_hands
from draftcell.settings import TlsSettings


def verified_chain_ends(server: ssl.SSLContext, client: ssl.SSLContext, host: str) -> float:
    """The first end on the path from the server's certificate to a trusted authority, in seconds since 1970."""
    # The public calls come with Python 3.13, and give bytes where these give dates.
    *issued, root = (each.get_info() for each in shake_hands(server, client, host)._sslobj.get_verified_chain())  # type: ignore[attr-defined]
    renewals = [ca for ca in client.get_ca_certs() if ca["subject"] == root["subject"]]
    return min([*map(_end, issued), max(map(_end, [root, *renewals]))])


def shown_chain_ends(settings: TlsSettings | None) -> float:
    """The same for a certificate and the authorities in its file, whoever may trust them."""
    if settings is None or settings.cert is None or (server := server_context(settings)) is None:
        return inf
    reader = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    reader.check_hostname, reader.verify_mode = False, ssl.CERT_NONE
    chain = shake_hands(server, reader, "localhost")._sslobj.get_unverified_chain()  # type: ignore[attr-defined]
    return min(_end(each.get_info()) for each in chain)


def _end(certificate: Mapping[str, object]) -> float:
    return ssl.cert_time_to_seconds(str(certificate["notAfter"]))
