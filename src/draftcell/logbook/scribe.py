"""Writes the records of one cell's requests, for one epoch as its primary.

It is told of each request a few times, and never of a token: a reply's times are read from the cell's meter at its end.
"""

from collections.abc import Callable, Collection, Mapping
from copy import copy
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from draftcell.logbook.book import Filed, Logbook
from draftcell.logbook.record import NOT_SERVING, TOO_LONG, Outcome, RequestRecord
from draftcell.protocol import requests
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.phone import MISSING_TEXT, OTHER_MODEL, Ask, Error, Finish, Refuse, Resume, ToPhone, Wait
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session

GIVEN_UP_S = 30.0  # after which a phone with no seat, that has neither asked nor been answered, is taken to have gone
JOURNEY_S = 300.0  # within which a reply that its phone has left may turn up at the next station
JUST_AFTER_S = 1.0  # an ask that comes so soon after a takeover may have been waiting for it
SENT_AGAIN = "the phone had to send text that it had left out"


class Turns(NamedTuple):
    """What the meter knows of a seat's reply."""

    first_at: float | None  # when its first and latest acks went out
    latest_at: float
    longest_wait_s: float


@dataclass(slots=True, eq=False)
class Page:
    """A record that is still being written."""

    record: RequestRecord
    link: object
    ticket: int
    rider: bytes
    user: bytes | None
    asked_at: float
    heard_at: float  # when the phone last asked, or was answered
    id: bytes = b""
    user_unknown: bool = False  # a resume names no user, so only its session can tell
    seat: int | None = None
    session: Session | None = None  # while it has the seat
    has_turns: bool = False  # or else the meter's figures for its seat are another reply's
    ending: Outcome | None = None  # why it is about to lose its seat


class Scribe:
    """Owns the records of the cell's requests that are under way: each link's latest, and each seat's."""

    def __init__(
        self,
        book: Logbook,
        cell: int,
        takeover: str,
        sessions: Mapping[bytes, Session],
        turns: Callable[[int], Turns],
        verifier: Callable[[int], str],
    ) -> None:
        """`takeover` says why this server became the primary. The last two are given a seat's number."""
        self._book = book
        self._cell = cell
        self._takeover = takeover
        self._sessions = sessions
        self._turns = turns
        self._verifier = verifier
        self._by_link: dict[object, Page] = {}
        self._by_seat: dict[int, Page] = {}
        self._left: dict[bytes, tuple[Filed, int]] = {}  # by unfinished session: its last record, and its moves by then
        book.sources.append(self)

    # Before the seat.

    def heard(self, link: object, phone: str, message: Ask | Resume, served_s: float, now: float) -> None:
        """A phone repeats its ticket until it is admitted, and that is one request. `served_s` is the epoch's age."""
        if (page := self._by_link.get(link)) is not None:
            if page.ticket == message.ticket and page.record.admitted_ms is None:
                page.heard_at = now
                return
            if page.seat is None:
                self._close(page, "left", now)
        book = self._book
        record = RequestRecord(
            at=book.clock.date(), server=book.server, outcome="waiting", rider=phone, cell=self._cell
        )
        page = self._by_link[link] = Page(record, link, message.ticket, owner(phone), None, now, now)
        if isinstance(message, Ask):
            page.user = message.request.user
        else:
            self._note_resume(page, message)
        waited_s = record.waited_ms / 1000 if record.resumed else JUST_AFTER_S
        if served_s < min(waited_s, SEAT_KEPT_S):
            record.failover = self._takeover

    def _note_resume(self, page: Page, resume: Resume) -> None:
        page.id, page.record.from_cell = resume.session, resume.from_cell
        if not resume.repeats_an_ask(self._cell):
            page.record.resumed, page.record.waited_ms = True, resume.waited_ms
        session = self._sessions.get(resume.session)
        if session is not None and session.head.phone == page.record.rider:
            page.user = session.head.request.user
        else:
            page.user_unknown = True

    def named(self, link: object, session: bytes) -> None:
        if (page := self._by_link.get(link)) is not None:
            page.id = session

    def id_of(self, link: object) -> bytes:
        page = self._by_link.get(link)
        return b"" if page is None else page.id

    def not_serving(self, link: object, now: float) -> None:
        if (page := self._by_link.get(link)) is not None:
            page.heard_at = now
            _hold(page.record, NOT_SERVING)

    def told(self, link: object, message: ToPhone) -> None:
        """Notes any answer that is a refusal, a wait or an error."""
        if not isinstance(message, Refuse | Wait | Error):
            return
        if (page := self._by_link.get(link)) is None or page.ticket != message.ticket:
            return
        record = page.record
        page.heard_at = now = self._book.clock.time()
        if record.admitted_ms is None:
            record.seat_ms = None  # any that it had is being taken back
        if isinstance(message, Refuse):
            record.refusals[message.reason] = record.refusals.get(message.reason, 0) + 1
        elif isinstance(message, Wait):
            _hold(record, message.reason)
        elif message.code == MISSING_TEXT:
            _hold(record, SENT_AGAIN)
        elif message.code == OTHER_MODEL:
            self._close(page, "other_model", now)
        else:
            too_long = message.message.startswith((requests.TOO_LONG, requests.OVER_CACHE))
            record.error = TOO_LONG if too_long else message.code
            if page.seat is None:
                self._close(page, "failed", now)

    def gone(self, link: object, how: Outcome, now: float) -> None:
        """Call before its seat is vacated."""
        if (page := self._by_link.get(link)) is None:
            return
        page.ending = how
        if page.seat is None:
            if not page.record.refusals:  # or her wait ended at the last refusal, however long the link stayed open
                page.heard_at = now
            self._close(page, how, now)

    # In the seat.

    def seated(self, link: object, seat: int, session: Session, now: float) -> None:
        page = self._by_link.get(link)
        if page is not None and page.seat is None:
            page.seat, page.session, page.id, page.user = seat, session, session.id, session.head.request.user
            page.user_unknown = False
            self._by_seat[seat] = page
            self._note_move(session.id)
            self._left.pop(session.id, None)
            if page.record.seat_ms is None:
                page.record.seat_ms = _ms(now - page.asked_at)

    def goes_on(self, link: object, seat: int, ticket: int) -> None:
        """The link's request only repeats the one whose reply is running, so the two share the earlier record."""
        if (page := self._by_seat.get(seat)) is not None:
            self._forget_link(page)
            page.link, page.ticket = link, ticket
            self._by_link[link] = page

    def admitted(self, seat: int, prompt_tokens: int, cached_tokens: int, now: float) -> None:
        page = self._by_seat.get(seat)
        if page is None or page.session is None or page.record.admitted_ms is not None:
            return
        record, page.has_turns, page.heard_at = page.record, not page.session.finish, now
        record.admitted_ms, record.position = _ms(now - page.asked_at), len(page.session.tokens)
        record.prompt_tokens, record.cached_tokens = prompt_tokens, cached_tokens

    def finished(self, seat: int) -> None:
        """Call while its verifier still has the session. The record stays open, since the last ack is not yet out."""
        if (page := self._by_seat.get(seat)) is not None:
            page.record.verifier = self._verifier(seat)

    def vacated(self, seat: int, now: float) -> None:
        """A newcomer who is turned away from her seat asks again, so her record goes on."""
        if (page := self._by_seat.get(seat)) is None:
            return
        record = page.record
        asks_again = record.admitted_ms is None and not (page.ending or record.error)
        if asks_again and self._by_link.get(page.link) is page:
            del self._by_seat[seat]
            page.seat = page.session = None
            page.heard_at = now
        else:
            self._close(page, page.ending or "stopped", now)

    # For the book.

    def close(self, now: float) -> None:
        """The epoch is over."""
        self._note_moves(now)
        for page in self._pages():
            self._close(page, "deposed", now)
        self._book.sources.remove(self)

    def under_way(self, now: float) -> list[Filed]:
        self._note_moves(now)
        found = []
        for page in self._pages():
            record = copy(page.record)
            ended_at = self._fill(record, page, "waiting" if record.admitted_ms is None else "running", now)
            found.append(Filed(record, page.rider, page.user, ended_at, inf))
        return found

    def sweep(self, now: float) -> None:
        self._note_moves(now)
        for page in [page for page in self._by_link.values() if page.seat is None and now > page.heard_at + GIVEN_UP_S]:
            self._close(page, "left", now)

    def erase(self, owners: Collection[bytes]) -> None:
        """A resume that may be theirs loses its id, which is all that ties it to a user. A seat gives that back."""
        self._left = {name: each for name, each in self._left.items() if not each[0].goes_with(owners)}
        for page in self._pages():
            if page.rider in owners or page.user in owners:
                self._forget(page)
            elif page.user_unknown:
                page.id = b""

    def _note_moves(self, now: float) -> None:
        """A phone that moves leaves this cell before the next one asks for its reply. So its record is put right."""
        since = now - min(JOURNEY_S, self._book.retention_s)
        for name, (filed, _) in list(self._left.items()):
            if self._note_move(name) or filed.filed_at < since:
                del self._left[name]

    def _note_move(self, name: bytes) -> bool:
        session = self._sessions.get(name)
        if session is None or name not in self._left:
            return False
        filed, moves = self._left[name]
        if moved := session.left is not None or session.moves > moves:
            filed.record.outcome = "moved"
        return moved

    def _pages(self) -> list[Page]:
        return list(dict.fromkeys([*self._by_seat.values(), *self._by_link.values()]))

    def _forget(self, page: Page) -> None:
        self._forget_link(page)
        if page.seat is not None:
            del self._by_seat[page.seat]

    def _forget_link(self, page: Page) -> None:
        if self._by_link.get(page.link) is page:
            del self._by_link[page.link]

    def _close(self, page: Page, how: Outcome, now: float) -> None:
        self._forget(page)
        ended_at = self._fill(page.record, page, how, now)
        self._book.file(filed := Filed(page.record, page.rider, page.user, ended_at, now, page.user_unknown))
        if page.session is not None and page.record.outcome in ("left", "disconnected"):
            self._left[page.id] = filed, page.session.moves

    def _fill(self, record: RequestRecord, page: Page, how: Outcome, now: float) -> float:
        """Complete the record as if its request ended now, for that reason. Returns when it really did end."""
        record.id, record.outcome = page.id.hex(), _outcome(page, how)
        ended_at = now if page.seat is not None and record.admitted_ms is None else page.heard_at
        if page.seat is not None and page.session is not None and page.has_turns:
            first_at, ended_at, longest_s = self._turns(page.seat)
            if record.outcome in ("running", "left"):  # after any other end, another server may have been serving her
                longest_s, ended_at = max(longest_s, now - ended_at), now
            record.tokens = len(page.session.tokens) - record.position
            record.first_token_ms = None if first_at is None else _ms(first_at - page.asked_at)
            record.longest_wait_ms = _ms(longest_s)
            record.verifier = record.verifier or self._verifier(page.seat)
        if record.outcome == "finished" and page.session is not None:
            record.finish = "length" if page.session.finish == Finish.LENGTH else "stop"
        record.end_ms = _ms(ended_at - page.asked_at)
        return ended_at


def _outcome(page: Page, how: Outcome) -> Outcome:
    """What became of the request tells more than why its record is being closed."""
    record, session = page.record, page.session
    if record.error:
        return "failed"
    if record.admitted_ms is None:
        gave_up = page.seat is None and how in ("left", "disconnected")
        return "refused" if gave_up and record.refusals else how
    if session is not None and session.finish:
        return "finished"
    return "moved" if session is not None and session.left else how


def _hold(record: RequestRecord, cause: str) -> None:
    if cause not in record.holds:
        record.holds += (cause,)


def _ms(seconds: float) -> int:
    return int(seconds * 1000) if seconds > 0 else 0
