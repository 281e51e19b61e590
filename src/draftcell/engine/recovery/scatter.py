"""Finding a host for each session that has lost its own, and bringing sessions home again.

After a loss every helper prefills a part of the cold text at once, and goes on checking that part. A helper that is
leaving, such as a primary that has just handed over, checks each of its texts until another verifier has cached it.
"""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.placement import HOME, NOWHERE, Placement
from draftcell.engine.recovery.sizes import Sizes
from draftcell.protocol.limits import MAX_SEATS

AT_HOME_S = 0.3  # less cold text than this is not worth a loan
WORK_WEIGHT = 3  # a text goes where more of it is warm, unless that verifier's queue is much the longest
TURNS = 4  # that a session takes from its host's prefill during a recovery
UNEVEN_S = 0.2  # by which one host's queue may outlast another's
EXPOSED_S = 0.5  # the most that the others may need for the text that only one helper has
OFFERING_S = 1.0
FETCH_S = 0.5  # of text on its way home, or from a leaving helper to each other verifier
RELIEVE_WITHIN_S = 1.0  # so that new prompts go first


class Scatter:
    """Owns one review of the hosts. Row 0 of each table is the home verifier, and the others are the helpers."""

    def __init__(self, placement: Placement, sizes: Sizes, helpers: list[Helper], sessions: int) -> None:
        prefill = placement.prefill
        self._placement = placement
        self._sizes = sizes
        self._helpers = helpers
        self._top_up = prefill.pace.top_up
        self._rates = np.array([prefill.pace.tokens_s(sessions), *(helper.stock.tokens_s for helper in helpers)])
        self._leaving = np.array([False, *(helper.stock.leaving for helper in helpers)])
        at_home = np.zeros_like(sizes.whole)
        unready = np.flatnonzero(~placement.ready[sizes.seats])
        at_home[unready] = [placement.texts[seat].missing() for seat in sizes.seats[unready].tolist()]
        away = np.flatnonzero(placement.host[sizes.seats] != HOME)
        self._cold = np.array([np.minimum(at_home, sizes.whole), *map(sizes.cold, helpers)])
        for seat in sizes.seats[away[at_home[away] <= self._top_up]].tolist():
            if placement.nearly_home(seat):
                placement.bring_home(seat)

    def rehost(self) -> None:
        placement, sizes = self._placement, self._sizes
        hosts = placement.host[sizes.seats]
        homeless = np.flatnonzero(~np.isin(hosts, [HOME, *(helper.number for helper in self._helpers)]))
        if self._cold[0, homeless].sum() <= AT_HOME_S * self._rates[0]:
            rows = np.zeros_like(homeless)
        else:
            rows = self._spread(homeless)
        for seat, row in zip(sizes.seats[homeless].tolist(), rows.tolist(), strict=True):
            self._assign(seat, row)
        placement.homeless = False
        self._follow_caches()
        self._even_out()

    def supply(self, at_home: bool, now: float) -> None:
        """Have each helper prefill what it is to check, and say which seats it can check now."""
        placement, sizes = self._placement, self._sizes
        hosts = placement.host[sizes.seats]
        placement.hosts, placement.lendable = {}, {}
        wanted, leaving = np.zeros((2, len(hosts)), dtype=bool)
        for row, helper in enumerate(self._helpers, start=1):
            hosted, cached = hosts == helper.number, self._cold[row] <= self._top_up
            for column in np.flatnonzero(hosted & ~cached & (helper.rank[sizes.seats] != Rank.URGENT)).tolist():
                seat = int(sizes.seats[column])
                helper.order(seat, sizes.reply[column], Rank.URGENT, float(placement.deadline[seat]))
            exposed = self._elsewhere_s(row, hosted) / EXPOSED_S
            if hosted.any():
                placement.hosts[helper] = self._by_seat(hosted & cached)
            placement.lendable[helper] = self._by_seat(cached & hosted if exposed > 0.5 else cached)
            if helper.stock.leaving:
                leaving |= hosted & cached
                continue
            if exposed > 1 or (at_home and now > helper.offered_at + OFFERING_S):
                wanted |= hosted & cached
            if exposed > 1 and NOWHERE not in hosts:
                self._copy(row, np.flatnonzero(hosted & cached))
        if NOWHERE not in hosts:
            self._fetch(np.flatnonzero(wanted))
            self._relieve(np.flatnonzero(leaving), now)

    def _follow_caches(self) -> None:
        """A session whose helper lacks its text, or is leaving, goes to a helper that could check it now."""
        placement, sizes = self._placement, self._sizes
        hosts = placement.host[sizes.seats]
        fitness = (self._cold[1:] <= self._top_up) * (2 - self._leaving[1:, None])
        for row, helper in enumerate(self._helpers):
            for column in np.flatnonzero((hosts == helper.number) & (fitness[row] < fitness.max(axis=0))).tolist():
                placement.send_away(int(sizes.seats[column]), self._helpers[fitness[:, column].argmax()].number)

    def _even_out(self) -> None:
        """Texts at the end of a long queue go to a verifier that would be done with them sooner.

        The first division cannot foresee another cell's recovery on the same verifiers, or a rider who moves in.
        """
        placement, sizes, rates = self._placement, self._sizes, self._rates
        hosts = placement.host[sizes.seats]
        hosted = hosts == np.array([HOME, *(helper.number for helper in self._helpers)])[:, None]
        waiting = hosted & (self._cold > self._top_up) & sizes.admitted
        if not waiting.any():
            return
        unordered = [np.zeros_like(sizes.admitted), *(h.rank[sizes.seats] != Rank.URGENT for h in self._helpers)]
        queued, room = self._queued() + (self._cold * (waiting & unordered)).sum(axis=1), self._room()
        known = np.array([True, *(not (helper.poll or helper.orders) for helper in self._helpers)])
        longer = known & (queued / rates > (queued / rates)[known].min() + UNEVEN_S)
        rows, columns = np.nonzero(waiting & longer[:, None])
        for at in np.lexsort((columns, placement.deadline[sizes.seats[columns]]))[::-1].tolist():
            row, cold, whole = rows[at], self._cold[:, columns[at]], sizes.whole[columns[at]]
            done_s = np.where(known & (room >= whole), (queued + WORK_WEIGHT * cold) / rates, np.inf)
            if done_s[other := int(done_s.argmin())] + UNEVEN_S < queued[row] / rates[row]:
                seat = int(sizes.seats[columns[at]])
                if row:
                    placement.withdraw(self._helpers[row - 1], seat)
                self._assign(seat, other)
                queued[row] -= cold[row]
                queued[other] += cold[other] + TURNS * placement.prefill.pace.slot_tokens
                room[other] -= whole

    def _assign(self, seat: int, row: int) -> None:
        if row:
            self._placement.send_away(seat, self._helpers[row - 1].number)
        else:
            self._placement.bring_home(seat)

    def _queued(self) -> Floats:
        """The tokens that each verifier must prefill before it can begin on one more text."""
        prefill, helpers = self._placement.prefill, self._helpers
        queued = np.array([prefill.queue.tokens(Rank.URGENT), *(h.stock.urgent_tokens for h in helpers)], dtype=float)
        queued += self._sizes.prefixes_missing([prefill.cache.prefixes(), *(h.stock.prefixes for h in helpers)])
        return queued

    def _relieve(self, columns: Ints, now: float) -> None:
        """Have the verifiers that stay prefill these texts, even if that displaces text that they only keep warm."""
        if not len(columns):
            return
        placement, sizes = self._placement, self._sizes
        queue, seats, cold = placement.prefill.queue, sizes.seats[columns], self._cold[:, columns]
        texts = [placement.texts[seat] for seat in seats.tolist()]
        at_home = [text.rank == Rank.NEW and queue.holds(text) for text in texts]
        ordered = np.array([at_home, *(helper.rank[seats] <= Rank.NEW for helper in self._helpers)])
        queued, room = (cold * ordered).sum(axis=1), self._room() - ordered @ sizes.whole[columns]
        for at in np.flatnonzero(~ordered.any(axis=0)).tolist():
            whole = sizes.whole[columns[at]]
            if not (able := (room >= whole) & (queued < FETCH_S * self._rates)).any():
                continue
            row = np.where(able, (queued + WORK_WEIGHT * cold[:, at]) / self._rates, np.inf).argmin()
            if row:
                self._helpers[row - 1].order(int(seats[at]), sizes.reply[columns[at]], Rank.NEW, now + RELIEVE_WITHIN_S)
            else:
                queue.add(texts[at], Rank.NEW, now + RELIEVE_WITHIN_S)
            queued[row] += cold[row, at]
            room[row] -= whole

    def _room(self) -> Floats:
        room = np.array([self._placement.prefill.budget.room, *(helper.stock.room for helper in self._helpers)])
        return np.where(self._leaving, 0.0, room)

    def _elsewhere_s(self, row: int, columns: Flags) -> float:
        """How long the other verifiers would take to prefill these texts. One text cannot be divided among them."""
        cold, rates = np.delete(self._cold[:, columns], row, axis=0), np.delete(self._rates, row)
        return float(max(cold.min(axis=0).sum() / rates.sum(), (cold.T / rates).min(axis=1).max(initial=0)))

    def _copy(self, row: int, columns: Ints) -> None:
        """Have another helper keep warm the longest of these texts that the cache at home has no room for."""
        sizes, others = self._sizes, np.delete(np.arange(1, len(self._rates)), row - 1)
        homeless = columns[self._cold[0, columns] + sizes.to_come[columns] > self._placement.prefill.budget.free]
        if not len(homeless) or not len(others):
            return
        column = homeless[np.delete(self._cold[:, homeless], row, axis=0).min(axis=0).argmax()]
        seat, free = int(sizes.seats[column]), np.array([helper.stock.free for helper in self._helpers])
        for other in sorted(others.tolist(), key=lambda other: (self._cold[other, column], -free[other - 1])):
            helper = self._helpers[other - 1]
            if free[other - 1] >= self._cold[other, column] and not helper.stock.leaving:
                if helper.rank[seat] > Rank.NEEDED:
                    helper.order(seat, sizes.reply[column], Rank.NEEDED)
                return

    def _spread(self, columns: Ints) -> Ints:
        """Each text goes where it would be done soonest: by deadline, then if warm somewhere, then the longest."""
        sizes, cold, queued, room = self._sizes, self._cold[:, columns], self._queued(), self._room()
        turns = TURNS * self._placement.prefill.pace.slot_tokens
        rows = np.zeros_like(columns)
        deadlines = self._placement.deadline[sizes.seats[columns]]
        for at in np.lexsort((-cold[0], cold.min(axis=0) > sizes.whole[columns] // 2, deadlines)).tolist():
            whole = sizes.whole[columns[at]]
            cached = cold[:, at] <= self._top_up
            cost = (queued + WORK_WEIGHT * cold[:, at]) / self._rates - 1e3 * cached + 1e6 * (room < whole)
            row = rows[at] = np.where(self._leaving & cached, -1, cost).argmin()
            queued[row] += cold[row, at] + turns
            room[row] -= whole
        return rows

    def _fetch(self, columns: Ints) -> None:
        """Prefill at home some of the text that helpers are checking, as far as the cache will have room for it."""
        placement, sizes = self._placement, self._sizes
        queue, room = placement.prefill.queue, placement.prefill.budget.free
        tokens = FETCH_S * self._rates[0]
        for column in columns[np.argsort(self._cold[0, columns] / (1 + sizes.to_come[columns]))].tolist():
            tokens -= self._cold[0, column]
            room -= self._cold[0, column] + sizes.to_come[column]
            if room < 0:
                break
            queue.add(placement.texts[int(sizes.seats[column])], Rank.NEEDED)
            if tokens < 0:
                break

    def _by_seat(self, chosen: Flags) -> Flags:
        seats = np.zeros(MAX_SEATS, dtype=bool)
        seats[self._sizes.seats[chosen]] = True
        return seats
