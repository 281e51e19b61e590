"""The text that a server keeps for other servers' cells, to check it for them or to have it warm."""

from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from functools import partial

from draftcell.engine.lending.intake import Intake
from draftcell.engine.lending.screening import GuestScreening
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import AT_ONCE, CachedText
from draftcell.models.base import Verdict
from draftcell.protocol.lending import Excerpt, Rank, Warm
from draftcell.protocol.limits import MAX_SEATS, STATUS_EVERY_S
from draftcell.protocol.requests import OVER_CACHE
from draftcell.sessions.erasures import owner
from draftcell.sessions.running_hash import hash_at, hash_of
from draftcell.sessions.session import TOKEN_BYTES, Session

KEPT_SWEEPS = 20  # with no poll and no loan. They are counted, since a pause or a jump of the clock says nothing.
POLLED_SWEEPS = 2  # since its last poll, for which a primary is taken to lead its cell
LIVE_S = 3.0  # after a turn that only this verifier could give, or a last one, which a new primary may ask for again
MOST_TEXTS = 3 * MAX_SEATS  # for one cell


@dataclass
class GuestCell:
    """Its texts, and what its primary last said."""

    texts: dict[bytes, CachedText] = field(default_factory=dict)
    primary: str = ""
    poll: int = 0
    swept: int = 0  # the count of sweeps at that poll
    cold: bool = True
    nearby: bool = False  # see `Warm`
    sessions: int = 0  # that it counts on this verifier to check
    declined: list[bytes] = field(default_factory=list)  # its newcomers, until it has been told
    objections: dict[bytes, str] = field(default_factory=dict)  # likewise; see `Stock`
    found: dict[bytes, int] = field(default_factory=dict)  # likewise
    kept_at: float | None = None  # when it said that its replies may have too few other verifiers of their engine


class GuestTexts:
    """Owns each cell's texts on this server. They are only ever a saving, so any of them may be forgotten."""

    def __init__(self, prefill: Prefill) -> None:
        self.cells = defaultdict[int, GuestCell](GuestCell)
        self.sessions = 0  # the sum over those cells, which every batch and every poll needs
        self.intake = Intake(prefill, self._hosted)
        self.prefilled: dict[CachedText, int] = {}  # that phones wait for, with their cells, until those are told
        self._prefill = prefill
        self._queue = prefill.queue
        self._screening = GuestScreening(prefill.reader)
        self._sweeps, self._sweep_at = 0, 0.0
        self._finished: dict[tuple[int, bytes], int] = {}  # with the sweep at which each is forgotten

    def extend(self, cell: int, excerpt: Excerpt, now: float) -> CachedText | None:
        """Take an excerpt that a primary has sent. None if that gives no text which may be checked here.

        If the request is only waiting to be read, the primary sees that the text is not here, and sends it again.
        """
        guest, session = self.cells[cell], excerpt.session
        if excerpt.request is not None and session not in guest.texts:
            objection = self._screening.objection(session, excerpt.request.laid_out(), excerpt.unvetted, now)
            if objection is None:
                return None
            if objection:
                guest.objections[session] = objection
                return None
        return self._join(cell, excerpt, now)

    def _take_own(self, cell: int, excerpt: Excerpt, now: float) -> CachedText | None:
        """A whole text that this server has from its own term as the cell's primary."""
        assert excerpt.request is not None
        return self._join(cell, excerpt, now) if self._prefill.reader.at_hand(excerpt.request.laid_out()) else None

    def _join(self, cell: int, excerpt: Excerpt, now: float) -> CachedText | None:
        """None if the excerpt does not join on to what is here. A text that is not the primary's is forgotten."""
        texts = self.cells[cell].texts
        text = texts.get(excerpt.session)
        if text is None:
            if excerpt.request and len(texts) >= MOST_TEXTS:  # a lender is not told of a reply that ends elsewhere
                lent = (session for session, text in texts.items() if text.rank == Rank.NONE and text.live_until < now)
                self.forget(cell, next(lent, b""), now)
            if excerpt.request is None or len(texts) >= MOST_TEXTS:
                return None
            text = texts[excerpt.session] = self._prefill.cache.open(
                excerpt.session, excerpt.request, None, excerpt.owner
            )
        text.swept = self._sweeps
        self._finished.pop((cell, excerpt.session), None)
        if (overlap := len(text.tokens) - excerpt.start) < 0:
            return None
        text.tokens.frombytes(excerpt.tokens[overlap * TOKEN_BYTES :])
        text.told = max(text.told, length := excerpt.start + len(excerpt.tokens) // TOKEN_BYTES)
        if excerpt.whole != hash_at(text.tokens, length):
            self.forget(cell, excerpt.session, now)
            return None
        return text

    def checked(self, cell: int, text: CachedText, position: int, verdict: Verdict) -> None:
        """A verdict joins only the text that it was computed from, which may have been forgotten during its batch."""
        if verdict.finish:
            self._queue.remove(text)
            text.rank, text.live_until = Rank.NONE, 0.0
            self._finished[cell, text.entry.key] = self._sweeps + round(LIVE_S / STATUS_EVERY_S)
        elif position <= len(text.tokens):
            text.tokens.extend(verdict.tokens[len(text.tokens) - position :])
            # The rest of a longer verdict that was lost is no longer cached, and the text must not seem to lack it.
            if len(text.tokens) > (length := max(text.told, position + len(verdict.tokens))):
                text.tokens = text.tokens[:length]  # a new array, as other loans refer to the old

    def warm(self, warm: Warm, now: float) -> dict[bytes, tuple[int, int, int]]:
        """Take the primary's orders. Returns each text's reply length, missing tokens and rank in the queue."""
        guest, queue = self.cells[warm.cell], self._queue
        if warm.poll < guest.poll:
            return {}  # from a deposed primary
        sessions = warm.sessions if warm.planned else max(warm.sessions, guest.sessions)
        if sessions == 0 and guest.sessions:
            for kept in guest.texts.values():
                kept.live_until = 0.0
        guest.poll, guest.swept, guest.cold, guest.nearby = warm.poll, self._sweeps, warm.cold, warm.nearby
        self._set_sessions(guest, sessions)
        self.count_on(warm.cell, warm.kept, now)
        for session in warm.forget:
            self.forget(warm.cell, session, now)
        if warm.planned:
            self.intake.told(warm.cell, warm.budget, warm.copied, now)
        for excerpt, rank, within_s in warm.orders:
            if (text := self.extend(warm.cell, excerpt, now)) is not None:
                self._order(warm.cell, text, Rank(rank), within_s, excerpt.session in warm.newcomers, now)
        self._release(now)
        held = self.intake.held
        return {
            session: (len(text.tokens), text.missing(), text.rank if queue.holds(text) or text in held else Rank.NONE)
            for session, text in guest.texts.items()
        }

    def succeeded(self, cell: int, serial: int) -> bool:
        """Whether a later primary than that loan's is polling. A cut can hold a loan up until long after its repair.

        Serials and polls begin with the epoch. An old poll does not count, since a restored store can lower the epoch.
        """
        guest = self.cells[cell]
        return guest.poll >> 32 > serial >> 32 and self._sweeps - guest.swept <= POLLED_SWEEPS

    def _set_sessions(self, guest: GuestCell, sessions: int) -> None:
        self.sessions += sessions - guest.sessions
        guest.sessions = sessions

    def _order(self, cell: int, text: CachedText, rank: Rank, within_s: float, newcomer: bool, now: float) -> None:
        self.intake.held.pop(text, None)
        if not newcomer or now < text.live_until:
            self._queue.add(text, rank, now + within_s)
        elif self._prefill.budget.too_long(text):  # by a count that its primary could not make
            self.cells[cell].objections[text.entry.key] = OVER_CACHE
            self.forget(cell, text.entry.key, now)
            return
        elif self.intake.offer(cell, text, now + within_s, now):
            self.cells[cell].found[text.entry.key] = text.saved_prefill()
        else:
            self._decline(cell, text, now)
            return
        if rank <= Rank.NEW and within_s != AT_ONCE:  # it will be checked here
            text.prefilled = partial(self.prefilled.__setitem__, text, cell)
            if rank == Rank.NEW and now >= text.live_until:  # so that this very answer shows the room as taken
                self._prefill.budget.peak += self._prefill.budget.at_least(text.entry.tokens + text.longest)
            text.live_until = now + max(within_s, 0) + LIVE_S

    def _decline(self, cell: int, text: CachedText, now: float) -> None:
        self.cells[cell].declined.append(text.entry.key)
        self.forget(cell, text.entry.key, now)

    def _release(self, now: float) -> None:
        for cell, text in self.intake.release(now) if self.intake.held else ():
            self._decline(cell, text, now)
        for cell, text in self.intake.starved(now):
            self._decline(cell, text, now)

    def _hosted(self, now: float) -> dict[int, int]:
        """By cell, the tokens that another verifier would need if it had none of the texts that are checked here."""
        tokens, held = {}, self.intake.held
        for cell, guest in self.cells.items():
            if guest.texts:
                live = (text for text in guest.texts.values() if now < text.live_until and text not in held)
                tokens[cell] = sum([text.own_tokens + len(text.tokens) for text in live])
        return tokens

    def keep(self, cell: int, text: CachedText, now: float, hosted: bool) -> None:
        """This server has stopped leading the cell. The next primary counts on it for the texts that are `hosted`."""
        self.cells[cell].cold = False
        checked = hosted or now < text.live_until  # the next primary may choose it even if it was not told to
        excerpt = Excerpt(text.entry.key, text.request, 0, text.tokens.tobytes(), hash_of(text.tokens))
        if (kept := self._take_own(cell, excerpt, now)) is not None:
            self._queue.remove(kept)
            kept.rank, kept.live_until = Rank.NEEDED, now + LIVE_S if checked else kept.live_until
            self._set_sessions(self.cells[cell], self.cells[cell].sessions + hosted)

    def recall(self, cell: int, sessions: Iterable[Session], now: float) -> None:
        """A power cut has ended this server's term. Its verifier is idle until the cell is recovered, so it starts."""
        for each in (each for each in sessions if each.tokens and each.engine == self._prefill.engine):
            whole = each.tokens.tobytes(), hash_of(each.tokens), owner(each.head.phone)
            if (text := self._take_own(cell, Excerpt(each.id, each.head.request, 0, *whole), now)) is not None:
                self._queue.add(text, Rank.SPARE, now)

    def forget(self, cell: int, session: bytes, now: float) -> None:
        self._finished.pop((cell, session), None)
        if (text := self.cells[cell].texts.pop(session, None)) is not None:
            self.intake.forget(text)
            self.prefilled.pop(text, None)
            text.prefilled = None
            self._prefill.close(text, now)

    def forget_cell(self, cell: int, now: float) -> None:
        self._set_sessions(self.cells[cell], 0)
        for session in list(self.cells[cell].texts):
            self.forget(cell, session, now)

    def erase(self, owners: Container[bytes], now: float) -> None:
        """Their primaries may be gone, and so never say that these have ended."""
        for cell, guest in self.cells.items():
            for session, text in list(guest.texts.items()):
                if text.entry.owner in owners or text.request.user in owners:
                    self.forget(cell, session, now)
        self._prefill.cache.erase(owners)

    def count_on(self, cell: int, kept: bool, now: float) -> None:
        """The mark lasts through a failover, after which the next primary says whether it still holds."""
        self.cells[cell].kept_at = now if kept else None

    @property
    def kept(self) -> bool:
        return any(guest.kept_at is not None for guest in self.cells.values())

    def live(self, now: float) -> int:
        """How many of the texts are being checked here."""
        return sum(now < text.live_until for guest in self.cells.values() for text in guest.texts.values())

    def tick(self, now: float) -> None:
        if self.intake.held:
            self._release(now)
        if now < self._sweep_at:
            return
        self._sweeps, self._sweep_at = self._sweeps + 1, now + STATUS_EVERY_S
        self._screening.sweep(now)
        for finished in [key for key, sweep in self._finished.items() if sweep <= self._sweeps]:
            self.forget(*finished, now)
        for cell, guest in self.cells.items():
            if guest.swept < (oldest := self._sweeps - KEPT_SWEEPS):
                guest.poll, guest.objections = 0, {}
                self._set_sessions(guest, 0)
                for session in [session for session, text in guest.texts.items() if text.swept < oldest]:
                    self.forget(cell, session, now)
