"""When recent sessions began, so that an erasure which a server hears of late can spare those that came after it.

That needs no calendar. A process knows a moment of its own after which a session began, and an erasure comes with how
long ago it was made, at least. Another process gives a session's age only in answer to a question, and the asker counts
back from when it asked. So no delay can make a session younger. Nothing is saved, since no clock outlasts a restart.
"""

from collections.abc import Iterable
from itertools import takewhile
from math import inf
from typing import NamedTuple

from draftcell.ports import Clock
from draftcell.protocol.erasures import MOST_AGES, Moment
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Piece
from draftcell.sessions.erasures import CLOCK_RATE, ID_BYTES, Erasures, owner, unpack
from draftcell.sessions.session import Session

MOST_BIRTHS = 100 * MAX_SEATS


class Birth(NamedTuple):
    at: float
    date: float
    number: int


class Births:
    """Owns what one process knows of that, for one cell."""

    def __init__(self, clock: Clock) -> None:
        self._births: dict[bytes, Birth] = {}  # in the order of their numbers
        self._count = 0
        self._clock = clock

    def __bool__(self) -> bool:
        return bool(self._births)

    def now(self) -> Moment:
        return self._clock.time(), self._clock.date()

    def note(self, session: bytes, quoted: Iterable[bytes]) -> None:
        """It begins now. One that quotes earlier sessions has their text, and so is as old as they are."""
        self.hear({session: max([0.0, *map(self.age_s, quoted)])}, self.now(), rate=1.0)

    def hear(self, ages_s: dict[bytes, float], asked: Moment, rate: float = CLOCK_RATE) -> None:
        """They were no older than that, at some time since it `asked`."""
        for session, age_s in ages_s.items():
            at, date = (moment - age_s / rate for moment in asked)
            if at > (known.at if (known := self._births.get(session)) else -inf):
                self._count += 1
                self._births.pop(session, None)
                self._births[session] = Birth(at, date, self._count)

    def age_s(self, session: bytes) -> float:
        """At most. The date counts too, since the steady clock stands still while a machine sleeps."""
        if (birth := self._births.get(session)) is None:
            return inf
        return max(self._clock.time() - birth.at, self._clock.date() - birth.date)

    def after(self, count: int) -> tuple[dict[bytes, float], int]:
        """The next ages for one who has had that many, and how many it has then had."""
        news = list(takewhile(lambda each: each[1].number > count, reversed(self._births.items())))[::-1][:MOST_AGES]
        return {session: self.age_s(session) for session, _ in news}, news[-1][1].number if news else self._count

    def forget(self, before: float) -> None:
        births, first = self._births, self._count - MOST_BIRTHS
        for session, _ in list(takewhile(lambda each: each[1].at < before or each[1].number < first, births.items())):
            del births[session]

    def spare(self, erasures: Erasures, phone: str, copy: Session | Piece) -> bool:
        """If the session began after all of the erasures that this copy does not name, the copy now names them."""
        at = self._clock.time() - self.age_s(copy.id if isinstance(copy, Session) else copy.session)
        unnamed = set(erasures.ids(owner(phone))).difference(unpack(copy.named, ID_BYTES))
        if not unnamed or copy.left or any(erasures.made_by.get(owner(phone) + each, inf) >= at for each in unnamed):
            return False
        copy.named = erasures.named(phone)
        return True
