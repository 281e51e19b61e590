"""Slow uploads. All that a phone sends queues behind its draft, and a phone that is not heard loses its seat."""

from array import array
from dataclasses import dataclass

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, MOST_SHARES, Flags, Floats, Ints, Uplink
from draftcell.control.estimates.phones import Estimates
from draftcell.control.estimates.reserves import CAUTIOUS_CHANNEL, LARGEST_SHARE, Reserves
from draftcell.protocol.limits import ALIVE_EVERY_S, MAX_DRAFT_TOKENS, MAX_SEATS, PROMISED_WAIT_S, SEAT_KEPT_S
from draftcell.protocol.phone import STAMP_MS

SILENT_S = ALIVE_EVERY_S + 0.2  # a phone that has not been heard for this long is stuck in an upload, or gone
RESCUE_DOUBLES_S = 0.5
RESCUES = 0.5  # the part of the spare uplink that silent phones may take together
MARGIN = 4.0  # a channel may have become this much worse than it was shown to be
PROBE_S = 0.3  # long enough for a slow phone to draft one token
REPLANNED_S = 1.1  # by then, what a probe showed is in the plan
PROBE_AGAIN_S = 20.0  # the phone may have no drafter
LONGEST_EXCUSE_S = 120.0  # a phone that is really gone must give up its seat in the end


@dataclass(slots=True)
class Upload:
    tokens: int  # ordered, and not yet heard
    ordered_at: float


@dataclass(slots=True)
class Largest:
    """The most tokens that one message on its way may hold. A phone that has drafted ahead sends them all together."""

    tokens: int = 0
    ordered_at: float = -np.inf
    since: int = 0  # the most that any later order allows

    def allow(self, tokens: int, now: float) -> None:
        if tokens >= self.tokens:
            self.tokens, self.ordered_at, self.since = tokens, now, 0
        else:
            self.since = max(self.since, tokens)

    def heard(self, stamp: int, now: float) -> None:
        """Messages come in order, so one that answers a later ack shows that nothing of an earlier order is left."""
        if now - (now * 1000 - stamp) % STAMP_MS / 1000 > self.ordered_at + 1e-6:
            self.tokens, self.ordered_at, self.since = self.since, now, 0


class Uploads:
    """Keeps each seat to one slow draft at a time, and gives a silent phone the airtime to be heard.

    The first draft of a phone that has not been timed is a probe: nobody knows how long it will take. No rescue is
    certain, since phones that join later can take all the spare uplink. So a silent phone also keeps its seat until it
    has had the airtime that its message could need.
    """

    def __init__(self, uplink: Uplink, estimates: Estimates, reserves: Reserves) -> None:
        self.pending: dict[int, Upload] = {}
        self.asking = np.zeros(MAX_SEATS, dtype=bool)  # a long request is on its way
        self.padded = uplink.padded
        self._estimates = estimates
        self._reserves = reserves
        self._token_s = float(uplink.draft_airtime_s(np.ones(1, np.int64))[0])
        self._heard_at = array("d", [0.0]) * MAX_SEATS
        self._largest = [Largest() for _ in range(MAX_SEATS)]  # kept only for heavy drafts
        self._given_s = np.zeros(MAX_SEATS)  # the airtime that each has had while silent
        self._probe_at = np.full(MAX_SEATS, -np.inf)
        self._reviewed_at = 0.0
        self._can_rescue = True

    def reset(self, seat: int) -> None:
        self.pending.pop(seat, None)
        self._largest[seat], self._given_s[seat] = Largest(), 0.0
        self._probe_at[seat] = -np.inf

    def may_order(self, seat: int, now: float) -> bool:
        if seat in self.pending or now < self._probe_at[seat]:
            return False
        if self._can_rescue or self._estimates.timed[seat] or not self.padded:
            return True
        return bool(self._token_s < SEAT_KEPT_S * FLOOR * self._estimates.least_channel[seat])

    def unheard(self, now: float) -> Flags:
        """The seats whose last probe was never answered."""
        return self._probe_at > now + REPLANNED_S

    def ordered(self, seat: int, tokens: int, now: float) -> None:
        """A slow draft, which holds back the seat's next order."""
        if tokens > 0:
            self.pending[seat] = Upload(tokens, now)
            self.allowed(seat, tokens, now)

    def allowed(self, seat: int, tokens: int, now: float) -> None:
        """An order lets the phone send so many. Its share may shrink meanwhile, so even a quick draft counts."""
        if self.padded:
            self._largest[seat].allow(min(tokens, MAX_DRAFT_TOKENS), now)

    def excused_s(self, seat: int) -> float:
        return LONGEST_EXCUSE_S if self._given_s[seat] < self._needed_s(seat) else 0.0

    def heard(self, seat: int, now: float, tokens: int = 0, stamp: int | None = None) -> None:
        """Any message came. One without tokens, long after an order, shows that no draft was sent ahead of it."""
        self._heard_at[seat] = now
        if stamp is not None and self.padded:
            self._largest[seat].heard(stamp, now)
        if (upload := self.pending.get(seat)) is None:
            return
        if tokens:
            self.settle(seat, now, tokens)
        elif now > upload.ordered_at + ALIVE_EVERY_S / 2 and self._estimates.timed[seat]:
            del self.pending[seat]
            self._estimates.timed[seat] = False  # its pace may have changed
        elif now > upload.ordered_at + ALIVE_EVERY_S:
            del self.pending[seat]
            self._probe_at[seat] = now + PROBE_AGAIN_S

    def settle(self, seat: int, now: float, tokens: int) -> None:
        """This many of the seat's tokens have been heard, or will never be sent."""
        upload = self.pending[seat]
        upload.tokens -= tokens
        if upload.tokens <= 0:
            del self.pending[seat]
            if self.padded and not self._estimates.timed[seat]:
                self._probe_at[seat] = now + REPLANNED_S

    def review(self, now: float, shares: Floats, seats: Ints, active: Flags) -> Floats:
        """The least share that each of the seats needs. `shares` have been in force since the last review."""
        silent_s = (now - SILENT_S - np.array(self._heard_at)).clip(0) * active
        had_s = shares * np.minimum(silent_s, min(now - self._reviewed_at, PROMISED_WAIT_S))  # or the clock has jumped
        self._given_s = np.where(silent_s > now - self._reviewed_at, self._given_s, 0.0) + had_s
        self._reviewed_at = now
        least = self._reserves.review(seats)
        spare = max(1 - float(least.sum()), 0.0)
        self._can_rescue = spare >= LARGEST_SHARE
        rescues = np.zeros(MAX_SEATS)
        for seat in np.flatnonzero(silent_s).tolist():
            if self._given_s[seat] < self._needed_s(seat):
                rescues[seat] = min(FLOOR * 2 ** min(2 + silent_s[seat] / RESCUE_DOUBLES_S, 10), LARGEST_SHARE)
        rescues[self.asking] = min(MOST_SHARES / max(len(seats), 1), RESCUES)
        return least + rescues[seats] * min(RESCUES * spare / max(float(rescues.sum()), 1e-12), 1.0)

    def _needed_s(self, seat: int) -> float:
        """The airtime after which a phone that is still silent must be gone. It may be opening a link as well."""
        reserves, shown = self._reserves, float(self._estimates.least_channel[seat])
        channel = max(shown / MARGIN, reserves.weakest_channel)
        # On an ample uplink a phone that has never been heard is likelier to be gone than to be that weak.
        linking = channel if shown or reserves.thin else CAUTIOUS_CHANNEL / MARGIN
        return self._largest[seat].tokens * self._token_s / channel + reserves.reconnect_s / linking
