from hypothesis import given, settings
from hypothesis import strategies as st

from draftcell.protocol.limits import FLOOR_SHARE, MAX_ADMITTED, WHOLE_UPLINK
from draftcell.uplink.shares import allot


@settings(derandomize=True, deadline=None)
@given(st.integers(1, MAX_ADMITTED), st.lists(st.floats(0, 2), min_size=1, max_size=20), st.floats(0, 1))
def test_whatever_is_wished_everyone_has_the_floor_and_the_total_fits(phones, pattern, returning):
    wishes = {str(n): pattern[n % len(pattern)] for n in range(phones)}
    shares = allot(wishes, list(wishes)[: int(returning * phones)])
    assert shares.keys() == wishes.keys()
    assert min(shares.values()) >= FLOOR_SHARE
    assert sum(shares.values()) <= WHOLE_UPLINK


def test_wishes_that_fit_are_granted():
    assert allot({"a": 0.5, "b": 0.25, "c": 0}, []) == {"a": 500_000, "b": 250_000, "c": FLOOR_SHARE}


def test_the_spare_uplink_goes_to_phones_that_are_reconnecting():
    shares = allot({str(n): 1 / 800 for n in range(800)}, [str(n) for n in range(10)])
    assert (shares["0"], shares["799"]) == (21 * FLOOR_SHARE, FLOOR_SHARE)
