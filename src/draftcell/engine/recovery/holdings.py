"""What each verifier lacks of each of a cell's texts, as tables with a row for a verifier and a column for a text."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from draftcell.control.estimates.cost import RESERVE_S
from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.engine.lending.helpers import Helper, speed
from draftcell.engine.lending.overflow import ROUND_S
from draftcell.engine.prefill.text import Entry, Rank
from draftcell.engine.recovery.placement import HOME, NOWHERE, Placement
from draftcell.engine.runner import SLOW
from draftcell.protocol.lending import Stock


class Holdings:
    """Owns one snapshot. Row 0 is the home verifier. A shared part that one session uses counts as its own text."""

    def __init__(self, placement: Placement, home: Stock, helpers: list[Helper], lenders: list[str]) -> None:
        texts, stocks = placement.texts, [home, *(helper.stock for helper in helpers)]
        self.helpers, self.pace = helpers, placement.prefill.pace
        self.servers = [speed(stock) for stock in stocks]
        self.rates: Floats = np.array([stock.tokens_s for stock in stocks])
        self.urgent, self.room, self.free = np.array([(s.urgent_tokens, s.room, s.free) for s in stocks], float).T
        self.top_ups: Ints = np.array([stock.top_up for stock in stocks])
        self.peaks: Floats = np.array([stock.peak for stock in stocks], float)
        self.leaving: Flags = np.array([stock.leaving for stock in stocks])
        self.leaving_s: Floats = np.array([stock.leaving_s for stock in stocks])
        self.idle: Flags = np.array([False, *(helper.idle for helper in helpers)])
        self.turns_s: Floats = np.array([stock.turns_s for stock in stocks]).clip(1)
        # A loan waits for two batches. A helper that stays slow comes to expect it, and may be SLOW times slower still.
        quick = self.turns_s >= min(self.turns_s[0] / SLOW, placement.prefill.max_batch / (RESERVE_S / 2 / SLOW))
        self.checkers: Flags = quick & [True, *(h.name in lenders for h in helpers)]
        self.staying: Flags = self.checkers & ~self.leaving

        families = Counter(text.entry.parent for text in texts.values())
        shared = {text.entry.parent: text.shared for text in texts.values()}
        users = Counter[Entry]()
        for parent, count in families.items():
            users.update(dict.fromkeys(shared[parent], count))
        self._common = {part for part, count in users.items() if count > 1 and (part.common or not part.parent)}
        common = Counter({part.key: part.tokens for part in self._common})
        self.prefixes = np.array([common.total() - sum(common[key] for key in s.prefixes) for s in stocks], float)

        private = {parent: self.private(parts) for parent, parts in shared.items()}
        sizes = [(len(t.tokens), t.entry.tokens + private[t.entry.parent], t.longest) for t in texts.values()]
        seats = self.seats = np.array(list(texts), dtype=np.int64)
        self.reply, prompt, longest = np.array(sizes, dtype=np.int64).reshape(-1, 3).T
        self.whole: Ints = prompt + self.reply
        self.to_come: Ints = longest - self.reply
        self.admitted: Flags = ~placement.unadmitted[seats]
        rows = np.full(max((int(placement.host.max()), *(helper.number for helper in helpers))) + 2, NOWHERE)
        rows[[HOME, *(helper.number for helper in helpers)]] = np.arange(len(stocks))
        self.host: Ints = rows[placement.host[seats]]

        self.sessions: Ints = np.bincount(self.host[self.host > 0], minlength=len(stocks))
        self.sessions += [stock.sessions for stock in stocks]  # that each checks, for any cell
        self.starting: Floats = np.array([stock.starting for stock in stocks], float)  # of those, the newcomers
        # How much quicker each is than this verifier would be in its place.
        self.speeds: Floats = self.rates / self.pace.rates(self.sessions.astype(float))

        self.cold: Ints = np.tile(self.whole, (len(stocks), 1))
        self.rank: Ints = np.full_like(self.cold, Rank.NONE)
        self.cold[0] = 0
        for column in np.flatnonzero(~placement.ready[seats]).tolist():
            text = texts[int(seats[column])]
            self.cold[0, column] = min(text.missing(), self.whole[column])
            self.rank[0, column] = text.rank if placement.prefill.queue.holds(text) else Rank.NONE
        unsent = np.zeros_like(self.cold)  # of the replies, since each text was ordered
        firsts = {
            part.key: (column, part.tokens)
            for column, text in enumerate(texts.values())
            for part in text.shared[: text.request.common + 1]
            if part not in self._common
        }
        for row, helper in enumerate(helpers, start=1):
            if helper.known or helper.orders:
                self.cold[row] = np.minimum(np.maximum(self.reply - helper.warm[seats], 0), self.whole)
                self.rank[row], unsent[row] = helper.rank[seats], self.reply - helper.ordered[seats]
            for column, tokens in filter(None, map(firsts.get, helper.stock.prefixes if firsts else ())):
                self.cold[row, column] = min(self.cold[row, column], self.whole[column] - tokens)
        # A full cache prefills nothing that can wait, and spare time may never come.
        working = self.rank <= np.where(self.free <= 0, Rank.NEW, Rank.NEEDED)[:, None]
        # Once its queue is done. That may hold more of a reply than is here, if the last primary had not saved it all.
        self.planned: Ints = np.where(working, np.minimum(unsent.clip(0), self.cold), self.cold)

    @property
    def running(self) -> Floats:
        return self.sessions - self.starting

    def overload_s(self, newcomers: bool = True) -> Floats:
        """By how much each one's round of turns would be too long, with one more session."""
        return np.maximum(((self.sessions if newcomers else self.running) + 1) / self.turns_s - ROUND_S, 0)

    def elsewhere(self, lacking: Ints, rows: Flags, holders: Ints) -> Ints:
        """The least of each text that these rows lack, by that table, once its holder is lost."""
        left = rows[:, None] & (np.arange(len(rows))[:, None] != holders)
        least: Ints = np.where(left, lacking, self.whole).min(axis=0)
        return least

    def private(self, shared: list[Entry]) -> int:
        return sum(part.tokens for part in shared if part not in self._common)

    def rows(self, names: Sequence[str]) -> Flags:
        return np.array([False, *(helper.name in names for helper in self.helpers)])
