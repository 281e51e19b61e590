import numpy as np
import pytest

from draftcell.control.flow.floor import RateFloor, cheap_floor
from draftcell.settings import ControlSettings


@pytest.mark.parametrize(
    ("rate", "loss", "least", "most"),
    [
        (9.0, 1.0, 5, 5),
        (1.0, 0.0, 5, 5),
        (1.0, 0.05, 5, 5),
        (1.0, 0.4, 2.5, 4),
        (1.0, 100.0, 2, 2.01),
        (4.0, 100, 4, 4.01),
    ],
)
def test_the_floor_rises_as_far_as_is_cheap(rate, loss, least, most):
    assert least <= cheap_floor(np.full(100, rate), np.full(100, 2.0), np.full(100, loss), 50.0) <= most


def settled(slots_s, loss, **settings):
    floor = RateFloor(ControlSettings(**settings), padded=False)
    for _ in range(40):
        floor.review(np.ones(100), np.full(100, 2.0), np.full(100, loss), slots_s, 1.0, 0.5, slots_s / 100)
    return floor


@pytest.mark.parametrize(
    ("slots_s", "loss", "named", "tokens_s"),
    [
        (300, 0, None, 5),
        (300, 1e4, None, 2),
        (1000, 1e4, None, 6),
        (1000, 0, 1, 1),
        (1000, 1e4, 8, 8),
        (100, 0, 8, 1.7),
        (100, 0, None, 1.7),
    ],
)
def test_an_operators_floor_holds_if_the_slots_can_pay_for_it(slots_s, loss, named, tokens_s):
    assert settled(slots_s, loss, floor_tokens_s=named).tokens_s == pytest.approx(tokens_s, abs=0.01)


@pytest.mark.parametrize(("named", "seats"), [(None, 289), (10, 144)])
def test_seats_can_be_limited_to_those_who_can_have_the_floor(named, seats):
    floor = settled(1000, 1e4, floor_tokens_s=named, admit_to_floor=True)
    assert floor.seats == pytest.approx(seats, abs=1) and floor.tokens_s == pytest.approx(named or 5)
    assert settled(1000, 1e4, floor_tokens_s=named).seats > 1000


def test_a_tiny_floor_limits_no_seat():
    assert settled(1000, 1e4, floor_tokens_s=1e-320, admit_to_floor=True).seats > 1000
