"""Cases in which a promise of time is known not to be kept. Each names its file in journal/bugs, with the arithmetic.

A test fails as expected only if the checker reports that very promise.
"""

import pytest
from msgspec.structs import replace
from simulated import fleet, running

from draftcell.lab.sim import network
from draftcell.lab.sim.world import ViolationError

LONG = {"reply_tokens": 3000, "draft_tokens_s": 5}


def known(name, broken):
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(ViolationError, match=broken), reason=f"{name}.md")


@pytest.mark.parametrize(
    "count", [60, 150, pytest.param(200, marks=known("train-into-a-full-cell", "fair .* under 0.1% of the uplink"))]
)
def test_more_than_a_thousand_phones_each_have_their_share(count):
    riders = LONG | {"join_s": [0, 1]}
    train, full = riders | {"count": count, "move_s": 3}, riders | {"cell": 1, "count": 970}
    sim = fleet({"max_batch": 600, "fixed_ms": 400}, train, full)
    sim.run_for(4)
    sim.conclude()


@known("train-into-a-full-cell", "resume was broken")
def test_a_train_resumes_in_a_full_cell_that_no_verifier_may_help():
    train, full = LONG | {"count": 40, "move_s": 7}, LONG | {"cell": 2, "count": 50}
    sim = fleet({"max_batch": 4, "fixed_ms": 100}, train, full, servers=4)
    sim.run_for(4)
    sim.faults.inject("kill")
    sim.run_for(3)
    sim.conclude()


@known("more-servers-lost-than-planned-for", "resume was broken")
def test_replies_resume_when_a_primary_and_most_of_its_pool_are_lost():
    verifier = {"max_batch": 8, "fixed_ms": 16, "prefill_token_ms": 1, "cache_tokens": 100_000}
    sim = fleet(verifier, LONG | {"count": 120, "prompt_bytes": 600}, 2, servers=14, lend=True, losses=2)
    sim.run_for(6)
    for server in (0, *range(3, 14)):
        sim.faults.inject("kill", sim.machines[f"s{server}"])
    sim.conclude()


@known("phones-too-weak-to-dial-in-time", "resume was broken")
def test_phones_resume_when_the_radio_comes_back_with_a_very_weak_signal():
    sim = running(LONG | {"count": 30}, uplink={"capacity_mbit_s": 1})
    repair = sim.faults.inject("drop_phones")
    for handset in sim._handsets.values():
        handset.spec = replace(handset.spec, channel=0.01)
    sim.run_for(3)
    repair()
    sim.run_for(2)
    sim.conclude()


@known("drain-with-no-spare-link", "fair was broken")
def test_a_weak_phone_that_keeps_no_spare_link_rides_out_a_drain(monkeypatch):
    monkeypatch.setattr("draftcell.client.links.SPARE_GAP_S", 1000)
    riders = LONG | {"count": 40, "channel": 0.1, "round_trip_ms": 300}
    sim = running(riders, uplink={"capacity_mbit_s": 1}, for_s=10)
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: not old.process.alive, 25, "the drained server to stop")
    sim.conclude()


@known("move-to-a-cell-that-is-cut-off", "resume was broken")
def test_a_rider_resumes_in_a_cell_that_reaches_no_server_of_the_old_one():
    sim = running(LONG | {"cell": 0, "count": 2}, LONG | {"cell": 4, "count": 2}, servers=8)
    near, far = ["s0", "s1", "s2", "s3"], ["s4", "s5", "s6", "s7"]
    sim.faults.cut([path for one in near for other in far for path in ((one, other), (other, one))])
    sim.move(0, 4)
    sim.conclude()


def test_tokens_go_on_when_both_standbys_and_the_reserve_are_lost(monkeypatch):
    writers = {"cell": 0, "count": 25, "prompt_bytes": 16_000, "reply_tokens": 2, "think_s": 0.5, "prefix": "short"}
    sim = running(LONG | {"count": 1}, writers, prefix_bytes={"short": 4}, max_batch=64, servers=5, for_s=15)
    for phone in range(1, 26):
        sim.riders[phone].leave()
    sim.run_for(1)
    monkeypatch.setattr(network, "BYTES_PER_S", 10e6 / 8)
    for name in ("s1", "s2", "s3"):
        sim.faults.kill(sim.machines[name])
    sim.conclude()


@known("failover-among-far-stations", "resume was broken")
def test_replies_resume_among_stations_that_are_over_a_second_apart():
    sim = running(LONG | {"count": 6, "join_s": 10}, station_round_trip_ms=1200, for_s=16)
    sim.faults.inject("pause")
    sim.run_for(3)
    sim.conclude()


def test_a_rider_who_moves_out_of_a_cell_in_doubt_resumes_in_time():
    sim = running(LONG | {"count": 2}, LONG | {"cell": 1, "count": 1}, servers=4, for_s=3)
    for restart in [sim.faults.inject("kill", machine) for machine in sim.machines.values()][:3]:
        restart()
    sim.move(0, 1)
    sim.run_for(3)
    assert sim.record(0).unmerged
    sim.conclude()
