"""The text that a server keeps for other servers' cells, to check it for them or to have it warm."""

from collections import defaultdict

from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import Rank, Text
from draftcell.models.base import Verdict
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Excerpt, Warm
from draftcell.sessions.running_hash import hash_at, hash_of
from draftcell.sessions.table import TOKEN_BYTES

FORGET_AFTER_S = 20.0  # with no word from the cell's primary, and no loan of the session
SWEEP_EVERY_S = 1.0
LIVE_S = 3.0  # after a turn that only this verifier could give
MOST_TEXTS = 3 * MAX_SEATS  # for one cell


class GuestTexts:
    """Owns each cell's texts on this server. They are only ever a saving, so any of them may be forgotten."""

    def __init__(self, prefill: Prefill) -> None:
        self.cold: dict[int, bool] = {}  # by cell, as its primary last said
        self.sessions: dict[int, int] = {}  # the same, that it counts on this verifier to check
        self._prefill = prefill
        self._sweep_at = 0.0
        self._polls: dict[int, int] = {}
        self._queue = prefill.queue
        self._cells: defaultdict[int, dict[bytes, Text]] = defaultdict(dict)
        self._heard_at: dict[int, float] = {}

    def extend(self, cell: int, excerpt: Excerpt, now: float) -> Text | None:
        """None if the excerpt does not join on to what is here. A text that is not the primary's is forgotten."""
        texts = self._cells[cell]
        text = texts.get(excerpt.session)
        if text is None:
            if excerpt.request is None or not self._make_room(cell, now):
                return None
            text = self._prefill.cache.open(excerpt.session, excerpt.request)
            texts[excerpt.session] = text
        if (overlap := len(text.tokens) - excerpt.start) < 0:
            return None
        text.tokens.frombytes(excerpt.tokens[overlap * TOKEN_BYTES :])
        if excerpt.whole not in (None, hash_at(text.tokens, excerpt.start + len(excerpt.tokens) // TOKEN_BYTES)):
            self.forget(cell, excerpt.session, now)
            return None
        return text

    def _make_room(self, cell: int, now: float) -> bool:
        """A lender is not told of a reply that ends elsewhere, so the oldest text that was only lent gives way."""
        if len(texts := self._cells[cell]) >= MOST_TEXTS:
            lent = (session for session, text in texts.items() if text.rank == Rank.NONE and text.live_until < now)
            self.forget(cell, next(lent, b""), now)
        return len(texts) < MOST_TEXTS

    def checked(self, cell: int, text: Text, position: int, verdict: Verdict, now: float) -> None:
        """A verdict joins only the text that it was computed from, which may have been forgotten during its batch."""
        if verdict.finish:
            self.forget(cell, text.entry.key, now)
        else:
            text.tokens.extend(verdict.tokens[len(text.tokens) - position :])

    def warm(self, warm: Warm, now: float) -> dict[bytes, tuple[int, int, int]]:
        """Take the primary's orders. Returns each text's reply length, missing tokens and rank in the queue."""
        cell, queue = warm.cell, self._queue
        if warm.poll < self._polls.get(cell, 0):
            return {}  # from a deposed primary
        self._heard_at[cell], self._polls[cell], self.cold[cell] = now, warm.poll, warm.cold
        if warm.sessions == 0 and self.sessions.get(cell):
            for kept in self._cells[cell].values():
                kept.live_until = 0.0
        self.sessions[cell] = warm.sessions or 0
        for session in warm.forget:
            self.forget(cell, session, now)
        for excerpt, rank, within_s in warm.orders:
            if (text := self.extend(cell, excerpt, now)) is not None:
                queue.add(text, Rank(rank), now + within_s)
                if rank <= Rank.NEW:
                    text.live_until = now + max(within_s, 0) + LIVE_S
        return {
            session: (len(text.tokens), text.missing(), text.rank if queue.holds(text) else Rank.NONE)
            for session, text in self._cells[cell].items()
        }

    def keep(self, cell: int, text: Text, now: float) -> None:
        """This server has stopped leading the cell. What it has cached is of use to the next primary."""
        self._heard_at[cell], self.cold[cell] = now, False
        excerpt = Excerpt(text.entry.key, text.request, 0, text.tokens.tobytes(), hash_of(text.tokens))
        if (kept := self.extend(cell, excerpt, now)) is not None:
            self._queue.remove(kept)
            kept.rank = Rank.NEEDED

    def forget(self, cell: int, session: bytes, now: float) -> None:
        if (text := self._cells[cell].pop(session, None)) is not None:
            self._prefill.close(text, now)

    def forget_cell(self, cell: int, now: float) -> None:
        self.sessions.pop(cell, None)
        for session in list(self._cells[cell]):
            self.forget(cell, session, now)

    def live(self, now: float) -> int:
        """How many of the texts are being checked here."""
        return sum(now < text.live_until for texts in self._cells.values() for text in texts.values())

    def tick(self, now: float) -> None:
        if now < self._sweep_at:
            return
        if now > self._sweep_at + SWEEP_EVERY_S:  # a pause or a jump of the clock says nothing about the primaries
            self._heard_at = dict.fromkeys(self._heard_at, now)
        self._sweep_at = now + SWEEP_EVERY_S
        for cell, texts in self._cells.items():
            if now > self._heard_at.get(cell, -FORGET_AFTER_S) + FORGET_AFTER_S:
                self._polls.pop(cell, None)
                self.sessions.pop(cell, None)
                for session in [session for session, text in texts.items() if now > text.lent_at + FORGET_AFTER_S]:
                    self.forget(cell, session, now)
