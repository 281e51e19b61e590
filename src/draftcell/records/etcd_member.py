"""One etcd member's JSON gateway."""

import asyncio
import json
import random
import ssl
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from email.utils import mktime_tz, parsedate_tz
from math import inf
from typing import NamedTuple

import msgspec
from msgspec import Struct

from draftcell.records.etcd_connections import FAILURES, Connections, EndedError
from draftcell.records.etcd_pool import ConnectionPool
from draftcell.records.pacing import LONGEST_CALL_S, StorePace
from draftcell.records.store import TRY_FOR_S, StoreError

# With this, a member that has no leader refuses at once instead of holding the call through an election.
HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}
LOGIN_WITHIN_S = 30.0  # etcd goes on hashing a password whose caller has given up
SHARED_LOGIN_S = 10.0  # how long after it began a login at one member serves for the others
PROMPT_S = 0.5
COMPARE_AFTER_S = 0.25  # of waiting for another member's login, and twice as long each further time
TIMED_FOR_S = 15.0  # after which a member that has not been asked may have become quick
REST = 8  # times as long as a failed login or a slow call took, before another such is risked
ANOTHER_ERA = "every connection to it was lost since this was decided"
SILENT = "no answer in time"
UNAVAILABLE = "HTTP 503"  # as in an election
OWN_CLIENT = "its JSON gateway cannot reach it. If that lasts, etcd's certificate needs clientAuth beside serverAuth"
NO_ROLE = "records.user needs a role that can read and write every key under records.prefix"
# What etcd says, and what to do about it. The first that matches is used.
CAUSES = {
    "HTTP 404": "it has no JSON gateway there. Name etcd's client port (2379 by default), and not its peer port. "
    "If etcd 3.4 reads a config file, set enable-grpc-gateway: true in it",
    "HTTP 421": "it answers 421 to this host name. Add the name to its --host-whitelist, or use one that is there",
    "user name is empty": "it has authentication on: set records.user and records.password_file",
    "authentication failed": "it does not accept records.user with the password in records.password_file",
    "authentication is not enabled": "it has authentication off: remove records.user",
    "permission denied": NO_ROLE,
    "database space exceeded": "it is over its quota: compact and defragment it, then disarm its alarm",
    "too many requests": "it has more requests than it can take",
    "CommonName of client": "with authentication on, it takes only a records.tls.cert that has no common name",
    "remote error: tls": OWN_CLIENT,
    '"connection closed"': OWN_CLIENT,
    "_ALERT_": "it wants a records.tls.cert from an authority that it trusts, with clientAuth among its usages",
}
# The causes that lie in a server's own credentials, and so do not pass by themselves.
REFUSALS = [
    CAUSES[sign]
    for sign in (
        "user name is empty",
        "authentication failed",
        "authentication is not enabled",
        "permission denied",
        "CommonName of client",
        "_ALERT_",
    )
]


# The gateway leaves out whatever is zero, false or empty, and sends numbers as strings.
class KeyValue(Struct):
    key: bytes
    create_revision: str
    mod_revision: str
    version: str
    value: bytes = b""


class Range(Struct):
    kvs: list[KeyValue] = []

    def value(self) -> bytes | None:
        return self.kvs[0].value if self.kvs else None


class TxnStep(Struct):
    response_range: Range = msgspec.field(default_factory=Range)


class Header(Struct):
    cluster_id: str
    revision: str = "0"


class Transaction(Struct):
    header: Header
    responses: list[TxnStep]
    succeeded: bool = False
    era: int = 0  # of the connection that it came on
    date: float | None = None  # the member's as it answered, rounded down to a whole second


class Answer(NamedTuple):
    data: bytes
    era: int  # of the connection that it came on
    date: float | None


class Login(Struct):
    token: str


@dataclass
class EtcdCredentials:
    tls: ssl.SSLContext | None
    account: dict[str, str] | None
    login: "asyncio.Task[str] | None" = None  # the last at any member, which gives a token
    login_at: float = 0.0
    login_by: "EtcdMember | None" = None
    rest_until: float = 0.0  # after a login that failed, for longer the longer it took
    eras: dict[str, int] = field(default_factory=dict)  # by token, the last in which etcd gave or took it


class EtcdMember:
    """Owns the login to one member, and turns whatever goes wrong there into one line.

    A token names the index of etcd's log at which it was made, and a member holds any call until it has applied that
    index. After a restore it may never. So a token from an earlier era is given up when a call with it times out and
    one without does not. Any other must be refused first: a login costs etcd as much as a hundred calls, so slowness
    that caused logins would never end.
    """

    def __init__(
        self, connections: Connections, pace: StorePace, url: str, credentials: EtcdCredentials, token: str = ""
    ) -> None:
        self.url = url.rstrip("/")
        self._connections = connections
        self._pace = pace
        self._pool = ConnectionPool(connections, self.url)
        self._login: asyncio.Task[str] | None = None
        self._spent = ""  # the last token that was given up
        self._calls: set[asyncio.Task[object]] = set()
        self._asked_at, self._took_s = -inf, inf  # its last call, which takes for ever until it succeeds
        self.use(credentials, token)

    @property
    def late_s(self) -> float:
        """A call that another member has held for this long is worth sending here, whatever the store's pace."""
        lapses_at = self._asked_at + TIMED_FOR_S + (REST * self._took_s if self._took_s < inf else 0)
        return 3 * self._took_s if asyncio.get_running_loop().time() < lapses_at else 0.0

    def use(self, credentials: EtcdCredentials, token: str) -> None:
        """With no token, the next call logs in afresh."""
        self._credentials, self._token = credentials, token
        self._pool.use(credentials.tls)

    def token_for(self, credentials: EtcdCredentials) -> str:
        """A login costs etcd a password's hash, and a whole fleet reloads together."""
        return self._token if credentials.account == self._credentials.account else ""

    async def transact(self, transaction: Mapping[str, object], era: int | None = None) -> Transaction | str:
        """The reply, or why there is none. With an `era`, it is sent only on a connection of that one."""
        if self._credentials.account is not None and not self._token:
            # Shared and shielded, since checking a password can take longer than one try is given.
            if self._login is None or self._login.done():
                self._login = asyncio.create_task(self._log_in())
            if reason := await asyncio.shield(self._login):
                self._asked_at, self._took_s = asyncio.get_running_loop().time(), inf
                return reason
        # Shielded too, so that a late answer shows the pace, and a token that hangs is found out.
        self._calls.add(call := asyncio.create_task(self._transact(transaction, era)))
        call.add_done_callback(self._calls.discard)
        try:
            return await asyncio.shield(call)
        finally:
            if call in self._pool.waiting:  # so it has not been sent
                call.cancel()
                self._asked_at = -inf

    async def has_revision(self, key: str, revision: int) -> bool:
        """False if that was compacted, or if anything goes wrong. It follows a transaction, which has logged in."""
        try:
            await self._post(
                "kv/range", {"key": key, "revision": str(revision), "count_only": True}, TRY_FOR_S, self._token
            )
        except (*FAILURES, StoreError):
            return False
        return True

    def compact(self, revision: int) -> None:
        """Drop the values that were replaced before it. Nobody waits, and a later call makes up for one that fails.

        Newer releases of etcd let only root do this. `EtcdStore.growth` shows whether anybody does.
        """

        async def post() -> None:
            with suppress(*FAILURES, StoreError):
                await self._post("kv/compaction", {"revision": str(revision)}, LONGEST_CALL_S, self._token)

        self._calls.add(call := asyncio.create_task(post()))
        call.add_done_callback(self._calls.discard)

    def close(self) -> None:
        for task in filter(None, (self._login, *self._calls)):
            task.cancel()
        self._pool.empty()

    async def _transact(self, transaction: Mapping[str, object], era: int | None) -> Transaction | str:
        token, loop = self._token, asyncio.get_running_loop()
        self._asked_at, self._took_s = (began := loop.time()), inf
        try:
            data, era, date = await self._post("kv/txn", transaction, LONGEST_CALL_S, token, era)
            self._credentials.eras[token], self._took_s = era, loop.time() - began
            return msgspec.structs.replace(msgspec.json.decode(data, type=Transaction), era=era, date=date)
        except (*FAILURES, StoreError, msgspec.MsgspecError) as error:
            if token and await self._may_be_the_token(token, error) and token == self._token:
                self._token, self._spent, self._asked_at = "", token, -inf
                self._credentials.eras.pop(token, None)
            return _explain(error)

    async def _may_be_the_token(self, token: str, error: Exception) -> bool:
        """Each release of etcd has its own words for an outdated token, so any refusal with no known cause counts."""
        if isinstance(error, TimeoutError) and self._credentials.eras.get(token) != self._connections.era:
            with suppress(*FAILURES):
                await self._greet(PROMPT_S)
                return True
        return str(error).startswith("HTTP ") and not any(sign in str(error) for sign in (UNAVAILABLE, *CAUSES))

    async def _greet(self, within_s: float) -> None:
        with suppress(StoreError):  # a refusal shows as well that it runs
            await self._post("maintenance/status", {}, within_s)

    async def _follows_log(self, within_s: float) -> bool:
        """etcd refuses a read with no token only after it has caught up with the log, which a stalled disk prevents."""
        try:
            async with asyncio.timeout(within_s):
                await self._post("kv/range", {"key": "AA==", "count_only": True}, within_s)
        except (*FAILURES, StoreError) as error:
            return str(error).startswith("HTTP 4")
        return True

    async def _outruns(self, other: "EtcdMember | None") -> bool:
        """If so, the other's login is held up by its own fault, and not by a crowd that one more would add to."""
        loop = asyncio.get_running_loop()
        began = loop.time()
        if other is None or other is self or not await self._follows_log(TRY_FOR_S):
            return False
        return not await other._follows_log(max(PROMPT_S, 3 * (loop.time() - began)))

    async def _log_in(self) -> str:
        """Why it failed, if it did. The member that answers first does the hashing, which spreads a fleet's logins."""
        credentials, loop = self._credentials, asyncio.get_running_loop()
        pause_s, outrun = COMPARE_AFTER_S, None
        try:
            await self._greet(self._pace.patience_s)
            while not self._token and credentials is self._credentials:
                login, left_s = credentials.login, credentials.login_at + SHARED_LOGIN_S - loop.time()
                rest_s = credentials.rest_until - loop.time()
                if login and left_s > 0 and _token_from(login) not in ("", self._spent):
                    self._token = login.result()
                elif login and login is not outrun and (rest_s if login.done() else left_s) > 0:
                    if login.done():
                        await asyncio.sleep(min(rest_s, pause_s))
                    else:
                        await asyncio.wait([login], timeout=min(left_s, pause_s))
                    if not _token_from(login) and await self._outruns(credentials.login_by):
                        outrun = login
                    pause_s *= 2
                else:
                    credentials.login_by, credentials.rest_until = self, 0.0
                    credentials.login, credentials.login_at = loop.create_task(self._authenticate()), loop.time()
                    self._token = await credentials.login
                    break
        except (*FAILURES, StoreError, msgspec.MsgspecError) as error:
            return _explain(error)
        return ""

    async def _authenticate(self) -> str:
        credentials, loop = self._credentials, asyncio.get_running_loop()
        began = loop.time()
        try:
            reply, era, _ = await self._post("auth/authenticate", credentials.account or {}, LOGIN_WITHIN_S)
        except (*FAILURES, StoreError):
            if credentials.login_by is self:
                rest_s = random.uniform(0, min(REST * (loop.time() - began), LOGIN_WITHIN_S))
                credentials.rest_until = loop.time() + rest_s
            raise
        token = msgspec.json.decode(reply, type=Login).token
        credentials.eras[token] = era
        return token

    async def _post(
        self, call: str, body: Mapping[str, object], within_s: float, token: str = "", era: int | None = None
    ) -> Answer:
        headers = HEADERS | ({"Authorization": token} if token else {})
        connections, loop = self._connections, asyncio.get_running_loop()
        connections.tend(self._credentials.tls)
        async with asyncio.timeout(TRY_FOR_S) as limit:
            while True:
                connection, credentials, answered = await self._pool.take(), self._credentials, False
                sent_at, may_hang = loop.time(), token and credentials.eras.get(token) != connections.era
                if not limit.expired():  # a call that is cut short costs its connection
                    limit.reschedule(sent_at + (self._pace.patience_s if may_hang else within_s))
                try:
                    if era not in (None, connections.era):
                        raise StoreError(ANOTHER_ERA)
                    if connection.era == connections.era:
                        status, data, date = await connection.ask(f"/v3/{call}", json.dumps(body), headers)
                        answered = True
                        break
                except EndedError:
                    pass
                finally:
                    if answered and credentials is self._credentials:
                        self._pool.give_back(connection)
                    else:
                        connections.drop(connection)
        if status != 200:
            raise StoreError(f"HTTP {status} {data[:400].decode(errors='replace')}")
        if call == "kv/txn":
            self._pace.answered("compare" in body, sent_at, loop.time())
        return Answer(data, connection.era, mktime_tz(parsed) if (parsed := parsedate_tz(date)) else None)


def _token_from(login: "asyncio.Task[str]") -> str:
    return "" if not login.done() or login.cancelled() or login.exception() else login.result()


def _explain(error: Exception) -> str:
    said = " ".join(str(error).split()) or (SILENT if isinstance(error, TimeoutError) else type(error).__name__)
    return next((cause for sign, cause in CAUSES.items() if sign in said), said[:160])
