"""One etcd member's JSON gateway."""

import asyncio
import json
import ssl
from typing import NamedTuple

import aiohttp
import msgspec
from msgspec import Struct

from draftcell.storage.store import TRY_FOR_S, StoreError

# With this, a member that has no leader refuses at once instead of holding the call through an election.
HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}
SILENT = "no answer in time"
STALE_TOKEN = ("invalid auth token", "revision of auth store is old")
OWN_CLIENT = "its JSON gateway cannot reach it. If that lasts, etcd's certificate needs clientAuth beside serverAuth"
# What etcd says, and what to do about it. The first that matches is used.
CAUSES = {
    "HTTP 404": "its JSON gateway is off, as when etcd 3.4 reads a config file: set enable-grpc-gateway: true there",
    "user name is empty": "it has authentication on: set records.user and records.password_file",
    "authentication failed": "it does not accept records.user with the password in records.password_file",
    "authentication is not enabled": "it has authentication off: remove records.user",
    "permission denied": "records.user needs a role that can read and write every key under records.prefix",
    "database space exceeded": "it is over its quota: compact and defragment it, then disarm its alarm",
    "CommonName of client": "with authentication on, it takes only a records.tls.cert that has no common name",
    "remote error: tls": OWN_CLIENT,
    '"connection closed"': OWN_CLIENT,
    "_ALERT_": "it wants a records.tls.cert from an authority that it trusts, with clientAuth among its usages",
}


# The gateway leaves out whatever is zero, false or empty, and sends numbers as strings.
class Stored(Struct):
    mod_revision: str
    value: bytes = b""


class Range(Struct):
    kvs: list[Stored] = []

    def value(self) -> bytes | None:
        return self.kvs[0].value if self.kvs else None


class Step(Struct):
    response_range: Range = msgspec.field(default_factory=Range)


class Header(Struct):
    cluster_id: str


class Transaction(Struct):
    header: Header
    responses: list[Step]
    succeeded: bool = False


class Login(Struct):
    token: str


class EtcdCredentials(NamedTuple):
    tls: ssl.SSLContext | None
    account: dict[str, str] | None


class EtcdMember:
    """Owns the login to one member, and turns whatever goes wrong there into one line.

    A token names the index of etcd's log at which it was made, and a member holds any call until it has applied that
    index. After a restore it may never. So a token is given up when a call with it times out, as well as when refused.
    """

    def __init__(self, http: aiohttp.ClientSession, url: str, credentials: EtcdCredentials) -> None:
        self.url = url.rstrip("/")
        self._http = http
        self._login: asyncio.Task[str] | None = None
        self._calls: set[asyncio.Task[Transaction | str]] = set()
        self.use(credentials)

    def use(self, credentials: EtcdCredentials) -> None:
        """The next call logs in afresh."""
        self._credentials, self._token = credentials, ""

    async def transact(self, transaction: object) -> Transaction | str:
        """The reply, or why there is none."""
        if self._credentials.account is not None and not self._token:
            # Shared and shielded, since checking a password can take longer than one try is given.
            if self._login is None or self._login.done():
                self._login = asyncio.create_task(self._log_in())
            if reason := await asyncio.shield(self._login):
                return reason
        # Shielded too, so that a token that hangs is found out even while another member answers first.
        self._calls.add(call := asyncio.create_task(self._transact(transaction)))
        call.add_done_callback(self._calls.discard)
        return await asyncio.shield(call)

    def close(self) -> None:
        for task in filter(None, (self._login, *self._calls)):
            task.cancel()

    async def _transact(self, transaction: object) -> Transaction | str:
        token = self._token
        try:
            return msgspec.json.decode(await self._post("kv/txn", transaction), type=Transaction)
        except (aiohttp.ClientError, OSError, StoreError, msgspec.MsgspecError) as error:
            stale = isinstance(error, TimeoutError) or any(sign in str(error) for sign in STALE_TOKEN)
            if stale and token == self._token:
                self._token = ""
            return _explain(error)

    async def _log_in(self) -> str:
        """Why it failed, if it did."""
        try:
            reply = await self._post("auth/authenticate", self._credentials.account)
            self._token = msgspec.json.decode(reply, type=Login).token
        except (aiohttp.ClientError, OSError, StoreError, msgspec.MsgspecError) as error:
            return _explain(error)
        return ""

    async def _post(self, call: str, body: object) -> bytes:
        headers = HEADERS | ({"Authorization": self._token} if self._token else {})
        url, tls = f"{self.url}/v3/{call}", self._credentials.tls or True
        async with (
            asyncio.timeout(TRY_FOR_S),
            self._http.post(url, data=json.dumps(body), headers=headers, ssl=tls, allow_redirects=False) as response,
        ):
            data = await response.read()
        if response.status != 200:
            raise StoreError(f"HTTP {response.status} {data[:400].decode(errors='replace')}")
        return data


def _explain(error: Exception) -> str:
    said = " ".join(str(error).split()) or (SILENT if isinstance(error, TimeoutError) else type(error).__name__)
    return next((cause for sign, cause in CAUSES.items() if sign in said), said[:160])
