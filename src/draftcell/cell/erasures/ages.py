"""A server that cannot read the record store may hear of an erasure late. So it asks the others that hold its cells
when their sessions began, and can spare the later ones even if their primary has gone by then (`sessions.births`).
"""

from collections.abc import Callable

from draftcell.cell.erasures.store import ErasureStore
from draftcell.protocol.erasures import Ages, AskAges
from draftcell.protocol.peer import Member, PeerMessage
from draftcell.replication.copies import StoredCopies
from draftcell.replication.timing import ANSWER_S

HEARD_WITHIN_S = 60.0  # of any erasure, by a server that reaches the record store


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
        self._ask_at = 0.0

    def tick(self, now: float) -> None:
        if now < self._ask_at:
            return
        self._ask_at, me = now + ANSWER_S, self._me
        for cell, copy in self._copies.items():
            copy.births.forget(before=self._store.answered_at - HEARD_WITHIN_S)
            copy.held_back.review(copy.progress)
            if self._store.failing and (record := copy.record) and me.name in record.holders:
                for name in record.names[1:] if record.primary.name == me.name else record.names[:1]:
                    self._send(name, AskAges(cell, me.start, copy.births.now(), self._heard.get((cell, name), (0, 0))))

    def receive(self, sender: Member, message: AskAges | Ages) -> None:
        if (copy := self._copies.get(message.cell)) is None:
            return
        if isinstance(message, AskAges):
            start, count = message.heard
            copy.births.running(copy.table.sessions.values())
            ages_s, count = copy.births.after(count if start == self._me.start else 0)
            if ages_s:
                self._send(sender.name, Ages(message.cell, message, ages_s, count))
        elif message.question.start == self._me.start:
            copy.births.hear(message.ages_s, message.question.asked)
            self._heard[message.cell, sender.name] = sender.start, message.count
