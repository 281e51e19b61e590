"""Erasures between servers. A link begins with the sums of the sender's set, and then carries each one that is new."""

from collections import deque
from dataclasses import dataclass, field
from math import inf

from draftcell.cell.peers import Peers
from draftcell.protocol.erasures import ERASURE_BYTES, MOST_WANTED, ErasureNews, Today
from draftcell.protocol.peer import Member, PeerMessage
from draftcell.replication.timing import ANSWER_S
from draftcell.sessions.erasures import Erasures, from_part
from draftcell.sessions.known_dates import KnownDates

MOST_PASSED_BYTES = 100 * ERASURE_BYTES  # for more, the sums are shorter
MOST_HELD = 1000  # messages. Any may be lost.
TEXTS_KEPT_S = 60.0  # by a link, which hears of no expiry


@dataclass
class ServerAhead:
    """A server whose set may have erasures that this one's lacks."""

    sums: bytes = b""
    ask_at: float = -inf
    held: deque[tuple[Member, PeerMessage]] = field(default_factory=lambda: deque(maxlen=MOST_HELD))


class ErasureLinks:
    """Stands between `Peers` and its receiver, and owns the messages that wait for a sender's erasures."""

    def __init__(self, erasures: Erasures, peers: Peers, dates: KnownDates) -> None:
        self._erasures = erasures
        self._peers = peers
        self._dates = dates
        self._ahead: dict[str, ServerAhead] = {}
        self._empty_at = peers.clock.time() + TEXTS_KEPT_S
        self._deliver, peers.receive = peers.receive, self._receive
        erasures.listeners.insert(0, self._pass_on)  # before anything that the others may send
        peers.opening = lambda: [ErasureNews(0, sums=erasures.sums)] if erasures else []
        peers.dates = dates

    def tick(self, now: float) -> None:
        peers = self._peers
        if now >= self._empty_at:
            self._empty_at = now + TEXTS_KEPT_S
            for name in [name for name, link in peers.outbound.items() if link.texts]:
                peers.send_to(name, ErasureNews(0), one_off=True)
        for name, ahead in list(self._ahead.items()):
            if name not in peers.inbound:
                del self._ahead[name]
            elif not (lacking := self._erasures.lacking(ahead.sums)):
                for sender, message in self._ahead.pop(name).held:
                    self._deliver(sender, message)
            elif now >= ahead.ask_at:
                ahead.ask_at = now + ANSWER_S + peers.round_trip_s(name)
                wanted = bytes(from_part(lacking, peers.newest[name][0].start)[:MOST_WANTED])
                peers.send_to(name, ErasureNews(0, wanted=wanted), one_off=True)

    def _receive(self, sender: Member, message: PeerMessage) -> None:
        name = self._peers.processes.get(sender, sender.name)  # each worker of a server has a set of its own
        if type(message) is ErasureNews:
            self._hear(name, message)
            self.tick(self._peers.clock.time())
        elif type(message) is Today:
            self._dates.hear_peer(sender.name, message.date)
        elif name in self._ahead:
            self._ahead[name].held.append((sender, message))
        else:
            self._deliver(sender, message)

    def _hear(self, name: str, news: ErasureNews) -> None:
        erasures = self._erasures
        erasures.add(news.erasures)
        if news.wanted:
            self._peers.send_to(name, ErasureNews(0, erasures.packed(news.wanted), erasures.sums), one_off=True)
        if news.sums:
            ahead = self._ahead.setdefault(name, ServerAhead())
            ahead.sums = news.sums
            if news.erasures:  # an answer
                ahead.ask_at = -inf

    def _pass_on(self, new: bytes) -> None:
        news = ErasureNews(0, new) if len(new) <= MOST_PASSED_BYTES else ErasureNews(0, sums=self._erasures.sums)
        for name in list(self._peers.outbound):
            self._peers.send_to(name, news, one_off=True)
