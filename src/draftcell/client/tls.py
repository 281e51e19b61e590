"""TLS for a phone, whose uplink may carry only 250 bytes a second."""

import ssl
from pathlib import Path

from draftcell.net.tls import client_context
from draftcell.settings import TlsSettings


def phone_tls(ca: str | Path | None = None) -> ssl.SSLContext:
    """Trusts the authority in the file `ca`, or the system's. Its handshake takes 418 bytes of uplink, not 753.

    OpenSSL pads any first message of 256 bytes or more to 517. Without the offer of TLS 1.2, its tickets and the
    disguise as TLS 1.2, the message stays under that, and one more packet is saved. Resuming a session would undo it.
    """
    context = client_context(TlsSettings(ca=None if ca is None else str(ca)))
    assert context is not None
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.options = context.options & ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT | ssl.OP_NO_TICKET
    return context
