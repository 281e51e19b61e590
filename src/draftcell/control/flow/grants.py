"""Where drafts are heavy, the uplink above the floors is granted afresh at each tick, to the uploads under way.

A phone spends most of its cycle drafting or waiting for an ack, and a standing share would lie idle meanwhile.
"""

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, MOST_SHARES, Crowd, Floats, Ints, Uplink
from draftcell.control.estimates.links import LinkEstimates
from draftcell.control.flow.forecast import Forecast
from draftcell.control.flow.market import PRECIOUS_FILLERS, PRICE_MEMORY_S
from draftcell.protocol.limits import MAX_SEATS
from draftcell.replication.timing import HEARTBEAT_S, TICK_S

HEAVY_S = 0.06  # a weakish phone's upload of one token on an equal share; shorter ones need no steering
WEAKISH = 25  # a percentile of the channels
KEPT_ON = 0.75  # of the limits at which grants begin


class Grants:
    """Owns the shares from tick to tick, and the price of airtime, which is set by the best upload that goes short."""

    def __init__(self, uplink: Uplink, crowd: Crowd, links: LinkEstimates) -> None:
        self.on = False
        self._token_s = float(uplink.draft_airtime_s(np.ones(1, np.int64))[0])
        self.price = 0.5 / self._token_s  # tokens for a second of the whole uplink
        self.forecast = Forecast(crowd, links, self._token_s)
        self.worth = np.zeros(MAX_SEATS)  # the price up to which each seat's drafts pay for a quick upload
        self.steady = np.full(MAX_SEATS, FLOOR)  # the share on which its draft arrives before its turn is due
        self._crowd = crowd
        self._links = links
        self._token_by_token = uplink.piece_tokens == 1
        self._shares = np.full(MAX_SEATS, FLOOR)
        self._granted_at = -np.inf
        self._tick_s = TICK_S  # until it has been measured

    def review(self, seats: Ints, slot_price: float) -> None:
        """Where slots are cheap, phones do better to stream their drafts on standing shares."""
        if self._token_by_token:
            upload_s = len(seats) * self._token_s / float(np.percentile(self._crowd.channel[seats], WEAKISH))
            self.on = min(upload_s / HEAVY_S, slot_price / PRECIOUS_FILLERS) > (KEPT_ON if self.on else 1)
        if not self.on:
            self.forecast.tokens[:] = 0

    def quickest(self, seats: Ints) -> Floats:
        """The shares that would upload a token in one tick."""
        return (self._token_s / (self._crowd.channel[seats] * self._tick_s)).clip(FLOOR, MOST_SHARES / len(seats))

    def matched(self, seat: int, profit: float) -> None:
        """The seat's last draft was all right, so its next may be drafted already. Bet on that if it pays."""
        crowd, forecast = self._crowd, self.forecast
        if not (tokens := float(forecast.tokens[seat])) or (ahead_s := forecast.ahead_s(seat)) <= 0:
            return
        odds, pace_s = crowd.agreement[seat] / (1 - crowd.agreement[seat]), crowd.pace_s[seat]
        surplus = profit * (1 - self.price / max(self.worth[seat], 1e-9))  # tokens a second, after paying for airtime
        saved_s = min(ahead_s, tokens * pace_s)
        wasted_s = min(tokens, saved_s / pace_s + 0.5) * self._token_s / crowd.channel[seat]
        delay_s = max(self._links.round_trip_s[seat] / 2 + self._tick_s - tokens * pace_s, 0)
        if surplus > 0 and odds * saved_s * surplus > self.price * wasted_s + surplus * delay_s:
            forecast.hope(seat)

    def grant(self, now: float, seated: Ints, least: Floats) -> Floats:
        """Each seat's share until the next tick: first what gets drafts there in time, then speed for the best."""
        elapsed_s, self._granted_at = min(now - self._granted_at, HEARTBEAT_S), now
        self._tick_s += 0.05 * (max(elapsed_s, 1e-3) - self._tick_s)
        seats = seated[self.forecast.tokens[seated] > 0]
        seats = seats[np.argsort(-self.worth[seats], kind="stable")]
        drafted_s, before_last_s, last_in_s = self.forecast.advance(now, seats, self._shares[seats], elapsed_s)
        held, largest = least[seats], MOST_SHARES / max(len(seated), 1)
        usable = (np.minimum(drafted_s / self._tick_s, largest) - held).clip(0)
        steady = (self.steady[seats] - held).clip(0, usable)
        # Until its last token is drafted an upload need only keep up, and so makes more use of its floor.
        keeping_up = before_last_s / np.maximum(last_in_s, self._tick_s) - held
        asked = np.where(last_in_s > 0, keeping_up.clip(steady, usable), usable) - steady
        spare = max(1 - float(least[seated].sum()), 0.0)
        if (left := spare - float(steady.sum())) < 0:
            extra, margin = steady * (spare / (spare - left)), 2 * self.price
        elif (unused := left - float(asked.sum())) >= 0:
            extra, margin = (steady + asked + unused / max(len(seats), 1)).clip(max=largest), 0.0
        else:
            given = (left - (asked.cumsum() - asked)).clip(0, asked)
            extra, margin = steady + given, float(self.worth[seats[np.argmax(given < asked)]])
        self.price += elapsed_s / PRICE_MEMORY_S * (margin - self.price)
        self._shares = least.copy()
        self._shares[seats] += extra
        return self._shares
