"""Each check of a verifier's cache finds a violation planted in a history that otherwise holds."""

import pytest
from independent.check_cache import check_cache

SCENARIO = {"verifier": {"cache_tokens": 20}}


def batch(t, cached, *jobs, server=0):
    keys = {"server": server, "end": t + 0.1, "sequences": len(jobs), "cached": cached, "jobs": jobs}
    return {"t": t, "event": "batch", **keys}


def ack(t, count):
    return {"t": t, "event": "ack", "session": "a", "position": 0, "tokens": [1] * count}


GOOD = {
    "prefix": {"t": 0, "event": "prefix", "name": "trips", "text": "x" * 37},
    "ask": {"t": 0, "event": "ask", "session": "a", "cell": 0, "prompt": "x" * 9, "prefix": "trips"},
    "prefill": batch(1, 10, ["trips", 10, None, 0]),
    "first": batch(2, 15, ["a", 3, 0, 2]),
    "second": batch(3, 16, ["a", 0, 2, 1]),
    "ack": ack(3.2, 3),
}
RESTART = {"t": 2.5, "event": "repair", "kind": "kill", "server": 0}
ELSEWHERE = batch(2.5, 16, ["trips", 10, None, 0], ["a", 5, 2, 1], server=1)
PLANTED = {
    "nothing": (None, {}),
    "a prefix that is a token short": ("cold_check", {"prefill": batch(1, 9, ["trips", 9, None, 0])}),
    "a prompt that is a token short": ("cold_check", {"first": batch(2, 15, ["a", 2, 0, 2])}),
    "a cache that outlives its process": ("cold_check", {"restart": RESTART}),
    "too full a cache": ("cache_size", {"second": batch(3, 21, ["a", 0, 2, 1])}),
    "text that was kept and not counted": ("cache_size", {"first": batch(2, 14, ["a", 3, 0, 2])}),
    "a token from a prefill": ("jobs", {"prefill": batch(1, 10, ["trips", 10, None, 1])}),
    "a job that is not counted": ("jobs", {"second": batch(3, 16, ["a", 0, 2, 1]) | {"sequences": 2}}),
    "a token before its batch ends": ("unverified", {"ack": ack(3.05, 3)}),
    "two verifiers without lending": ("lent", {"elsewhere": ELSEWHERE}),
}


@pytest.mark.parametrize(("check", "changes"), PLANTED.values(), ids=PLANTED)
def test_only_the_planted_violation_is_found(check, changes):
    history = sorted((GOOD | changes).values(), key=lambda event: event["t"])
    assert {violation.check for violation in check_cache(SCENARIO, history)} == {check} - {None}
