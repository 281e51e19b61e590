"""Seeds of `chaos` that still fail. A run shifts with any change to the core, so one seed's passing proves little."""

import pytest

from draftcell.lab.sim.chaos import run_seed
from draftcell.lab.sim.world import LateError

LATE = {302000019: "models", 311000031: "hub", 311000229: "hub"}
PASSED_OVER = {77001724: "notices", 77001780: "hub"}


@pytest.mark.xfail(strict=True, raises=LateError, reason="seeds-that-still-fail.md")
@pytest.mark.parametrize("seeds", [LATE], ids=["late"])
def test_these_fleets_keep_their_times(seeds):
    for seed, fleet in seeds.items():
        for failure in run_seed(seed, only=fleet).failures:
            assert failure.kind == "late" or "was shown a token" in failure.what, failure
            raise LateError(failure.what)


def test_a_cell_keeps_its_times_although_its_homes_verifier_is_lastingly_slow():
    test_these_fleets_keep_their_times({60005946: "hub", 77001315: "third"})


def test_a_hub_that_admits_new_replies_gives_each_of_its_cells_one(monkeypatch):
    """A full cache is no excuse here, since the hub's other cells filled it after this one had asked."""
    monkeypatch.setattr("draftcell.lab.check.refusals.Refusals.refused", lambda *_: None)
    test_these_fleets_keep_their_times(PASSED_OVER)


def test_no_session_outlasts_its_retention_in_a_storm_of_changes_of_model():
    assert not run_seed(93000148, only="models").failures


def test_a_doubt_may_move_to_a_site_disk_that_stays_listed():
    assert not run_seed(207000037, only="sited").failures


def test_three_stations_with_no_verifier_find_three_standbys_each():
    assert not run_seed(207100483, only="zones").failures
