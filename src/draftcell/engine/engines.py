"""Which engine a cell gives new sessions, and which verifiers its running replies must keep.

A session takes its engine with its first token, and no other may go on with it. So a cell gives only an engine that
could survive the loss of a verifier, if it has one in reach. A verifier of an engine that is going out of use stays
until the replies that need it have ended, or have two others. A reply needs it for a while after it has lost its
seat too, since its rider may be between two stations.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from math import inf
from typing import NamedTuple

from draftcell.engine.lending.helpers import NO_STOCK, Helper, Helpers
from draftcell.engine.lending.placement import Placement
from draftcell.protocol.engines import NOBODY, EngineProfile, readable
from draftcell.protocol.limits import PROMISED_RESUME_S, SEAT_KEPT_S
from draftcell.protocol.phone import OTHER_MODEL, OtherModel
from draftcell.protocol.wording import Wording
from draftcell.replication.timing import ABSENT_S, NEXT_HEARTBEAT_S
from draftcell.sessions.table import Table

BACKED = 2  # verifiers
NAMED = 3  # servers, from which a phone may fetch a model's text
WRITE_AGAIN = "the prompt was written for another model than the cell now gives; write it again"
AWAY_S = 30  # of service, for which an unfinished reply with no seat counts as running: a client's usual patience.


class Reach(NamedTuple):
    """Where a cell stands among the fleet's engines."""

    own: EngineProfile
    leaving: bool  # this server
    pilot: bool  # the cell should give the pilot's model
    mixed: bool  # a standby has another engine
    nearby: Callable[[], list[str]]  # the servers that may check its sessions
    pilots: Sequence[str]  # the servers that run the pilot's model
    url_of: Callable[[str], str | None]  # a server's for phones; this server's name may be left empty


def ranked(verifiers: list[tuple[EngineProfile, bool]], own: int, pilot: bool) -> list[EngineProfile]:
    """From each working verifier's engine and whether it is staying: the engines to give, best first.

    Those after the first are for phones with another tokenizer. They are backed, or no drain would ever end.
    Of two that are not backed, the one that is coming in is given. So the other's replies end on both its verifiers.
    """
    staying = Counter(engine.identity for engine, stays in verifiers if stays)

    def merit(engine: EngineProfile) -> tuple[int, ...]:
        count = staying[engine.identity]
        lasting = count >= BACKED, count >= BACKED or not engine.outdated
        return count > 0, pilot or not engine.pilot, *lasting, engine.pilot, engine.identity == own, count

    engines = sorted(dict.fromkeys(engine for engine, _ in verifiers), key=merit, reverse=True)
    return engines[:1] + [engine for engine in engines[1:] if staying[engine.identity] >= BACKED]


class Engines:
    """Owns one epoch's choice of engine. A cell whose servers all have one engine asks nobody."""

    def __init__(self, table: Table, placement: Placement, helpers: Helpers, reach: Callable[[], Reach]) -> None:
        self.given: list[EngineProfile] = []
        self.known = False  # the other verifiers have had the time to answer
        self.usual = True  # nothing shows that there is another engine than this server's
        self._named = defaultdict[int, dict[str, None]](dict)  # by engine: servers that are said to have it
        self.lost_at = -inf
        self._reminded_at: dict[str, float] = {}  # each is polled for a moment, which tells it whether it is needed
        self._seated: set[int] | None = None  # the seats' engines at the last review, unless more may have come
        self._unfinished: dict[int, int] = {}  # by engine: the latest stamp of such a reply, when they were last read
        self._table = table
        self._placement = placement
        self._helpers = helpers
        self._reach = reach
        self._missed: dict[int, tuple[float, float]] = {}  # engines with no verifier: when first and last asked for
        self._review_at = 0.0
        self._idle: tuple[Reach, float] | None = None  # how the last review left a cell with no replies, and when

    def choose(self, tokenizer: int) -> EngineProfile | None:
        return next((engine for engine in self.given if readable(engine.identity, tokenizer)), None)

    def profile_of(self, identity: int) -> EngineProfile | None:
        """None once no verifier in reach has that engine."""
        given = next((engine for engine in self.given if engine.identity == identity), None)
        if given is not None:
            return given
        others = self._reach().own, *(helper.stock.engine for helper in self._helpers.up())
        return next((engine for engine in others if engine.identity == identity != NOBODY), None)

    def replacing(self, wording: Wording | None, tokenizer: int) -> EngineProfile | None:
        """What the cell gives in place of the engine that a wording names."""
        if wording is None or not wording.engine or not self.given:
            return None
        engine = self.choose(tokenizer) or self.given[0]
        return None if engine.wording.fits(wording) else engine

    def describe(self, engine: EngineProfile, ticket: int) -> OtherModel:
        """For a phone whose request was written for another."""
        names = [""] * (self._reach().own.wording == engine.wording)
        names += [each.name for each in self.verifiers(engine.identity) if each.stock.engine.wording == engine.wording]
        urls = list(filter(None, map(self._reach().url_of, names[:NAMED])))
        return OtherModel(ticket, OTHER_MODEL, WRITE_AGAIN, engine.wording, urls)

    def verifiers(self, engine: int) -> list[Helper]:
        """The helpers that could check its sessions now, best first."""
        able = (helper for helper in self._helpers.up() if helper.engine == engine)
        return sorted(able, key=lambda helper: (helper.stock.leaving, helper.turn_s))

    def hear_of(self, engine: int, names: list[str]) -> None:
        """They may be outside the cell's pool."""
        self._named[engine] |= dict.fromkeys(names)
        if engine not in (self._seated or ()) and not (self.usual and engine == self._placement.prefill.engine):
            self._seated = None

    def reminded(self, engine: int, name: str, now: float) -> None:
        self._named[engine][name], self._reminded_at[name] = None, now

    def keeps_own(self) -> bool:
        """Running replies may have too few other verifiers of this server's engine."""
        own = self._placement.prefill.engine
        mixed = not self.usual or self._reach().own.outdated
        return mixed and own in {*self._unfinished, *(self._seated or ()), *self._placement.needed_engines()}

    def full(self, engine: EngineProfile) -> bool:
        """It is another than this server's, and none of its verifiers has turns for one more session."""
        foreign = engine.identity != self._placement.prefill.engine
        return foreign and not any(helper.takes_more for helper in self.verifiers(engine.identity))

    def lost(self, engine: int, now: float) -> bool:
        """No verifier has it, and there has been time to look for one."""
        if engine != NOBODY and (engine == self._placement.prefill.engine or self.verifiers(engine)):
            return False
        since, _ = self._missed[engine] = self._missed.get(engine, (now, now))[0], now
        if lost := engine == NOBODY or now > since + ABSENT_S:
            self.lost_at = now
        return lost

    def tick(self, now: float) -> None:
        if now < self._review_at or self._still_idle(reach := self._reach(), now):
            return
        helpers, needed = self._helpers, self._needed()
        own, foreign = reach.own.identity, needed - {reach.own.identity}
        self.usual = bool(own) and not (foreign or reach.mixed or reach.pilot or reach.own.pilot or reach.own.outdated)
        sought = [name for engine in {*foreign, *self._missed} for name in self._named.get(engine, ())]
        if not self.usual or self._missed:
            sought += [*reach.nearby(), *(reach.pilots if reach.pilot or foreign or self._missed else ())]
        self._reminded_at = {name: at for name, at in self._reminded_at.items() if now < at + PROMISED_RESUME_S}
        helpers.seek([*sought, *self._reminded_at], now)
        self.known |= self.usual or helpers.heard_all(now)
        self._review_at = now + NEXT_HEARTBEAT_S * self.known
        verifiers = [(reach.own, not reach.leaving), *((h.stock.engine, not h.stock.leaving) for h in helpers.up())]
        self.given = ranked([each for each in verifiers if each[0].identity], own, reach.pilot)
        self._keep(needed, Counter(engine.identity for engine, stays in verifiers if stays))
        missed = self._missed.items()
        self._missed = {each: at for each, at in missed if now < at[1] + SEAT_KEPT_S and not self.verifiers(each)}
        self._idle = (reach, now) if self.usual and not needed else None

    def _still_idle(self, reach: Reach, now: float) -> bool:
        """Whether a review can be put off, since the cell has one engine and nobody has asked for any."""
        if self._idle is None or self._placement.texts or self._missed or self._reminded_at or self._seated is None:
            return False
        reviewed, reviewed_at = self._idle
        return reach == reviewed and now < reviewed_at + ABSENT_S

    def _needed(self) -> set[int]:
        """The engines of running replies. The table is read only when one of them would otherwise be let go."""
        table, seated = self._table, self._placement.needed_engines()
        lapsed = any(table.age_s(stamp) > AWAY_S for stamp in self._unfinished.values())
        if self._seated is None or self._seated - seated or lapsed:
            replies = [each for each in table.recent(AWAY_S) if each.tokens and each.engine and not each.finish]
            replies.sort(key=lambda each: table.age_s(each.touched), reverse=True)
            self._unfinished = {each.engine: each.touched for each in replies if each.engine not in seated}
        self._seated = seated
        return seated | self._unfinished.keys()

    def _keep(self, needed: Iterable[int], staying: Counter[int]) -> None:
        """A helper is marked before it says that it is leaving, or the last few could all go between two polls.

        The engine that is being given must make do with one other, since its replies never run out.
        """
        given = self.given[0].identity if self.given else NOBODY
        wanted = {engine: 1 if engine == given else BACKED for engine in needed if not self.usual}
        for helper in self._helpers.all.values():
            spared = helper.stock.leaving and staying[helper.engine] >= wanted.get(helper.engine, 0)
            kept = bool(wanted) if helper.stock is NO_STOCK else helper.engine in wanted and not spared
            if helper.stock.leaving and kept != helper.kept:
                helper.poll_at = -inf
            helper.kept = kept
