"""Cells and requests that stop or wait after a fault that the promises cover. Each names its file in journal/bugs."""

import pytest
from open_bugs import open_bug, promised
from sim.test_limits_of_time import known
from sim.test_lone_standby import without_s1
from sim.test_moves_between_cells import begin, leave, part
from sim.test_moves_between_cells import fleet as two_sides
from sim.test_notices_in_doubt import told, without_the_home
from sim.test_open_crowds import longest_wait_s
from sim.test_proxies import continued
from sim.test_slow_shaper import slow_down
from sim.test_surplus import fill_disk, held_by
from simulated import LONG, Probe, fleet, flowing, running

from draftcell.lab.sim.records import RecordClient
from draftcell.protocol import phone as wire
from draftcell.server.metrics.outages import Outages

RIDERS = {"count": 2, "reply_tokens": 3000}


@open_bug("dead-spare-and-a-store-outage")
def test_a_cell_with_a_long_dead_spare_goes_on_once_the_store_is_back_although_its_primary_died_meanwhile():
    sim = running(RIDERS, servers=6)
    sim.faults.kill(sim.machines["s5"])
    assert len(flowing(sim, 5)) == 2 and "s5" not in sim.record(0).names
    mend = sim.faults.inject("etcd_down")
    sim.run_for(1)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(1)
    mend()
    promised(len(flowing(sim, 5)) == 2, "the cell stays stopped with four of its six servers up")


@open_bug("only-listed-standby-fails-without-the-store")
def test_a_server_that_returns_stands_in_for_a_standby_whose_claim_had_timed_out(monkeypatch):
    sim, start = without_s1()
    sim.run_for(3)
    monkeypatch.setattr(RecordClient, "swap", lambda client, *swap: sim.world.after(0.01, lambda: swap[-1]("silent")))
    wake = sim.faults.inject("pause", sim.machines["s0"])
    start()
    sim.run_for(4)
    wake()
    assert len(flowing(sim, 8)) == 2
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(1)
    promised(len(flowing(sim, 4)) == 2, "the cell stopped for the loss of a standby")


@open_bug("no-notice-in-a-doubt")
def test_a_station_has_its_notice_after_a_power_cut_although_one_server_stays_off():
    sim, _ = without_the_home("sound")
    assert sim.serving()
    sim.run_for(5)
    promised(told(sim) is not None, "a phone that asks for the notice is kept waiting")


@open_bug("error-waits-for-a-dead-server")
def test_a_resume_of_an_unknown_session_gets_its_error_although_a_far_server_is_dead():
    sim = running(1, servers=12, for_s=4)
    starts = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    for name in sorted(starts.keys() - {"s11"}):
        starts[name]()
    assert flowing(sim, 6)
    probe = Probe(sim)
    for _ in range(10):
        probe.resume(LONG, 5)
        sim.run_for(1)
    assert probe.all(wire.Wait | wire.Error)
    promised(probe.all(wire.Error), "after 10 s it is still told to wait")


@pytest.mark.parametrize("cut", [False, pytest.param(True, marks=open_bug("moved-response-needs-its-first-cell"))])
def test_a_response_goes_on_at_a_new_station_whether_or_not_its_first_cell_is_in_reach(cut):
    sim = two_sides()
    leave(sim, begin(sim))
    assert leave(sim, continued(sim, 2, 2))
    if cut:
        part(sim)
    promised(continued(sim, 3, 4, for_s=6).tokens(), "it waits for its first cell")


@open_bug("cut-site-prefills-from-cold")
def test_replies_resume_in_time_if_a_sites_backhaul_is_cut_while_another_server_leads():
    verifier = {"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 2, "cache_tokens": 100_000}
    riders = {"count": 12, "prompt_bytes": 1600, "reply_tokens": 3000}
    sim = fleet(verifier, riders, servers=5, lend=True, stations=[{"server": 0, "site_disk": True}])
    sim.run_for(8)
    start = sim.faults.inject("kill")
    sim.run_for(10)
    start()
    sim.run_for(2)
    assert sim.primary().name != "s0" and longest_wait_s(sim) <= 5
    sim.faults.inject("backhaul_cut", sim.machines["s0"])
    assert flowing(sim, 14)
    promised(longest_wait_s(sim) <= 5, f"a rider waited {longest_wait_s(sim):.1f} s")


@known("admitted-phones-with-no-share", "fair .* under 0.1% of the uplink")
def test_a_rider_who_moves_in_has_a_share_while_the_shaper_is_slow(monkeypatch):
    sim = running(RIDERS | {"count": 1, "move_s": 5}, RIDERS | {"cell": 1, "count": 1}, for_s=4)
    slow_down(monkeypatch, sim, 1.8)
    sim.run_for(12)
    sim.conclude()


@open_bug("small-disk-fetches-its-copy-again")
def test_a_disk_that_is_too_small_for_its_copy_does_not_keep_fetching_it():
    sim = running({"count": 2, "reply_tokens": 3, "think_s": 1}, servers=4, retention_s=15, for_s=17)
    room, full, deletions = 0.8 * held_by(sim, "s1"), False, 0
    assert room > 10
    for _ in range(400):
        if not full and held_by(sim, "s1") > room:
            fill_disk(sim, "s1")
            full = True
        elif full and not held_by(sim, "s1"):
            sim.machines["s1"].folder.unstick()
            full, deletions = False, deletions + 1
        sim.run_for(0.05)
    promised(deletions <= 4, f"it deleted its copy {deletions} times in 20 s")


@open_bug("refusal-with-no-time-to-retry")
def test_an_ask_for_a_reply_that_has_moved_beyond_a_cut_is_told_when_to_retry():
    sim = two_sides()
    shown = leave(sim, begin(sim))
    there = Probe(sim, cell=4)
    there.resume(LONG, 1, from_cell=0)
    there.wait_for(wire.Admit)
    sim.run_for(1)
    assert shown and leave(sim, there)
    part(sim)
    (again := Probe(sim)).send(wire.Ask(1, LONG))
    retry_ms = again.wait_for(wire.Refuse, 8).retry_ms
    promised(retry_ms >= 250, f"she is told to ask again in {retry_ms} ms")


@open_bug("late-failover-pages-nobody")
def test_a_failover_that_keeps_riders_waiting_for_over_5_s_reaches_the_alerts_threshold():
    """`DraftcellLateFailover` fires once the outage that a new primary saw is 5 s long."""
    sim = running(RIDERS | {"join_s": 10}, station_round_trip_ms=1200, for_s=16)
    sim.faults.inject("pause")
    seen = {name: Outages() for name in ("s1", "s2")}
    for _ in range(60):
        sim.run_for(0.25)
        for name, outages in seen.items():
            outages.sample(sim.machines[name].node.cells, sim.now_s)
    outage_s = max(outages.longest_s(0) for outages in seen.values())
    assert outage_s > 0 and longest_wait_s(sim) > 5
    promised(outage_s >= 5, f"riders waited {longest_wait_s(sim):.1f} s, and the metric says {outage_s:.1f} s")
