"""Seeds of `chaos` that have failed. A run shifts with any change to the core, so one seed's passing proves little."""

import pytest
from verifier.test_owner import Station

from draftcell.lab.sim.chaos import run_seed
from draftcell.lab.sim.world import LateError
from draftcell.verifier.messages import WorkerDemand
from draftcell.verifier.shares import cache_shares

PASSED_OVER = {77001724: "notices", 77001780: "hub"}
ONCE_LATE = {
    302000019: "models",
    311000031: "hub",
    311000229: "hub",
    330000571: "hub",
    330000935: "hub",
    330000956: "second",
}
STILL_LATE = {77000466: "hub", 77001165: "notices", 82000005: "sited", 321000137: "third", 321000471: "notices"}


def keep_their_times(seeds):
    """Every seed runs, so that a late one cannot hide harm to text in the next."""
    failures = [(seed, failure) for seed, fleet in seeds.items() for failure in run_seed(seed, only=fleet).failures]
    for seed, failure in failures:
        assert failure.kind == "late" or "was shown a token" in failure.what, (seed, failure)
    if failures:
        raise LateError("; ".join(f"seed {seed}: {failure.what}" for seed, failure in failures))


@pytest.mark.parametrize(("seed", "fleet"), ONCE_LATE.items())
def test_a_seed_that_was_once_late_keeps_its_times(seed, fleet):
    keep_their_times({seed: fleet})


@pytest.mark.xfail(strict=True, raises=LateError, reason="seeds-that-still-fail.md")
def test_the_seeds_that_are_still_late_keep_their_times():
    keep_their_times(STILL_LATE)


def test_a_restored_disks_text_is_excused_where_only_dates_could_rank_it():
    assert not run_seed(330000290, only="restores").failures


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="seeds-that-still-fail.md")
def test_a_worker_whose_text_needs_over_half_of_the_cache_is_not_passed_over_for_good():
    """As in seed 311000690 of `notices`, where two other workers took turns at the room that came free."""
    passed_over = WorkerDemand(wants=(0, 0, 2028), refusals=75)
    just_served = WorkerDemand(wants=(0, 0, 1937), refusals=13)
    serving = WorkerDemand(wants=(1335, 1438, 2947), refusals=17)
    assert cache_shares([passed_over, just_served, serving], 3997)[0] == 2028


def test_a_cell_keeps_its_times_although_its_homes_verifier_is_lastingly_slow():
    keep_their_times({60005946: "hub", 77001315: "third"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="planned-moves-over-budget.md")
def test_a_worker_that_a_cell_is_returning_to_counts_on_no_more_turns_than_its_share():
    """As in seed 60005946 of `hub`, which is late or not as its run shifts."""
    owner = Station(2, max_batch=1, fixed_ms=100).owner
    owner.terms(0, WorkerDemand(sessions=3))
    terms = owner.terms(1, WorkerDemand(coming=1))
    assert terms.slots / terms.costs_s[0] <= 1.1 * terms.share / 0.1


def test_a_hub_that_admits_new_replies_gives_each_of_its_cells_one(monkeypatch):
    """A full cache is no excuse here, since the hub's other cells filled it after this one had asked."""
    monkeypatch.setattr("draftcell.lab.check.refusals.Refusals.refused", lambda *_: None)
    keep_their_times(PASSED_OVER)


def test_no_session_outlasts_its_retention_in_a_storm_of_changes_of_model():
    assert not run_seed(93000148, only="models").failures


def test_a_doubt_may_move_to_a_site_disk_that_stays_listed():
    assert not run_seed(207000037, only="sited").failures


def test_three_stations_with_no_verifier_find_three_standbys_each():
    assert not run_seed(207100483, only="zones").failures


def test_a_cell_goes_on_without_one_server_after_its_only_listed_standby_was_wiped_in_an_outage_of_the_store():
    keep_their_times({320000105: "first"})
