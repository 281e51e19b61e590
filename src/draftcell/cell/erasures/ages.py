"""The servers that hold a cell tell each other what their stopwatches show, and what those of earlier ones showed.

So each can tell the age of any session that it has, whichever process opened it (`sessions.births`).
"""

from collections.abc import Callable

from draftcell.cell.erasures.store import ErasureStore
from draftcell.protocol.erasures import Ages, AskAges
from draftcell.protocol.peer import Member, PeerMessage, Record
from draftcell.replication.copies import StoredCopies
from draftcell.replication.timing import ANSWER_S, AUDIT_S


class AgeExchange:
    """Owns how much each other server has told this one."""

    def __init__(
        self, me: Member, copies: StoredCopies, store: ErasureStore, send: Callable[[str, PeerMessage], object]
    ) -> None:
        self._me = me
        self._copies = copies
        self._store = store
        self._send = send
        self._heard: dict[tuple[int, str], tuple[int, int]] = {}  # by cell and server, as in `AskAges`
        self._look_at = self._refresh_at = 0.0

    def tick(self, now: float) -> None:
        """Ask each new process at once, and again now and then. Without the store, a late erasure is likely."""
        if now < self._look_at:
            return
        self._look_at = now + ANSWER_S
        refresh = self._store.failing or now >= self._refresh_at
        if refresh:
            self._refresh_at = now + AUDIT_S
        for cell, copy in self._copies.items():
            copy.births.read_stopwatch()
            for member in self._partners(copy.record):
                heard_start, _ = self._heard.get((cell, member.name), (None, 0))
                if refresh or heard_start is None or heard_start != member.start:
                    self._ask(cell, member.name)

    def ask(self, name: str) -> None:
        """Call before asking that server for its erasures, so that what it knows of the sessions' ages comes first."""
        for cell, copy in self._copies.items():
            if copy.record is not None and name in copy.record.holders and name != self._me.name:
                self._ask(cell, name)

    def receive(self, sender: Member, message: AskAges | Ages) -> None:
        if (copy := self._copies.get(message.cell)) is None:
            return
        if isinstance(message, AskAges):
            start, count = message.heard
            ages_s, count = copy.births.after(count if start == self._me.start else 0, message.asked)
            self._send(sender.name, Ages(message.cell, message, ages_s, count))
        elif message.question.start == self._me.start:
            copy.births.hear(message.ages_s, message.question.asked)
            self._heard[message.cell, sender.name] = sender.start, message.count

    def _partners(self, record: Record | None) -> tuple[Member, ...]:
        """A primary asks its standbys, and they ask it. Those links are open anyway."""
        if record is None or self._me.name not in record.holders:
            return ()
        if record.primary.name == self._me.name:
            return record.standbys
        return (record.primary,)

    def _ask(self, cell: int, name: str) -> None:
        asked = self._copies[cell].births.now()
        self._send(name, AskAges(cell, self._me.start, asked, self._heard.get((cell, name), (0, 0))))
