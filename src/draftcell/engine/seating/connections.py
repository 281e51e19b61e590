"""A phone's link to this server: who it is, and the limits that it is held to."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from math import inf
from typing import Protocol
from zlib import crc32

import msgspec

from draftcell.engine.seating.account import MESSAGE_S, Account, Accounts
from draftcell.engine.seating.barrier import Barrier
from draftcell.engine.seating.lobby import Lobby
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.errors import TokenError, UncheckedError
from draftcell.logbook.book import Logbook
from draftcell.models.base import Verifier
from draftcell.ports import Clock, Link
from draftcell.protocol import limits
from draftcell.protocol.access import Grant, Tokens
from draftcell.protocol.packed import read_phone
from draftcell.protocol.phone import (
    BY_PRIMARY,
    DENIED,
    VERSION,
    Alive,
    Ask,
    Draft,
    Find,
    Found,
    FromPhone,
    Hello,
    encode,
)
from draftcell.protocol.strangers import Strangers
from draftcell.settings import RuleSettings
from draftcell.uplink import throttle as uplink
from draftcell.uplink.throttle import MOST_WAITING_BYTES, Throttle

SPACING_S = 1 / limits.MESSAGES_PER_S
BURST_S = (limits.MESSAGE_BURST + 0.5) * SPACING_S  # the half is for rounding
MARKED_REASON_CHARS = 90  # which leaves room for both marks in a close frame
OFFERED_BYTES_S = 16e6  # of changed prefixes, to all links together
MANY_DENIALS = 3


class Host(Protocol):
    """The cell that a connection has said hello to."""

    @property
    def has_last_word(self) -> bool:
        """On a token: no other server could let in a phone that this one denies."""

    def seated(self, phone: str) -> bool: ...

    def arrived(self, connection: "PhoneConnection") -> None: ...

    def heard(self, connection: "PhoneConnection", message: FromPhone, size: int, now: float) -> None: ...

    def departed(self, connection: "PhoneConnection") -> None: ...


@dataclass
class Denials:
    total: int = 0
    in_a_row: int = 0  # since a phone was last let in
    at: float = -inf
    reason: str = ""
    phones: dict[int, float] = field(default_factory=dict)  # the latest few in that row, by a hash of name or token

    def add(self, phone: str, reason: str, now: float) -> None:
        self.total, self.in_a_row, self.at, self.reason = self.total + 1, self.in_a_row + 1, now, reason
        self.phones[crc32(phone.encode())] = now
        if len(self.phones) > MANY_DENIALS:
            del self.phones[min(self.phones, key=self.phones.__getitem__)]

    def end_row(self) -> None:
        self.in_a_row = 0
        self.phones.clear()

    def phones_since(self, since: float) -> int:
        return sum(at > since for at in self.phones.values())


class PhoneListener:
    """Lets phones in. A link that has not said hello is a stranger, and strangers are few and short-lived."""

    def __init__(self, clock: Clock, tokens: Tokens, verifier: Verifier, find: Callable[[int], Host | None]) -> None:
        self.clock = clock
        self.named = NamedPrefixes({}, verifier.text)
        self.strangers = Strangers[PhoneConnection]()
        self.lobby = Lobby(clock)
        self.barrier = Barrier()
        self.denials = Denials()
        self.logbook = Logbook(clock)
        self.accounts = Accounts()
        self.directory: Callable[[str, str], Found | str] = lambda station, rider: "this server is starting"
        self.date_in_doubt: Callable[[], bool] = bool  # so this server may take a good token for expired
        self._tokens = tokens
        self._verifier = verifier
        self._find = find
        self._serials = count()
        self._stale: deque[PhoneConnection] = deque()  # they may have older prefixes
        self._offered_until = 0.0

    def accept(self, link: Link) -> "PhoneConnection":
        connection = PhoneConnection(self, link)
        if (other := self.strangers.add(connection, link.address, limits.MAX_STRANGERS)) is not None:
            other.close("too many connections have not said hello")
        return connection

    def rename(
        self, texts: dict[str, str], links: Iterable["PhoneConnection"], rules: RuleSettings | None = None
    ) -> None:
        """Links get changed prefixes a few at a time, and sooner if they make a request."""
        self.named, self._stale = NamedPrefixes(texts, self._verifier.text, rules), deque(links)

    def tick(self, now: float, elapsed_s: float) -> None:
        self.accounts.tick(now)
        self.logbook.tick(now)
        while self._stale and self._offered_until < now:
            self._offered_until = max(self._offered_until, now - elapsed_s)
            self._offered_until += self._stale.popleft().offer(self.named) / OFFERED_BYTES_S
        while (connection := self.strangers.oldest) and now - connection.opened_at >= limits.HELLO_WITHIN_S:
            connection.close(f"no hello within {limits.HELLO_WITHIN_S:.0f} s")

    def _identify(self, connection: "PhoneConnection", first: Hello | Find) -> bool:
        if first.version != VERSION:
            self.deny(connection, f"this server speaks version {VERSION} of the protocol", token=first.credential)
            return False
        try:
            connection.grant = self._tokens.grant("phone", first.credential)
        except TokenError as error:
            self.deny(connection, str(error), not isinstance(error, UncheckedError), error.rider, first.credential)
            return False
        return True

    def direct(self, connection: "PhoneConnection", find: Find) -> None:
        if self._identify(connection, find):
            if isinstance(answer := self.directory(find.station, connection.grant.name), Found):
                connection.send(encode(answer))
            connection.close(answer if isinstance(answer, str) else "")

    def greet(self, connection: "PhoneConnection", hello: Hello) -> None:
        if self._find(hello.cell) is not None:  # or a stranger could name any number of cells
            connection.cell = hello.cell
        connection.relays = hello.relays
        if not self._identify(connection, hello):
            return
        if (host := self._find(hello.cell)) is None:
            connection.close(f"this server does not hold cell {hello.cell}")
        else:
            if hello.tokenizer in (0, self._verifier.tokenizer):  # or else its ask may yet be denied
                self.denials.end_row()
            connection.prefixes, connection.tokenizer = hello.prefixes, hello.tokenizer
            self._let_in(connection, host, hello.cell)

    def adopt(self, connection: "PhoneConnection", cell: int, grant: Grant, tokenizer: int, relay: str) -> None:
        """The phone has said hello to that standby, which also keeps its named prefixes up to date."""
        if (host := self._find(cell)) is not None:
            connection.grant, connection.tokenizer, connection.cell = grant, tokenizer, cell
            connection.relays, connection.relayed = True, relay
            self._let_in(connection, host, cell)

    def _let_in(self, connection: "PhoneConnection", host: Host, cell: int) -> None:
        if host.seated(connection.grant.name):
            self._link(connection, cell)
        else:
            self.lobby.enter(connection, partial(self._link, connection, cell))

    def _link(self, connection: "PhoneConnection", cell: int) -> None:
        if (host := self._find(cell)) is None:
            connection.close(f"this server no longer holds cell {cell}")
            return
        # The link may have waited in the lobby, or been judged by a standby with older settings.
        if not self.confirm(connection, starting=False):
            return
        self.strangers.discard(connection)
        now, connection.phone = self.clock.time(), connection.grant.name
        connection.account = self.accounts.link(connection.phone)
        if not connection.account.may_link(now):
            connection.close(limits.TOO_OFTEN)
        else:
            connection.host, connection.serial = host, next(self._serials)
            connection.account.linked(connection.offer(self.named), now)
            if self.barrier.down:
                self.hold(connection)
            host.arrived(connection)

    def hold(self, connection: "PhoneConnection", *steps: Callable[[], object]) -> None:
        """Its token is judged again once the barrier lifts."""
        self.barrier.hold(connection, partial(self.confirm, connection, starting=False), *steps)

    def confirm(self, connection: "PhoneConnection", starting: bool = True) -> bool:
        """Close the link if its token is no longer good. A reply may outlast its token, but no new one may start."""
        sure = True
        try:
            self._tokens.confirm(connection.grant._replace(expires=inf))
            if starting:
                sure = not connection.relayed  # or one wrong date would pass for every standby's denial too
                self._tokens.confirm(connection.grant)
        except TokenError as error:
            self.deny(connection, str(error), sure and not isinstance(error, UncheckedError))
            return False
        return True

    def deny(
        self, connection: "PhoneConnection", reason: str, sure: bool = True, rider: str = "", token: str = ""
    ) -> None:
        """A phone gives up only on a close that is marked as a denial. A token that was not granted names `rider`."""
        self.logbook.denied(connection.grant.name or rider, connection.cell, reason)
        self.denials.add(connection.grant.name or rider or token, reason, self.clock.time())
        if not sure:
            connection.close(reason)
        elif self._is_last_word(connection) and not self.date_in_doubt():
            connection.close(f"{DENIED}{reason[:MARKED_REASON_CHARS]}{BY_PRIMARY}")
        else:
            connection.close(f"{DENIED}{reason}")

    def _is_last_word(self, connection: "PhoneConnection") -> bool:
        """On a hello, from a phone that would otherwise try to get in through each standby."""
        if connection.cell is None or connection.host is not None or connection.relayed or not connection.relays:
            return False
        host = self._find(connection.cell)
        return host is not None and host.has_last_word


@dataclass(slots=True, eq=False, repr=False)
class PhoneConnection:
    """Owns one link from a phone, and its allowance of messages."""

    _listener: PhoneListener
    _link: Link | None
    phone: str = ""
    serial: int = 0  # rises with each link that says hello
    grant: Grant = field(default_factory=lambda: Grant("", 0))
    account: Account = field(default_factory=Account)  # a stranger's, until it has said hello
    host: Host | None = None
    cell: int | None = None  # that it has said hello to, even if it was denied
    prefixes: int | None = None  # the version of the named prefixes that the phone has, if it takes them
    tokenizer: int = 0  # the phone's, if it has named one
    quiet: bool = False  # nothing has been sent since the last round of heartbeats
    relays: bool = False  # the phone asks for a relay when it loses the primary
    relayed: str = ""  # the standby that passes this link on to this server
    onward: Callable[[bytes], object] | None = None  # while this server passes the link on to the primary
    throttle: Throttle | None = None  # unless a shaper holds the phone to its share
    opened_at: float = 0.0
    heard_at: float = 0.0
    pinged_at: float = -inf
    probe_at: float = 0.0
    origin_missed: int | None = None  # the stamp since which the fleet file has lacked the cell that it moved from
    move_overdue: bool = False  # that cell has once failed to answer in time
    _told_bytes_s: int = 0
    _paid_at: float = -inf  # when its messages so far will be within the allowed rate; the first may be old by now
    _unanswered: int = 0

    def __post_init__(self) -> None:
        self.opened_at = self.heard_at = self._listener.clock.time()
        self.probe_at = self.heard_at + limits.PING_EVERY_S

    @property
    def address(self) -> str:
        return self._link.address if self._link is not None else ""

    def hold_to(self, account: uplink.PhoneBucket | None) -> bool:
        """Charge its messages to that account. True if the rate is not the one that it was last held to."""
        if (throttle := self.throttle) is not None and throttle.account is not account:
            self.throttle = None
            throttle.lift()
        if self.throttle is None and account is not None and self._link is not None:
            self.throttle = Throttle(account, self._link, self._listener.clock, self._take)
        before, self._told_bytes_s = self._told_bytes_s, account.bytes_s if account else 0
        return before != self._told_bytes_s

    def send(self, data: bytes) -> None:
        if self._link is not None:
            self.quiet = False
            self._link.send(data)

    def offer(self, named: NamedPrefixes) -> int:
        """Send the named prefixes if the phone has another version. Returns the bytes sent."""
        if self.prefixes in (None, named.version):
            return 0
        self.prefixes = named.version
        self.send(named.message)
        return len(named.message)

    def ping(self, then: Callable[[], object] = lambda: None) -> None:
        def answered() -> None:
            self.heard_at = self._listener.clock.time()
            then()

        if self._link is not None:
            self.pinged_at = self._listener.clock.time()
            self._link.ping(answered)

    def probe(self, now: float, most_unanswered: int) -> None:
        """Close the link of a phone that has vanished. TCP takes a quarter of an hour, and behind a proxy for ever.

        Pings are counted, and not time, so that a pause of this server closes nothing.
        """
        heard = self.heard_at >= self.probe_at - limits.PING_EVERY_S
        self.probe_at, self._unanswered = now + limits.PING_EVERY_S, 0 if heard else self._unanswered + 1
        if self._unanswered >= most_unanswered:
            self.close("the phone has not answered for minutes")
        elif self.heard_at < now - limits.ALIVE_EVERY_S:
            self.ping()

    def read(self, on: bool) -> None:
        if self._link is not None:
            self._link.read(on)

    def confirm(self) -> bool:
        return self._listener.confirm(self)

    def deny(self, reason: str) -> None:
        self._listener.deny(self, reason)

    def close(self, reason: str) -> None:
        if self._link is not None:
            self._link.close(reason)
            self.closed(reason)

    def received(self, data: bytes, at: float | None = None) -> None:
        """A message that has waited to be read is timed from its arrival, `at`."""
        now = self._listener.clock.time() if at is None else at
        paid_at = self._paid_at = (self._paid_at if self._paid_at > now else now) + SPACING_S
        self.account.charge(MESSAGE_S, now)
        if paid_at > now + BURST_S:
            self.close(f"a phone may send {limits.MESSAGES_PER_S} messages a second at most")
        elif self.onward is not None:
            self.heard_at = now
            self.onward(data)
        elif self.throttle is None:
            self._take(data, now)
        elif not self.throttle.received(data, now):
            self.close(f"a phone may be {MOST_WAITING_BYTES} bytes ahead of its share at most")

    def _take(self, data: bytes, now: float) -> None:
        if self.host is None:  # a phone that speaks again has waited long enough
            self._listener.lobby.waiting.pop(self, bool)()
        if self._link is None:
            return
        self.heard_at = now
        try:
            message = read_phone(data)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            self.close(f"malformed message: {error}")
            return
        if self.host is not None:
            if type(message) is Draft or type(message) is Alive:
                self.host.heard(self, message, len(data), now)
            elif self._listener.barrier.down:
                self._listener.hold(self, partial(self._request, message, len(data)))
            else:
                self._request(message, len(data))
        elif isinstance(message, Hello):
            self._listener.greet(self, message)
        elif isinstance(message, Find):
            self._listener.direct(self, message)
        else:
            self.close("the first message must be hello")

    def _request(self, message: FromPhone, size: int) -> None:
        if self.host is not None and (not isinstance(message, Ask) or self.confirm()):
            if isinstance(message, Ask):
                self.offer(self._listener.named)
            self.host.heard(self, message, size, self._listener.clock.time())

    def closed(self, reason: str) -> None:
        if self._link is not None and self.phone:
            self._listener.accounts.unlink(self.phone, self._listener.clock.time())
        host, self.host, self._link = self.host, None, None
        self._listener.strangers.discard(self)
        self._listener.lobby.waiting.pop(self, None)
        self._listener.barrier.held.pop(self, None)
        throttle, self.throttle = self.throttle, None  # it refers back, and old cycles are seldom collected
        if throttle is not None:
            throttle.close()
        if host is not None:
            host.departed(self)
