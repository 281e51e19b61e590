"""Throwaway certificates and secrets, for a cluster under test."""

import secrets
from pathlib import Path

from draftcell.net.credentials import LEAST_SECRET_BYTES
from draftcell.settings import TlsSettings


def write_secret(path: Path) -> None:
    path.touch(0o600)
    path.write_text(secrets.token_urlsafe(LEAST_SECRET_BYTES))


def local_tls(folder: Path, *hosts: str) -> TlsSettings:
    """A new authority, and a certificate from it for loopback and `hosts`."""
    import trustme  # of the lab extra, which a cluster without TLS does not need

    folder.mkdir(0o700, parents=True, exist_ok=True)
    tls = TlsSettings(ca=str(folder / "ca.pem"), cert=str(folder / "cert.pem"), key=str(folder / "key.pem"))
    authority = trustme.CA()
    issued = authority.issue_cert("127.0.0.1", "localhost", *dict.fromkeys(hosts))
    authority.cert_pem.write_to_path(folder / "ca.pem")
    issued.cert_chain_pems[0].write_to_path(folder / "cert.pem")
    issued.private_key_pem.write_to_path(folder / "key.pem")
    return tls
