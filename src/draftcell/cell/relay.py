"""A way round for a phone that reaches a standby and not the primary.

Only the phone can tell a cut from its own slow upload, since it hears the primary on the downlink. So it says on a
spare link that it has lost the primary, and the standby then passes that link's messages on, unread, both ways. The
primary takes them for one more link of that phone. A phone that lies gains only a longer path.

Some phones never ask. The primary asks for those that it has not heard, even when pinged. That may be only a slow
upload, but a phone takes no notice of the relay for as long as it hears the primary. It hears from the standbys of
those that it has never met.

A planned handover leaves no time to dial. So the last primary **bridges** the phones that have no link to the next.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from enum import IntEnum
from functools import partial
from itertools import count, product
from math import inf

import msgspec

from draftcell.cell.handover.reach import STRANDED_S, Links
from draftcell.engine.seating.connections import PhoneConnection, PhoneListener
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.protocol import peer
from draftcell.protocol.access import Grant
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import FromRelay, Member, ToRelay
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S, ANSWER_S

COUNT_BYTES = 4
BRIDGED_S = 15.0  # for which a drain waits for bridged phones; a client gives one handshake 12 s
NO_LINK = 0  # for an event that is about a phone, and none of its links

openings = msgspec.msgpack.Decoder(tuple[Grant, str, int])


class RelayEvent(IntEnum):
    OPEN = 0  # with the phone's grant, address and tokenizer
    MESSAGE = 1  # the primary's begin with their count, since a link between servers can be replaced and lose some
    PING = 2  # with a serial, which comes back once the phone has answered
    PAUSE = 3
    READ = 4
    CLOSE = 5  # with the reason
    MISSED = 6  # from the primary, with the name of a phone that asks for no relay
    STRAY = 7  # from a standby, with the name of such a phone that has lately linked to it
    BRIDGE = 8  # from a new primary to the last, with the name of a phone that has no link to it


class Courier:
    """Owns the events for other servers that this turn of the loop has brought."""

    def __init__(self, context: Context, kind: type[FromRelay | ToRelay]) -> None:
        self._context = context
        self._kind = kind
        self._events: dict[str, list[tuple[int, int, bytes]]] = {}

    def tell(self, name: str, number: int, event: RelayEvent, data: bytes = b"") -> None:
        if not self._events:
            self._context.clock.call_at(self._context.clock.time(), self._flush)
        self._events.setdefault(name, []).append((number, event, data))

    def _flush(self) -> None:
        gathered, self._events = self._events, {}
        for name, events in gathered.items():
            self._context.send(name, self._kind(self._context.cell, events))


class Relay:
    """A standby's side. Owns the links that it passes on to the primary of one epoch."""

    def __init__(self, context: Context, links: Links) -> None:
        self.primary: Member | None = None
        self._epoch = 0
        self._context = context
        self._links = links
        self._courier = Courier(context, FromRelay)
        self._count = count(1)
        self._numbers: dict[PhoneConnection, int] = {}
        self._connections: dict[int, PhoneConnection] = {}
        self._passed: Counter[int] = Counter()  # messages to the phone, by link
        self._strays: dict[PhoneConnection, float] = {}  # new links of phones that ask for no relay, and when they came
        self._bridges: set[PhoneConnection] = set()
        self._handed_over_at = -inf

    def arrived(self, connection: PhoneConnection, now: float) -> None:
        if not connection.relays:
            self._strays[connection] = now

    def report_strays(self, now: float) -> None:
        """Each has had time to dial the primary too. It is reported for as long as a resume may take."""
        if not self._strays:
            return
        self._strays = {link: at for link, at in self._strays.items() if now < at + PROMISED_RESUME_S and link.host}
        for link, at in self._strays.items():
            if now > at + STRANDED_S and link not in self._numbers:
                self._tell(NO_LINK, RelayEvent.STRAY, link.phone.encode())

    def handed_over(self, now: float) -> None:
        self._handed_over_at = now

    def bridging(self, now: float) -> bool:
        """Phones depend on this server since its handover, or the new primary has yet to say whether any do."""
        asked_s = ANSWER_S + 3 * self._context.round_trip_s(self.primary.name) if self.primary else 0.0
        return now < self._handed_over_at + (BRIDGED_S if self._bridges else asked_s)

    def follow(self, record: peer.Record | None) -> None:
        epoch, primary = (record.epoch, record.primary) if record else (0, None)
        if (epoch, primary) != (self._epoch, self.primary):
            self.end_all()
            self._epoch, self.primary = epoch, primary

    def open(self, connection: PhoneConnection) -> None:
        """The link stays this server's own until the primary answers."""
        if self.primary is not None and self.primary.name != self._context.me.name and not connection.relayed:
            number = self._numbers.get(connection) or next(self._count)
            self._numbers[connection], self._connections[number] = number, connection
            self._tell(
                number, RelayEvent.OPEN, peer.encode((connection.grant, connection.address, connection.tokenizer))
            )

    def end(self, connection: PhoneConnection) -> None:
        if (number := self._numbers.pop(connection, None)) is not None:
            del self._connections[number], self._passed[number]
            self._bridges.discard(connection)
            self._tell(number, RelayEvent.CLOSE)
            connection.onward = None
            connection.read(True)

    def end_all(self) -> None:
        for connection in list(self._numbers):
            self.end(connection)

    def peer_lost(self, name: str) -> None:
        if self.primary is not None and self.primary.name == name:
            self.end_all()

    def receive(self, sender: Member, message: ToRelay) -> None:
        for number, event, data in message.events:
            if sender == self.primary and event in (RelayEvent.MISSED, RelayEvent.BRIDGE):
                for link in self._links.get(data.decode(errors="replace"), ())[-1:]:
                    if event == RelayEvent.BRIDGE or not link.relays:
                        self.open(link)
                    if event == RelayEvent.BRIDGE and link in self._numbers:
                        self._bridges.add(link)
            elif sender != self.primary or (connection := self._connections.get(number)) is None:
                if event != RelayEvent.CLOSE:
                    self._courier.tell(sender.name, number, RelayEvent.CLOSE)
            elif event == RelayEvent.MESSAGE and int.from_bytes(data[:COUNT_BYTES]) != self._passed[number]:
                self.end(connection)
            elif event == RelayEvent.MESSAGE:
                self._passed[number] += 1
                connection.onward = connection.onward or partial(self._tell, number, RelayEvent.MESSAGE)
                connection.send(data[COUNT_BYTES:])
            elif event == RelayEvent.PING:
                connection.ping(partial(self._tell, number, RelayEvent.PING, data))
            elif event == RelayEvent.CLOSE:
                connection.close(data.decode())
            else:
                connection.read(event == RelayEvent.READ)

    def _tell(self, number: int, event: RelayEvent, data: bytes = b"") -> None:
        if self.primary is not None and self.primary.name != self._context.me.name:
            self._courier.tell(self.primary.name, number, event, data)


class RelayedLink:
    """Fills `Link`, for a socket that a standby holds. Only its latest ping is answered."""

    def __init__(self, address: str, tell: Callable[..., object], forget: Callable[[], object]) -> None:
        self.address = address
        self._tell = tell
        self._forget = forget
        self._sent = self._pings = 0
        self._answered: Callable[[], object] = bool

    def send(self, data: bytes) -> None:
        self._tell(RelayEvent.MESSAGE, self._sent.to_bytes(COUNT_BYTES) + data)
        self._sent += 1

    def ping(self, answered: Callable[[], object]) -> None:
        self._pings, self._answered = self._pings + 1, answered
        self._tell(RelayEvent.PING, peer.encode(self._pings))

    def ponged(self, serial: bytes) -> None:
        if serial == peer.encode(self._pings):
            self._answered()

    def read(self, on: bool) -> None:
        self._tell(RelayEvent.READ if on else RelayEvent.PAUSE)

    def close(self, reason: str = "") -> None:
        self._forget()
        self._tell(RelayEvent.CLOSE, reason.encode())


class RelayedPhones:
    """A primary's side. Owns the links that standbys pass on to it."""

    def __init__(self, context: Context, listener: PhoneListener, links: Links) -> None:
        self.bridged: dict[str, float] = {}  # by phone: when it last needed its bridge
        self._cell = context.cell
        self._all_links = links
        self._predecessor = ""
        self._listener = listener
        self._courier = Courier(context, ToRelay)
        self._links: dict[tuple[Member, int], tuple[RelayedLink, PhoneConnection]] = {}

    def __bool__(self) -> bool:
        return bool(self._links)

    def missed(self, phones: Iterable[str], standbys: Iterable[Member]) -> None:
        for standby, phone in product(standbys, phones):
            self._courier.tell(standby.name, NO_LINK, RelayEvent.MISSED, phone.encode())

    def follow(self, predecessor: str) -> None:
        """A new epoch begins here. The name is that of the last primary, if it handed over as planned."""
        self._predecessor, self.bridged = predecessor, {}

    def bridge(self, seats: Mapping[str, Seat], now: float) -> None:
        """Ask for a bridge for each inherited phone that has no link here."""
        for phone, seat in seats.items() if self._predecessor else ():
            if seat.lost_at is not None and phone not in self._all_links:
                self.bridged[phone] = now
                self._courier.tell(self._predecessor, NO_LINK, RelayEvent.BRIDGE, phone.encode())

    def release_bridges(self, seats: Mapping[str, Seat], now: float) -> None:
        """Close those whose phones have a link of their own or are owed nothing, once the last acks have passed."""
        for phone, needed_at in list(self.bridged.items()):
            links = [link for link in self._all_links.get(phone, ()) if link.relayed == self._predecessor]
            seat = seats.get(phone)
            busy = seat is not None and seat.connection in links and (seat.running or seat.state is STARTING)
            if busy or (links and seat is not None and seat.interrupted):
                self.bridged[phone] = now
            elif now > needed_at + ABSENT_S:
                del self.bridged[phone]
                for link in links:
                    link.close("the handover is over")

    def receive(self, sender: Member, message: FromRelay, leading: bool) -> None:
        for number, event, data in message.events:
            if (ends := self._links.get((sender, number))) is None:
                if event == RelayEvent.OPEN and leading:
                    self._open(sender, number, *openings.decode(data))
                elif (
                    event == RelayEvent.STRAY
                    and leading
                    and (phone := data.decode(errors="replace")) not in self._all_links
                ):
                    self.missed([phone], [sender])
            elif event == RelayEvent.MESSAGE:
                ends[1].received(data)
            elif event == RelayEvent.PING:
                ends[0].ponged(data)
            elif event == RelayEvent.CLOSE:
                self._links.pop((sender, number))[1].closed("its relay has ended")

    def peer_lost(self, name: str) -> None:
        for (sender, _), (_, connection) in list(self._links.items()):
            if sender.name == name:
                connection.close("the primary has lost this server")

    def _open(self, sender: Member, number: int, grant: Grant, address: str, tokenizer: int) -> None:
        tell = partial(self._courier.tell, sender.name, number)
        link = RelayedLink(address, tell, partial(self._links.pop, (sender, number)))
        connection = PhoneConnection(self._listener, link)
        self._links[sender, number] = link, connection
        self._listener.adopt(connection, self._cell, grant, tokenizer, sender.name)
