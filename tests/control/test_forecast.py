import pytest

from draftcell.control.estimates.forecast import Loss, Speed, most_prefill_s, slack_s


@pytest.mark.parametrize(
    ("server", "loss", "prefill_s", "left_s"),
    [
        (Speed(0.0), Loss(), 0.0, 1.9),
        (Speed(0.1, 0.2), Loss(0.4), 0.0, 1.1),  # the running batch counts, and so does its own
        (Speed(0.1, 0.2), Loss(0.4), 0.5, 0.525),
        (Speed(0.1, 0.2, late_s=0.1), Loss(0.4), 0.5, 0.025),
        (Speed(0.3, 0.4), Loss(0.4), 0.5, -0.075),  # no floor hides a forecast that does not fit
        (Speed(0.3, 0.4), Loss(0.4, 5.0), 0.5, 2.925),
    ],
)
def test_every_term_is_taken_from_the_promise(server, loss, prefill_s, left_s):
    assert slack_s(server, loss, prefill_s=prefill_s) == pytest.approx(left_s)


@pytest.mark.parametrize("promised_s", [2.0, 5.0])
def test_the_most_prefill_leaves_just_the_wait_so_far(promised_s):
    server, loss = Speed(0.1, 0.2), Loss(0.4, promised_s)
    assert slack_s(server, loss, prefill_s=most_prefill_s(server, loss, 0.3)) == pytest.approx(0.3)
