"""The one rule for moving text: it is prefilled elsewhere only if a promise needs that, or if the time is spare.

Each reason names some texts, some verifiers, and how many tokens those may still lack. The texts that will live longest
are copied first, since the others may end before anyone needs them.
"""

from itertools import compress

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints, one_by_one
from draftcell.engine.prefill.text import AT_ONCE, Rank
from draftcell.engine.recovery.bounds import COPY_S, MOVE_S, hosting
from draftcell.engine.recovery.holdings import Holdings
from draftcell.engine.recovery.placement import NOWHERE, Placement


class Copies:
    """Owns one review's orders. No verifier is given more at a time than fits its cache and a moment's work."""

    def __init__(self, placement: Placement, holdings: Holdings, life_s: Floats, now: float) -> None:
        self._deadline = now + COPY_S
        self._placement = placement
        self._holdings = holdings
        self.life_s = life_s
        queued = holdings.cold - holdings.planned
        self._allowance = MOVE_S * holdings.rates - queued.sum(axis=1)
        self._passed = (queued * (holdings.rank > Rank.NEW)).sum(axis=1)  # by a text that is to be checked there

    def cover(self, rows: Flags, columns: Flags, seconds: float, less: float = 0.0, rank: Rank = Rank.NEEDED) -> None:
        """Order what it takes for these verifiers to prefill the rest of these texts, and `less`, in that time."""
        if not rows.any():
            return
        holdings = self._holdings
        least = holdings.planned[rows].min(axis=0) * columns
        tokens = np.maximum(seconds * holdings.rates - holdings.prefixes, 0)[rows]
        too_long = least > max(tokens.max(), self._placement.prefill.pace.top_up)
        self._order(rows, np.flatnonzero(too_long), rank)
        self.some(rows, columns & ~too_long, least[~too_long].sum() + less - tokens.sum(), rank)

    def some(self, rows: Flags, columns: Flags, tokens: float, rank: Rank = Rank.NEEDED) -> float:
        """Order just over so many tokens, of the gaps that stay closed longest. Small ones waste a slot."""
        if tokens <= 0 or not rows.any():
            return 0.0
        gaps = self._holdings.planned[rows].min(axis=0) * columns
        best = np.argsort(-(self.life_s + 1) * gaps / (gaps + 2 * self._placement.prefill.pace.top_up))
        tokens = min(tokens, (self._allowance + self._passed * (rank == Rank.NEW))[rows].clip(0).sum())
        self._order(rows, chosen := best[(gaps[best].cumsum() - gaps[best] < tokens) & (gaps[best] > 0)], rank)
        return float(gaps[chosen].sum())

    def spare_each(self, holders: Ints, rows: Flags, seconds: float) -> None:
        """No verifier may be the only holder of more than the other rows can prefill in that time.

        `holders` has each text's row, or NOWHERE for one that they would share.
        """
        holdings, held = self._holdings, np.flatnonzero(holders != NOWHERE)
        rates = holdings.rates * rows
        lacking = holdings.elsewhere(holdings.planned, rows, holders)[held]
        shared = holdings.whole[holders == NOWHERE].sum() * rates / rates.sum()
        parts: Floats = np.bincount(holders[held], lacking, len(rows)) + shared
        parts /= np.maximum(seconds * (rates.sum() - rates), 1)
        too_long = holders[held][lacking > seconds * rates.max() - holdings.prefixes[rows].min()]
        over = {*np.flatnonzero(parts > 1).tolist(), *too_long.tolist()} - {0}
        for row in sorted(over, key=lambda row: -parts[row]):  # the allowance may not last for all
            self.cover(rows & (np.arange(len(rows)) != row), holders == row, seconds, shared[row])
        worth_a_slot = holdings.cold > self._placement.prefill.pace.top_up  # less is prefilled with a check
        self.hasten(rows, self._exposed(holders * holdings.admitted, rows) & worth_a_slot)

    def release(self, rows: Flags, copies: int) -> None:
        """Free crowded caches of texts that so many others have more of. Every handover leaves such copies."""
        holdings = self._holdings
        crowded = rows & ~holdings.idle & (holdings.free < COPY_S * holdings.rates)
        if crowded.any() and rows.sum() > copies:
            kept = np.partition(holdings.cold[rows], copies - 1, axis=0)[copies - 1]
            second = holdings.elsewhere(holdings.cold, holdings.staying, holdings.host)
            kept = np.maximum(kept, second * (holdings.host > 0))  # for the loss of the helper that checks it
            surplus = (holdings.cold > kept) & (holdings.cold < holdings.whole) & (holdings.rank == Rank.NONE)
            for row, column in np.argwhere(surplus & crowded[:, None]).tolist():
                if holdings.host[column] != row:
                    holdings.helpers[row - 1].forget(self._placement.texts[seat := int(holdings.seats[column])], seat)

    def _exposed(self, hosts: Ints, rows: Flags) -> Flags:
        """The texts of each helper whose loss would overdraw the budget, once it checks them."""
        holdings, pace, away = self._holdings, self._placement.prefill.pace, hosts > 0
        if not away.any():
            return away
        rates, (_, exposed_s) = holdings.rates * rows, hosting(self._placement.slowest_host, pace.speed)
        alone = np.bincount(hosts[away], holdings.elsewhere(holdings.cold, rows, hosts)[away], len(rows))
        exposed: Flags = (alone > exposed_s * (rates.sum() - rates))[hosts] & away
        return exposed

    def hasten(self, rows: Flags, copies: Flags) -> None:
        """The budget is overdrawn until these copies are made, so those go ahead of new prompts.

        A verifier eases its pace for such a text, but gives one that is only kept warm the time that is left. A drain
        needs the same time and room, and goes first while it lasts.
        """
        holdings, placement = self._holdings, self._placement
        if not copies.any() or (holdings.leaving & (holdings.leaving_s > 0)).any():
            return
        ordered = rows[:, None] & (holdings.planned < holdings.cold)
        for row, column in np.argwhere(ordered & copies).tolist():
            text = placement.texts[seat := int(holdings.seats[column])]
            if row and (helper := holdings.helpers[row - 1]).rank[seat] == Rank.NEEDED:
                helper.order(seat, len(text.tokens), Rank.NEW, AT_ONCE)
            elif not row and text.rank == Rank.NEEDED and placement.prefill.queue.holds(text):
                placement.prefill.queue.add(text, Rank.NEW, AT_ONCE)

    def _order(self, rows: Flags, columns: Ints, rank: Rank) -> None:
        """A review may order most of a cell's texts between two batches, so this keeps NumPy out of its loop."""
        holdings, placement, checked = self._holdings, self._placement, rank == Rank.NEW  # there, once it is copied
        if not len(columns):
            return
        held, among = (holdings.whole - holdings.planned).sum(axis=1).tolist(), np.flatnonzero(rows).tolist()
        room, free, allowance, rates = map(one_by_one, (holdings.room, holdings.free, self._allowance, holdings.rates))
        passed, latest = (self._passed * checked).tolist(), max(rank, Rank.NEEDED)
        tables = holdings.seats, holdings.whole, holdings.reply, holdings.planned.T, holdings.rank.T
        for column, seat, whole, reply, gaps, ranks in zip(
            columns.tolist(), *(table[columns].tolist() for table in tables), strict=True
        ):
            if placement.suspect(seat):
                continue
            roomy = [row for row in among if (room[row] >= whole if checked else free[row] >= gaps[row])]
            if checked and roomy:
                overload_s = holdings.overload_s()[roomy]
                roomy = list(compress(roomy, overload_s <= overload_s.min()))
            if not (allowed := [row for row in roomy if allowance[row] + passed[row] > 0]):
                continue
            if gaps[row := min(roomy, key=gaps.__getitem__)] == whole:
                row = min(allowed, key=lambda row: held[row] / rates[row])
            if row not in allowed or ranks[row] < latest:
                continue
            if row:
                holdings.helpers[row - 1].order(seat, reply, rank, self._deadline)
            else:
                placement.prefill.queue.add(placement.texts[seat], rank, self._deadline)
            if checked:
                room[row] -= whole
                holdings.sessions[row] += 1
            allowance[row] -= gaps[row]
            free[row] -= gaps[row]
            held[row] += gaps[row]
            holdings.planned[row, column] = 0
