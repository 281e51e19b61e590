"""Finding a host for each session that has lost its own, and bringing sessions home again.

After a loss every helper prefills a part of the cold text at once, and goes on checking that part.
"""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Ints
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.placement import HOME, NOWHERE, Placement
from draftcell.engine.recovery.sizes import Sizes
from draftcell.protocol.limits import MAX_SEATS

AT_HOME_S = 0.3  # less cold text than this is not worth a loan
WORK_WEIGHT = 3  # a text goes where more of it is warm, unless that verifier's queue is much the longest
TURNS = 4  # that a session takes from its host's prefill during a recovery
EXPOSED_S = 0.5  # the most that the others may need for the text that only one helper has
OFFERING_S = 1.0
FETCH_S = 0.5  # of text on its way home


class Scatter:
    """Owns one review of the hosts. Row 0 of each table is the home verifier, and the others are the helpers."""

    def __init__(self, placement: Placement, sizes: Sizes, helpers: list[Helper], sessions: int) -> None:
        prefill = placement.prefill
        self._placement = placement
        self._sizes = sizes
        self._helpers = helpers
        self._top_up = prefill.pace.top_up
        self._rates = np.array([prefill.pace.tokens_s(sessions), *(helper.stock.tokens_s for helper in helpers)])
        at_home = np.zeros_like(sizes.whole)
        away = np.flatnonzero(placement.host[sizes.seats] != HOME)
        at_home[away] = [placement.texts[seat].missing() for seat in sizes.seats[away].tolist()]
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
            if row:
                placement.send_away(seat, self._helpers[row - 1].number)
            else:
                placement.bring_home(seat)
        placement.homeless = False

    def supply(self, at_home: bool, now: float) -> None:
        """Have each helper prefill what it is to check, and say which seats it can check now."""
        placement, sizes = self._placement, self._sizes
        hosts = placement.host[sizes.seats]
        placement.hosts, placement.lendable = {}, {}
        wanted = np.zeros(len(hosts), dtype=bool)
        for row, helper in enumerate(self._helpers, start=1):
            hosted, cached = hosts == helper.number, self._cold[row] <= self._top_up
            for column in np.flatnonzero(hosted & ~cached & (helper.rank[sizes.seats] != Rank.URGENT)).tolist():
                seat = int(sizes.seats[column])
                helper.order(seat, sizes.reply[column], Rank.URGENT, float(placement.deadline[seat]))
            exposed = self._elsewhere_s(row, hosted) / EXPOSED_S
            if hosted.any():
                placement.hosts[helper] = self._by_seat(hosted & cached)
            placement.lendable[helper] = self._by_seat(cached & hosted if exposed > 0.5 else cached)
            if helper.stock.leaving or exposed > 1 or (at_home and now > helper.offered_at + OFFERING_S):
                wanted |= hosted & cached
            if exposed > 1 and NOWHERE not in hosts:
                self._copy(row, np.flatnonzero(hosted & cached))
        if NOWHERE not in hosts:
            self._fetch(np.flatnonzero(wanted))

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
        """The text that is warm somewhere is placed first, then the longest, each where it would be done soonest."""
        placement, sizes, cold = self._placement, self._sizes, self._cold[:, columns]
        prefill, helpers = placement.prefill, self._helpers
        queued = np.array([prefill.queue.tokens(Rank.URGENT), *(h.stock.urgent_tokens for h in helpers)], dtype=float)
        room = np.array([prefill.budget.room, *(0 if h.stock.leaving else h.stock.room for h in helpers)], dtype=float)
        queued += sizes.prefixes_missing(self._cold)
        turns = TURNS * prefill.pace.slot_tokens
        rows = np.zeros_like(columns)
        for at in np.lexsort((-cold[0], cold.min(axis=0) > sizes.whole[columns] // 2)).tolist():
            whole = sizes.whole[columns[at]]
            cost = (queued + WORK_WEIGHT * cold[:, at]) / self._rates - 1e3 * (cold[:, at] <= self._top_up)
            row = rows[at] = (cost + 1e6 * (room < whole)).argmin()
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
