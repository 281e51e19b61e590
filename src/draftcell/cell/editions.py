"""Editions between servers. A link begins with the id of the sender's, and then carries each new one.

So whatever a server says after it has taken an edition comes behind the news of it. One that was away cannot get a
write confirmed, or be handed a cell, without learning that it has missed something.
"""

from collections.abc import Callable, Iterable

from draftcell.cell.peers import Peers
from draftcell.protocol.editions import EditionNews
from draftcell.protocol.peer import Member, PeerMessage
from draftcell.settings import edition_number

HEARD_WITHIN_S = 2.0  # a server that has since died may have had the only copy, so it is not waited for


class EditionLinks:
    """Stands between `Peers` and its receiver, and owns the list of servers that have later editions."""

    def __init__(self, peers: Peers) -> None:
        self.number, self._id = 0, ""
        self.latest = True  # as far as this server knows. If not, its own may no longer say what is to be deleted.
        self.later_retention_s = 0  # as in `EditionProgress`
        self.on_news: Callable[[], object] = bool
        self.on_other: Callable[[str, str], object] = lambda name, edition: (
            None
        )  # that server has that edition, which may be a rival
        self._peers = peers
        self._ids: dict[str, str] = {}  # by server
        self._had: set[str] = set()
        self._to_compare: set[str] = set()  # when they are next heard, since nobody waits for a server that has died
        self._ahead: dict[str, tuple[int, float]] = {}  # by server: its edition's number, and when it was last heard
        self._deliver, peers.receive = peers.receive, self._receive
        opening = peers.opening
        peers.opening = lambda: [EditionNews(0, self._id), *opening()] if self.number else opening()

    def announce(self, edition: str) -> None:
        if self.number != (number := edition_number(edition)):
            self.number, self._id = number, edition
            self._had.add(edition)
            self._ahead = {name: theirs for name, theirs in self._ahead.items() if theirs[0] > number}
            for process in list(self._peers.outbound):
                self._peers.send_to(process, EditionNews(0, edition), one_off=True)
            self.compare_again(self._ids)

    def compare_again(self, names: Iterable[str]) -> None:
        self._to_compare.update(names)

    @property
    def overtaken(self) -> bool:
        """Whether some server has said that it took a later edition, even if that server is silent now."""
        return bool(self._ahead)

    def ahead_of(self, number: int) -> list[str]:
        """The servers in touch that have a later edition than that, the latest first."""
        since, known = self._peers.clock.time() - HEARD_WITHIN_S, self._ahead
        names = (name for name, (theirs, at) in known.items() if theirs > number and at > since)
        return sorted(names, key=known.__getitem__, reverse=True)

    def _receive(self, sender: Member, message: PeerMessage) -> None:
        if type(message) is EditionNews:
            self._ids[sender.name] = message.edition
            self._compare(sender.name)
            self._hear(sender.name, edition_number(message.edition))
            return
        if sender.name in self._to_compare:
            self._compare(sender.name)
        if sender.name in self._ahead:
            self._hear(sender.name, self._ahead[sender.name][0])
        self._deliver(sender, message)

    def _compare(self, name: str) -> None:
        """Only the keeper can tell an earlier edition from a rival."""
        self._to_compare.discard(name)
        if (theirs := self._ids[name]) not in self._had and edition_number(theirs) <= self.number:
            self.on_other(name, theirs)

    def _hear(self, name: str, number: int) -> None:
        self._ahead.pop(name, None)
        if number > self.number:
            self._ahead[name] = number, self._peers.clock.time()
            self.on_news()
