"""TLS for a phone, whose uplink may carry only 250 bytes a second."""

import ssl
from functools import cache
from pathlib import Path

from draftcell.net.tls import client_context
from draftcell.settings import TlsSettings


def phone_tls(ca: str | Path | None = None) -> ssl.SSLContext:
    """Trusts the authority in the file `ca`, or the system's. Its handshake takes half the usual uplink.

    OpenSSL pads any first message of 256 bytes or more to 517. Without the offer of TLS 1.2, its tickets and the
    disguise as TLS 1.2, the message stays under that, and one more packet is saved. Resuming a session would undo it.
    So would a large key share, which is why the curve is fixed: P-256 is the one that every TLS 1.3 server has.
    """
    context = client_context(TlsSettings(ca=None if ca is None else str(ca)))
    assert context is not None
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.options = context.options & ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT | ssl.OP_NO_TICKET
    context.set_ecdh_curve("prime256v1")
    return context


system_tls = cache(phone_tls)  # reading the system's authorities takes tens of milliseconds
