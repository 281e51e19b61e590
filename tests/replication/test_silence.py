"""The silence after which a standby suspects its primary."""

import pytest

from draftcell.replication.silence import Silence, limit_s


@pytest.mark.parametrize(
    ("longest_gap_s", "followed_s", "expected_s"),
    [(0.04, 60, 0.4), (0.12, 60, 0.4), (0.25, 60, 0.75), (0.9, 60, 1.5), (0.04, 1, 0.8), (0.3, 1, 0.9)],
)
def test_the_limit(longest_gap_s, followed_s, expected_s):
    assert limit_s(longest_gap_s, followed_s) == pytest.approx(expected_s)


def hearing(*gaps_s):
    silence = Silence()
    for gap_s in (0, *gaps_s):
        silence.tick(gap_s)
        silence.heard(epoch=1)
    return silence


STEADY = [0.1] * 100


@pytest.mark.parametrize(
    ("gaps_s", "expected_s"),
    [(STEADY, 0.4), ([*STEADY, 0.3], 0.9), ([0.3, *STEADY * 3], 0.4), ([*STEADY, 5], 0.4)],
    ids=["steady", "one was late", "one was late long ago", "a cut"],
)
def test_it_follows_the_heartbeats(gaps_s, expected_s):
    assert hearing(*gaps_s).limit_s == pytest.approx(expected_s)


def test_a_failover_is_not_taken_for_a_late_heartbeat():
    silence = hearing(*STEADY)
    silence.tick(0.5)
    silence.heard(epoch=2)
    silence.tick(6)
    assert silence.limit_s == pytest.approx(0.4)


def test_nor_is_the_rest_between_two_streams():
    silence = hearing(*STEADY)
    silence.tick(0.3)
    silence.heard(epoch=1, streaming=False)
    assert silence.limit_s == pytest.approx(0.4)
