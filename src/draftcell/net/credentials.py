"""Tokens signed with the fleet's secret. Each is good for one audience, so a phone's cannot open an admin call."""

import ipaddress
import math
import socket
import time
from pathlib import Path
from typing import Any, Literal

import jwt

from draftcell.errors import TokenError, UserError
from draftcell.protocol.access import Grant
from draftcell.protocol.limits import MAX_NAME_CHARS

Audience = Literal["phone", "peer", "admin", "metrics"]
LEAST_SECRET_BYTES = 32
DAY_S = 86_400
USUAL_DAYS = 30
MOST_DAYS = 3650
LEEWAY_S = 60  # the issuer's clock may be this far ahead of a server's


class Credentials:
    """Issues and checks tokens. Without a secret, a phone's credential is just its name, and all others are let in."""

    def __init__(self, secret_file: str | None) -> None:
        self._secret = jwt.Key.load(_read_secret(Path(secret_file)), "HS256") if secret_file else None

    def issue(self, audience: Audience, subject: str, valid_s: float = USUAL_DAYS * DAY_S) -> str:
        if self._secret is None:
            return subject
        claims = {"aud": audience, "sub": subject, "exp": int(time.time() + valid_s)}
        return jwt.encode(claims, self._secret, "HS256", headers={"typ": None})

    def grant(self, audience: Audience, credential: str) -> Grant:
        """Whose credential this is, and until when. Raises `TokenError` if it is not good."""
        grant = Grant(credential, math.inf)
        if self._secret is not None:
            claims = _claims(credential, self._secret, audience)
            grant = Grant(claims["sub"], int(claims["exp"]))
            if grant.expires > time.time() + (MOST_DAYS + 1) * DAY_S:
                raise TokenError(f"the token's exp is over {MOST_DAYS} days away: it must be in seconds since 1970")
        if not 0 < len(grant.name) <= MAX_NAME_CHARS:
            raise TokenError(f"the token's name must have from 1 to {MAX_NAME_CHARS} characters")
        self.confirm(grant)
        return grant

    def confirm(self, grant: Grant) -> None:
        """Raise `TokenError` if a token that was once accepted is no longer good."""
        if grant.expires <= time.time():
            raise TokenError("the token has expired")

    def subject(self, audience: Audience, credential: str) -> str | None:
        """Whose credential this is, or None if it is not good."""
        try:
            return self.grant(audience, credential).name
        except TokenError:
            return None

    def headers(self, audience: Audience, subject: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.issue(audience, subject)}"}

    def objection(self, audience: Audience, header: str) -> str:
        """Why this Authorization header is not good; empty if it is."""
        try:
            if self._secret is not None:
                self.grant(audience, header.removeprefix("Bearer "))
        except TokenError as error:
            return str(error)
        return ""

    def allows(self, audience: Audience, header: str) -> bool:
        return not self.objection(audience, header)

    def check_listening(self, host: str) -> None:
        """Only loopback may be served without credentials."""
        if self._secret is None and not is_loopback(host):
            raise UserError(f"listening on {host} needs credentials: set secret_file in the fleet file")


def is_loopback(host: str) -> bool:
    try:
        addresses = [str(info[4][0]) for info in socket.getaddrinfo(host, None)]
    except (OSError, UnicodeError) as error:
        raise UserError(f"cannot listen on {host}: {error}") from error
    return all(ipaddress.ip_address(address).is_loopback for address in addresses)


def _claims(token: str, secret: jwt.Key, audience: Audience) -> dict[str, Any]:
    try:
        return jwt.decode(token, secret, ["HS256"], {"require": ["sub", "exp"]}, audience=audience, leeway=LEEWAY_S)
    except jwt.ExpiredSignatureError:
        raise TokenError("the token has expired") from None
    except jwt.ImmatureSignatureError:
        raise TokenError(f"the token's iat or nbf is over {LEEWAY_S} s ahead of this server's clock") from None
    except jwt.MissingRequiredClaimError as error:
        raise TokenError(f"the token has no {error.claim} claim") from None
    except jwt.InvalidAudienceError:
        raise TokenError(f'the token is for another purpose: its aud must be "{audience}"') from None
    except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
        raise TokenError("the token is not signed with this fleet's secret and HS256") from None
    except (jwt.InvalidTokenError, UnicodeError, TypeError, OverflowError):
        raise TokenError("the token is missing or malformed") from None


def _read_secret(path: Path) -> bytes:
    try:
        secret = path.read_text(encoding="utf-8-sig").strip().encode()
    except (OSError, UnicodeError) as error:
        raise UserError(f"{path}: cannot read the secret: {error}") from error
    if len(secret) < LEAST_SECRET_BYTES:
        raise UserError(f"{path}: the secret must have at least {LEAST_SECRET_BYTES} characters")
    return secret
