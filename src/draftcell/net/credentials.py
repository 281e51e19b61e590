"""Tokens signed with the fleet's secret. Each is good for one audience, so a phone's cannot open an admin call."""

import ipaddress
import socket
import time
from pathlib import Path
from typing import Literal

import jwt

from draftcell.errors import UserError
from draftcell.protocol.limits import MAX_NAME_CHARS

Audience = Literal["phone", "peer", "admin", "metrics"]
LEAST_SECRET_BYTES = 32


class Credentials:
    """Without a secret, a phone's credential is just its name, and every other caller is let in."""

    def __init__(self, secret_file: str | None) -> None:
        self._secret = jwt.Key.load(_read_secret(Path(secret_file)), "HS256") if secret_file else None

    def issue(self, audience: Audience, subject: str, valid_s: float | None = None) -> str:
        if self._secret is None:
            return subject
        claims: dict[str, str | int] = {"aud": audience, "sub": subject}
        if valid_s is not None:
            claims["exp"] = int(time.time() + valid_s)
        return jwt.encode(claims, self._secret, "HS256", headers={"typ": None})

    def subject(self, audience: Audience, credential: str) -> str | None:
        """Whose credential this is, or None if it is not good."""
        name = credential
        if self._secret is not None:
            try:
                name = jwt.decode(credential, self._secret, ["HS256"], {"require": ["sub"]}, audience=audience)["sub"]
            except (jwt.InvalidTokenError, UnicodeError):
                return None
        return name if 0 < len(name) <= MAX_NAME_CHARS else None

    def headers(self, audience: Audience, subject: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.issue(audience, subject)}"}

    def allows(self, audience: Audience, header: str) -> bool:
        return self._secret is None or self.subject(audience, header.removeprefix("Bearer ")) is not None

    def check_listening(self, host: str) -> None:
        """Only loopback may be served without credentials."""
        if self._secret is not None:
            return
        try:
            addresses = [str(info[4][0]) for info in socket.getaddrinfo(host, None)]
        except OSError as error:
            raise UserError(f"cannot listen on {host}: {error}") from error
        if not all(ipaddress.ip_address(address).is_loopback for address in addresses):
            raise UserError(f"listening on {host} needs credentials: set secret_file in the fleet file")


def _read_secret(path: Path) -> bytes:
    try:
        secret = path.read_text(encoding="utf-8-sig").strip().encode()
    except (OSError, UnicodeError) as error:
        raise UserError(f"{path}: cannot read the secret: {error}") from error
    if len(secret) < LEAST_SECRET_BYTES:
        raise UserError(f"{path}: the secret must have at least {LEAST_SECRET_BYTES} characters")
    return secret
