"""Slow uploads. All that a phone sends queues behind its draft, and a phone that is not heard loses its seat."""

from dataclasses import dataclass
from math import exp

import numpy as np

from draftcell.control.crowd import FLOOR, Flags, Floats, Uplink
from draftcell.protocol.limits import MAX_SEATS, SEAT_KEPT_S

WEAKEST_CHANNEL = 0.05
LATE_S = 0.4
LONGEST_S = 1.5  # no draft is planned to take longer
RESCUE_S = 3.0  # the time in which a late draft then gets through, over the weakest channel
LARGEST_RESCUE = 0.05
PROBES_PER_RESCUE = 4  # few probes need one
REPLANNED_S = 1.1  # by then, what a probe showed is in the plan
PROBE_AGAIN_S = 20.0  # the phone may have no drafter
LIGHT_BYTES = 80.0  # a long draft of bare ids
HARMLESS_S = SEAT_KEPT_S / 2  # an upload this short leaves time to be heard
LONGEST_EXCUSE_S = 120.0  # a phone that is really gone must give up its seat in the end


@dataclass(slots=True)
class Upload:
    tokens: int  # ordered, and not yet heard
    late_at: float
    airtime_s: float  # what it may still need, if its channel is the weakest
    rescue_share: float


class Uploads:
    """Keeps each seat to one slow draft at a time, and gives a late one the share to finish with.

    The first draft of a phone that has not been timed is a probe: nobody knows how long it will take.
    No rescue is certain, since phones that join later can take all the spare uplink. So silence is also excused for as
    long as the draft could take on the floor share.
    """

    def __init__(self, uplink: Uplink, timed: Flags) -> None:
        self.pending: dict[int, Upload] = {}
        self._unheard_s: dict[int, float] = {}  # the airtime that a seat's next message may need
        self._uplink = uplink
        self._timed = timed
        self._token_airtime_s = float(uplink.draft_airtime_s(np.ones(1, np.int64))[0]) / WEAKEST_CHANNEL
        self._light_airtime_s = float(uplink.airtime_s(np.array([LIGHT_BYTES]))[0]) / WEAKEST_CHANNEL
        self._probe_at = np.full(MAX_SEATS, -np.inf)
        self._probes_left = 0.0
        self._reviewed_at = self._joins_s = 0.0
        self._seated = 0

    def reset(self, seat: int) -> None:
        self.pending.pop(seat, None)
        self._unheard_s.pop(seat, None)
        self._probe_at[seat] = -np.inf

    def may_order(self, seat: int, now: float) -> bool:
        if seat in self.pending or now < self._probe_at[seat]:
            return False
        return self._probes_left >= 1 or bool(self._timed[seat])

    def unheard(self, now: float) -> Flags:
        """The seats whose last probe was never answered."""
        return self._probe_at > now + REPLANNED_S

    def ordered(self, seat: int, tokens: int, now: float, within_s: float, in_pieces: bool = False) -> None:
        if tokens > 0:
            airtime_s = self._token_airtime_s * (tokens if self._uplink.padded else 1)
            late_at = now + min(within_s + LATE_S, LONGEST_S)
            self.pending[seat] = Upload(tokens, late_at, airtime_s, min(airtime_s / RESCUE_S, LARGEST_RESCUE))
            self._probes_left -= not self._timed[seat]
            unheard_s = self._token_airtime_s if in_pieces else airtime_s  # each piece is a sign of life
            self._unheard_s[seat] = max(self._unheard_s.get(seat, 0.0), unheard_s)

    def excused_s(self, seat: int) -> float:
        """On a very narrow uplink, even a light message can outlast a seat."""
        airtime_s = max(self._unheard_s.get(seat, 0.0), self._light_airtime_s)
        return min(max(airtime_s / FLOOR - HARMLESS_S, 0.0), LONGEST_EXCUSE_S)

    def heard(self, seat: int, now: float, tokens: int) -> None:
        if seat in self.pending:
            self.settle(seat, now, tokens)
        if seat not in self.pending:
            self._unheard_s.pop(seat, None)

    def settle(self, seat: int, now: float, tokens: int) -> None:
        """This many of the seat's tokens have been heard, or will never be sent."""
        upload = self.pending[seat]
        upload.tokens -= tokens
        if upload.tokens <= 0:
            del self.pending[seat]
            if self._uplink.padded and not self._timed[seat]:
                self._probe_at[seat] = now + REPLANNED_S

    def review(self, now: float, shares: Floats, seated: int) -> Floats:
        """The least share that each seat needs. `shares` have been in force since the last review.

        A draft that has had all the airtime that it could need was never sent, and its phone must be timed afresh.
        """
        least = np.full(MAX_SEATS, FLOOR)
        for seat, upload in [item for item in self.pending.items() if item[1].late_at < now]:
            upload.airtime_s -= shares[seat] * (now - max(self._reviewed_at, upload.late_at))
            least[seat] = upload.rescue_share
            if upload.airtime_s <= 0:
                del self.pending[seat]
                self._probe_at[seat] = now + (REPLANNED_S if self._timed[seat] else PROBE_AGAIN_S)
                self._timed[seat] = False
        # Phones that are still arriving will take the spare uplink before a rescue is over.
        elapsed_s = max(now - self._reviewed_at, 0.1)
        self._joins_s = max((seated - self._seated) / elapsed_s, self._joins_s * exp(-elapsed_s))
        spare = 1 - FLOOR * (seated + self._joins_s * RESCUE_S)
        self._reviewed_at, self._seated = now, seated
        extra = self._token_airtime_s / RESCUE_S - FLOOR
        most = PROBES_PER_RESCUE * spare / min(extra, LARGEST_RESCUE) if extra > FLOOR else MAX_SEATS
        self._probes_left = most - int(np.count_nonzero(~self._timed[list(self.pending)]))
        return least
