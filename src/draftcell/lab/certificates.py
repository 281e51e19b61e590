"""Throwaway certificates, for a cluster on one machine."""

from pathlib import Path

import trustme

from draftcell.settings import TlsSettings


def local_tls(folder: Path) -> TlsSettings:
    """A new authority, and a certificate from it for loopback."""
    folder.mkdir(0o700, parents=True, exist_ok=True)
    tls = TlsSettings(ca=str(folder / "ca.pem"), cert=str(folder / "cert.pem"), key=str(folder / "key.pem"))
    authority = trustme.CA()
    issued = authority.issue_cert("127.0.0.1", "localhost")
    authority.cert_pem.write_to_path(folder / "ca.pem")
    issued.cert_chain_pems[0].write_to_path(folder / "cert.pem")
    issued.private_key_pem.write_to_path(folder / "key.pem")
    return tls
