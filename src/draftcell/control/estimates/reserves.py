"""The share that each phone needs to open a link and resume in time, and how many phones an uplink has room for."""

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, MOST_SHARES, Floats, Ints, Uplink
from draftcell.control.estimates.phones import Estimates
from draftcell.protocol.limits import MAX_ADMITTED, PROMISED_RESUME_S, PROMISED_WAIT_S

# A WebSocket's opening, a hello and a resume; and the same with a TLS handshake and a signed token.
PLAIN_RECONNECT, TLS_RECONNECT = (200, 3), (640, 5)  # bytes and packets
RECONNECT_S = PROMISED_RESUME_S - PROMISED_WAIT_S  # the rest is for a server to start, and for the turn that follows
LARGEST_SHARE = 0.05
SLACK = 0.08  # of a thin uplink, kept for phones that turn out weaker than was thought
CAUTIOUS_CHANNEL = 0.25  # until a phone's first message has been timed


class Reserves:
    """Holds a share above the floor for each phone whose floor share is too thin, and counts it against the seats."""

    def __init__(self, uplink: Uplink, estimates: Estimates, tls: bool) -> None:
        self._estimates = estimates
        size, packets = TLS_RECONNECT if tls else PLAIN_RECONNECT
        self.reconnect_s = (size + packets * uplink.packet_overhead_bytes) / uplink.bytes_s  # on a perfect channel
        self._perfect_share = self.reconnect_s / RECONNECT_S
        # A weaker phone could not reconnect in time on the largest share, or open its first link on none.
        self.weakest_channel = self._perfect_share / LARGEST_SHARE
        self._newcomer = float(np.clip(self._perfect_share / CAUTIOUS_CHANNEL, FLOOR, LARGEST_SHARE))
        self.thin = self._newcomer > FLOOR  # the floor share is too little for a usual phone to reconnect in time
        self._seated_share = 1 - SLACK * self.thin
        self.most_seats = _whole_seats(self._seated_share / self._newcomer)

    def reconnecting_s(self, seat: int) -> float:
        return min(self.reconnect_s / (FLOOR * float(self._estimates.crowd.channel[seat])), RECONNECT_S)

    def review(self, seats: Ints) -> Floats:
        """The share to hold for each seat. A phone can feign a weak channel, so what one can claim is bounded."""
        known = self._estimates.least_channel[seats] > 0
        needed = np.maximum(self._perfect_share * self._estimates.links.cautious_slowness(seats), FLOOR)
        counted = np.minimum(needed, max(MOST_SHARES * FLOOR, MOST_SHARES * self._perfect_share))
        newcomer = max(self._newcomer, float(counted[known].mean()) if known.any() else 0.0)
        left = self._seated_share - float(np.where(known, counted, newcomer).sum())
        self.most_seats = _whole_seats(len(seats) + left / newcomer)
        largest = min(MOST_SHARES / max(len(seats), 1), LARGEST_SHARE)
        return np.where(known, needed, self._newcomer).clip(FLOOR, largest)


def _whole_seats(seats: float) -> int:
    return min(max(int(seats + 1e-6), 1), MAX_ADMITTED)
