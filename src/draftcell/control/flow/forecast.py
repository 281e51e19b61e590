"""What each phone has left to upload. A draft is heard half a round trip too late to steer by, so this is reckoned."""

import numpy as np

from draftcell.control.estimates.crowd import Crowd, Floats, Ints
from draftcell.control.estimates.links import LinkEstimates
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Draft

LATE_S = 0.01
TOP_UP = 0.1  # the part of a late draft that is taken to be unsent; twice as much each time, up to all of it
NEARLY = 0.02  # of a token


class Forecast:
    """Owns, for each seat, when its ordered tokens are drafted and how many of them have had their airtime.

    Its times are those at which a share must be asked for, in order to be in force then.
    """

    def __init__(self, crowd: Crowd, links: LinkEstimates, token_s: float) -> None:
        self.tokens = np.zeros(MAX_SEATS)  # ordered, and not yet heard
        self._crowd = crowd
        self._links = links
        self._token_s = token_s  # the airtime of one, on a perfect channel
        self._acked_at = np.zeros(MAX_SEATS)  # when the order reaches the phone
        self._first_at = np.zeros(MAX_SEATS)  # when the first of those tokens is drafted
        self._last_sent_at = np.zeros(MAX_SEATS)  # when the phone sent the last message that was heard
        self._sent = np.zeros(MAX_SEATS)
        self._sending_at = np.zeros(MAX_SEATS)  # the latest time at which some were thought to be unsent
        self._topped_up = np.zeros(MAX_SEATS)
        self._hoped = np.zeros(MAX_SEATS, dtype=bool)

    def ordered(self, seat: int, tokens: int, now: float) -> None:
        self.tokens[seat] = tokens
        if tokens:
            links = self._links
            acked_at = self._acked_at[seat] = now + links.save_s + links.round_trip_s[seat] / 2 - links.shaper_s
            self._first_at[seat] = acked_at + self._crowd.pace_s[seat]
            self._sent[seat] = self._topped_up[seat] = self._hoped[seat] = False

    def ahead_s(self, seat: int) -> float:
        """How much sooner the ordered tokens come if the phone's chain foresaw the verifier's own token."""
        return float(self._acked_at[seat] - self._last_sent_at[seat] - self._crowd.pace_s[seat])

    def hope(self, seat: int) -> None:
        """Take it that the chain did, until its draft is late."""
        self._hoped[seat] = True
        self._first_at[seat] -= self.ahead_s(seat)

    def heard(self, seat: int, draft: Draft, left: int) -> None:
        self.tokens[seat], held_s = left, draft.held_ms / 1000
        sent_at = self._last_sent_at[seat] = self._acked_at[seat] + held_s
        if left:
            pace_s = self._crowd.pace_s[seat]
            hoped_wrongly = self._hoped[seat] and held_s > 0.9 * pace_s
            self._sent[seat] = 0 if hoped_wrongly else max(self._sent[seat] - len(draft.tokens), 0)
            self._first_at[seat] = sent_at + (pace_s if held_s else pace_s / 2)
            self._topped_up[seat] = self._hoped[seat] = False

    def advance(self, now: float, seats: Ints, shares: Floats, elapsed_s: float) -> tuple[Floats, Floats, Floats]:
        """Count the airtime that these seats have had. Returns for each the airtime that its drafted tokens still
        need, that all but its last token need, and the time until that last one is drafted."""
        crowd, tokens, acked_at = self._crowd[seats], self.tokens[seats], self._acked_at[seats]
        token_s, first_at, sent = self._token_s / crowd.channel, self._first_at[seats], self._sent[seats]

        def drafted() -> Floats:
            count: Floats = np.floor((now - first_at) / crowd.pace_s + 1).clip(0, tokens) * (now >= acked_at)
            return count

        self._sending_at[seats[sent < tokens - NEARLY]] = now
        had = shares * (now - np.maximum(first_at, acked_at)).clip(0, elapsed_s) / token_s
        sent = np.maximum(np.minimum(sent + had, drafted()), sent)

        late = now > self._sending_at[seats] + self._links.round_trip_s[seats] / 2 + self._links.shaper_s + LATE_S
        hoped_wrongly = late & self._hoped[seats]
        self._hoped[seats[late]] = False
        first_at = self._first_at[seats] = np.where(hoped_wrongly, acked_at + crowd.pace_s, first_at)
        topped_up = self._topped_up[seats]
        more = (TOP_UP * tokens + topped_up) * (late & ~hoped_wrongly & (topped_up < tokens))
        self._topped_up[seats] += more
        sent = self._sent[seats] = np.where(hoped_wrongly, 0.0, sent - more)
        last_in_s = first_at + (tokens - 1) * crowd.pace_s - now
        return (drafted() - sent) * token_s, (tokens - 1 - sent) * token_s, last_in_s
