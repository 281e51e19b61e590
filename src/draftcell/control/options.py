"""What each draft length is worth to each phone when there is no barrier, at given prices.

A phone repeats a cycle: draft, upload, wait for a batch, hear the ack. A turn earns its expected tokens, less the
price of its slot and of the tokens checked, and an option's value is those earnings over the cycle's length.
Tables have a row for each length from 1 up, and a column for each phone.
"""

from dataclasses import dataclass

import numpy as np

from draftcell.control.crowd import FLOOR, Crowd, Floats, Ints, Uplink

MOST_SHARES = 12  # no phone gets more than this many equal shares, whatever it claims about itself


@dataclass(frozen=True)
class Terms:
    slot_price: float  # tokens for one turn; never below 1, which a turn with no draft earns
    token_price: float  # tokens for each drafted token checked
    turn_s: float  # from a draft's arrival to its verdict
    longest_cycle_s: float
    floor_tokens_s: float


@dataclass(frozen=True)
class Choice:
    lengths: Ints  # 0 if no draft is best
    cycle_s: Floats  # the shortest with the best draft, whether or not it was chosen
    tokens: Floats  # from a turn with that draft, less the price of checking it
    index: Floats  # by tokens in hand, from 1 up: the slot price at which one more is just worth waiting for


class Options:
    def __init__(self, crowd: Crowd, uplink: Uplink, terms: Terms, longest: int) -> None:
        lengths = np.arange(1, longest + 1)[:, None]
        survives = crowd.agreement * np.cumprod(np.broadcast_to(crowd.agreement, (longest, len(crowd))), axis=0)
        away_s = crowd.round_trip_s + terms.turn_s
        self._terms = terms
        self._tokens = (1 - survives) / (1 - crowd.agreement)
        self._net = self._tokens - terms.token_price * lengths
        # A chain that survives its turn has gone on growing meanwhile, and loses only the verifier's own token.
        self._rest_s = lengths * crowd.pace_s + away_s - survives * np.maximum(away_s - crowd.pace_s, 0)
        self._first_rest_s = lengths * crowd.pace_s + away_s
        self._airtime_s = uplink.draft_airtime_s(lengths) / crowd.channel
        self._due_s = np.minimum(self._tokens / max(terms.floor_tokens_s, 1e-9), terms.longest_cycle_s)
        self._phones = np.arange(len(crowd))

    def demand(self, uplink_price: float) -> Floats:
        """The share that each phone would buy, at this many tokens a second for the whole uplink."""
        profit = np.maximum(self._net - self._terms.slot_price, 0)
        best = (np.sqrt(profit * self._airtime_s / uplink_price) - self._airtime_s) / self._rest_s
        least = self._airtime_s / np.maximum(0.95 * self._terms.longest_cycle_s - self._first_rest_s, 1e-6)
        shares = np.clip(np.maximum(best, least), FLOOR, max(MOST_SHARES / len(self._phones), FLOOR))
        value = self._value(shares)[0] - uplink_price * (shares - FLOOR)
        rows = value.argmax(axis=0)
        return np.where(value[rows, self._phones] > self._undrafted(), shares[rows, self._phones], FLOOR)

    def choose(self, shares: Floats) -> Choice:
        value, cycle_s = self._value(shares)
        rows = value.argmax(axis=0)
        chosen = rows, self._phones
        index = self._net.copy()
        index[:-1] -= cycle_s[:-1] * np.maximum(np.diff(self._net, axis=0), 0) / np.diff(cycle_s, axis=0)
        return Choice((rows + 1) * (value[chosen] > self._undrafted()), cycle_s[chosen], self._net[chosen], index)

    def _value(self, shares: Floats) -> tuple[Floats, Floats]:
        terms = self._terms
        upload_s = self._airtime_s / shares
        cycle_s = self._rest_s + upload_s
        profit = self._net - terms.slot_price
        # A phone that cannot pay for its slot is served only when it is due.
        value = profit / np.where(profit > 0, cycle_s, np.maximum(cycle_s, self._due_s))
        # One that drafts too slowly for the floor makes up the rest with turns that have no draft.
        value -= (terms.slot_price - 1) * np.maximum(terms.floor_tokens_s - self._tokens / cycle_s, 0)
        value[self._first_rest_s + upload_s > terms.longest_cycle_s] = -np.inf
        return value, cycle_s

    def _undrafted(self) -> float:
        terms = self._terms
        return (1 - terms.slot_price) * max(terms.floor_tokens_s, 1 / terms.longest_cycle_s)
