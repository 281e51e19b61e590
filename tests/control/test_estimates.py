import numpy as np
import pytest

from draftcell.control.base import Outcome
from draftcell.control.estimates.crowd import FRAME_BYTES, Uplink
from draftcell.control.estimates.phones import Estimates
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Alive, Draft, stamp

UPLINK = Uplink(5e6, 4003, 23, 52)
ONLY = np.array([0])


@pytest.fixture
def estimates():
    estimates = Estimates(UPLINK)
    estimates.reset(0)
    return estimates


@pytest.mark.parametrize("length", [1, 4, 16])
@pytest.mark.parametrize("agreement", [0.4, 0.9])
def test_agreement_does_not_depend_on_the_length_checked(estimates, agreement, length):
    rng, seen = np.random.default_rng(1), []
    for second in range(100):
        gains = np.minimum(rng.geometric(1 - agreement, 30), length + 1)
        estimates.checked([Outcome(0, length, int(gained), 0, 100) for gained in gains])
        estimates.refresh(second, ONLY)
        seen.append(estimates.crowd.agreement[0])
    assert np.mean(seen[10:]) == pytest.approx(agreement, abs=0.025)


def test_a_channel_is_judged_by_the_shares_in_force_during_the_upload(estimates):
    airtime_s = float(UPLINK.airtime_s(np.array(4020.0 + FRAME_BYTES))) / 0.06
    estimates.links.airtime.shared(100.0, np.full(MAX_SEATS, 0.001))
    estimates.links.airtime.shared(102.0, np.full(MAX_SEATS, 0.008))
    arrives = 102 + (airtime_s - 2 * 0.001) / 0.008 + 0.03
    estimates.heard(0, arrives, Draft(0, [1], False, stamp(100.0), 0, 20_000), 4020)
    estimates.links.airtime.shared(arrives, np.full(MAX_SEATS, 0.002))
    estimates.refresh(arrives + 0.1, ONLY)
    assert estimates.crowd.channel[0] == pytest.approx(0.06, rel=0.1)


def test_a_phone_is_no_faster_than_its_own_message_shows(estimates):
    estimates.heard(0, 100.5, Draft(0, [1] * 4, False, stamp(100.0), 420, 1), 30)
    estimates.refresh(101, ONLY)
    assert estimates.crowd.pace_s[0] == pytest.approx(0.1)


def test_signs_of_life_tell_a_long_round_trip_from_a_weak_channel_which_is_followed_as_it_fades(estimates):
    estimates.links.airtime.shared(100.0, np.full(MAX_SEATS, 0.004))
    for second in range(100, 130):
        channel = 0.9 if second < 127 else 0.6
        for at, message, size in (
            (second, Alive(stamp(second), 0), 6),
            (second + 0.3, Draft(0, [1], False, stamp(second + 0.3), 0, 1), 4020),
        ):
            took_s = 0.18 + float(UPLINK.airtime_s(np.array(size + FRAME_BYTES))) / (0.004 * channel)
            estimates.heard(0, at + took_s, message, size)
        estimates.refresh(second + 1, ONLY)
        if second in (126, 129):
            assert estimates.crowd.channel[0] == pytest.approx(channel, rel=0.05)
            assert estimates.crowd.round_trip_s[0] == pytest.approx(0.18, abs=0.01)
