"""The baseline may make a phone wait for its own draft, but for nothing else."""

import pytest
from control.test_cells import run, small


def test_a_phone_that_filled_many_slots_is_served_once_the_batches_are_full():
    report = run(
        small("token-cost", seconds=15, join_s=(0, 10), reply_tokens=1000), "fifo", draft_length=2, fill_slots=True
    )
    assert report.held and report.longest_wait_s < 2


@pytest.mark.parametrize("fill_slots", [False, True])
def test_heavy_drafts_neither_pile_up_nor_cost_a_seat(fill_slots):
    report = run(small("heavy-drafts", seconds=30, channel=(0.05, 0.5)), "fifo", draft_length=2, fill_slots=fill_slots)
    assert report.held and report.longest_wait_s < 15
