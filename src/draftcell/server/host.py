"""What only the process can see of a server's health: its certificates and its disk."""

import shutil
import time
from collections.abc import Iterator
from math import inf

from draftcell.disk.folder import DataFolder
from draftcell.net.expiry import verified_chain_ends
from draftcell.net.security import Security
from draftcell.net.tls import handshake_problem
from draftcell.protocol.admin import Concern
from draftcell.records.store import Store

CERTIFICATE_WARNING_S = 14 * 86_400
CHECK_EVERY_S = 60.0
DAMAGE_SHOWN_S = 3600.0
LEAST_FREE_BYTES = 256_000_000


class HostChecks:
    """Owns the last look at the certificates in use, which are not always those in the files."""

    def __init__(self, security: Security, store: Store, host: str, disk: DataFolder) -> None:
        self._damage, self._damage_until = disk.damage, time.monotonic() + DAMAGE_SHOWN_S
        self._security = security
        self._store = store
        self._host = host
        self._disk = disk
        self._checked: tuple[object, float] = (None, -inf)
        self._problem = ""
        self._ends_at = inf

    def __call__(self) -> Iterator[Concern]:
        self._check_certificates()
        if self._problem:
            yield Concern("certificate", f"callers refuse this server's certificate: {self._problem}")
        yield from _ending("the certificate or one of its authorities", self._ends_at)
        yield from _ending("the client certificate for etcd", self._store.certificate_ends_at)
        if self._damage and time.monotonic() < self._damage_until:
            yield Concern("damage", f"at this server's start, {self._damage}")
        if time.monotonic() < self._disk.written_again_at + DAMAGE_SHOWN_S:
            yield Concern(
                "damage", "something deleted, moved or changed the data folder's files, so they were written again"
            )
        try:
            if (free := shutil.disk_usage(self._disk.path).free) < LEAST_FREE_BYTES:
                yield Concern("disk_space", f"the data folder's disk has only {free // 1_000_000} MB free")
        except OSError as error:
            yield Concern("disk_space", f"the data folder cannot be read: {error.strerror}")

    def _check_certificates(self) -> None:
        server, client, now = self._security.server_tls, self._security.client_tls, time.monotonic()
        if server and client and (server is not self._checked[0] or now > self._checked[1] + CHECK_EVERY_S):
            self._checked = server, now
            self._problem = handshake_problem(server, client, self._host)
            self._ends_at = inf if self._problem else verified_chain_ends(server, client, self._host)


def _ending(what: str, ends_at: float) -> Iterator[Concern]:
    if (left_s := ends_at - time.time()) < CERTIFICATE_WARNING_S:
        when = f"ends in {left_s / 86_400:.0f} days, on" if left_s > 0 else "ended on"
        yield Concern("certificate", f"{what} {when} {time.strftime('%Y-%m-%d %H:%M UTC', time.gmtime(ends_at))}")
