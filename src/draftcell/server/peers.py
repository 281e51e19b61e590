"""Links to the other servers. Each server sends on links of its own, which open on demand and close when idle."""

from collections.abc import Callable
from math import inf

import msgspec

from draftcell.ports import Clock, Link, Network, Receiver
from draftcell.protocol import peer
from draftcell.protocol.peer import Member, PeerMessage
from draftcell.replication.context import logger
from draftcell.settings import Fleet

REDIAL_S = 0.09
ECHO_EVERY_S = 0.3
ECHO_WITHIN_S = 2.0  # after that, a new connection gets through sooner than TCP's backed-off retries
POKE_AFTER_S = 0.2  # a machine that lost power and is back closes a link only when it is sent something
IDLE_S = 30.0
ECHO = b"\xc0"
OTHER_MODEL = "servers of one fleet must run the same model and protocol"


class Peers:
    def __init__(
        self,
        greeting: peer.Greeting,
        fleet: Fleet,
        clock: Clock,
        network: Network,
        receive: Callable[[Member, PeerMessage], object],
        lost: Callable[[str], object],
    ) -> None:
        self.fleet = fleet
        self.greeting = greeting
        self.clock = clock
        self.receive = receive
        self.lost = lost
        self.outbound: dict[str, Outbound] = {}
        self.inbound: dict[str, Inbound] = {}
        self.refused: set[Member] = set()
        self._network = network
        self._dialled_at: dict[str, float] = {}

    def send(self, name: str, message: PeerMessage) -> None:
        """The message is dropped if the server cannot be reached."""
        outbound = self.outbound.get(name) or self._dial(name)
        if outbound is not None:
            outbound.send(peer.encode(message))

    def accept(self, link: Link) -> Receiver:
        return Inbound(self, link)

    def tick(self, now: float, elapsed_s: float) -> None:
        for inbound in self.inbound.values():
            if now >= inbound.poke_at:
                inbound.poke_at = inf
                inbound.link.send(ECHO)
        for name, outbound in list(self.outbound.items()):
            outbound.quiet_s += elapsed_s
            if outbound.quiet_s > (ECHO_WITHIN_S if outbound.expecting else IDLE_S):
                outbound.link.close()
                del self.outbound[name]

    def _dial(self, name: str) -> "Outbound | None":
        server, now = self.fleet.server(name), self.clock.time()
        if server is None or now - self._dialled_at.get(name, -REDIAL_S) < REDIAL_S:
            return None
        self._dialled_at[name] = now
        outbound = self.outbound[name] = Outbound(self, name, self._network, self.fleet.peer_url(server))
        outbound.send(peer.encode(self.greeting))
        return outbound


class Outbound:
    def __init__(self, peers: Peers, name: str, network: Network, url: str) -> None:
        self.quiet_s = 0.0  # since the last echo, or since one became due
        self.expecting = True
        self._peers = peers
        self._name = name
        self.link = network.dial(url, self)

    def send(self, data: bytes) -> None:
        if not self.expecting and self.quiet_s > 2 * ECHO_EVERY_S:
            self.expecting, self.quiet_s = True, 0.0
        self.link.send(data)

    def received(self, data: bytes) -> None:
        self.expecting, self.quiet_s = False, 0.0

    def closed(self, reason: str) -> None:
        if self._peers.outbound.get(self._name) is self:
            del self._peers.outbound[self._name]
            self._peers.lost(self._name)


class Inbound:
    def __init__(self, peers: Peers, link: Link) -> None:
        self._peers = peers
        self.link = link
        self.poke_at = inf
        self._sender: Member | None = None
        self._echo_at = 0.0

    def received(self, data: bytes) -> None:
        peers = self._peers
        now = peers.clock.time()
        self.poke_at = now + POKE_AFTER_S
        if now >= self._echo_at:
            self._echo_at = now + ECHO_EVERY_S
            self.link.send(ECHO)
        try:
            message = (peer.messages if self._sender else peer.greetings).decode(data)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            self.link.close(f"not a message between servers: {error}")
            return
        if isinstance(message, peer.Greeting):
            self._greeted(message)
        elif self._sender is not None:
            peers.receive(self._sender, message)

    def closed(self, reason: str) -> None:
        sender, peers = self._sender, self._peers
        if sender is not None and peers.inbound.get(sender.name) is self:
            del peers.inbound[sender.name]
            peers.lost(sender.name)

    def _greeted(self, greeting: peer.Greeting) -> None:
        peers, sender = self._peers, greeting.sender
        ours = peers.greeting
        if (greeting.version, greeting.model) != (ours.version, ours.model):
            self.link.close(OTHER_MODEL)
            if sender not in peers.refused:
                peers.refused.add(sender)
                runs = f"it runs {greeting.model} (protocol {greeting.version}), and this one {ours.model}"
                logger.warning("%s: refused %s: %s; %s", ours.sender.name, sender.name, OTHER_MODEL, runs)
            return
        self._sender = sender
        older, peers.inbound[sender.name] = peers.inbound.get(sender.name), self
        if older is not None:
            older.link.close()
            if older._sender != sender:
                # It has restarted without its links closing, as after a power cut.
                if (outbound := peers.outbound.pop(sender.name, None)) is not None:
                    outbound.link.close()
                peers.lost(sender.name)
