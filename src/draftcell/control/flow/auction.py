"""The standing bids for a place in a batch.

A bid changes only when a draft or a verdict comes. In between it is the higher of two straight lines in time, so a
batch is picked with a few array operations however many phones wait.
"""

import numpy as np

from draftcell.control.estimates.crowd import Floats, Ints, expected_tokens, one_by_one
from draftcell.control.flow.market import Market
from draftcell.protocol.limits import MAX_SEATS

RAMP = 2.0  # tokens a second
SURE = 1e6  # a bid that wins


class Auction:
    """Owns every seat's bid."""

    def __init__(self, market: Market) -> None:
        self.chains: dict[int, tuple[float, ...]] = {}  # what each bid that has yet to be worked out follows from
        self.plans = np.zeros((5, MAX_SEATS))
        self._market = market
        self._sure_at: dict[int, float] = {}
        self._level = np.full(MAX_SEATS, -np.inf)
        self._slope = np.zeros(MAX_SEATS)
        self._ramp = np.full(MAX_SEATS, -np.inf)
        self._levels, self._slopes, self._ramps = map(one_by_one, (self._level, self._slope, self._ramp))

    def bid(self, seat: int, now: float, tokens: float, slope: float, due_at: float) -> None:
        """Bid `tokens` now and `slope` more each second. The bid also climbs through the going price at `due_at`."""
        self.chains.pop(seat, None)
        self._levels[seat] = tokens - slope * now
        self._slopes[seat] = slope
        self._ramps[seat] = -RAMP * due_at

    def win_from(self, seat: int, when: float) -> None:
        """Outbid all others from that time on, whatever it bids until then."""
        self._sure_at[seat] = min(self._sure_at.get(seat, when), when)

    def withdraw(self, seats: Ints) -> None:
        self._bid_for_chains()
        self._level[seats] = self._ramp[seats] = -np.inf
        for seat in self._sure_at.keys() & seats.tolist() if self._sure_at else ():
            del self._sure_at[seat]

    def bids(self, now: float, price: float) -> Floats:
        self._bid_for_chains()
        bids: Floats = np.maximum(self._level + self._slope * now, self._ramp + (price + RAMP * now))
        for seat, when in self._sure_at.items():
            if when <= now:
                bids[seat] = SURE + now - when
        return bids

    def _bid_for_chains(self) -> None:
        if not self.chains:
            return
        market, seats = self._market, np.array(list(self.chains))
        now, held, wanted, ordered_at, paid_until, send_max = np.array(list(self.chains.values())).T
        useful, profit, agreement, token_s, arrives_s = self.plans[:, seats]
        self.chains.clear()
        idle, held = held + wanted == 0, np.minimum(held, useful)
        survives, short = agreement ** (held + 1), held < wanted
        until_s, coming = market.beat_s - (now - market.picked_at) % market.beat_s, np.maximum(send_max - held, 0)
        in_time = np.minimum(until_s // token_s, coming)
        more = np.minimum((until_s + market.beat_s) // token_s, coming) - in_time
        whole = market.slot_price + profit * market.beat_s + market.token_price * more
        whole -= survives * agreement**in_time * expected_tokens(agreement, more - 1)
        kept, spent_s = profit * survives * (held + 1 < wanted), now - ordered_at + market.turn_s
        tokens = (1 - survives) / (1 - agreement) - market.token_price * held
        tokens -= ((profit - kept) * spent_s + kept * np.minimum((held + 1) * token_s, spent_s)) * short
        tokens = np.where(idle, 1 - profit * market.turn_s, np.where(short | (profit == 0), tokens, whole))
        self._slope[seats] = slope = np.where(idle, 0.3 * profit + 0.01, (kept - profit) * short)
        self._level[seats] = tokens - slope * now
        due_at = np.minimum(ordered_at + market.patience_s, paid_until)
        self._ramp[seats] = -RAMP * np.where(short, np.maximum(due_at, ordered_at + arrives_s + 0.15), due_at)
