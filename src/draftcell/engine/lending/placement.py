"""Which verifier checks each of a cell's sessions.

At home, a text that lacks little is prefilled with its next check. Any other waits in its host's prefill queue, and
has no turn until it is out. A session is *foreign* if it belongs to another engine than this server's. It is never at
home, and no helper but one of its engine may have it.
"""

from collections.abc import Callable, Mapping
from itertools import islice
from math import inf

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.engine.lending.guests import MOST_TEXTS
from draftcell.engine.lending.helpers import NO_STOCK, Helper, Helpers
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import NO_LIMIT, Job
from draftcell.pool.forecast import hosting, turn_s
from draftcell.pool.snapshot import HOME, NOWHERE
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.lending import Rank, Stock
from draftcell.protocol.limits import MAX_SEATS, PROMISED_RESUME_S
from draftcell.sessions.erasures import owner
from draftcell.sessions.table import Session

MOST_OBJECTORS = 2
HERE = ""  # the engine at home, among a session's objectors


def _needs(helper: Helper, text: CachedText) -> int:
    """Of the helper's cache, for the whole reply."""
    return (
        text.prompt_tokens
        + text.longest
        - sum(part.tokens for part in text.shared if part.key in helper.stock.prefixes)
    )


class Placement:
    """Owns the cell's texts in this server's cache, and each one's host. It is empty if the verifier has no cache."""

    def __init__(
        self,
        prefill: Prefill,
        helpers: Helpers,
        left_s: Callable[[float], tuple[Ints, Floats]],
        running: Callable[[], Mapping[bytes, int]],
    ) -> None:
        self.texts: dict[int, CachedText] = {}
        self.seats: dict[bytes, int] = {}  # by session
        self.host = np.full(MAX_SEATS, HOME)  # or NOWHERE, or a helper's number
        self.ready = np.ones(MAX_SEATS, dtype=bool)  # can be checked at home
        self.hosted = np.zeros(MAX_SEATS, dtype=bool)  # can be checked on its helper
        self.unserved = np.zeros(MAX_SEATS, dtype=bool)  # has had no turn there yet
        self.unadmitted = np.zeros(MAX_SEATS, dtype=bool)
        self.engines = np.full(MAX_SEATS, NOBODY)  # of each unfinished session
        self.foreign = np.zeros(MAX_SEATS, dtype=bool)
        self.abroad = 0  # how many are
        self.swapped: set[int] = set()  # by their phones, for a reply that they had left. Nobody owes them haste.
        self.homeless = False  # some text has no host
        self.invited: list[Helper] = []  # where new sessions may start, besides at home
        self.slowest_host = prefill.pace.speed  # of the helpers that check its sessions, or else this server
        self.own = NO_STOCK  # this verifier, whose `sessions` are those of other cells
        self.cached_at: dict[bytes, tuple[str, float]] = {}  # of riders who are moving in: where, and as of when
        self.began: dict[bytes, None] = {}  # the latest sessions to begin here, less those that have ended here
        self.most_at_home = inf  # texts that this verifier has turns for, beside those of other cells
        self.recovery_s = 0.0  # of prefill on other verifiers, if this one were lost
        self.spilled = 0  # sessions whose turns overflow to other verifiers, if there are no caches
        self.prefill = prefill
        self._helpers = helpers
        self._left_s = left_s
        self._running = running
        self._refuges: dict[bytes, Helper] = {}
        self._with_check: dict[int, int] = {}
        self._unclaimed_until: dict[int, float] = {}
        self._queued: dict[int, CachedText] = {}
        self._prefilled: list[int] = []

    @property
    def away(self) -> int:
        return int(np.count_nonzero(self.host != HOME)) + self.spilled

    @property
    def at_home(self) -> int:
        return len(self.texts) - self.away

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

    def bind(self, seat: int, engine: int) -> None:
        """The seat holds an unfinished session of that engine, or none."""
        if engine != self.engines[seat]:
            foreign = engine not in (NOBODY, self.prefill.engine)
            self.abroad += foreign - bool(self.foreign[seat])
            self.engines[seat], self.foreign[seat] = engine, foreign
            if not self.prefill.needed:
                self.host[seat], self.hosted[seat] = NOWHERE if foreign else HOME, False
                for helper in () if self.abroad else self._helpers.all.values():
                    helper.sessions *= helper.engine == self.prefill.engine

    def needed_engines(self) -> set[int]:
        return set(np.unique(self.engines).tolist()) - {NOBODY}

    def deal(self, able: list[Helper]) -> list[Helper]:
        """With no caches, give each foreign session a host among those helpers. Returns the hosts."""
        counts = np.bincount(self.host[self.hosted], minlength=len(self._helpers.all) + 1).tolist()
        for helper in self._helpers.all.values():
            if helper.engine != self.prefill.engine:
                helper.sessions = counts[helper.number]
        staying, settled = {h.engine for h in able if not h.stock.leaving}, ~self.foreign
        able = [helper for helper in able if not (helper.stock.leaving and helper.engine in staying)]
        for helper in (helper for helper in able if counts[helper.number]):
            settled |= self.hosted_on(helper) & (self.engines == helper.engine)
        for seat in np.flatnonzero(~settled).tolist():
            allowed = [h for h in able if seat not in self.barred(h)] if self._helpers.objectors else able
            if (best := self._best_for(seat, allowed)) is not None:
                self.host[seat], self.hosted[seat] = best.number, True
                best.sessions += 1
        return [helper for helper in able if helper.sessions and helper.engine != self.prefill.engine]

    def _best_for(self, seat: int, helpers: list[Helper]) -> Helper | None:
        able = (helper for helper in helpers if helper.engine == self.engines[seat])
        return min(able, key=lambda helper: (helper.stock.leaving, helper.turn_s), default=None)

    def holds(self, seat: int, session: Session) -> bool:
        return self.seats.get(session.id) == seat and self.texts[seat].tokens is session.tokens

    def add(self, seat: int, session: Session, new: bool, now: float, ahead_s: float = 0.0) -> CachedText:
        text = self.prefill.cache.open(session.id, session.head.request, session.tokens, owner(session.head.phone))
        text.prefilled = lambda: self._prefilled.append(seat)
        swapped = not new and session.id in self.began and seat in self.texts
        self.remove(seat, now)
        if swapped:
            self.swapped.add(seat)
        self.texts[seat], self.seats[session.id] = text, seat
        self.place(seat, new, now, ahead_s)
        return text

    def place(self, seat: int, new: bool, now: float, ahead_s: float = 0.0) -> None:
        text = self.texts[seat]
        self.unadmitted[seat] = new
        # Among new ones the short go first.
        text.deadline = now + (
            text.missing() / self.prefill.pace.tokens(1) - ahead_s if new else PROMISED_RESUME_S - LONGEST_WAIT_S
        )
        if new:
            helper = self.destination(text) if text.own_missing() else None
            if self.foreign[seat]:
                helper = self._best_for(seat, self._helpers.up())
            self.assign(seat, helper)
            if helper is not None:
                helper.stock.room -= text.prompt_tokens + text.longest
        elif (helper := self._refuges.pop(text.entry.key, None)) is not None:
            self.assign(seat, helper)
            helper.stock.room -= _needs(helper, text)
        elif self.nearly_home(seat) and not (self.at_home > self.most_at_home and text.entry.key in self.cached_at):
            self.bring_home(seat)
        elif (cached := self.cached_at.pop(text.entry.key, None)) is not None:
            self.assign(seat, self._helpers.named(cached[0]))
        else:
            self._unhost(seat)

    def destination(self, text: CachedText) -> Helper | None:
        """Where a new session should start. None stands for home, as for a text too long to be only on one helper."""
        pace = self.prefill.pace
        if not self.invited or text.entry.tokens > pace.tokens(hosting(self.slowest_host, pace.speed)[1] / 2):
            return None
        needed = text.prompt_tokens + text.longest + self.prefill.budget.kept
        roomy = (h for h in self.invited if h.stock.room >= needed and h.engine == self.prefill.engine)
        best = min(roomy, key=lambda helper: helper.turn_s, default=None)
        return best if best is not None and self.quicker(best) else None

    def quicker(self, helper: Helper) -> bool:
        """A session would have its turns sooner there than at home."""
        own = self.own
        return own.leaving or helper.turn_s < turn_s(own.speed, own.sessions + self.at_home)

    def find_refuge(self, text: CachedText, checkers: list[Helper]) -> bool:
        """For a session that is about to resume, and has no room at home. A verifier that checks it still has room."""
        host, _ = self.cached_at.get(text.entry.key, ("", 0.0))
        roomy = [helper for helper in checkers if helper.stock.room >= _needs(helper, text)]
        helper = self._helpers.named(host) if host else max(roomy, key=lambda helper: helper.stock.room, default=None)
        self._refuges = {} if helper is None else {text.entry.key: helper}
        return helper is not None

    def assign(self, seat: int, helper: Helper | None, cached: bool = False) -> None:
        """Make that verifier the seat's host, and have it prefill what it lacks."""
        text = self.texts[seat]
        last = self._helpers.numbered.get(self.host[seat])
        if last is not None and last is not helper and last.rank[seat] <= Rank.NEW:
            last.forget(text, seat)
        if last is not None:
            last.sessions -= last.sessions > 1  # only a review tells a helper that it has none
        if helper is None:
            self.bring_home(seat)
            return
        self._send_away(seat, helper.number)
        self.sent(text.entry.key, helper)
        helper.sessions += 1
        self._helpers.changed |= not helper.up
        self.hosted[seat] = cached
        if not cached:
            helper.order(seat, len(text.tokens), self._rank(seat), text.deadline)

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
        if self._unclaimed_until.pop(seat, None) is not None and self.host[seat] == HOME:
            self.bring_home(seat)

    def remove(self, seat: int, now: float) -> None:
        if (text := self.texts.get(seat)) is not None:
            self._leave_home(seat)
            self.ready[seat], self.host[seat] = True, HOME
            self.hosted[seat] = self.unadmitted[seat] = False
            self._unclaimed_until.pop(seat, None)
            self.swapped.discard(seat)
            del self.texts[seat], self.seats[text.entry.key]
            self.prefill.close(text, now)
            for helper in self._helpers.all.values():
                if seat in helper.known or seat in helper.orders:
                    helper.forget(text, seat)

    def cached(self, seat: int) -> bool:
        """Whether its host could check it now."""
        return bool(self.ready[seat] or self.hosted[seat])

    def hosted_on(self, helper: Helper) -> Flags:
        hosted: Flags = self.hosted & (self.host == helper.number)
        return hosted

    def checker(self, session: bytes, me: str, lend: bool) -> str:
        """The server that could go on checking a session whose rider has moved away, if any."""
        if not self.prefill.needed:
            origin, _ = (me, 0.0) if session in self.began else self.cached_at.get(session, ("", 0.0))
            return "" if lend else origin  # with lending, any verifier of the pool may
        if (seat := self.seats.get(session)) is None or not self.cached(seat):
            return ""
        if (helper := self._helpers.numbered.get(self.host[seat])) is not None:
            return helper.name
        return me if lend or session in self.began else ""

    def origins(self, now: float) -> dict[int, str]:
        """With no caches, the server that could check each rider who has moved in, by seat."""
        running = self._running() if self.cached_at else {}
        kept = ((key, (name, now if key in running else at)) for key, (name, at) in self.cached_at.items())
        self.cached_at = {key: place for key, place in kept if now < place[1] + PROMISED_RESUME_S}
        return {running[session]: name for session, (name, _) in self.cached_at.items() if session in running}

    def ready_at_home(self) -> Flags | None:
        """None if all are. Of those still in the queue, a few are looked at in turn, in case they now lack little."""
        if not self.prefill.needed:
            return ~self.passed_on() if self._helpers.passed_on or self.abroad else None
        queued, done, self._prefilled = self._queued, self._prefilled, []
        most = self.allowance if queued else 0
        for seat in (*done, *islice(queued, self.prefill.max_batch)):
            if (text := queued.pop(seat, None)) is not None:
                queued[seat] = text
                if seat in done or text.rank > Rank.NEW or (text.own_missing() <= most and not text.shared_missing()):
                    self.bring_home(seat)
                    most -= self._with_check.get(seat, 0)
        return None if (ready := self.checkable()).all() else ready.copy()

    def checkable(self) -> Flags:
        """Those that are ready at home, and are not waiting there for a helper."""
        return self.ready & ~self.passed_on() if self._helpers.passed_on else self.ready

    def may_grow(self) -> Flags | None:
        """None unless the cache is so full that only the replies that are near their end may run ahead."""
        if (most := self.prefill.budget.may_grow) == NO_LIMIT:
            return None
        growing = np.zeros(MAX_SEATS, dtype=bool)
        growing[[seat for seat, text in self.texts.items() if text.longest - len(text.tokens) <= most]] = True
        return growing

    def check(self, seat: int, job: Job, space: Space) -> bool:
        """Put a turn in a batch at home. False if it does not fit, or if its text has been dropped."""
        fits = self.prefill.cache.check(self.texts[seat], job, self._with_check.pop(seat, 0), space)
        if not fits:
            self.bring_home(seat)
            self._helpers.changed |= not self.ready[seat]  # another verifier may have it warm
        return fits

    def nearly_home(self, seat: int) -> bool:
        """Its next check at home could prefill all that it lacks, beside what the others' checks must."""
        return not self.foreign[seat] and self.texts[seat].missing() <= self._allowance(seat, self.prefill.pace.top_up)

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

    def stocked(self, name: str, stock: Stock) -> None:
        """A helper has said what it holds, so some of its sessions may now have turns."""
        # With no cache no text is placed, but a helper still needs those of the turns that it is lent.
        wanted = self._running() if stock.texts and not self.prefill.needed else self.seats
        if (helper := self._helpers.answered(name, stock, wanted)) is None:
            return
        for seat in filter(lambda seat: self.host[seat] == helper.number, self._of_other_engines(helper)):
            self.lacking(helper, seat)
        for seat in np.flatnonzero((self.host == helper.number) & ~self.hosted).tolist():
            lacks = len(self.texts[seat].tokens) - helper.warm[seat]
            self.hosted[seat] = lacks <= (stock.top_up if helper.rank[seat] == Rank.NONE else 0)

    def lacking(self, helper: Helper, seat: int) -> None:
        """The helper could not check a turn."""
        helper.clear(seat)
        if seat in self.texts and self.host[seat] == helper.number:
            self._unhost(seat)
        elif self.host[seat] == helper.number and seat in self.barred(helper):
            self.host[seat], self.hosted[seat] = NOWHERE, False

    def hopeless(self, seat: int) -> bool:
        """It is foreign, so there is no engine at home to have the last word, and every helper is barred from it."""
        return bool(self.foreign[seat]) and all(seat in self.barred(helper) for helper in self._helpers.up())

    def pass_on(self, seat: int, session: Session) -> bool:
        """The engine at home has failed on the session. False if that is the end of it, as another has failed too.

        It may crash every engine. So until it has had a token, it is on trial with one helper, however long that takes.
        """
        helpers = self._helpers
        if helpers.objectors.pop(session.id, set()) - {HERE}:
            return False
        helpers.objectors[session.id], helpers.on_trial[session.id] = {HERE}, None
        helpers.passed_on.add(session.id)
        if seat in self.texts:
            self._unhost(seat)
        return True

    def suspects(self) -> list[int]:
        """The seats that may crash every engine, if only by their prefill, so that no copy of them is made."""
        helpers, seats = self._helpers, self._objected()
        return [
            seats[k] for k, names in helpers.objectors.items() if k in helpers.on_trial or len(names) >= MOST_OBJECTORS
        ]

    def sent(self, session: bytes, helper: Helper) -> None:
        if session in self._helpers.on_trial:
            self._helpers.on_trial[session] = helper

    def passed_on(self) -> Flags:
        """The seats that are kept from the engine at home."""
        flags = self.foreign.copy()
        if self._helpers.passed_on:
            seats = self._objected()
            flags[[seats[key] for key in self._helpers.passed_on]] = True
        return flags

    def _objected(self) -> Mapping[bytes, int]:
        """Forget the objections to sessions that have gone, and return the seats of all."""
        helpers, seats = self._helpers, self.seats if self.prefill.needed else self._running()
        left = helpers.objectors = {key: names for key, names in helpers.objectors.items() if key in seats}
        helpers.passed_on = {key for key, names in left.items() if names == {HERE}}
        trials = ((key, helper) for key, helper in helpers.on_trial.items() if key in helpers.passed_on)
        helpers.on_trial = {key: helper if helper and helper.staying else None for key, helper in trials}
        return seats

    def barred(self, helper: Helper) -> list[int]:
        """The seats that it may not check: those of other engines, and those that it has failed on.

        That fault may be a helper's own, so only the engine at home ends a request. It may also be the request's, so
        once a few have objected, no other is put at risk.
        """
        if not self._helpers.objectors:
            return self._of_other_engines(helper)
        seats, left = self._objected(), self._helpers.objectors
        keys = [key for key, names in left.items() if helper.name in names or len(names) >= MOST_OBJECTORS]
        keys += [key for key, trying in self._helpers.on_trial.items() if trying not in (None, helper)]
        return [*self._of_other_engines(helper), *(seats[key] for key in keys)]

    def _of_other_engines(self, helper: Helper) -> list[int]:
        if helper.engine == self.prefill.engine and not self.abroad:
            return []
        seats: list[int] = np.flatnonzero((self.engines != helper.engine) & (self.engines != NOBODY)).tolist()
        return seats

    def checked_on(self, helper: Helper, seats: list[int]) -> None:
        """The helper made these seats' newest tokens."""
        for seat in filter(self.texts.__contains__, seats):
            helper.warm[seat] = len(self.texts[seat].tokens)
            if self.host[seat] == HOME:  # whose cache now lacks them
                self.bring_home(seat)
        self.unserved[seats] = False

    def _rank(self, seat: int) -> Rank:
        return Rank.NEW if self.unadmitted[seat] or seat in self.swapped else Rank.URGENT

    def _unhost(self, seat: int) -> None:
        self._send_away(seat, NOWHERE)
        self.homeless = True

    def _send_away(self, seat: int, host: int) -> None:
        if self.host[seat] == HOME:
            self._leave_home(seat)
            self.texts[seat].rank, self.texts[seat].live_until = Rank.NEEDED, 0.0
        self.ready[seat], self.host[seat], self.hosted[seat], self.unserved[seat] = False, host, False, True

    def _leave_home(self, seat: int) -> None:
        self._with_check.pop(seat, 0)
        self._queued.pop(seat, None)
        self.prefill.queue.remove(self.texts[seat])
