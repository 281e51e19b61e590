"""Reading a cell's placement and its helpers' answers into a snapshot of the pool."""

from collections import Counter
from itertools import compress

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.engine.lending.helpers import Helpers
from draftcell.engine.lending.placement import Placement
from draftcell.engine.prefill.text import CachedText, Entry
from draftcell.pool.snapshot import HOME, NOWHERE, Snapshot, Surroundings
from draftcell.protocol.lending import Rank


class Survey:
    """Owns a snapshot, and the helpers and seats of its rows and columns.

    A shared part that one session uses counts as that session's own text.
    """

    def __init__(self, placement: Placement, followed: Helpers, around: Surroundings, successor: str, now: float):
        helpers = followed.up()
        texts, stocks = list(placement.texts.values()), [placement.own, *(helper.stock for helper in helpers)]
        self.helpers, self.seats = helpers, np.array(list(placement.texts), dtype=np.int64)
        parents, users, seats = [text.entry.parent for text in texts], Counter[Entry](), self.seats
        last = dict(zip(parents, range(len(texts)), strict=True))  # the column of each one's last text
        shared = {parent: texts[column].shared for parent, column in last.items()}
        for parent, count in Counter(parents).items():
            users.update(dict.fromkeys(shared[parent], count))
        self._common = {part for part, count in users.items() if count > 1 and (part.common or not part.parent)}
        self._columns = {text.entry.key: column for column, text in enumerate(texts)}
        self._held = [set(stock.prefixes) for stock in stocks]
        private = {parent: [part for part in parts if part not in self._common] for parent, parts in shared.items()}
        before = {parent: sum(part.tokens for part in parts) for parent, parts in private.items()}
        self.reply, longest = np.array([[len(t.tokens) for t in texts], [t.longest for t in texts]], np.int64)
        prompt = np.array([text.entry.tokens + before[text.entry.parent] for text in texts], np.int64)
        whole = np.maximum(prompt + self.reply, 1)

        cold = np.tile(whole, (len(stocks), 1))
        rank, unsent, barred = np.full_like(cold, Rank.NONE), np.zeros_like(cold), np.zeros_like(cold, bool)
        cold[HOME], barred[HOME] = 0, placement.passed_on[seats]
        for column in np.flatnonzero(~placement.ready[seats]).tolist():
            text = texts[column]
            cold[HOME, column] = min(text.missing(), whole[column])
            rank[HOME, column] = text.rank if placement.prefill.queue.holds(text) else Rank.NONE
        parts = {p.key: (column, p.tokens) for parent, column in last.items() for p in private[parent]}
        for row, helper in enumerate(helpers, start=1):
            for column, tokens in map(parts.__getitem__, self._held[row] & parts.keys()):
                cold[row, column] -= tokens
            if helper.known or helper.orders:
                cold[row] = np.minimum(np.maximum(self.reply - helper.warm[seats], 0), cold[row])
                rank[row], unsent[row] = helper.rank[seats], self.reply - helper.ordered[seats]
            barred[row] = placement.barred(helper)[seats]
        cold *= placement.prefill.needed
        # A full cache prefills nothing that can wait, and spare time may never come.
        working = rank <= np.array([[Rank.NEEDED if stock.free > 0 else Rank.NEW] for stock in stocks])

        rows = np.full(max((int(placement.host.max()), *(helper.number for helper in helpers))) + 2, NOWHERE)
        rows[[HOME, *(helper.number for helper in helpers)]] = np.arange(len(stocks))
        (waited_s, left_s), admitted = placement.times_s(seats, now), ~placement.unadmitted[seats]
        in_use = {part for parent in set(compress(parents, admitted.tolist())) for part in shared[parent]}
        self.pool = Snapshot(
            around,
            [helper.name for helper in helpers],
            stocks,
            trips_s=np.array([0.0, *(helper.round_trip_s for helper in helpers)]),
            prefixes=self._lacked(self._common),
            idle=np.array([False, *(helper.idle for helper in helpers)]),
            claimed=np.array([False, *(helper.claim + helper.hope > 0 for helper in helpers)]),
            successor=successor,
            host=rows[placement.host[seats]],
            whole=whole,
            to_come=longest - self.reply,
            admitted=admitted,
            served=(placement.ready | placement.hosted)[seats],
            suspect=np.isin(seats, placement.suspects()),
            moments=((seats + 1) * 2**0.5 % 1).astype(float),
            waited_s=waited_s,
            left_s=left_s,
            cold=cold,
            # A queue may hold more of a reply than is here, if the last primary had not saved it all.
            planned=np.where(working, np.minimum(unsent.clip(0), cold), cold),
            rank=rank,
            barred=barred,
            with_checks=placement.allowance,
            kept=placement.prefill.budget.kept,
            caches=placement.prefill.needed,
            least_room=placement.prefill.budget.key_tokens,
            me=placement.me,
            new_prefixes=self._lacked(self._common - in_use),
            lately_lost=followed.lately_lost(now),
        )

    def _lacked(self, parts: set[Entry]) -> Floats:
        return np.array([sum(part.tokens for part in parts if part.key not in held) for held in self._held], float)

    def own_tokens(self, text: CachedText) -> int:
        """Of its prompt, less the parts that several texts share."""
        return text.entry.tokens + sum(part.tokens for part in text.shared if part not in self._common)

    def cold(self, text: CachedText, heirs: Flags) -> int:
        """What the best of them lacks of a text, which may have come since the snapshot."""
        rows, cold = heirs.nonzero()[0].tolist(), self.pool.cold
        held = set().union(*(self._held[row] for row in rows))
        whole = text.entry.tokens + sum(p.tokens for p in text.shared if p not in self._common and p.key not in held)
        if (column := self._columns.get(text.entry.key)) is None:
            return whole
        return min([whole, *(int(cold[row, column]) for row in rows)])
