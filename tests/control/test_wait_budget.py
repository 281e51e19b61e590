import pytest

from draftcell.control.estimates.budget import most_prefill_s, most_waited_s


@pytest.mark.parametrize(
    ("terms", "left_s"),
    [
        ((0.0, 0.0, 0.0), 1.9),
        ((0.4, 0.1, 0.2), 1.1),  # the running batch counts, and so does its own
        ((0.4, 0.1, 0.2, 500, 1000), 0.525),
        ((0.4, 0.3, 0.4, 500, 1000), -0.075),  # no floor hides a budget that does not close
        ((0.4, 0.3, 0.4, 500, 1000, 5.0), 2.925),
    ],
)
def test_every_term_is_taken_from_the_promise(terms, left_s):
    assert most_waited_s(*terms) == pytest.approx(left_s)


@pytest.mark.parametrize("promised_s", [2.0, 5.0])
def test_the_most_prefill_leaves_just_the_wait_so_far(promised_s):
    seconds = most_prefill_s(0.3, 0.4, 0.1, 0.2, promised_s)
    assert most_waited_s(0.4, 0.1, 0.2, seconds * 800, 800, promised_s) == pytest.approx(0.3)
