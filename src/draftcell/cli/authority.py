"""A certificate authority's file, which the operator may replace while a command runs."""

import contextlib
import ssl
from pathlib import Path

from draftcell.client import phone_tls
from draftcell.errors import UserError
from draftcell.net.websocket import WebSocketLink, WebSocketNetwork
from draftcell.ports import Receiver


def _context(file: Path, public_too: bool) -> ssl.SSLContext:
    context = phone_tls(file)
    if public_too:
        context.load_default_certs()
    return context


class TrustingNetwork(WebSocketNetwork):
    """Dials each link with the authorities that the file has at that time."""

    def __init__(self, file: Path, public_too: bool) -> None:
        """With `public_too`, it also trusts the system's authorities."""
        super().__init__(_context(file, public_too))
        self._file = file
        self._public_too = public_too
        self._loaded = b""

    def current_tls(self) -> ssl.SSLContext | None:
        with contextlib.suppress(OSError, UserError):  # it is being replaced, and those in hand may still be good
            if (authorities := self._file.read_bytes()) != self._loaded:
                self.tls, self._loaded = _context(self._file, self._public_too), authorities
        return self.tls

    def dial(self, url: str, receiver: Receiver) -> WebSocketLink:
        self.current_tls()
        return super().dial(url, receiver)
