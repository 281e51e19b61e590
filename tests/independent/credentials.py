"""A secret, certificates and signed tokens for a fleet, made as an operator would."""

import ssl
import sys
from pathlib import Path

DRAFTCELL = str(Path(sys.executable).with_name("draftcell"))
SETTINGS = {"secret_file": "secret", "tls": {"ca": "ca.pem", "cert": "cert.pem", "key": "key.pem"}}


def issue(folder, host, authority):
    certificate = authority.issue_cert(host)
    certificate.cert_chain_pems[0].write_to_path(folder / "cert.pem")
    certificate.private_key_pem.write_to_path(folder / "key.pem")


def name_authorities(folder, *authorities):
    (folder / "ca.pem").write_bytes(b"".join(authority.cert_pem.bytes() for authority in authorities))


def trust(folder):
    """The `ssl` argument for aiohttp."""
    return ssl.create_default_context(cafile=folder / "ca.pem") if (folder / "ca.pem").exists() else True
