"""A phone that cannot be heard behind its draft, and one that asks again while it is in a batch."""

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, running

from draftcell.control.base import Outcome, Room
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.policies import make_controller
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.phone import Wait
from draftcell.settings import CellSettings, ControlSettings


@pytest.mark.parametrize("policy", ["flow", "cohorts", "loose", "lockstep"])
def test_a_crowd_that_takes_the_spare_uplink_costs_no_uploading_phone_its_seat(policy):
    whole = load_scenario("heavy-drafts")
    early = replace(whole.phones[0], count=100, join_s=(0, 1), channel=0.05, reply_tokens=8000)
    crowd = replace(whole.phones[0], count=900, join_s=(2.5, 2.6), channel=1.0)
    uplink = replace(whole.uplink, bytes_per_draft_token=16_000)
    scenario = replace(whole, duration_s=14, warmup_s=1, uplink=uplink, phones=(early, crowd))
    report = simulate(scenario, ControlSettings(policy=policy))
    assert report.held and not report.refusals and not report.put_off


def test_a_floor_share_too_thin_for_a_light_message_costs_no_phone_its_seat():
    whole = load_scenario("rush-hour")
    verifier, uplink = replace(whole.verifier, max_batch=8), replace(whole.uplink, capacity_mbit_s=0.625)
    riders = (replace(whole.phones[0], count=75),)
    scenario = replace(whole, seed=1, duration_s=16, warmup_s=8, verifier=verifier, uplink=uplink, phones=riders)
    report = simulate(scenario, ControlSettings(policy="cohorts"))
    assert report.held and not report.refusals and not report.put_off


def silent_until_unseated(token_bytes, others):
    """How long a phone that never speaks after its ask keeps its seat, among others that want the uplink."""
    cost = VerifierCost(64)
    cell = CellSettings(id=0, home="s0", bytes_per_draft_token=token_bytes)
    control = make_controller(ControlSettings(), cell, cost)
    for seat in range(others + 1):
        control.seat(seat, str(seat), 0.0)
    control.start(0, 0.0, 100, 0.0)
    control.uploads.ordered(0, 1, 0.0)
    ticks = 0
    while (now := ticks / 20) < SEAT_KEPT_S + control.excused_s(0):
        control.plan(now)
        ticks += 1
    return now


@pytest.mark.parametrize(
    ("token_bytes", "others", "least_s", "most_s"),
    [(0, 0, 10, 10), (0, 999, 10, 10), (4000, 0, 10, 10), (4000, 599, 30, 60), (4000, 999, 130, 130)],
)
def test_a_silent_phone_keeps_its_seat_until_it_has_had_the_airtime_for_its_draft(token_bytes, others, least_s, most_s):
    assert least_s <= silent_until_unseated(token_bytes, others) <= most_s


def test_a_phone_that_never_sends_its_heavy_draft_loses_its_seat():
    sim = running(uplink={"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}, for_s=1)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(SEAT_KEPT_S + 1)
    assert not probe.all(Wait)
    assert "silent" in probe.wait_for(Wait, within_s=12).reason


@pytest.mark.parametrize("weakest", [0.015, 0.002])
def test_heavy_drafts_cost_no_phone_its_seat_however_weak_its_channel(weakest):
    whole = load_scenario("heavy-drafts")
    crowd = replace(whole.phones[0], count=590, join_s=(0, 2))
    weak = replace(crowd, count=10, join_s=(2, 3), channel=(weakest, 2 * weakest), reply_tokens=1000)
    report = simulate(replace(whole, duration_s=30, warmup_s=8, phones=(crowd, weak)), ControlSettings())
    assert report.held and not report.refusals and not report.put_off


@pytest.mark.parametrize("policy", ["cohorts", "loose", "lockstep"])
def test_a_phone_that_walks_out_of_its_batch_keeps_its_place_once(policy):
    cost = VerifierCost(1)
    cost.observe(1, 0, 0.03)
    control = make_controller(ControlSettings(policy=policy), CellSettings(id=0, home="s0"), cost)
    for seat in range(3):
        control.seat(seat, str(seat), 10.0)
        control.start(seat, 10.0, 1, 1 - seat / 10)
    control.orders(10.0)
    served = []
    for now in (10.03, 10.06, 10.09, 10.12):
        [(seat, _)] = control.pick(now, Room(1))
        served.append(seat)
        if seat == 0:
            control.stop(seat, now)
            control.start(seat, now, 1, 5.0)
        else:
            control.verified(now, [Outcome(seat, 0, 1, 0, 0)])
            control.stop(seat, now)
    assert served == [0, 0, 1, 2]
