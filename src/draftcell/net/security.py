"""A process's secrets and certificates, which can be replaced while it runs."""

import asyncio
from ssl import SSLContext

from draftcell.errors import UserError
from draftcell.net.credentials import Credentials
from draftcell.net.tls import client_context, handshake_problem, renew, server_context
from draftcell.net.websocket import WebSocketNetwork
from draftcell.settings import Fleet


class Security:
    """Owns what was read from the files that a fleet file names, and the listeners and networks that use it."""

    def __init__(self, fleet: Fleet) -> None:
        self.credentials = Credentials(fleet.secret_file, fleet.other_secret_files, fleet.revoked)
        self.server_tls, self.client_tls = server_context(fleet.tls), client_context(fleet.tls)
        self.networks: list[WebSocketNetwork] = []
        self._listeners: list[asyncio.Server] = []
        self._switches = {"secret_file": fleet.secret_file is not None, "tls": fleet.tls is not None}

    def add(self, listener: asyncio.Server) -> asyncio.Server:
        self._listeners.append(listener)
        self._renew_listeners()  # there may have been a reload while it was starting
        return listener

    def read_again(self, fleet: Fleet, host: str) -> "Security":
        """What the files hold now. Raises `UserError` if they would lock callers of `host` out."""
        newer = Security(fleet)
        for key, on in self._switches.items():
            if newer._switches[key] != on:
                raise UserError(f"{key}: turning this on or off needs a restart")
        if self.server_tls and self.client_tls and newer.server_tls and newer.client_tls:
            _check_change(self.server_tls, self.client_tls, newer.server_tls, newer.client_tls, host)
        return newer

    def become(self, newer: "Security") -> None:
        """Open links stay as they are, and new ones use what is newer."""
        self.credentials.become(newer.credentials)
        self.server_tls, self.client_tls = newer.server_tls, newer.client_tls
        for network in self.networks:
            network.tls = self.client_tls
        self._renew_listeners()

    def _renew_listeners(self) -> None:
        for listener in self._listeners:
            renew(listener, self.server_tls)


def _check_change(shown: SSLContext, trusted: SSLContext, show: SSLContext, trust: SSLContext, host: str) -> None:
    """Servers reload one by one, so the old files stand for everyone else's. If they are refused, any will do."""
    if problem := handshake_problem(show, trust, host):
        raise UserError(f"tls.cert: callers would refuse it: {problem}")
    if handshake_problem(shown, trusted, host):
        return
    if problem := handshake_problem(show, trusted, host):
        advice = "Add its authority to tls.ca first, and reload every server"
        raise UserError(f"tls.cert: callers would refuse it: {problem}. {advice}")
    if handshake_problem(shown, trust, host):
        raise UserError("tls.ca: keep the old authority here until every server has a certificate of the new one")
