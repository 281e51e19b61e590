"""A cell's notices, while this server is its primary.

Each version is saved as a finished session of no phone, whose prompt is the notice and whose id is its hash. So it is
replicated, merged and expired as any other. The current one is that of the highest rank, and never expires, since the
primary keeps touching it. Phones hear of it once it is saved and prefilled. They wait while a missing server may have a
later one (`replication.notice`).

A request's id depends on the text of each notice that it marks. So one that is fetched from another cell is saved here
too, for as long as requests use it, and that copy will do while its cell cannot answer.
"""

from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from msgspec.json import encode as json

from draftcell.engine.engines import Engines
from draftcell.engine.prefill.ahead import PREFILL_WITHIN_S
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.openings import VERSIONS_KEPT, Openings
from draftcell.engine.seating.receipts import CLERK
from draftcell.models import notices
from draftcell.models.notices import Notice
from draftcell.models.tools import tool_grammar
from draftcell.protocol import peer
from draftcell.protocol.lending import Rank
from draftcell.protocol.peer import OPERATOR, Head, Piece
from draftcell.protocol.phone import SESSION_ID_BYTES, Decoding, Finish, Posted, Request, encode
from draftcell.sessions.erasures import owner
from draftcell.sessions.lines import line_of
from draftcell.sessions.session import Session

FRESH_PART = 1 / 3  # of the retention
BROUGHT_S = 1.0  # for which another cell's notice is not fetched again. That cell counts only a fetch as a use.
COPY = b"\xff"  # ends the id of its saved copy
AWAITED = "0" * 2 * SESSION_ID_BYTES  # a version that no phone has, and that is never posted


class Arrival(NamedTuple):
    """A version that is saved, and is being prefilled."""

    notice: Notice
    rank: peer.Rank
    done: Callable[[str], object]
    until: float
    requests: list[Request]


class Board:
    """Owns the version that phones are told of, and those on their way to that."""

    def __init__(self, scheduler: CellScheduler, openings: Openings, engines: Engines, cell: int) -> None:
        self.current = Notice()
        self.openings = openings
        self.closed = False  # with its epoch
        self.tell_helpers: Callable[[Request], object] = lambda request: None
        self.remind: Callable[[bytes, int], object] = lambda name, cell: None
        self._engines = engines
        self._cell = cell
        self._reminded: set[tuple[str, int]] = set()  # in this second
        self._reminded_in = 0  # a stamp
        self._brought: dict[str, tuple[Notice, float]] = {}  # by riders who moved as they asked, and until when
        self._scheduler = scheduler
        self._table = scheduler.primary.table
        self._ahead = scheduler.placement.prefill.ahead
        self._now = 0.0  # at the last tick
        self._latest: Session | None = None
        self._current_rank: peer.Rank = 0, 0
        self._stale = True  # another copy may have brought versions
        self._saving = 0  # versions that are in the table, and not yet on the disks
        self._arrivals: list[Arrival] = []

    @property
    def version(self) -> str:
        """For phones. It names this cell too, so that the next one can fetch the text."""
        version = AWAITED if self.doubted else self.current.version
        return version and f"{version}{self._cell:08x}"

    @property
    def doubted(self) -> bool:
        """Nobody may be given `current`, until the doubt ends or another is published."""
        return self._scheduler.primary.notice.doubts(self._current_rank)

    @property
    def unsure(self) -> bool:
        """A missing server may have a version that this one lacks, and that has not expired."""
        return self.doubted or self._scheduler.primary.doubt.left_s > 0

    def publish(self, saved: str, done: Callable[[str], object]) -> None:
        """`done` gets the model's objection, or nothing once phones are being told. A lost primary never calls it."""
        verifier, tools = self._scheduler.verifier, notices.read(saved).tools
        engine = self._engines.given[0] if self._engines.given else None  # it may be another than this server's
        obeys, context_tokens = (engine.obeys, engine.context_tokens) if engine else (verifier.obeys, 0)
        rules = Decoding(grammar=tool_grammar(tools)) if tools and "grammar" in obeys else None
        verifier.vet(Request(saved, 0, 1, decoding=rules), partial(self._save, saved, done), context_tokens)

    def posted(self, with_text: bool) -> bytes:
        notice = self.current
        text = notice.text if with_text or not notice.text else None
        return encode(Posted(self.version, text, json(notice.tools).decode()))

    def find(self, version: str) -> Notice | None:
        """A request names it, so its retention begins again. The latest one's begins when it is replaced."""
        if (session := self._table.get(bytes.fromhex(version))) is None or session.head.phone != OPERATOR:
            notice, until = self._brought.get(version, (None, 0.0))
            return notice if self._now < until else None
        if session is not self._latest and session.touched != self._table.clock:
            self._scheduler.touch(session)
        return self.current if version == self.current.version else notices.read(session.head.request.prompt)

    def renew(self, version: str, cell: int | None) -> None:
        """A request quotes it, so needs no text and waits for no answer. But its next one may go to any cell."""
        if self._reminded_in != self._table.clock:
            self._reminded, self._reminded_in = set(), self._table.clock
        if cell is None or cell == self._cell:
            self.find(version)
        elif (version, cell) not in self._reminded:
            self._reminded.add((version, cell))
            self.remind(name := bytes.fromhex(version), cell)
            self._use_copy(name)

    def brought(self, saved: str, beside: Iterable[bytes]) -> None:
        """Its request needs those others too, which were fetched first."""
        name = bytes.fromhex(notices.version_of(saved))
        if self._table.get(name + COPY) is None:
            copy = self._table.open(name + COPY, Head(CLERK, Request(saved, 0, 1)))
            copy.finish, copy.rank = Finish.LENGTH, self._scheduler.primary.next_rank()
            self._scheduler.touch(copy)
        self.make_do({name, *beside})

    def make_do(self, names: Iterable[bytes]) -> None:
        """With the copies that were fetched earlier, if there are any."""
        for copy in filter(None, map(self._use_copy, names)):
            notice = notices.read(copy.head.request.prompt)
            self._brought[notice.version] = notice, self._now + BROUGHT_S

    def has_copy(self, name: bytes) -> bool:
        return self._table.get(name + COPY) is not None

    def _use_copy(self, name: bytes) -> Session | None:
        if (copy := self._table.get(name + COPY)) is not None:
            if copy.touched != self._table.clock:
                self._scheduler.touch(copy)
            self._scheduler.outbox.flush_soon(self._now)
        return copy

    def adopted(self, pieces: list[Piece]) -> None:
        self._stale |= any(piece.head is not None and piece.head.phone == OPERATOR for piece in pieces)

    def tick(self, now: float) -> None:
        self._now = now
        if self._brought:
            self._brought = {version: kept for version, kept in self._brought.items() if now < kept[1]}
        if self._stale or (self._latest and self._table.get(self._latest.id) is not self._latest):
            self._load()
        if self._latest is not None:
            self._keep(self._latest)
        recorded = self._scheduler.primary.notice
        recorded.saved(self._arrivals[-1].rank if self._arrivals else self._current_rank)
        for arrival in list(self._arrivals):
            pending = recorded.lacks(arrival.rank) or any(map(self._ahead.pending, arrival.requests))
            if now < arrival.until and pending:
                break
            self._arrivals.pop(0)
            if self._saving or self._arrivals or (self._latest and self._latest.id.hex() == arrival.notice.version):
                self.current, self._current_rank = arrival.notice, arrival.rank
            else:  # another copy has brought a later one meanwhile
                self._load()
            arrival.done("")

    def close(self) -> None:
        self.closed = True

    def _load(self) -> None:
        versions = sorted(self._table.owned_by({owner(OPERATOR)}), key=lambda session: session.rank)
        self._stale, self._latest, notice = False, versions[-1] if versions else None, Notice()
        for session in versions[-VERSIONS_KEPT:]:
            self.openings.add(notice := notices.read(session.head.request.prompt))
        if not (self._saving or self._arrivals):  # those are told in their turn
            self.current, self._current_rank = notice, versions[-1].rank if versions else (0, 0)

    def _keep(self, session: Session) -> None:
        """In the present line, since a successor with a shorter retention closes the others before it serves."""
        elsewhere = line_of(session.touched) != self._table.line
        if elsewhere or self._table.age_s(session.touched) > FRESH_PART * self._scheduler.primary.retention_s:
            self._scheduler.touch(session)

    def _save(self, saved: str, done: Callable[[str], object], objection: str, seconds: float) -> None:
        if self.closed:
            return
        if objection:
            done(f"this cell's model cannot take the notice: {objection}")
            return
        scheduler, notice, last = self._scheduler, notices.read(saved), self._latest
        name = bytes.fromhex(notice.version)
        session = self._latest = self._table.get(name) or self._table.open(name, Head(OPERATOR, Request(saved, 0, 1)))
        above = max(last.rank if last else (0, 0), scheduler.primary.notice.latest)
        session.finish, session.rank = Finish.LENGTH, scheduler.primary.next_rank(above)
        for each in filter(None, (last, session)):  # the last one's retention runs from now
            scheduler.touch(each)
        self._saving += 1
        scheduler.outbox.when_saved(partial(self._arrive, notice, session.rank, done))
        scheduler.outbox.flush()

    def _arrive(self, notice: Notice, rank: peer.Rank, done: Callable[[str], object]) -> None:
        self._saving -= 1
        self.openings.add(notice)
        requests = list(self.openings.expected(notice))
        # Phones already ask with a notice that is published again, as when a change of primary has cut a call short.
        awaited = [] if notice.version == self.current.version else requests
        self._arrivals.append(Arrival(notice, rank, done, self._now + PREFILL_WITHIN_S, awaited))
        for request in requests:
            self._ahead.add(request, Rank.NEW, self._now)
            self.tell_helpers(request)
