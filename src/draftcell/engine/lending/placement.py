"""Which verifier checks each of a cell's sessions.

At home, a text that lacks little is prefilled with its next check. Any other waits in its host's prefill queue, and
has no turn until it is out. A session is *foreign* if it belongs to another engine than this server's. It is never at
home, and no helper but one of its engine may have it.
"""

from array import array
from collections.abc import Callable, Container
from itertools import islice
from math import inf
from typing import NamedTuple
from zlib import crc32

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.engine.lending.guests import MOST_TEXTS
from draftcell.engine.lending.helpers import NO_STOCK, Helper, Helpers
from draftcell.engine.lending.last_hosts import LastHosts
from draftcell.engine.prefill.budget import could_resume
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import CachedText
from draftcell.engine.seating.seat import Turn
from draftcell.models.base import NO_LIMIT
from draftcell.pool.forecast import LEAST_HOSTING_S, MARGIN, hosting, slots, turn_s
from draftcell.pool.line import LINE_S
from draftcell.pool.snapshot import HOME, NOWHERE
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.lending import Backlog, Prefilled, Rank, Stock
from draftcell.protocol.limits import MAX_SEATS, PROMISED_RESUME_S
from draftcell.protocol.phone import Request
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session

MOST_OBJECTORS = 2
MOST_OFFERS = 3  # of one newcomer, to helpers
HERE = ""  # the engine at home, among a session's objectors


class Cached(NamedTuple):
    """The server whose verifier was checking a session that has just come to this primary."""

    host: str = ""
    at: float = 0.0
    stays: bool = False  # even if this verifier has the text and the turns


def _needs(helper: Helper, text: CachedText) -> int:
    """Of the helper's cache, for the whole reply."""
    return text.entry.tokens + text.longest + sum(p.tokens for p in text.shared if p.key not in helper.stock.prefixes)


def _crowding_s(line: Backlog) -> float:
    """What a line counts for against a verifier. A short one is as good as none, and text stays near its own cell."""
    return max(line.wait_s - LINE_S / 3, 0.0) + max(line.used - MARGIN, 0.0)


def _least_loaded(helpers: list[Helper], session: bytes) -> Helper:
    """The better of two that the session's id picks. Many cells go by the same old figures, and would all pick one.

    If both of those are crowded, it is the best of all.
    """

    def load(helper: Helper) -> float:
        return helper.stock.line.wait_s + helper.stock.line.used + helper.round_s

    drawn = crc32(session)
    first = drawn % len(helpers)
    second = (first + 1 + (drawn >> 16) % max(len(helpers) - 1, 1)) % len(helpers)
    best = min(helpers[first], helpers[second], key=load)
    return min(helpers, key=load) if _crowding_s(best.stock.line) else best


class Placement:
    """Owns the cell's texts in this server's cache, and each one's host. With no caches, any verifier has any text."""

    def __init__(self, prefill: Prefill, helpers: Helpers, left_s: Callable[[float], tuple[Ints, Floats]]) -> None:
        self.texts: dict[int, CachedText] = {}
        self.seats: dict[bytes, int] = {}  # by session
        self.host = np.full(MAX_SEATS, HOME)  # or NOWHERE, or a helper's number
        self.ready = np.ones(MAX_SEATS, dtype=bool)  # can be checked at home
        self.hosted = np.zeros(MAX_SEATS, dtype=bool)  # can be checked on its helper
        self.unserved = np.zeros(MAX_SEATS, dtype=bool)  # has had no turn there yet
        self.unadmitted = np.zeros(MAX_SEATS, dtype=bool)
        self.engines = np.full(MAX_SEATS, NOBODY)  # of each unfinished session
        self.foreign = np.zeros(MAX_SEATS, dtype=bool)
        self.passed_on = np.zeros(MAX_SEATS, dtype=bool)  # kept from the engine at home: foreign, too long, or failed
        self.on_trial: dict[int, Helper | None] = {}  # those with no token since it failed, and who has them
        self.swapped: set[int] = set()  # by their phones, for a reply that they had left. Nobody owes them haste.
        self.homeless = False  # some text has no host
        self.invited: list[Helper] = []  # where new sessions may start, besides at home
        self.slowest_host = prefill.pace.speed  # of the helpers that check its sessions, or else this server
        self.least_hosting_s = LEAST_HOSTING_S  # see `Snapshot`
        self.own = NO_STOCK  # this verifier, whose `sessions` are those of other cells
        self.cached_at: dict[bytes, Cached] = {}  # of riders who are moving in, or whom the last primary handed over
        self.began: dict[bytes, None] = {}  # the latest sessions to begin here, less those that have ended here
        self.most_at_home = inf  # texts that this verifier has turns for, beside those of other cells
        self.full: Callable[[], bool] = bool  # any further seat is one that a helper gives
        self.home_line: Callable[[float], Backlog] = lambda now: Backlog()  # that a newcomer would find at home
        self.kept_home: Container[bytes] = ()  # newcomers that no helper is asked to take
        self.declined: dict[int, Backlog] = {}  # the seats of newcomers whom no verifier would take, and why
        self.hopeless: dict[int, str] = {}  # the seats whose sessions their engine cannot take, with its objections
        self.recovery_s = 0.0  # of prefill on other verifiers, if this one were lost
        self.prefill, self.me = prefill, helpers.me
        self._helpers = helpers
        self._left_s = left_s
        self._objectors: dict[int, set[str]] = {}  # those whose engines have failed on a session
        self._tries: dict[int, list[Helper]] = {}  # by newcomer, those that have declined it
        self._saved_prefill: dict[int, dict[int, int]] = {}  # by newcomer, on each verifier that it was offered to
        self._given_room = b""  # see `start_at_home`
        self._outgrown: set[int] = set()  # seats whose replies resumed on a helper, and could never fit at home
        self._last_hosts = LastHosts()
        self._refuges: dict[bytes, Helper] = {}
        self._with_check: dict[int, int] = {}
        self._unclaimed_until: dict[int, float] = {}
        self._queued: dict[int, CachedText] = {}
        self._prefilled: list[int] = []

    @property
    def away(self) -> int:
        return int(np.count_nonzero(self.host))  # HOME is 0

    @property
    def at_home(self) -> int:
        return len(self.texts) - self.away

    @property
    def borrowed(self) -> int:
        """The seats that helpers give the cell, with one for the next rider."""
        return self.away + any(map(self.quicker, self.invited))

    @property
    def starting(self) -> int:
        """Of the texts at home, those of sessions that are not yet admitted."""
        return int(np.count_nonzero(self.unadmitted & (self.host == HOME)))

    @property
    def with_checks(self) -> int:
        """The tokens that the next checks will prefill. Newcomers do not count, since they may wait long for theirs."""
        return sum(tokens for seat, tokens in self._with_check.items() if not self.unadmitted[seat])

    @property
    def allowance(self) -> int:
        """The tokens that further checks may prefill, beside all of those."""
        return max(self.prefill.pace.with_checks - sum(self._with_check.values()), 0)

    def begin(self, session: bytes) -> None:
        """Even without lending, this verifier may go on checking the session once its rider has moved away."""
        self.began[session] = None
        if len(self.began) > MOST_TEXTS:
            del self.began[next(iter(self.began))]

    def start_at_home(self, session: bytes) -> None:
        """For a long newcomer that has just been given room here. One other cache was found for it in case of a loss.

        With its own room taken, this cache would seem cramped, and the text would be sent to that very one.
        """
        self._given_room = session

    def bind(self, seat: int, engine: int) -> None:
        """The seat holds an unfinished session of that engine, or none."""
        self.engines[seat], self.foreign[seat] = engine, engine not in (NOBODY, self.prefill.engine)
        self.passed_on[seat] = self._never_at_home(seat) or self._objectors.get(seat) == {HERE}

    def _never_at_home(self, seat: int) -> bool:
        return bool(self.foreign[seat]) or seat in self._outgrown

    def needed_engines(self) -> set[int]:
        foreign = self.engines[self.foreign].tolist()
        return {*foreign, self.prefill.engine} if np.count_nonzero(self.engines) > len(foreign) else set(foreign)

    def holds(self, seat: int, session: Session) -> bool:
        return self.seats.get(session.id) == seat and self.texts[seat].tokens is session.tokens

    def room_of(self, session: bytes) -> int:
        """The most that its text can take of a cache, or 0."""
        text = self.texts[self.seats[session]] if self.prefill.needed and session in self.seats else None
        return self.prefill.budget.most(text) if text else 0

    def open(
        self, session: bytes, request: Request, engine: int, tokens: "array[int] | None" = None, phone: bytes = b""
    ) -> CachedText:
        """A text whose reply ends where the context of its own engine does, which need not be this server's."""
        text = self.prefill.cache.open(session, request, tokens, phone)
        if engine != self.prefill.engine and (helpers := self._helpers.of_engine(engine)):
            text.longest = max(min(request.max_tokens, helpers[0].context_tokens - text.prompt_tokens), 1)
        return text

    def outgrows_every_cache(self, session: bytes, request: Request, engine: int, now: float) -> bool:
        """Whether a new session of that engine could never be given room, however long it waited."""
        if not self.prefill.needed:
            return False
        text = self.open(session, request, engine)
        if engine == self.prefill.engine:
            outgrows = self.prefill.budget.too_long(text)
        else:
            longest = max((helper.longest_text for helper in self._helpers.of_engine(engine)), default=NO_LIMIT)
            outgrows = text.prompt_tokens + text.longest > longest
        self.prefill.close(text, now)
        return outgrows

    def outgrows_home(self, text: CachedText) -> bool:
        """Whether this server's cache could not hold all of a reply that resumes, even with nothing else in it."""
        return not could_resume(self.prefill.budget.most(text), self.prefill.budget.longest_text)

    def has_nowhere_to_resume(self, session: Session, now: float) -> bool:
        """It began among larger caches than any that this cell reaches, so no room that is made for it would do."""
        if not self.prefill.needed or session.id in self.seats or session.id in self.cached_at:
            return False
        text = self.open(session.id, session.head.request, session.engine)
        size, helpers = text.prompt_tokens + text.longest, self._helpers.of_engine(session.engine)
        at_home = (session.engine == self.prefill.engine or not helpers) and not self.outgrows_home(text)
        self.prefill.close(text, now)
        return not (at_home or any(could_resume(size, helper.longest_text) for helper in helpers))

    def saved_prefill(self, seat: int) -> int | None:
        """How much of a newcomer's prompt was cached already where she starts. None for any later call."""
        by_host = self._saved_prefill.pop(seat, None)
        return None if by_host is None else by_host.get(int(self.host[seat]), 0)

    def add(self, seat: int, session: Session, new: bool, now: float, ahead_s: float = 0.0) -> None:
        text = self.open(session.id, session.head.request, session.engine, session.tokens, owner(session.head.phone))
        text.prefilled = lambda: self._prefilled.append(seat)
        swapped = not new and session.id in self.began and seat in self.texts
        self.remove(seat, now)
        self.swapped.update([seat] * swapped)
        self.texts[seat], self.seats[session.id] = text, seat
        if new:
            self._saved_prefill[seat] = {HOME: text.saved_prefill()}
        self.place(seat, new, now, ahead_s)

    def place(self, seat: int, new: bool, now: float, ahead_s: float = 0.0) -> None:
        text = self.texts[seat]
        self.unadmitted[seat] = new and self.prefill.needed
        alone_s = text.missing() / self.prefill.pace.tokens(1)  # so that among new ones the short go first
        text.deadline = now + (alone_s - ahead_s if new else PROMISED_RESUME_S - LONGEST_WAIT_S)
        helper = self._refuges.pop(text.entry.key, None)
        if helper is not None and not new and self.outgrows_home(text):
            self._outgrown.add(seat)
            self.passed_on[seat] = True
        if new:
            cached_here = not (text.own_missing() or self.foreign[seat])
            stays = cached_here or text.entry.key in self.kept_home or text.entry.key == self._given_room
            self._given_room = b""
            helper = None if stays else self.destination(text, int(self.engines[seat]), now)
        was = self.cached_at.get(text.entry.key, Cached())
        kept_away = self.foreign[seat] or was.stays or (was.host and self.at_home > self.most_at_home)
        if helper is not None:
            self._send_to(helper, seat)
        elif new or (not kept_away and text.missing() <= self._allowance(seat, self.prefill.pace.top_up)):
            self.assign(seat, None)
        elif self.cached_at.pop(text.entry.key, None):
            self.assign(seat, self._helpers.named(was.host))
        else:
            self._unhost(seat)

    def _send_to(self, helper: Helper, seat: int) -> None:
        """Until the helper's next answer, its figures are taken to have grown by this text."""
        text, stock = self.texts[seat], helper.stock
        self.assign(seat, helper)
        if stock is NO_STOCK:  # which stands for every helper that has not answered
            return
        stock.room -= self.prefill.budget.at_least(_needs(helper, text))
        added_s = min(text.own_tokens / stock.speed.tokens_s, LINE_S / 2)
        used = stock.line.used + text.own_tokens / max(helper.budget or inf, 1)
        stock.line = Backlog(stock.line.prefill_s + added_s, stock.line.room_s, used)

    def takers(self, engine: int) -> list[Helper]:
        """The helpers on which a new session of that engine may start."""
        if engine == self.prefill.engine:
            return [helper for helper in self.invited if helper.engine == engine and helper.up]
        able = [helper for helper in self._helpers.up() if helper.engine == engine]
        staying = [helper for helper in able if not helper.stock.leaving]
        return staying or [helper for helper in able if helper.takes_more] or able

    def shortest_line(self, engine: int, now: float) -> Backlog:
        """Of the verifiers on which a new session of that engine may start."""
        takers, lines = self.takers(engine), []
        if engine == self.prefill.engine:
            takers, lines = list(filter(self._relieves, takers)), [self.home_line(now)]
        lines += [helper.stock.line for helper in takers]
        return min(lines, key=lambda line: line.wait_s, default=Backlog())

    def _relieves(self, helper: Helper) -> bool:
        """Whether a shorter line is a reason to start there. Among verifiers that are all full it is only chance, and
        a guest needs more copies than she would at home."""
        return helper.stock.sessions + helper.sessions < slots(helper.stock.speed) or self.quicker(helper)

    def destination(self, text: CachedText, engine: int, now: float, but: Container[Helper] = ()) -> Helper | None:
        """Where a new session should start. None stands for home, or for nowhere if it is of another engine."""
        size = text.prompt_tokens + text.longest
        takers = [helper for helper in self.takers(engine) if helper not in but]
        takers = [helper for helper in takers if size <= helper.longest_text] or takers  # which then lack the room
        if not takers:
            return None
        budget = self.prefill.budget
        most = budget.at_least(size)
        owed = 0 if self.own.leaving else 1
        roomy = [helper for helper in takers if helper.stock.room >= most + max(budget.kept, helper.stock.owed * owed)]
        if engine != self.prefill.engine:
            picked = _least_loaded(roomy or takers, text.entry.key)
            return self._earlier_host(text, takers, picked) or picked
        best = min(roomy, key=lambda helper: helper.turn_s + _crowding_s(helper.stock.line), default=None)
        if best is None:
            return None
        here_s, there_s = _crowding_s(self.home_line(now)), _crowding_s(best.stock.line)
        if here_s > there_s + LINE_S / 4 and self._relieves(best):
            return best
        pace = self.prefill.pace
        long = text.entry.tokens > pace.tokens(hosting(self.slowest_host, pace.speed)[1] / 2)
        if long and not self.full():  # at home it needs no second copy
            return None
        cramped = budget.room < most + budget.kept + self.own.owed
        return best if cramped or (self.quicker(best) and there_s <= here_s) else None

    def _earlier_host(self, text: CachedText, takers: list[Helper], best: Helper) -> Helper | None:
        """The helper that has the chat's earlier turns, unless its line costs more than their prefill elsewhere."""
        helper, saved = self._last_hosts.of(text)
        if helper is None or helper not in takers or not helper.takes_more or helper.stock.room < _needs(helper, text):
            return None
        longer_s = _crowding_s(helper.stock.line) - _crowding_s(best.stock.line)
        return helper if longer_s < saved / best.stock.speed.tokens_s else None

    def _offer_again(self, seat: int, last: Helper, now: float) -> None:
        """That helper has declined the newcomer. She is offered to another whose line is short, or else refused."""
        text, engine, tried = self.texts[seat], int(self.engines[seat]), self._tries.setdefault(seat, [])
        tried.append(last)
        last.clear(seat)
        helper = self.destination(text, engine, now, but=tried) if len(tried) < MOST_OFFERS else None
        if helper is not None and helper.stock.line.wait_s <= LINE_S:
            self._send_to(helper, seat)
        elif engine == self.prefill.engine and self.home_line(now).wait_s <= LINE_S and self.has_room(text, now):
            self.assign(seat, None)
        else:
            self.declined[seat] = last.stock.line

    def has_room(self, text: CachedText, now: float) -> bool:
        """At home, for a newcomer that was meant for a helper."""
        budget = self.prefill.budget
        return not self.own.leaving and not self.full() and budget.admits(text, True, inf, now)

    def quicker(self, helper: Helper) -> bool:
        """A session would have its turns sooner there than at home."""
        return self.own.leaving or helper.turn_s < turn_s(self.own.speed, self.own.sessions + self.at_home)

    def find_refuge(self, text: CachedText, checkers: list[Helper]) -> bool:
        """For a session that is about to resume, and has no room at home. A verifier that checks it still has room."""
        host = self.cached_at.get(text.entry.key, Cached()).host
        roomy = [helper for helper in checkers if helper.stock.room >= _needs(helper, text)]
        helper = self._helpers.named(host) if host else max(roomy, key=lambda helper: helper.stock.room, default=None)
        self._refuges = {} if helper is None else {text.entry.key: helper}
        return helper is not None

    def assign(self, seat: int, helper: Helper | None, cached: bool = False) -> None:
        """Make that verifier the seat's host, and have it prefill what it lacks."""
        text, last = self.texts[seat], self._helpers.numbered.get(self.host[seat])
        if last is not None:
            last.sessions -= last.sessions > 1  # only a review tells a helper that it has none
            if last is not helper and last.rank[seat] <= Rank.NEW:
                last.forget(text, seat)
        if helper is None:
            self.bring_home(seat)
            return
        orphan = self.host[seat] == NOWHERE  # its turn goes at once, as a cache may drop a text until it checks it
        self._unhost(seat, helper.number)
        if seat in self.on_trial:
            self.on_trial[seat] = helper
        helper.sessions += 1
        self._helpers.changed |= not helper.up
        self.hosted[seat], self.unserved[seat] = cached or not self.prefill.needed, orphan or not cached
        if not self.hosted[seat]:
            helper.order(seat, len(text.tokens), self._rank(seat), text.deadline)
            if self.unadmitted[seat]:
                helper.newcomers.add(seat)

    def copy(self, seat: int, helper: Helper | None, rank: Rank, deadline: float) -> None:
        """Have that verifier prefill the text, though it is not the host."""
        if helper is None:
            self.prefill.queue.add(self.texts[seat], rank, deadline)
        else:
            helper.order(seat, len(self.texts[seat].tokens), rank, deadline)

    def times_s(self, seats: Ints, now: float) -> tuple[Floats, Floats]:
        """How long each has waited, and has left. One that has not started here has the time given on its arrival."""
        waited_s, left_s = np.zeros((2, MAX_SEATS))
        left_s[seats] = [self.texts[seat].deadline - now for seat in seats.tolist()]
        waiting, (*_, promised_s) = self._left_s(now)
        waited_s[waiting], left_s[waiting] = LONGEST_WAIT_S - promised_s, promised_s
        return waited_s[seats], left_s[seats]

    def await_phone(self, seat: int, now: float) -> None:
        """The text was inherited, but its phone may have left. Until the phone claims it, others' texts come first."""
        if seat in self.texts:
            self._unclaimed_until[seat] = now + LONGEST_WAIT_S
            self.texts[seat].live_until = min(self.texts[seat].live_until, now + LONGEST_WAIT_S)

    def claim(self, seat: int) -> None:
        """A text that is ready stays so, though those that came after it have spent the checks' allowance."""
        if self._unclaimed_until.pop(seat, None) is not None and self.host[seat] == HOME:
            self.texts[seat].live_until = inf
            if not self.ready[seat]:
                self.bring_home(seat)

    def remove(self, seat: int, now: float) -> None:
        if (text := self.texts.get(seat)) is not None:
            if self.hosted[seat]:
                self._last_hosts.note(text, self._helpers.numbered[self.host[seat]])
            self._leave_home(seat)
            self.ready[seat], self.host[seat] = True, HOME
            self.hosted[seat] = self.unadmitted[seat] = False
            for table in self._unclaimed_until, self._objectors, self.on_trial, self._tries, self.declined:
                table.pop(seat, None)
            self.hopeless.pop(seat, None)
            self._saved_prefill.pop(seat, None)
            self._outgrown.discard(seat)
            self.passed_on[seat] = self.foreign[seat]
            self.swapped.discard(seat)
            del self.texts[seat], self.seats[text.entry.key]
            self.prefill.close(text, now)
            for helper in self._helpers.all.values():
                if seat in helper.known or seat in helper.orders:
                    helper.forget(text, seat)

    def cached(self, seat: int) -> bool:
        """Whether its host could check it now."""
        return bool(self.ready[seat] or self.hosted[seat])

    def checker(self, session: bytes, me: str, lend: bool) -> str:
        """The server that could go on checking a session whose rider has moved away, if any."""
        if (seat := self.seats.get(session)) is None or not self.cached(seat):
            return ""
        if (helper := self._helpers.numbered.get(self.host[seat])) is not None:
            return helper.name
        return me if lend or session in self.began else ""

    def host_name(self, seat: int) -> str:
        """Of the server whose verifier checks the seat's session. It is empty if none does."""
        if (helper := self._helpers.numbered.get(self.host[seat])) is not None:
            return helper.name
        return self.me if self.host[seat] == HOME else ""

    def checkers(self, me: str) -> dict[bytes, str]:
        """For the next primary. `me` is empty if this server may not go on checking."""
        return {session: host for session in self.seats if (host := self.checker(session, me, lend=True))}

    def handed(self, hosts: dict[bytes, str], last_primary: str, me: str, now: float) -> None:
        """No turn waits for prefill in a planned move. Only the last primary's sessions come here, if they are warm."""
        self.cached_at = {key: Cached(host, now, host != last_primary) for key, host in hosts.items() if host != me}

    def ready_at_home(self) -> Flags | None:
        """None if all are. Of those still in the queue, a few are looked at in turn, in case they now lack little."""
        queued, done, self._prefilled = self._queued, self._prefilled, []
        most = self.allowance if queued else 0
        for seat in (*done, *islice(queued, self.prefill.max_batch)):
            if (text := queued.pop(seat, None)) is not None:
                queued[seat] = text
                if seat in done or text.rank > Rank.NEW or (text.own_missing() <= most and not text.shared_missing()):
                    self.bring_home(seat)
                    most -= self._with_check.get(seat, 0)
        ready = self.ready & ~self.passed_on
        return None if np.count_nonzero(ready) == MAX_SEATS else ready

    def may_grow(self) -> Flags | None:
        """None unless the cache is so full that only the replies that are near their end may run ahead."""
        if (most := self.prefill.budget.may_grow) == NO_LIMIT:
            return None
        growing = np.zeros(MAX_SEATS, dtype=bool)
        growing[[seat for seat, text in self.texts.items() if text.longest - len(text.tokens) <= most]] = True
        return growing

    def check(self, turns: list[Turn], space: Space) -> list[Turn]:
        """Put turns in a batch at home. Returns those that do not fit, or whose texts have been dropped."""
        check, texts, lacking, unfit = self.prefill.cache.check, self.texts, self._with_check, []
        for seat, job in turns:
            if not check(texts[seat.number], job, lacking.pop(seat.number, 0), space):
                self.bring_home(seat.number)
                self._helpers.changed |= not self.ready[seat.number]  # another verifier may have it warm
                unfit.append((seat, job))
        return unfit

    def _allowance(self, seat: int, most: int) -> float:
        """For its next check to prefill."""
        return min(max(self.allowance + self._with_check.get(seat, 0), self.prefill.pace.with_any_check), most)

    def bring_home(self, seat: int) -> None:
        if self.foreign[seat]:
            self._unhost(seat)
            return
        text, queue, rank = self.texts[seat], self.prefill.queue, self._rank(seat)
        self._with_check.pop(seat, 0)
        lacking = text.own_missing()
        # While phones wait for the queue, a check prefills only a little, or it would pass those that are due sooner.
        most = self.prefill.pace.top_up if queue.waiting[Rank.URGENT] else NO_LIMIT
        ready = not text.shared_missing() and lacking <= self._allowance(seat, most)
        if ready:
            self._leave_home(seat)
            text.rank = rank
            if lacking:
                self._with_check[seat] = lacking
        elif text.rank != rank or not queue.holds(text):
            queue.add(text, rank, text.deadline)
            self._queued[seat] = text
        self.ready[seat], self.host[seat], self.hosted[seat] = ready, HOME, False
        text.live_until = self._unclaimed_until.get(seat, inf)

    def stocked(self, name: str, stock: Stock, now: float) -> None:
        """A helper has said what it holds, so some of its sessions may now have turns."""
        if (helper := self._helpers.answered(name, stock, self.seats)) is None:
            return
        for session, tokens in stock.found.items():
            if session in self.seats and self.seats[session] in self._saved_prefill:
                self._saved_prefill[self.seats[session]].setdefault(helper.number, tokens)
        for session, objection in stock.objections.items():
            if session in self.seats and self.lacking(helper, self.seats[session], objects=True):
                self.hopeless[self.seats[session]] = objection
        for seat in (self.seats[session] for session in stock.declined if session in self.seats):
            if self.host[seat] == helper.number and self.unadmitted[seat]:
                self._offer_again(seat, helper, now)
        for seat in np.flatnonzero((self.host == helper.number) & (self.engines != helper.engine)).tolist():
            self.lacking(helper, seat)
        for seat in np.flatnonzero((self.host == helper.number) & ~self.hosted).tolist():
            lacks = len(self.texts[seat].tokens) - helper.warm[seat]
            self.hosted[seat] = lacks <= (stock.top_up if helper.rank[seat] == Rank.NONE else 0)

    def prefilled(self, name: str, news: Prefilled) -> None:
        """A helper has cached these texts. They are whole unless the replies have grown since it was sent them."""
        if (helper := self._helpers.all.get(name)) is None or not helper.up:
            return
        for session, length in news.texts.items():
            seat = self.seats.get(session)
            if seat is None or seat in helper.orders or helper.known.get(seat) != (session, length):
                continue
            helper.warm[seat], helper.rank[seat] = length, Rank.NONE
            if self.host[seat] == helper.number:
                self.hosted[seat] |= len(self.texts[seat].tokens) - length <= helper.stock.top_up

    def runs_away(self, seat: int) -> bool:
        """Its helper will go on with it by itself, faster than its phone could draft."""
        helper = self._helpers.numbered.get(self.host[seat])
        return helper is not None and helper.may_run

    def lacking(self, helper: Helper, seat: int, objects: bool = False) -> bool:
        """The helper could not check a turn. True if that ends a foreign session, since every helper is now barred."""
        helper.clear(seat)
        if objects:
            self._objectors.setdefault(seat, set()).add(helper.name)
            self.on_trial.pop(seat, None)
            self._outgrown.discard(seat)  # so that the engine at home may end it, if no other can answer
            self.passed_on[seat] = self.foreign[seat]
        if self.host[seat] == helper.number:
            self._unhost(seat)
        return objects and bool(self.foreign[seat]) and all(self.barred(each)[seat] for each in self._helpers.up())

    def pass_on(self, seat: int) -> bool:
        """The engine at home has failed on the session. False if that is the end of it, as another has failed too.

        It may crash every engine. So until it has had a token, it is on trial with one helper, however long that takes.
        """
        if self._objectors.pop(seat, set()) - {HERE}:
            return False
        self._objectors[seat], self.on_trial[seat], self.passed_on[seat] = {HERE}, None, True
        self._unhost(seat)
        return True

    def suspects(self) -> list[int]:
        """The seats that may crash every engine, if only by their prefill, so that no copy of them is made."""
        return [*self.on_trial, *(seat for seat, names in self._objectors.items() if len(names) >= MOST_OBJECTORS)]

    def barred(self, helper: Helper) -> Flags:
        """The seats that it may not check: those of other engines, and those that it has failed on.

        That fault may be a helper's own, so only the engine at home ends a request. It may also be the request's, so
        once a few have objected, no other is put at risk.
        """
        barred: Flags = (self.engines != helper.engine) & (self.engines != NOBODY)
        for seat, names in self._objectors.items():
            elsewhere = (trying := self.on_trial.get(seat)) is not None and trying is not helper and trying.staying
            barred[seat] |= elsewhere or helper.name in names or len(names) >= MOST_OBJECTORS
        return barred

    def checked_on(self, helper: Helper, seats: list[int]) -> None:
        """The helper made these seats' newest tokens."""
        for seat in filter(self.texts.__contains__, seats):
            helper.warm[seat] = len(self.texts[seat].tokens)
            self.on_trial.pop(seat, None)
            if self.host[seat] == HOME and self.prefill.needed:  # whose cache now lacks them
                self.bring_home(seat)
        self.unserved[seats] = False

    def _rank(self, seat: int) -> Rank:
        return Rank.NEW if self.unadmitted[seat] or seat in self.swapped else Rank.URGENT

    def _unhost(self, seat: int, host: int = NOWHERE) -> None:
        if self.host[seat] == HOME:
            self._leave_home(seat)
            self.texts[seat].rank, self.texts[seat].live_until = Rank.NEEDED, 0.0
        self.ready[seat], self.host[seat], self.hosted[seat] = False, host, False
        self.homeless |= host == NOWHERE

    def _leave_home(self, seat: int) -> None:
        self._with_check.pop(seat, 0)
        self._queued.pop(seat, None)
        self.prefill.queue.remove(self.texts[seat])
