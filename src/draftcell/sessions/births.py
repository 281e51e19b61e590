"""When recent sessions began, so that an erasure which a server hears of late can spare those that came after it.

That needs no calendar. A process knows a moment of its own after which a session began, and an erasure comes with how
long ago it was made, at least. Another process gives a session's age only in answer to a question, and the asker counts
back from when it asked. So no delay can make a session younger. Nothing is saved, since no clock outlasts a restart.

An id does not tell two replies to one request apart, or a whole copy from a stale one. So only the primary knows an age
by id, and only until another copy is merged. Every other copy knows it by the hash of a finished text, and by the rank
of an unfinished one. A rank does not show that a copy is whole, so only a successor can use it.
"""

from collections.abc import Iterable
from itertools import takewhile
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock
from draftcell.protocol.erasures import MOST_AGES, Moment
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Head, Piece, encode
from draftcell.sessions.erasures import CLOCK_RATE, Erasures
from draftcell.sessions.session import Session, version_of

MOST_BIRTHS = 200 * MAX_SEATS


class Birth(NamedTuple):
    at: float
    date: float
    number: int


class KnownBirths:
    """Owns what one process knows of that, for one cell."""

    def __init__(self, clock: Clock) -> None:
        self._led: dict[bytes, Birth] = {}  # by id
        self._texts: dict[bytes, Birth] = {}  # by `_text_key`, and in the order of their numbers
        self._count = 0
        self._clock = clock

    def __bool__(self) -> bool:
        return bool(self._led or self._texts)

    def now(self) -> Moment:
        return self._clock.time(), self._clock.date()

    def begin(self, session: bytes, age_s: float, asked: Moment) -> None:
        """For the primary. No text of its copy was older than that, at some time since it `asked`."""
        self._led.pop(session, None)
        if age_s < inf:
            self._led[session] = self._birth(age_s, asked)

    def written(self, pieces: list[Piece]) -> None:
        """By the primary."""
        for piece in pieces:
            if piece.finish:
                self._share(piece.session, piece)

    def running(self, sessions: Iterable[Session]) -> None:
        """Call before `after`, so that it gives the unfinished ones too. A cell that nobody asks pays nothing."""
        for session in sessions:
            if not session.finish:
                self._share(session.id, session)

    def inherit(self, sessions: Iterable[Session]) -> None:
        """For a new primary, once it has merged the other copies. It knows by id what it had heard of these texts."""
        if not self._texts:
            return
        for session in sessions:
            if birth := self._texts.get(_text_key(session)):
                self._led[session.id] = birth

    def merged(self, pieces: list[Piece]) -> None:
        for piece in pieces:
            self._led.pop(piece.session, None)

    def end_term(self) -> None:
        self._led.clear()

    def age_s(self, session: bytes) -> float:
        """Of the primary's copy, at most."""
        return self._age_s(self._led.get(session))

    def text_age_s(self, copy: Session | Piece) -> float:
        """Of any server's copy, at most."""
        return self._age_s(self._texts.get(_text_key(copy)))

    def hear(self, ages_s: dict[bytes, float], asked: Moment) -> None:
        """Take what `after` gave another process, at some time since this one `asked`."""
        for key, age_s in ages_s.items():
            self._texts.setdefault(key, self._birth(age_s, asked))

    def after(self, count: int) -> tuple[dict[bytes, float], int]:
        """The next texts' ages for one who has had that many, and how many it has then had."""
        news = list(takewhile(lambda each: each[1].number > count, reversed(self._texts.items())))[::-1][:MOST_AGES]
        return {key: self._age_s(birth) for key, birth in news}, news[-1][1].number if news else self._count

    def forget(self, before: float) -> None:
        def old(entry: tuple[bytes, Birth]) -> bool:
            return entry[1].at < before or entry[1].number < self._count - MOST_BIRTHS

        for births in self._led, self._texts:
            for key, _ in list(takewhile(old, births.items())):
                del births[key]

    def spare(self, erasures: Erasures, head: Head, copy: Session | Piece, age_s: float = inf) -> bool:
        """If the session began after all of the erasures that this copy does not name, the copy now names them."""
        if copy.finish:
            age_s = min(age_s, self.text_age_s(copy))
        now, unnamed = self._clock.time(), erasures.unnamed(head.phone, copy.named, head.request.user)
        if not unnamed or copy.left or not all(erasures.older_than(erasure, age_s, now) for erasure in unnamed):
            return False
        copy.named = erasures.named(head.phone, head.request.user)
        return True

    def _share(self, name: bytes, copy: Session | Piece) -> None:
        """Let other processes know the text's age, if this one knows it by id."""
        birth = self._led.get(name)
        if birth is not None and (key := _text_key(copy)) not in self._texts:
            self._count += 1
            self._texts[key] = birth._replace(number=self._count)

    def _birth(self, age_s: float, asked: Moment) -> Birth:
        self._count += 1
        return Birth(asked[0] - age_s / CLOCK_RATE, asked[1] - age_s / CLOCK_RATE, self._count)

    def _age_s(self, birth: Birth | None) -> float:
        """The date counts too, since the steady clock stands still while a machine sleeps."""
        return max(self._clock.time() - birth.at, self._clock.date() - birth.date) if birth else inf


def _text_key(copy: Session | Piece) -> bytes:
    name = copy.id if isinstance(copy, Session) else copy.session
    if not copy.finish:
        return encode((name, copy.rank))
    version = copy.version if isinstance(copy, Session) else version_of(copy)
    return name + version.text_hash.to_bytes(4)
