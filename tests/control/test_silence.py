"""A phone that cannot be heard behind its draft, and one that asks again while it is in a batch."""

import numpy as np
import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, running

from draftcell.control.base import Outcome, Room
from draftcell.control.cost import VerifierCost
from draftcell.control.crowd import Uplink
from draftcell.control.policies import make_controller
from draftcell.control.uploads import LONGEST_EXCUSE_S, Uploads
from draftcell.lab.scenario import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Refuse
from draftcell.settings import CellSettings, ControlSettings


@pytest.mark.parametrize("policy", ["flow", "cohorts", "loose", "lockstep"])
def test_a_crowd_that_takes_the_spare_uplink_costs_no_uploading_phone_its_seat(policy):
    whole = load_scenario("heavy-drafts")
    early = replace(whole.phones[0], count=100, join_s=(0, 1), channel=0.05, reply_tokens=8000)
    crowd = replace(whole.phones[0], count=900, join_s=(2.5, 2.6), channel=1.0)
    uplink = replace(whole.uplink, bytes_per_draft_token=16_000)
    scenario = replace(whole, duration_s=14, warmup_s=1, uplink=uplink, phones=(early, crowd))
    report = simulate(scenario, ControlSettings(policy=policy))
    assert report.held and not report.refusals


def test_a_floor_share_too_thin_for_a_light_message_costs_no_phone_its_seat():
    whole = load_scenario("rush-hour")
    verifier, uplink = replace(whole.verifier, max_batch=8), replace(whole.uplink, capacity_mbit_s=0.625)
    riders = (replace(whole.phones[0], count=75),)
    scenario = replace(whole, seed=1, duration_s=16, warmup_s=8, verifier=verifier, uplink=uplink, phones=riders)
    report = simulate(scenario, ControlSettings(policy="cohorts"))
    assert report.held and not report.refusals


def test_a_phone_that_never_sends_its_heavy_draft_loses_its_seat_later():
    sim = running(uplink={"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}, for_s=1)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(21)
    assert not probe.all(Refuse)
    assert "silent" in probe.wait_for(Refuse, within_s=2).reason


@pytest.mark.parametrize(("token_bytes", "excused_s"), [(3, 0), (4003, 11.7), (64_000, LONGEST_EXCUSE_S)])
def test_silence_is_excused_only_until_a_heavy_draft_is_heard_and_never_for_ever(token_bytes, excused_s):
    uploads = Uploads(Uplink(5e6, token_bytes, 23, 52), np.zeros(MAX_SEATS, bool))
    uploads.ordered(0, 1, 0.0, 0.3)
    assert uploads.excused_s(0) == pytest.approx(excused_s, abs=0.1)
    uploads.heard(0, 1.0, 1)
    assert not uploads.excused_s(0)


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
