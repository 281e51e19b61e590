"""Tokens signed with the fleet's secret. Each is good for one audience, so a phone's cannot open an admin call.

A phone's may also come from the operator's identity provider, whose keys are tried for no other audience.
"""

import hmac
import ipaddress
import json
import math
import socket
import time
from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path
from typing import Any, Literal

import jwt

from draftcell.errors import TokenError, UncheckedError, UserError
from draftcell.net.rider_keys import ALGORITHMS, RiderKeys
from draftcell.protocol.access import Grant
from draftcell.protocol.limits import MAX_NAME_CHARS
from draftcell.protocol.phone import REVOKED
from draftcell.settings import RiderSettings
from draftcell.textfile import read_text

Audience = Literal["phone", "peer", "admin", "metrics", "notices", "reload"]
LEAST_SECRET_BYTES = 32
DAY_S = 86_400
USUAL_DAYS = 30
MOST_DAYS = 3650
LEEWAY_S = 60  # the issuer's clock may be this far ahead of a server's
EARLIEST_DATE = 1_735_689_600  # the start of 2025, which is before this was written
NOT_SIGNED = "the token is not signed with this fleet's secret and HS256"


class Credentials:
    """Issues and checks tokens. Without a secret, a phone's credential is just its name, and all others are let in."""

    def __init__(self, secret_file: str | None, others: Iterable[str] = (), revoked: Iterable[str] = ()) -> None:
        """Tokens are signed with the first secret, and accepted if signed with any."""
        self._secrets = dict(_read_secret(Path(name)) for name in (secret_file, *others) if name)
        self._revoked = frozenset(revoked)
        self.riders = RiderKeys()

    def become(self, newer: "Credentials") -> None:
        self._secrets, self._revoked = newer._secrets, newer._revoked

    def revoke(self, names: Iterable[str]) -> None:
        """In place of those that were."""
        self._revoked = frozenset(names)

    def accepts_tokens_of(self, other: "Credentials") -> bool:
        return not self._secrets or next(iter(other._secrets), None) in self._secrets

    def derived(self) -> list[bytes]:
        """A key from each secret, for what is kept in the record store."""
        return [hmac.digest(digest, b"record store", "sha256") for digest in self._secrets or [b""]]

    def issue(self, audience: Audience, subject: str, valid_s: float = USUAL_DAYS * DAY_S, staff: bool = False) -> str:
        if not self._secrets:
            return subject
        claims = {"aud": audience, "sub": subject, "exp": int(time.time() + valid_s)}
        if staff:
            claims["staff"] = True
        return jwt.encode(claims, next(iter(self._secrets.values())), "HS256", headers={"typ": None})

    def grant(self, audience: Audience, credential: str) -> Grant:
        """Whose credential this is, and until when. Raises `TokenError` if it is not good."""
        grant = self._verify(audience, credential) if self._secrets else Grant(credential, math.inf)
        if objection := _name_objection(grant.name):
            raise TokenError(objection)
        try:
            self.confirm(grant, revocable=audience != "peer")  # a phone may have a server's name
        except TokenError as error:
            error.rider = grant.name
            raise
        return grant

    def confirm(self, grant: Grant, revocable: bool = True) -> None:
        """Raise `TokenError` if a token that was once accepted is no longer good."""
        if revocable and grant.name in self._revoked:
            raise TokenError(REVOKED)
        if grant.expires <= time.time():
            raise TokenError("the token has expired")
        if self._secrets and grant.signer not in self._secrets and grant.signer not in self.riders.keys:
            raise self.riders.missed(grant.signer) if self.riders.settings else TokenError(NOT_SIGNED)

    def _verify(self, audience: Audience, token: str) -> Grant:
        for signer, secret in self._secrets.items():
            if (grant := _granted(token, signer, secret, ["HS256"], audience)) is not None:
                return grant
        if audience == "phone" and (settings := self.riders.settings) is not None:
            return self._verify_rider(token, settings)
        raise TokenError(NOT_SIGNED)

    def _verify_rider(self, token: str, settings: RiderSettings) -> Grant:
        header = jwt.get_unverified_header(token)  # a malformed one was refused as the secrets were tried
        if header.get("alg") not in ALGORITHMS:
            raise TokenError(NOT_SIGNED)
        for signer, key in self.riders.named(header.get("kid")):
            if (grant := _granted(token, signer, key, ALGORITHMS, settings.audience, settings.issuer)) is not None:
                return grant
        raise self.riders.missed(sha256(token.encode()).digest())  # not by its kid, which a new key may reuse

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
            if self._secrets:
                self.grant(audience, header.removeprefix("Bearer "))
        except TokenError as error:
            return str(error)
        return ""

    def allows(self, audience: Audience, header: str) -> bool:
        return not self.objection(audience, header)

    def check_listening(self, host: str) -> None:
        """Only loopback may be served without credentials."""
        if not self._secrets and not is_loopback(host):
            raise UserError(f"listening on {host} needs credentials: set secret_file in the fleet file")


def is_loopback(host: str) -> bool:
    try:
        addresses = [str(info[4][0]) for info in socket.getaddrinfo(host, None)]
    except (OSError, UnicodeError) as error:
        raise UserError(f"cannot listen on {host}: {error}") from error
    return all(ipaddress.ip_address(address).is_loopback for address in addresses)


def _name_objection(name: str) -> str:
    if not 0 < len(name) <= MAX_NAME_CHARS:
        return f"the token's name must have from 1 to {MAX_NAME_CHARS} characters"
    if name != name.encode(errors="replace").decode():  # JSON can spell what UTF-8 cannot
        return "the token's name has half of a character: cut names by code points, not UTF-16 units"
    return ""


def _granted(
    token: str, signer: bytes, key: jwt.Key | jwt.PyJWK, algorithms: list[str], audience: str, issuer: str | None = None
) -> Grant | None:
    """None if another key signed it."""
    try:
        claims = _claims(token, key, algorithms, audience, issuer)
        return None if claims is None else _grant(claims, signer)
    except TokenError as error:
        error.rider = _signed_name(token, key, algorithms)
        raise


def _signed_name(token: str, key: jwt.Key | jwt.PyJWK, algorithms: list[str]) -> str:
    """The name in a token that this key has signed, whatever else is wrong with it. It is empty for any other."""
    try:
        name = json.loads(jwt.PyJWS().decode(token, key, algorithms))["sub"]
    except (jwt.PyJWTError, ValueError, TypeError, KeyError, RecursionError):
        return ""
    return name if isinstance(name, str) and not _name_objection(name) else ""


def _grant(claims: dict[str, Any], signer: bytes) -> Grant:
    if int(claims["exp"]) > time.time() + (MOST_DAYS + 1) * DAY_S:
        raise _too_early(f"the token's exp is over {MOST_DAYS} days away: it must be in seconds since 1970")
    return Grant(claims["sub"], int(claims["exp"]), signer, claims.get("staff") is True)


def _claims(
    token: str, key: jwt.Key | jwt.PyJWK, algorithms: list[str], audience: str, issuer: str | None = None
) -> dict[str, Any] | None:
    """None if another key signed it."""
    try:
        return jwt.decode(
            token, key, algorithms, {"require": ["sub", "exp"]}, audience=audience, issuer=issuer, leeway=LEEWAY_S
        )
    except jwt.InvalidIssuerError:
        raise TokenError(f'the token is from another issuer: its iss must be "{issuer}"') from None
    except jwt.ExpiredSignatureError:
        raise TokenError("the token has expired") from None
    except jwt.ImmatureSignatureError:
        raise _too_early(f"the token's iat or nbf is over {LEEWAY_S} s ahead of this server's clock") from None
    except jwt.MissingRequiredClaimError as error:
        raise TokenError(f"the token has no {error.claim} claim") from None
    except jwt.InvalidAudienceError:
        raise TokenError(f'the token is for another purpose: its aud must be "{audience}"') from None
    except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
        return None
    except (jwt.InvalidTokenError, UnicodeError, TypeError, OverflowError):
        raise TokenError("the token is missing or malformed") from None


def _too_early(reason: str) -> TokenError:
    if (now := time.time()) < EARLIEST_DATE:
        return UncheckedError(f"the token cannot be checked, as this server's clock says {time.gmtime(now).tm_year}")
    return TokenError(reason)


def _read_secret(path: Path) -> tuple[bytes, jwt.Key]:
    """Its digest, and the key."""
    secret = read_text(path).strip().encode()
    if len(secret) < LEAST_SECRET_BYTES:
        raise UserError(f"{path}: the secret must have at least {LEAST_SECRET_BYTES} characters")
    try:
        return sha256(secret).digest(), jwt.Key.load(secret, "HS256")
    except jwt.InvalidKeyError:
        raise UserError(
            f"{path}: this is a key or certificate, not a secret: make one with `draftcell secret`"
        ) from None
