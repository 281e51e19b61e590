"""A phone's token, where the app can supply a newer one."""

import asyncio
import base64
import inspect
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from draftcell.protocol.limits import MAX_CREDENTIAL_CHARS

TokenSource = Callable[[], str | Awaitable[str]]


def check_credential(credential: str) -> str:
    if not isinstance(credential, str) or not 0 < len(credential) <= MAX_CREDENTIAL_CHARS:
        raise ValueError(f"a credential must have from 1 to {MAX_CREDENTIAL_CHARS} characters")
    try:
        credential.encode()
    except UnicodeError:
        raise ValueError("a credential must be valid Unicode") from None
    return credential


def claims_of(token: str) -> dict[str, object]:
    """What a token says of its holder, unchecked. Loading PyJWT for this would hold a first request up for 0.1 s."""
    with suppress(ValueError, msgspec.DecodeError):
        _, payload, _ = token.split(".")
        return msgspec.json.decode(base64.urlsafe_b64decode(payload + "=="), type=dict[str, object])
    return {"sub": token}  # in a fleet with no secret, a credential is a name


def rider_of(token: str) -> str:
    return str(claims_of(token).get("sub"))


class Renewable:
    """Asks the app's function for the current token, once for each link that the phone dials."""

    def __init__(self, source: TokenSource) -> None:
        self.jitter_seed = secrets.token_hex(8)
        self._source = source
        self._fetching: set[asyncio.Task[None]] = set()

    def fetch(self, done: Callable[[str], object], failed: Callable[[str], object]) -> None:
        task = asyncio.create_task(self._fetch(done, failed))
        self._fetching.add(task)
        task.add_done_callback(self._fetching.discard)

    async def _fetch(self, done: Callable[[str], object], failed: Callable[[str], object]) -> None:
        try:
            given = self._source()
            token = check_credential(await given if inspect.isawaitable(given) else given)
        except Exception as error:  # the app's own code, which may be calling a backend that is out of reach
            failed(f"the token could not be fetched: {error!r}")
        else:
            done(token)
