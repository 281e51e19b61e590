"""Where drafts are heavy, a share above the floor is lent to the others while its phone has nothing to send."""

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, Floats, Ints, Uplink, fill_uplink
from draftcell.protocol.limits import MAX_SEATS

HEAVY_S = 0.2  # one token's upload on an equal share; shorter ones are over before shares could follow them
AHEAD_S = 0.01
SAFE_S = 2.0
MOST_STRETCH = 2.0


class IdleShares:
    def __init__(self, uplink: Uplink) -> None:
        self.on = False
        self.stretch = 1.0  # how much further the spare uplink goes for being lent
        self.sends_at = np.full(MAX_SEATS, -np.inf)  # from when each seat may be uploading
        self._token_s = uplink.token_bytes / uplink.bytes_s

    def review(self, seated: int) -> None:
        self.on = seated * self._token_s > HEAVY_S
        if not self.on:
            self.stretch = 1.0
            self.sends_at[:] = -np.inf  # nobody is known to rest, since uploads are not followed meanwhile

    def shares(self, now: float, seats: Ints, planned: Floats, channel: Floats, least: Floats) -> Floats:
        # A phone that is wrongly thought to rest must still get its draft through before it loses its seat.
        kept = (self._token_s / (channel * SAFE_S)).clip(least, planned)
        wanted = np.where(self.sends_at[seats] < now + AHEAD_S, planned, kept)
        floors = FLOOR * len(seats)
        used = (float(wanted.sum()) - floors + 1e-6) / (float(planned.sum()) - floors + 1e-6)
        self.stretch += 0.02 * (1 / max(used, 1 / MOST_STRETCH) - self.stretch)
        return fill_uplink(wanted, least=least)
