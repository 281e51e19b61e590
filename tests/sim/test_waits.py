"""Crowds, faults and outages that once cost admitted phones their 2 s or their 5 s."""

import pytest
from msgspec import convert, to_builtins
from msgspec.structs import replace
from simulated import Probe, events, fleet, flowing, scenario

from draftcell.lab.scenario.spec import fleet_for
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.settings import ControlSettings, Fleet

CHANNELS = [[0, 0.05], [1, 0.08], [10, 0.35], [50, 0.8], [100, 1.0]]
CACHED = {"max_batch": 8, "fixed_ms": 40, "per_token_ms": 0.1, "prefill_token_ms": 0.1, "cache_tokens": 15_000}
READERS = {"join_s": [0, 5], "prompt_bytes": [100, 900], "reply_tokens": [600, 1200], "draft_tokens_s": [3, 10]}


def test_a_heavy_tree_that_is_caught_by_a_crowd_costs_no_seat():
    fast = {"count": 60, "draft_tokens_s": [30, 60], "agreement": [0.7, 0.9], "reply_tokens": [400, 1000]}
    groups = [group | {"ranked": 3, "channel": CHANNELS} for group in (fast, {"count": 300, "join_s": [5, 7]})]
    uplink = {"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}
    sim = fleet({"max_batch": 64, "fixed_ms": 100}, *groups, uplink=uplink)
    sim.run_for(18)
    sim.conclude()
    assert not events(sim, "refuse") + events(sim, "wait")


def test_a_poll_does_not_make_a_lender_forget_the_turns_that_wait_for_its_batch():
    sim = fleet({"max_batch": 16, "fixed_ms": 250}, 88, 88, 88, 6, servers=4, lend=True)
    sim.run_for(9)
    sim.faults.inject("kill")
    sim.run_for(6)
    sim.conclude()


def test_sessions_leave_a_helper_that_becomes_slow_and_it_helps_again_once_it_is_quick():
    crowd = {"count": 160, "prompt_bytes": [100, 900], "reply_tokens": [300, 600], "draft_tokens_s": [3, 10]}
    sim = fleet(CACHED | {"max_batch": 16, "cache_tokens": 250_000}, crowd, lend=True)
    sim.run_for(8)
    helper = max(sim.machines.values(), key=lambda machine: machine.node.lender.texts.live(machine.process.time()))
    quick = helper.verifier._settings
    helper.verifier._settings = replace(quick, fixed_ms=600)
    sim.run_for(8)
    helper.verifier._settings, checked = quick, helper.node.lender.sequences
    sim.run_for(4)
    sim.conclude()
    assert helper.node.lender.sequences > checked + 100


def test_replies_that_have_lost_their_seats_resume_on_helpers_when_their_own_cache_is_full():
    sim = fleet(CACHED, READERS | {"count": 60}, servers=5, lend=True)
    sim.run_for(12)
    reading = flowing(sim)
    repair = sim.faults.inject("drop_phones")
    service = sim.primary().node.cells[0].service
    service.scheduler.seats.served_s += SEAT_KEPT_S
    sim.run_for(2)
    assert not service.scheduler.seats
    repair()
    assert flowing(sim, 4.9) >= reading and len(reading) > 50


def test_a_rider_who_moves_to_a_cache_that_is_full_of_guests_is_checked_where_it_was():
    empty = [{"cell": cell, "count": 1, "join_s": 900} for cell in (1, 4)]
    sim = fleet(CACHED, READERS | {"count": 100}, *empty, servers=8, lend=True)
    sim.run_for(20)
    request = wire.Request("Which platform for the airport? " * 200, 2**40, 1000)
    Probe(sim, cell=4).ask(request)
    moved = Probe(sim, cell=1)
    moved.resume(request, 0, from_cell=4)
    sim.run_for(3)
    assert len(moved.tokens()) > 5 and not moved.all(wire.Refuse | wire.Wait)


@pytest.mark.parametrize("policy", ["fifo", "tetris", "naive"])
def test_a_fleet_file_keeps_the_deadlines_whichever_policy_it_names(policy):
    plan = scenario({"count": 30, "channel": CHANNELS}, uplink={"capacity_mbit_s": 2, "bytes_per_draft_token": 4000})
    control = ControlSettings(policy=policy)
    sim = Trial(plan, control, Hardware(), 1, replace(fleet_for(plan, control), control=control))
    sim.run_for(4)
    assert sim.conclude().waits.excused == 0


def test_only_the_stand_in_runs_without_deadlines():
    bench = fleet_for(scenario(), ControlSettings(policy="fifo"))
    with pytest.raises(ValueError, match="as_published"):
        convert(to_builtins(bench) | {"model": {"name": "distilgpt2"}}, Fleet)


def test_a_turn_is_lent_only_if_there_would_be_time_to_do_it_again():
    verifier = {"max_batch": 8, "fixed_ms": 250, "prefill_token_ms": 1}
    sim = fleet(verifier, {"count": 26, "reply_tokens": [5, 40]}, lend=True, policy="lockstep")
    sim.run_for(7)
    for name in ("s1", "s2"):
        assert sim.machines[name].node.lender.sequences
        sim.faults.hang_verifier(sim.machines[name])
    sim.conclude()
