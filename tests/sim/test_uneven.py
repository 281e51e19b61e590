"""A fleet with uneven crowds or unlike verifiers works as one pool."""

from statistics import mean

import pytest
from msgspec import convert
from msgspec.structs import replace
from sim import test_prefill as cached
from simulated import RIDERS, events, fleet, running, tokens_s

from draftcell.client.phone import NoDrafter
from draftcell.client.session import Listener
from draftcell.engine.lending import guard
from draftcell.engine.seating.capacity import Capacity
from draftcell.lab.check.waits import Waits
from draftcell.lab.scenario.spec import Scenario, draw_phones
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import Handset
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.visitors import App
from draftcell.lab.sim.world import LateError
from draftcell.pool.forecast import MARGIN, hosting, hosting_slack_s
from draftcell.pool.risks import helpers_lost
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.phone import Request
from draftcell.settings import ControlSettings, cell_urls

VERIFIER = {"max_batch": 4, "fixed_ms": 30, "per_token_ms": 1, "prefill_token_ms": 0.2, "cache_tokens": 50_000}


def test_a_crowded_stations_riders_get_about_the_rate_of_its_quiet_neighbours():
    sim = fleet(VERIFIER, 48, 4, 4, 4, 4, servers=5, lend=True)
    sim.run_for(8)
    since_s, crowded = sim.now_s, tokens_s(sim, range(48)) / 48
    quiet = sum(len(row["tokens"]) for row in events(sim, "ack", since_s) if row["phone"] >= 48) / 5 / 16
    assert crowded > 10 and 0.6 < crowded / quiet < 1.6
    assert mean(batch["sequences"] for batch in events(sim, "batch", since_s)) > 3.8
    sim.faults.inject("pause", sim.machines["s3"])
    sim.conclude()


@pytest.mark.parametrize("seed", [2, 4])
def test_new_sessions_start_on_helpers_when_the_cache_at_home_is_full_before_its_batches_are(seed):
    verifier = {"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 0.1, "cache_tokens": 15_000}
    readers = {"count": 60, "join_s": [0, 3], "reply_tokens": 1200, "draft_tokens_s": 3}
    sim = fleet(verifier, readers, servers=5, lend=True, seed=seed)
    sim.run_for(6)
    assert cached.service(sim).scheduler.running > 30


def test_a_slow_stations_riders_run_on_fast_neighbours_and_its_status_shows_their_rate():
    slow = [{"server": 0, "verifier": {"fixed_ms": 400}}]
    sim = fleet(VERIFIER, {"count": 6, "reply_tokens": 1000}, lend=True, stations=slow)
    sim.run_for(4)
    each, status = tokens_s(sim, range(6)) / 6, sim.primary().status(0)
    assert each > 15 and 5 < status.slowest_5_percent_tokens_s <= status.median_tokens_s < 1.5 * each
    assert cached.service(sim).scheduler.placement.away == 6
    sim.faults.inject("pause", sim.machines["s1"])
    sim.conclude()


def test_a_server_that_is_short_of_cpu_refuses_new_riders_and_keeps_the_2_s_for_the_rest():
    riders = {"count": 500, "join_s": [0, 8], "reply_tokens": 1000}
    sim = running(riders, max_batch=32, fixed_ms=20, hardware=Hardware(call_s=30e-6), for_s=12)
    assert events(sim, "refuse") and sim.primary().status(0).phones > 32
    sim.conclude()


def test_an_app_that_restarts_gets_the_rest_of_its_reply_from_a_process_with_no_cpu_for_newcomers(monkeypatch):
    sim, request = running(), Request("Next train?", 1, max_tokens=4000)

    def start_app():
        handset = Handset(replace(draw_phones(sim.scenario)[0], phone=900), sim.stations[0])
        app = App(sim.world, handset, NoDrafter(), cell_urls(sim.fleet, 0), 0, "900")
        reply = app.ask(request, Listener())
        sim.run_for(1)
        app.close()
        return len(reply.tokens)

    shown = start_app()
    sim.run_for(SEAT_KEPT_S + 1)
    monkeypatch.setattr(Capacity, "by_cpu", lambda _: 0)
    assert start_app() > shown > 0


@pytest.mark.parametrize("call_us", [45, 49, 52])
def test_a_process_that_is_far_too_slow_keeps_the_2_s_except_as_it_hands_over(call_us, monkeypatch):
    """Whether a wait across a handover passes 2 s turns on a few calls more or less. The next test has that bug."""
    judge = Waits.judge

    def judge_all_but_handovers(waits, reply, end_s, epoch=0):
        if epoch > max(reply.epoch, 1):
            assert end_s - reply.progress_s < 2.5
        else:
            judge(waits, reply, end_s, epoch)

    monkeypatch.setattr(Waits, "judge", judge_all_but_handovers)
    riders = {"count": 500, "join_s": [0, 2], "reply_tokens": 1000}
    running(riders, max_batch=32, fixed_ms=20, hardware=Hardware(call_s=call_us * 1e-6), for_s=10).conclude()


@pytest.mark.xfail(strict=True, raises=LateError, reason="handover-before-a-first-token.md")
def test_such_a_process_keeps_them_whenever_it_comes_to_hand_over():
    riders = {"count": 500, "join_s": [0, 2], "reply_tokens": 1000}
    for call_us in range(44, 84):  # about one in five is late, and which one shifts with any change to the core
        running(riders, max_batch=32, fixed_ms=20, hardware=Hardware(call_s=call_us * 1e-6), for_s=5).conclude()


def test_a_slow_station_seats_more_than_its_own_verifier_could_while_the_pool_is_roomy():
    slow = [{"server": 0, "verifier": {"fixed_ms": 400}}]  # which has turns for six
    sim = fleet(VERIFIER | {"fixed_ms": 60}, {"count": 16, "reply_tokens": 1000}, lend=True, stations=slow)
    sim.run_for(5)
    assert cached.service(sim).scheduler.running == 16
    sim.faults.inject("pause", sim.machines["s1"])
    sim.conclude()


def test_a_rush_is_admitted_on_a_strong_helper_only_as_fast_as_the_others_could_take_it_over(monkeypatch):
    verifier = {"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": 1, "cache_tokens": 100_000}
    strong = [{"server": 1, "verifier": {"fixed_ms": 25, "prefill_token_ms": 0.05}}]
    rush = {"count": 30, "join_s": [2, 2.1], "prompt_bytes": 300, "reply_tokens": 1000}
    keys = {"seed": 1, "duration_s": 60, "lend": True, "uplink": {"capacity_mbit_s": 40}, "phones": [RIDERS | rush]}
    sim = Trial(convert(keys | {"verifier": verifier, "stations": strong}, Scenario), ControlSettings(), Hardware(), 1)
    pools, plan = [], guard.make_plan
    monkeypatch.setattr(guard, "make_plan", lambda pool: pools.append(pool) or plan(pool))
    sim.run_for(5)
    assert 0.5 < max(risk.prefill_s / risk.most_s for pool in pools for risk in helpers_lost(pool).values()) < 1.3
    assert cached.service(sim).scheduler.placement.away > 8
    sim.faults.inject("pause", sim.machines["s1"])
    sim.conclude()


def test_a_slow_station_whose_own_seats_are_taken_seats_long_prompts_on_helpers():
    slow = [{"server": 0, "verifier": {"fixed_ms": 400}}]  # which has turns for two
    verifier = {"max_batch": 2, "fixed_ms": 60, "prefill_token_ms": 1, "cache_tokens": 50_000}
    riders = {"cell": 0, "count": 5, "prompt_bytes": 1200, "reply_tokens": 1000}
    sim = fleet(verifier, riders, 1, 1, servers=4, lend=True, stations=slow)
    sim.run_for(9)
    assert cached.service(sim).scheduler.running == 5
    sim.faults.inject("pause", sim.machines["s1"])
    sim.conclude()


@pytest.mark.parametrize(
    "batch_ms",
    [
        120,
        pytest.param(
            160, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="long-replies-keep-a-cell-dark.md")
        ),
    ],
)
def test_a_cell_whose_seats_stay_taken_by_long_replies_seats_more_on_slow_helpers(batch_ms):
    verifier = {"max_batch": 2, "fixed_ms": batch_ms, "prefill_token_ms": 1, "cache_tokens": 50_000}
    sim = fleet(verifier, {"cell": 0, "count": 12, "reply_tokens": 1000}, 1, 1, servers=5, lend=True)
    sim.run_for(9)
    scheduler = cached.service(sim).scheduler
    assert scheduler.running < 12 and not scheduler.placement.away
    sim.run_for(7)
    assert scheduler.running == 12
    speed, placement = scheduler.placement.slowest_host, scheduler.placement
    after_s, prefill_s = hosting(speed, speed, least_s=placement.least_hosting_s)
    assert after_s + prefill_s / MARGIN == pytest.approx(hosting_slack_s(speed, speed))
    host = max(cached.service(sim).helpers.up(), key=lambda helper: helper.sessions)
    sim.faults.inject("pause", sim.machines[host.name])
    sim.conclude()
