"""A reply that fills over half of a cache is admitted only while one other verifier has room for all of it."""

import pytest
from msgspec.structs import replace
from simulated import events, fleet, flowing, scenario

from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.verifier import Accelerator
from draftcell.pool.room import PoolRoom
from draftcell.server.hub.plan import plan_workers
from draftcell.settings import ControlSettings

VERIFIER = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 0.2, "cache_tokens": 4000}
LONG = {"count": 1, "prompt_bytes": 100, "reply_tokens": 2400, "agreement": 0.4}


def rides_out_the_loss_of(sim, server):
    sim.run_to(12)
    assert 1 <= len(served := flowing(sim)) <= 2 and events(sim, "refuse")
    sim.faults.inject("kill", sim.machines[server])
    sim.run_for(5)
    assert flowing(sim) >= served
    sim.conclude()


@pytest.mark.parametrize("server", ["s0", "s1", "s2"])
@pytest.mark.parametrize("apart_s", [0, 2])
@pytest.mark.parametrize("lend", [False, True])
def test_three_stations_do_not_each_admit_one(lend, apart_s, server):
    riders = [LONG | {"cell": cell, "join_s": 3 + cell * apart_s, "round_trip_ms": 10} for cell in range(3)]
    rides_out_the_loss_of(fleet(VERIFIER, *riders, lend=lend, station_round_trip_ms=10, seed=2), server)


@pytest.mark.parametrize("server", ["s0", "s1"])
def test_one_station_does_not_start_one_on_every_verifier(server):
    riders = [LONG | {"cell": 0, "join_s": at_s} for at_s in (3, 5, 7)]
    rides_out_the_loss_of(fleet(VERIFIER, *riders, lend=True), server)


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize(("theirs", "served"), [(2000, {1}), (4000, {0, 1})])
def test_one_that_no_other_cache_could_hold_is_refused_and_keeps_nobody_out(lend, theirs, served):
    stations = [{"server": server, "verifier": {"cache_tokens": theirs}} for server in (1, 2)]
    short = {"cell": 0, "count": 1, "join_s": 5, "reply_tokens": 300}
    sim = fleet(VERIFIER, LONG | {"join_s": 3}, short, lend=lend, stations=stations)
    sim.run_to(8)
    assert flowing(sim) == served


def test_short_replies_at_its_heirs_leave_room_for_all_of_it_on_one():
    short = [{"cell": cell, "count": 15, "join_s": [5, 8], "reply_tokens": 220} for cell in (1, 2)]
    sim = fleet(VERIFIER, LONG | {"join_s": 3}, *short, lend=True)
    for at_s in range(9, 20):
        sim.run_to(at_s)
        assert max(sim.machines[name].node.resources.prefill.budget.room for name in ("s1", "s2")) > 2400


@pytest.mark.parametrize("lend", [False, True])
def test_one_that_is_refused_does_not_shut_its_smaller_heirs(lend):
    stations = [{"server": server, "verifier": {"cache_tokens": 2000}} for server in (1, 2)]
    short = [{"cell": cell, "count": 1, "join_s": 6, "reply_tokens": 300} for cell in (1, 2)]
    sim = fleet(VERIFIER, LONG | {"join_s": 3}, *short, lend=lend, stations=stations)
    sim.run_to(9)
    assert flowing(sim) == {1, 2}


@pytest.mark.parametrize("lend", [False, True])
def test_empty_cells_that_have_all_refused_one_do_not_keep_each_other_shut(lend, monkeypatch):
    monkeypatch.setattr(PoolRoom, "fits", False)
    sim = fleet(VERIFIER, *(LONG | {"cell": cell, "join_s": 3} for cell in range(3)), lend=lend)
    sim.run_to(6)
    monkeypatch.undo()
    sim.run_until(lambda: flowing(sim, 0.5), 8, "an admission")


def test_one_is_admitted_although_its_heirs_divide_their_caches_between_workers():
    plan = scenario(LONG | {"join_s": 3}, lend=True)
    sim = Trial(replace(plan, verifier=VerifierSpec(**VERIFIER)), ControlSettings(), Hardware(workers=3), 1)
    sim.run_until(lambda: flowing(sim, 0.5), 12, "an admission")


@pytest.mark.parametrize("workers", [0, 3])
def test_one_is_admitted_beside_a_short_reply(workers):
    plan = scenario({"cell": 0, "count": 1, "join_s": 3, "reply_tokens": 300}, LONG | {"cell": 0, "join_s": 5})
    sim = Trial(replace(plan, verifier=VerifierSpec(**VERIFIER)), ControlSettings(), Hardware(workers=workers), 1)
    sim.run_to(12)
    assert flowing(sim) == {0, 1}


def two_cells(riders, caches, lend, workers, monkeypatch):
    """Their server's heirs have no workers."""

    def plan_one(fleet, name, cores, _):
        return plan_workers(fleet, name, cores, workers * (name == "s0"))

    monkeypatch.setattr("draftcell.lab.sim.machine.plan_workers", plan_one)
    stations = [{"server": n, "verifier": {"cache_tokens": tokens}} for n, tokens in enumerate(caches)]
    stations[0]["cells"] = [0, 1]
    return fleet(VERIFIER, *riders, {"cell": 1, "count": 1, "join_s": 900}, stations=stations, lend=lend)


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize(("cache", "workers"), [(8000, 0), (100_000, 0), (16_000, 2)])
@pytest.mark.parametrize("apart_s", [0, 0.5, 3])
@pytest.mark.parametrize("cells", [(0, 0), (0, 1)])
def test_two_at_one_server_do_not_count_on_the_same_heir(cells, apart_s, cache, workers, lend, monkeypatch):
    wordy = LONG | {"prompt_bytes": 10000, "reply_tokens": 650}
    riders = [wordy | {"cell": cell, "join_s": 3 + apart_s * n} for n, cell in enumerate(cells)]
    sim = two_cells(riders, (cache, 4400, 2400), lend, workers, monkeypatch)
    sim.run_to(12)
    served = flowing(sim)
    assert len(served) == 1 and (served == {0} or apart_s < 3)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_until(lambda: flowing(sim, 0.4) >= served, 5, "the reply to go on")


@pytest.mark.parametrize("lend", [False, True])
def test_nor_do_the_short_replies_of_two_workers(lend, monkeypatch):
    riders = [{"cell": cell, "count": 20, "join_s": [3, 6], "reply_tokens": 250} for cell in (0, 1)]
    sim = two_cells(riders, (30_000, 2000, 2000), lend, 2, monkeypatch)
    sim.run_to(8)
    assert 4 <= len(flowing(sim)) <= 4000 / 200


def test_nor_do_two_workers_each_count_on_all_of_their_heirs_sequences(monkeypatch):
    monkeypatch.setattr(Accelerator, "cache_sequences", property(lambda own: own.cache_tokens // 10_000), raising=False)
    riders = [{"cell": cell, "count": 20, "join_s": [3, 12], "reply_tokens": 900} for cell in (0, 1)]
    sim = two_cells(riders, (640_000, 80_000, 80_000), True, 2, monkeypatch)
    sim.run_to(14)
    assert 4 <= len(flowing(sim)) <= 16


def test_another_cells_guests_do_not_take_the_room_of_its_only_heir():
    stations = [{"server": n, "verifier": {"cache_tokens": tokens}} for n, tokens in enumerate((8000, 4400, 1000))]
    crowd = {"cell": 2, "count": 30, "join_s": [5, 8], "reply_tokens": 220}
    sim = fleet(VERIFIER, LONG | {"join_s": 3, "reply_tokens": 3100}, crowd, stations=stations, lend=True)
    for at_s in range(9, 16):
        sim.run_to(at_s)
        assert sim.machines["s1"].node.resources.prefill.budget.room > 3100
    assert flowing(sim) > {0}


def test_an_empty_cells_rider_goes_ahead_of_a_busy_cells_line(monkeypatch):
    busy = LONG | {"cell": 0, "count": 6, "join_s": 3, "reply_tokens": 1400}
    sim = two_cells([busy, {"cell": 1, "count": 1, "join_s": 6}], (4000, 8000, 8000), False, 0, monkeypatch)
    sim.run_to(6)
    assert events(sim, "refuse") and 6 in flowing(sim)


def test_hopes_at_two_workers_leave_the_heirs_own_riders_their_part(monkeypatch):
    monkeypatch.setattr("draftcell.engine.prefill.claims.Claims.first_hope", lambda *_: 6500)
    riders = [{"cell": cell, "count": 1, "join_s": at_s, "reply_tokens": 500} for at_s in (3, 5) for cell in (0, 1)]
    sim = two_cells(riders, (8000, 8000, 8000), False, 2, monkeypatch)
    sim.run_to(8)
    assert flowing(sim) == {0, 1, 2, 3}


@pytest.mark.parametrize("seed", [2, 3, 5])
def test_one_is_not_sent_to_the_cache_that_was_kept_for_its_loss(seed):
    plan = scenario(LONG | {"join_s": 3}, lend=True)
    sim = Trial(replace(plan, verifier=VerifierSpec(**VERIFIER)), ControlSettings(), Hardware(workers=3), seed)
    sim.run_to(5)
    assert events(sim, "admit")
