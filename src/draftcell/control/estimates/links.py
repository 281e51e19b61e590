"""Each seat's round trip and channel, from when its messages arrive."""

import numpy as np

from draftcell.control.estimates.airtime import Airtime
from draftcell.control.estimates.crowd import Crowd, Floats, Ints
from draftcell.protocol.limits import MAX_SEATS, PROMISED_WAIT_S

PRIOR_ROUND_TRIP_S, ROUND_TRIP_SPREAD_S = 0.04, 0.05
LONG_ROUND_TRIP_S = PRIOR_ROUND_TRIP_S + 4 * ROUND_TRIP_SPREAD_S
PRIOR_SLOWNESS, SLOWNESS_SPREAD = 1.4, 1.5  # slowness is one over the channel
ROUND_TRIP_DRIFT_S, SLOWNESS_DRIFT = 0.002, 0.15  # within a second, the latter as a fraction
JITTER_S, UPLOAD_JITTER = 0.005, 0.05
HELD_UP = 0.3  # the doubt about a delay, since much else can hold a message up and nothing can hasten it
CAUTION = 0.5  # standard errors
SAVE_SMOOTHING = 0.05
EDGE_S = 0.01  # a share is read over this long on each side of an upload's start and end
BOUND_FADE = 0.8  # at each message, since a channel may get worse


class LinkEstimates:
    """Owns a Kalman filter for each seat, on: transit = round trip + slowness * upload on a perfect channel."""

    def __init__(self, crowd: Crowd) -> None:
        self.airtime = Airtime()
        self.least_channel = np.zeros(MAX_SEATS)  # what a recent message proves, whatever its round trip; 0 if none
        self.round_trip_s = np.zeros(MAX_SEATS)  # over the air; the crowd's figure adds the save
        self.save_s = 0.0  # from an ack's stamp until it leaves
        self.shaper_s = 0.0  # from a change of shares until it takes effect
        self._crowd = crowd
        self._covariance = np.zeros((3, MAX_SEATS))  # of the round trip, of both, and of the slowness
        self._updated_at = np.zeros(MAX_SEATS)

    def reset(self, seat: int) -> None:
        self.round_trip_s[seat], self._crowd.channel[seat] = PRIOR_ROUND_TRIP_S, 1 / PRIOR_SLOWNESS
        self._crowd.round_trip_s[seat] = PRIOR_ROUND_TRIP_S + self.save_s
        self._covariance[:, seat] = ROUND_TRIP_SPREAD_S**2, 0.0, SLOWNESS_SPREAD**2
        self.least_channel[seat] = 0.0
        self._updated_at[seat] = np.inf

    def saved(self, seconds: float) -> None:
        """Distant standbys would otherwise pass for weak channels. One stall moves the figure only a little."""
        usual_s = self.save_s or seconds
        self.save_s = usual_s + SAVE_SMOOTHING * (min(seconds, 2 * usual_s + JITTER_S) - usual_s)

    def cautious_slowness(self, seats: Ints) -> Floats:
        """Somewhat more than is likeliest, since part of a delay may have been put down to the round trip."""
        slowness: Floats = 1 / self._crowd.channel[seats] + CAUTION * np.sqrt(self._covariance[2, seats].clip(0))
        return slowness

    def observe(self, seats: Ints, heard_at: Floats, transit_s: Floats, gap_s: Floats, airtime_s: Floats) -> None:
        """Take one message from each of these seats. `gap_s` is the time since the one before."""
        crowd, airtime = self._crowd, self.airtime
        transit_s = (transit_s - self.save_s).clip(0)
        heard_at = heard_at - self.shaper_s  # on the timeline of the shares
        round_trip_s, slowness = self.round_trip_s[seats], 1 / crowd.channel[seats]
        # A message that queued behind the one before shows the channel alone, in the gap between the two.
        alone = transit_s - round_trip_s < gap_s
        end = heard_at - round_trip_s / 2
        start = end - np.where(alone, transit_s - round_trip_s, gap_s)
        had_s = airtime.between(seats, start, end)
        # What an error in the round trip does to that airtime depends on the shares at its two ends.
        edges = sum(airtime.between(seats, at - EDGE_S, at + EDGE_S) for at in (start, end)) / (4 * EDGE_S)
        by_round_trip = edges * alone

        most_s = airtime.between(seats, heard_at - transit_s - JITTER_S, heard_at)
        bound = np.minimum(airtime_s / np.where(alone, most_s, np.minimum(most_s, had_s + edges * JITTER_S)), 1.0)
        first = self.least_channel[seats] == 0
        least_channel = self.least_channel[seats] = np.maximum(BOUND_FADE * self.least_channel[seats], bound)

        trip, both, slow = self._covariance[:, seats]
        elapsed_s = (heard_at - self._updated_at[seats]).clip(0)
        self._updated_at[seats] = heard_at
        error_s = had_s - slowness * airtime_s
        # No round trip explains a very slow message, so it loosens the belief that the channel is good.
        surprise = (error_s - by_round_trip * LONG_ROUND_TRIP_S).clip(0) / airtime_s * alone
        surprise *= np.where(first, 1.0, HELD_UP)
        trip = trip + ROUND_TRIP_DRIFT_S**2 * elapsed_s
        slow = slow + (SLOWNESS_DRIFT * slowness) ** 2 * elapsed_s + surprise**2
        trip_gain, slow_gain = trip * by_round_trip + both * airtime_s, both * by_round_trip + slow * airtime_s
        noise = (JITTER_S * edges) ** 2 + (UPLOAD_JITTER * had_s) ** 2 + (HELD_UP * error_s.clip(0)) ** 2
        weight = 1 / (trip_gain * by_round_trip + slow_gain * airtime_s + noise)
        self._covariance[:, seats] = (
            trip - trip_gain**2 * weight,
            both - trip_gain * slow_gain * weight,
            slow - slow_gain**2 * weight,
        )
        longest_s = np.minimum(transit_s + JITTER_S, PROMISED_WAIT_S)
        self.round_trip_s[seats] = (round_trip_s + trip_gain * weight * error_s).clip(0, longest_s)
        crowd.round_trip_s[:] = self.round_trip_s + self.save_s
        # Whatever else held a message up, such as a handshake on another link, the quickest shows what is possible.
        crowd.channel[seats] = 1 / (slowness + slow_gain * weight * error_s).clip(1, 1 / (BOUND_FADE * least_channel))
