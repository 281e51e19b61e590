"""An uplink on which the floor share is too thin for a weak phone's handshake."""

import json

import numpy as np
import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, events, flowing, longest_gap_s, running

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import FLOOR
from draftcell.control.policies import make_controller
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.protocol.limits import MAX_ADMITTED
from draftcell.protocol.phone import Alive, stamp
from draftcell.settings import CellSettings, ControlSettings

ALIVE_BYTES = 8


def measured(channels, mbit_s, tls=False, policy="flow"):
    """A controller that has had four signs of life from each phone, over these channels, and no draft."""
    cell = CellSettings(id=0, home="s0", capacity_mbit_s=mbit_s)
    control = make_controller(ControlSettings(policy=policy), cell, VerifierCost(64), tls)
    for seat in range(len(channels)):
        control.seat(seat, str(seat), 0.0)
    for second in range(40):
        for tick in range(10):
            control.plan(second + tick / 10)
        if second % 10 == 9:
            took_s = 0.03 + (ALIVE_BYTES + 6 + 52) * 8 / (mbit_s * 1e6 * control.share[: len(channels)] * channels)
            for seat, transit_s in enumerate(took_s.tolist()):
                control.alive(seat, second + 1.0, Alive(stamp(second + 1 - transit_s), 0), ALIVE_BYTES)
    return control


@pytest.mark.parametrize("policy", ["flow", "cohorts"])
@pytest.mark.parametrize(("mbit_s", "tls", "reconnect_bytes"), [(2, False, 356), (5, True, 900)])
def test_every_phone_holds_a_share_on_which_it_could_reconnect_in_time(policy, mbit_s, tls, reconnect_bytes):
    channels = np.r_[np.linspace(0.05, 0.3, 60), np.ones(640)]
    control = measured(channels, mbit_s, tls, policy)
    bytes_s = control.share[:700] * channels * mbit_s * 1e6 / 8
    assert (reconnect_bytes / bytes_s).max() < 3.5
    assert 700 <= control.reserves.most_seats < 850


@pytest.mark.parametrize("tls", [False, True])
def test_an_ample_uplink_has_all_its_seats(tls):
    control = measured(np.linspace(0.07, 1, MAX_ADMITTED), 40, tls)
    assert control.reserves.most_seats == MAX_ADMITTED
    assert control.share == pytest.approx(FLOOR)


def test_a_phone_that_feigns_a_dead_channel_takes_few_seats():
    assert measured(np.r_[0.0005, np.ones(499)], 40).reserves.most_seats >= MAX_ADMITTED - 30


def test_a_kill_and_the_return_home_keep_every_promise_on_a_scarce_uplink(tmp_path):
    whole = load_scenario("scarce-uplink")
    scenario = replace(whole, duration_s=62, faults=(replace(whole.faults[0], at_s=15),))
    report = simulate(scenario, ControlSettings(), tmp_path)
    rows = [json.loads(line) for line in (tmp_path / "history.jsonl").open() if '"batch"' in line or '"ack"' in line]
    assert [row["server"] for row in rows if row["event"] == "batch"][-1] == 0
    before, after = (
        sum(len(row["tokens"]) for row in rows if row["event"] == "ack" and at <= row["t"] < at + 5) for at in (10, 23)
    )
    assert after > 0.9 * before
    assert report.held
    acked_at = {}
    for row in (row for row in rows if row["event"] == "ack" and row["t"] > 23):
        assert row["t"] - acked_at.get(row["session"], row["t"]) < 1.3
        acked_at[row["session"]] = row["t"]


def test_a_planned_move_does_not_wait_for_a_thin_uplink():
    riders = {"count": 80, "channel": [0.15, 1], "reply_tokens": 3000}
    sim = running(riders, max_batch=16, uplink={"capacity_mbit_s": 0.3}, for_s=25)
    assert len(flowing(sim)) == 80
    old, since_s = sim.primary(), sim.now_s
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 10, "a handover")
    sim.run_for(3)
    assert longest_gap_s(sim, since_s) < 1.0


def test_the_last_phone_to_follow_a_failover_has_a_thin_uplinks_spare_for_two_seconds():
    sim = running({"count": 6, "reply_tokens": 3000}, uplink={"capacity_mbit_s": 2})
    old = sim.primary()
    Probe(sim).ask(LONG)
    sim.faults.inject("kill")
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 8, "a failover")
    shares = []
    for _ in range(2):
        sim.run_for(1.3)
        shares.append(next(row["set"]["probe"] for row in reversed(events(sim, "shares")) if "probe" in row["set"]))
    assert shares[0] > 0.9 and shares[1] < 0.05


def test_cohorts_in_a_cell_that_its_verifier_can_only_just_serve_keep_slack_for_a_fault():
    whole = load_scenario("rush-hour")
    crowd = replace(whole.phones[0], join_s=(0, 3), draft_tokens_s=(3, 20), round_trip_ms=(10, 100))
    verifier, uplink = replace(whole.verifier, fixed_ms=120), replace(whole.uplink, bytes_per_draft_token=500)
    scenario = replace(whole, duration_s=15, warmup_s=5, phones=(crowd,), verifier=verifier, uplink=uplink)
    assert simulate(scenario, ControlSettings(policy="cohorts")).longest_wait_s < 1.4


def test_distant_standbys_are_not_taken_for_weak_channels():
    whole = load_scenario("far-stations")
    crowd = replace(whole.phones[0], count=400, join_s=(0, 3))
    scenario = replace(whole, duration_s=8, warmup_s=4, station_round_trip_ms=500, phones=(crowd,), faults=())
    report = simulate(scenario, ControlSettings())
    assert not report.refusals and not report.put_off
