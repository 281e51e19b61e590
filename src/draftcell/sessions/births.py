"""When sessions began, so that an erasure which a server hears of late can spare those that came after it.

The rule is the same for every copy, on any server: it outlives an erasure if it is younger (`KnownBirths.spare`).

That needs no calendar. A session is saved with its birth: a reading of the stopwatch of the machine that opened it. The
servers of a cell tell each other how long ago each stopwatch showed some reading, so any of them can work out any
session's age, even once that machine has gone. An erasure comes with how long ago it was made, at least.

Every error makes a session older or an erasure younger, so none keeps erased text. What is known of the stopwatches is
never saved, since no machine can tell for how long it was off.

One error would go the other way: a virtual machine that is frozen with both clocks counts too little. But its date is
then behind. So the dates must show the same order as the stopwatches, and an age that is passed to a machine with a
later date grows by the difference (`missed_s`). A wrong date alone can take a later session, but spares none.
"""

from math import floor, inf
from typing import NamedTuple

from draftcell.ports import Clock
from draftcell.protocol.erasures import MOST_STOPWATCHES, Moment
from draftcell.protocol.peer import UNKNOWN_BIRTH, Head, Piece
from draftcell.sessions import lines
from draftcell.sessions.erasures import CLOCK_RATE, Erasures, date_of
from draftcell.sessions.session import Session

TICK_S = 0.1  # a birth is laid out like a stamp, with a stopwatch for its line and ticks for its seconds
FIRST_TICK = lines.CLOSED // 4  # which leaves room for sessions that began before their stopwatch did
LAP_S = FIRST_TICK * TICK_S  # ten months, after which a new stopwatch starts
JUMP_S = 0.2  # between the steady clock and the date, beyond what their rates explain


class Sighting(NamedTuple):
    """A stopwatch reached that tick no earlier than this moment of ours."""

    tick: int
    moment: Moment
    number: int  # counts this process's sightings, so that it can tell another only the new ones


def missed_s(asked: Moment, answered_on: float) -> float:
    """What a machine's clocks may have missed in a freeze, if its date as it answered was before the asker's."""
    return max(asked[1] - answered_on, 0.0)


class KnownBirths:
    """Owns one process's stopwatch for one cell, and its latest sighting of each stopwatch."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._sightings: dict[int, Sighting] = {}
        self._count = 0
        self._read_at = self.now()
        self._start_stopwatch(self._read_at)

    def now(self) -> Moment:
        return self._clock.time(), self._clock.date()

    def birth(self, age_s: float = 0.0) -> int:
        """For a session that is at most so old."""
        elapsed_s = self.read_stopwatch()
        if elapsed_s - age_s < -LAP_S:
            return UNKNOWN_BIRTH
        return lines.stamp_of(self._stopwatch, FIRST_TICK + floor((elapsed_s - age_s) / TICK_S))

    def age_s(self, birth: int) -> float:
        """Of the session with that birth, at most."""
        self.read_stopwatch()
        sighting = self._sightings.get(lines.line_of(birth))
        if sighting is None:
            return inf
        earlier_s = (sighting.tick - lines.second_of(birth)) * TICK_S
        if earlier_s < 0:  # it is taken off, and that stopwatch may run faster than this one
            earlier_s *= CLOCK_RATE
        return max(self.since_s(sighting.moment) + earlier_s, 0.0)

    def since_s(self, moment: Moment) -> float:
        """At most. The date counts too, since the steady clock stands still while a machine sleeps."""
        return max(self._clock.time() - moment[0], self._clock.date() - moment[1])

    def spare(self, erasures: Erasures, head: Head, copy: Session | Piece) -> bool:
        """If the session began after all of the erasures that this copy does not name, the copy now names them."""
        unnamed = erasures.unnamed(head.phone, copy.named, head.request.user)
        age_s = self.age_s(copy.born)
        if not unnamed or not all(self._came_first(erasures, erasure, age_s) for erasure in unnamed):
            return False
        copy.named = erasures.named(head.phone, head.request.user)
        return True

    def after(self, count: int, asked: Moment) -> tuple[dict[int, float], int]:
        """The age of each reading that is news to one who has had that many sightings, and how many it has then had."""
        self.read_stopwatch()
        ages_s, more_s = {}, missed_s(asked, self._clock.date())
        for stopwatch, sighting in self._sightings.items():
            if sighting.number > count:
                ages_s[lines.stamp_of(stopwatch, sighting.tick)] = self.since_s(sighting.moment) + more_s
        return ages_s, self._count

    def hear(self, ages_s: dict[int, float], asked: Moment) -> None:
        """Take what `after` gave another process. It counts back from the question, so no delay shortens an age."""
        for reading, age_s in ages_s.items():
            self._sight(lines.line_of(reading), lines.second_of(reading), (asked[0] - age_s, asked[1] - age_s))

    def read_stopwatch(self) -> float:
        """Its seconds. Call it often: once a machine has slept or a clock has jumped, a new stopwatch must start."""
        now = self.now()
        steady_s, date_s = now[0] - self._read_at[0], now[1] - self._read_at[1]
        self._read_at = now
        jumped = abs(date_s - steady_s) > JUMP_S + (1 - CLOCK_RATE) * steady_s
        if jumped or now[0] - self._started_at >= LAP_S:
            self._start_stopwatch(now)
        elapsed_s = now[0] - self._started_at
        ticks, since_tick_s = divmod(elapsed_s, TICK_S)
        self._sight(self._stopwatch, FIRST_TICK + int(ticks), (now[0] - since_tick_s, now[1] - since_tick_s))
        return elapsed_s

    def _came_first(self, erasures: Erasures, erasure: bytes, age_s: float) -> bool:
        """Whether the erasure came before a session of that age, by the dates and by the stopwatches."""
        now, date = self.now()
        ordered_on = date_of(erasure)
        if ordered_on is not None and date - age_s <= ordered_on:
            return False
        return erasures.older_than(erasure, age_s, now)

    def _start_stopwatch(self, now: Moment) -> None:
        """The processes of one boot share it, so it outlasts a restart. A sleep or a jump moves that boot's date."""
        boot, booted_at = self._clock.boot()
        if not boot:
            self._stopwatch, self._started_at = lines.draw(*now), now[0]
            return
        uptime_s = now[0] - booted_at
        laps, boot_date = uptime_s // LAP_S, round((now[1] - uptime_s) / JUMP_S)
        self._stopwatch, self._started_at = lines.draw(boot, boot_date, laps), booted_at + laps * LAP_S

    def _sight(self, stopwatch: int, tick: int, moment: Moment) -> None:
        sightings = self._sightings
        if stopwatch == lines.NO_LINE or (stopwatch in sightings and sightings[stopwatch].tick >= tick):
            return
        self._count += 1
        sightings[stopwatch] = Sighting(tick, moment, self._count)
        if len(sightings) > MOST_STOPWATCHES:
            del sightings[min(sightings, key=lambda each: sightings[each].moment)]
