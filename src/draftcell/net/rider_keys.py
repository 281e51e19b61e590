"""The public keys of the operator's identity provider, which may sign riders' tokens and no others."""

import asyncio
import json
from collections.abc import Callable, Iterator
from hashlib import sha256
from math import inf
from time import monotonic
from typing import Any, NamedTuple

import jwt
import msgspec

from draftcell.errors import TokenError, UncheckedError, UserError
from draftcell.settings import RiderSettings

ALGORITHMS = [f"{kind}{bits}" for kind in ("RS", "PS", "ES") for bits in (256, 384, 512)] + ["EdDSA"]
LEAST_RSA_BITS = 2048
MOST_TRIED = 4  # keys for one token, since anybody can send one and the server's loop does the checking
MOST_MISSED = 1024
NOT_SIGNED = "the token is not signed with any of the identity provider's keys"


class _Set(msgspec.Struct):
    keys: list[dict[str, Any]]


class _Keys(dict[bytes, jwt.PyJWK]):
    """A key cannot be pickled, so another process reads the document again."""

    def __init__(self, document: str | bytes, settings: RiderSettings) -> None:
        self._source = document, settings

    def __reduce__(self) -> tuple[object, ...]:
        return read_keys, self._source


class KeysInUse(NamedTuple):
    settings: RiderSettings | None
    keys: dict[bytes, jwt.PyJWK]
    asked_at: float


def read_keys(document: str | bytes, settings: RiderSettings) -> dict[bytes, jwt.PyJWK]:
    """The keys of a JWKS that can check a signature, by a digest that every server agrees on.

    Others are passed over, as RFC 7517 asks, since a provider may also list keys for encryption or of a newer kind.
    """
    try:
        listed = msgspec.json.decode(document, type=_Set).keys
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise UserError(f'{settings.jwks}: must be a JSON Web Key Set, like {{"keys": [...]}}: {error}') from None
    if any("d" in entry for entry in listed):
        raise UserError(f"{settings.jwks}: it holds a private key; list only the public half")
    keys = _Keys(document, settings)
    for entry in listed:
        try:
            key = jwt.PyJWK(entry)
        except (jwt.PyJWTError, ValueError, TypeError, KeyError):
            continue
        weak = key.key_type == "RSA" and key.key.key_size < LEAST_RSA_BITS
        if key.algorithm_name in ALGORITHMS and entry.get("use", "sig") == "sig" and not weak:
            named = [settings.issuer, settings.audience, *map(entry.get, ("n", "e", "x", "y"))]
            keys[sha256(json.dumps([*named, key.key_id]).encode()).digest()] = key
    return keys


class RiderKeys:
    """Owns the keys in use, and knows whether they are newer than a token that none of them signed."""

    def __init__(self) -> None:
        self.settings: RiderSettings | None = None
        self.keys: dict[bytes, jwt.PyJWK] = {}
        self.wanted = asyncio.Event()  # they may be out of date
        self.on_use: Callable[[KeysInUse], object] = lambda keys: None
        self._asked_at = -inf  # when the provider was asked for these
        self._missed_at: dict[bytes, float] = {}  # when each token or key was first missed, by its digest

    def use(self, settings: RiderSettings | None, keys: dict[bytes, jwt.PyJWK], asked_at: float) -> None:
        self.settings, self.keys, self._asked_at = settings, keys, asked_at
        self.on_use(self.in_use)

    @property
    def in_use(self) -> KeysInUse:
        return KeysInUse(self.settings, self.keys, self._asked_at)

    def named(self, key_id: object) -> Iterator[tuple[bytes, jwt.PyJWK]]:
        fitting = [(signer, key) for signer, key in self.keys.items() if key_id in (None, key.key_id) or not key.key_id]
        return iter(fitting[:MOST_TRIED])

    def missed(self, digest: bytes) -> TokenError:
        """The provider may have begun to sign with a new key, so no rider is denied until it has been asked."""
        self.wanted.set()
        since = self._missed_at.setdefault(digest, monotonic())
        if len(self._missed_at) > MOST_MISSED:
            del self._missed_at[next(iter(self._missed_at))]
        if self._asked_at > since:
            return TokenError(NOT_SIGNED)
        return UncheckedError("the token cannot be checked until this server has the identity provider's newest keys")
