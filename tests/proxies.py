"""nginx on loopback, as one process with a configuration of its own."""

import socket
import subprocess
from contextlib import contextmanager

from real_fleet import until
from tools import need

UPGRADE = 'proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection "upgrade";'


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def nginx(folder, port, locations, tls=None):
    """`tls` is a `TlsSettings`, for an nginx that ends TLS."""
    (folder := folder / f"nginx{port}").mkdir()
    scratch = " ".join(f"{kind}_temp_path {folder};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    secure = (
        f"ssl; ssl_protocols TLSv1.3; ssl_certificate {tls.cert}; ssl_certificate_key {tls.key or tls.cert}"
        if tls
        else ""
    )
    (folder / "conf").write_text(
        f"daemon off; master_process off; pid {folder}/pid; events {{}}\n"
        f"http {{ access_log off; {scratch} server {{ listen 127.0.0.1:{port} {secure}; {locations} }} }}\n"
    )
    with subprocess.Popen([need("nginx"), "-e", "stderr", "-p", folder, "-c", folder / "conf"]) as process:
        try:
            until(lambda: listening(port))
            yield process
        finally:
            process.kill()
