"""Seeds of `chaos` that the judge failed, although no promise was broken."""

from draftcell.lab.sim.chaos import run_seed


def test_a_cell_in_doubt_does_not_owe_what_it_has_just_taken_from_the_missing_server():
    assert not run_seed(102000137, only="sited").failures


def test_a_recovery_with_a_lower_epoch_than_the_missing_server_knows_is_no_late_swap():
    assert not run_seed(103000159, only="first").failures
