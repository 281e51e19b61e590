"""A secret, certificates and signed tokens for a fleet, made as an operator would."""

import ssl
import subprocess
import sys
from pathlib import Path

import trustme

DRAFTCELL = str(Path(sys.executable).with_name("draftcell"))
SETTINGS = {"secret_file": "secret", "tls": {"ca": "ca.pem", "cert": "cert.pem", "key": "key.pem"}}


def issue(folder, host):
    subprocess.run([DRAFTCELL, "secret", "secret"], cwd=folder, check=True, capture_output=True)
    authority = trustme.CA()
    certificate = authority.issue_cert(host)
    authority.cert_pem.write_to_path(folder / "ca.pem")
    certificate.cert_chain_pems[0].write_to_path(folder / "cert.pem")
    certificate.private_key_pem.write_to_path(folder / "key.pem")


def tokens(folder, kind, names):
    command = [DRAFTCELL, "token", kind, *names, "--fleet", "fleet.toml"]
    return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout.split()


def trust(folder):
    """The `ssl` argument for aiohttp."""
    return ssl.create_default_context(cafile=folder / "ca.pem") if (folder / "ca.pem").exists() else True
