"""What each draft length is worth to each phone when there is no barrier, at given prices.

A phone repeats a cycle: draft, upload, wait for a batch, hear the ack. A turn earns its expected tokens, less the
price of its slot and of the tokens checked, and an option's value is those earnings over the cycle's length.
Tables have a row for each length from 1 up, and a column for each phone.
"""

from dataclasses import dataclass

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, MOST_SHARES, Crowd, Floats, Ints, Uplink


@dataclass(frozen=True)
class Terms:
    slot_price: float  # tokens for one turn
    token_price: float  # tokens for each drafted token checked
    message_price: float  # tokens more for a turn that has a draft
    turn_s: float  # from being picked to the verdict
    queue_s: float  # from a draft's arrival to being picked
    longest_cycle_s: float
    floor_tokens_s: float
    guessed: float = 0.0  # tokens that any turn has from the server, which count only towards the floor


@dataclass(frozen=True)
class Choice:
    lengths: Ints  # 0 if no draft is best
    cycle_s: Floats
    tokens: Floats  # from a turn
    profit: Floats  # tokens a second, after paying for the turns; 0 if the phone cannot pay


class Options:
    """Owns the tables of what each length earns and takes, for one round of planning."""

    def __init__(self, crowd: Crowd, uplink: Uplink, terms: Terms, longest: int) -> None:
        lengths = np.arange(1, longest + 1)[:, None]
        piece = np.minimum(lengths, uplink.piece_tokens)
        self._terms = terms
        self._tokens = crowd.tokens(lengths)
        survives = 1 - self._tokens * (1 - crowd.agreement)
        self._profit = self._tokens - terms.token_price * lengths - (terms.slot_price + terms.message_price)
        self._away_s = crowd.round_trip_s + terms.turn_s + terms.queue_s
        # A chain that survives its turn has gone on growing meanwhile, and loses only the verifier's own token.
        self._lost_s = self._away_s - survives * np.maximum(self._away_s - crowd.pace_s, 0)
        # A draft that goes in pieces arrives after all the drafting and one upload, or one piece and all the uploads.
        self._drafting_s = lengths * crowd.pace_s, piece * crowd.pace_s
        airtime_s = uplink.draft_airtime_s(piece) / crowd.channel
        self._airtime_s = airtime_s, airtime_s * (lengths / piece)
        self._due_s = np.minimum(
            (self._tokens + terms.guessed) / max(terms.floor_tokens_s, 1e-9), terms.longest_cycle_s
        )
        self._phones = np.arange(len(crowd))

    def demand(self, uplink_price: float) -> Floats:
        """The share that each phone would buy, at this many tokens a second for the whole uplink."""
        profit = np.maximum(self._profit, 0) / uplink_price
        best = [
            (np.sqrt(profit * airtime_s) - airtime_s) / (drafting_s + self._lost_s)
            for drafting_s, airtime_s in zip(self._drafting_s, self._airtime_s, strict=True)
        ]
        # Which of the two governs depends on whether the share uploads a piece as fast as the next is drafted.
        keeps_up = self._airtime_s[0] / self._drafting_s[1]
        shares = np.maximum(np.where(best[1] < keeps_up, best[1], np.maximum(best[0], keeps_up)), self._in_time())
        shares = shares.clip(FLOOR, max(MOST_SHARES / len(self._phones), FLOOR))
        value = self._value(shares)[0] - uplink_price * (shares - FLOOR)
        chosen = value.argmax(axis=0), self._phones
        return np.where(value[chosen] > self._undrafted(), shares[chosen], FLOOR)

    def granted(self, quickest: Floats, airtime_price: float) -> tuple[Floats, Floats, Floats]:
        """For phones that pay for airtime only while they upload, and so choose between the quickest and the slowest.

        Returns the share that each chooses, the least on which its draft is in time, and the price at which it is torn.
        """
        steady = self._in_time().clip(FLOOR, quickest)
        slowly, quickly = self._value(steady, airtime_price)[0], self._value(quickest, airtime_price)[0]
        chosen = np.maximum(slowly, quickly).argmax(axis=0), self._phones
        # Each further cycle also leaves the floor idle for a while.
        idle_s = FLOOR * (self._lost_s[chosen] + self._drafting_s[1][chosen])
        worth = np.maximum(self._profit[chosen], 0) / (self._airtime_s[1][chosen] + idle_s)
        return np.where(quickly[chosen] > slowly[chosen], quickest, steady[chosen]), steady[chosen], worth

    def choose(self, shares: Floats, airtime_price: float = 0.0) -> Choice:
        """The profit leaves out the airtime, which is spent whether or not the draft is waited for."""
        value, cycle_s = self._value(shares, airtime_price)
        chosen = value.argmax(axis=0), self._phones
        drafts = value[chosen] > self._undrafted()
        profit = np.maximum(self._profit[chosen], 0) / cycle_s[chosen] * drafts
        return Choice((chosen[0] + 1) * drafts, cycle_s[chosen], np.where(drafts, self._tokens[chosen], 1), profit)

    def _in_time(self) -> Floats:
        """The least shares on which drafts arrive before their turns are due."""
        time_s = 0.95 * self._terms.longest_cycle_s - self._away_s
        last, first = (np.maximum(time_s - drafting_s, 1e-6) for drafting_s in self._drafting_s)
        return np.maximum(self._airtime_s[0] / last, self._airtime_s[1] / first)

    def _value(self, shares: Floats, airtime_price: float = 0.0) -> tuple[Floats, Floats]:
        terms, profit = self._terms, self._profit
        if airtime_price:
            profit = profit - self._airtime_s[1] * (airtime_price * (1 - FLOOR / shares))
        sent_s = np.maximum(
            self._drafting_s[0] + self._airtime_s[0] / shares, self._drafting_s[1] + self._airtime_s[1] / shares
        )
        cycle_s = sent_s + self._lost_s
        # A phone that cannot pay for its slot is served only when it is due.
        value = profit / np.where(profit > 0, cycle_s, np.maximum(cycle_s, self._due_s))
        # One that drafts too slowly for the floor makes up the rest with turns that have no draft.
        short = np.maximum(terms.floor_tokens_s - (self._tokens + terms.guessed) / cycle_s, 0)
        value -= max(terms.slot_price - 1, 0) * short / (1 + terms.guessed)
        value[sent_s > terms.longest_cycle_s - self._away_s] = -np.inf
        return value, cycle_s

    def _undrafted(self) -> float:
        terms = self._terms
        return min(1 - terms.slot_price, 0) * max(terms.floor_tokens_s / (1 + terms.guessed), 1 / terms.longest_cycle_s)
