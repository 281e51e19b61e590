"""Which copy carries its seconds forward, and how far."""

import pytest

from draftcell.sessions.lines import MOST_LINES, Shift, behind

FULL = {str(number): 100 + number for number in range(MOST_LINES)}


@pytest.mark.parametrize(
    ("ours", "theirs", "their_clock", "shift"),
    [
        ({"a": 0}, {"a": 0, "b": 500}, 1000, None),  # merely stale
        ({"a": 0, "b": 50}, {"a": 0}, 1000, Shift({"b": 50}, 920)),
        ({"a": 0, "b": 50}, {"a": 0}, 83, None),  # the clocks as good as agree
        ({"a": 0, "b": 50}, {"a": 0}, 20, None),  # it is the other that is behind
        ({"b": 50}, {"b": 350}, 1000, Shift({"b": 50}, 300)),  # as far as the line was carried, however long ago
        ({"b": 50}, {"b": 350}, 200, Shift({"b": 50}, 120)),  # and never past the other's clock
        ({"b": 50}, None, 1000, None),  # the last release
        ({"b": 50}, FULL, 1000, None),  # a line so old that the other may have forgotten it
    ],
)
def test_behind(ours, theirs, their_clock, shift):
    assert behind(ours, 80, theirs, their_clock) == shift
