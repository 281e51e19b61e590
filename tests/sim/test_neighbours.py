"""Faults among busy neighbours: two that fall silent together, and drains when the caches around are nearly full."""

from functools import cache

import pytest
from sim import test_prefill as cached
from sim.test_two_losses import ROOMS
from simulated import Probe, events, longest_admission_s, running
from warm import shared

from draftcell.lab.check.darkness import DARK_S
from draftcell.protocol import phone as wire


@pytest.mark.parametrize("kind", ["isolate", "power_loss"])
def test_a_rider_who_moves_in_finds_the_third_server_in_time(kind):
    sim = shared(running, {"cell": 0, "count": 2}, {"cell": 3, "count": 2, "reply_tokens": 2000}, servers=6)
    for name in ("s0", "s1"):
        sim.faults.inject(kind, sim.machines[name])
    sim.run_for(4)
    moved_s = sim.now_s
    sim.move(3, 0)
    sim.run_for(2.5)
    assert any(row["phone"] == 3 and row["tokens"] for row in events(sim, "ack", moved_s + 0.1))


def test_a_rider_who_moves_in_does_not_wait_out_a_server_that_accepts_its_dial_and_says_nothing():
    sim = shared(running, {"cell": 0, "count": 2}, {"cell": 3, "count": 2, "reply_tokens": 2000}, servers=6)
    for name in ("s0", "s1"):
        sim.faults.inject("pause", sim.machines[name])
    sim.run_for(4)
    moved_s = sim.now_s
    sim.move(3, 0)
    sim.run_for(3)
    assert any(row["phone"] == 3 and row["tokens"] for row in events(sim, "ack", moved_s + 0.1))


@pytest.mark.parametrize("losses", ROOMS)
def test_two_busy_neighbours_are_cut_off_together(losses):
    sim = shared(cached.running, 60, 50, 30, 40, 40, 40, servers=6, lend=True, losses=losses)
    repairs = [sim.faults.inject("isolate", cell=cell) for cell in (0, 1)]
    sim.run_for(6)
    for repair in repairs:
        repair()
    sim.conclude()


@cache
def ends_of_two_recoveries(losses):
    sim = cached.running(80, 70, 30, *[15] * 7, servers=10, lend=True, losses=losses)
    lost_s = sim.now_s
    for cell in (0, 1):
        sim.faults.inject("isolate", cell=cell)
    waiting = {session.hex() for cell in (0, 1) for session in cached.service(sim, cell).scheduler.placement.seats}
    waiting &= {row["session"] for row in events(sim, "admit")}
    sim.run_for(5)
    done_s = {}  # by server, when it last gave one of those sessions its first turn
    for batch in events(sim, "batch", lost_s):
        checked = {job[0] for job in batch["jobs"] if job[2] is not None}
        if batch["server"] > 1 and checked & waiting:
            waiting -= checked
            done_s[batch["server"]] = batch["end"]
    return done_s, waiting


@pytest.mark.parametrize("losses", [1, 2])
def test_every_verifier_shares_two_recoveries_and_no_session_is_left(losses):
    done_s, waiting = ends_of_two_recoveries(losses)
    assert len(done_s) == 8 and not waiting


@pytest.mark.parametrize("losses", [1, 2])
def test_the_verifiers_that_share_two_recoveries_finish_together(losses):
    done_s, _ = ends_of_two_recoveries(losses)
    assert max(done_s.values()) - min(done_s.values()) < 0.8


def drain_among_crowded_caches(losses=1):
    sim = cached.running(70, 50, 50, 50, 50, servers=5, lend=True, for_s=40, cache_tokens=32_000, losses=losses)
    since_s, old = sim.now_s, sim.primary()
    old.node.drain(stopping=True)
    sim.run_until(lambda: sim.primary() not in (old, None), 14, "the handover")
    sim.run_for(0.5)
    newcomer = Probe(sim)
    newcomer.send(wire.Ask(1, wire.Request("Next train?", 1, 20)))
    sim.run_until(old.node.drained, since_s + 14 - sim.now_s, "the drain")
    restart = sim.faults.kill(old)
    sim.run_for(2)
    return sim, since_s, newcomer, restart


@pytest.mark.parametrize("losses", [1, 2])
def test_a_drain_among_crowded_caches_delays_no_reply_and_ends_before_its_deadline(losses):
    sim, since_s, newcomer, _ = drain_among_crowded_caches(losses)
    assert cached.longest_wait_s(sim, since_s) < 1.8
    assert not events(sim, "wait", since_s)
    if losses == 2:  # the drain has room of its own
        assert newcomer.all(wire.Admit) and not newcomer.all(wire.Refuse)


def test_a_drain_among_crowded_caches_shuts_no_rider_out_for_long():
    sim, since_s, _, restart = drain_among_crowded_caches()
    assert len({row["phone"] for row in events(sim, "refuse", since_s)}) <= 14  # of 270, as in 0.7.0
    restart()
    sim.run_for(10)
    assert longest_admission_s(sim, since_s, phones=range(270)) < DARK_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="draining-cell-refuses-riders.md")
def test_a_drain_among_crowded_caches_refuses_nobody():
    sim, since_s, newcomer, restart = drain_among_crowded_caches()
    assert not events(sim, "refuse", since_s)
    assert newcomer.all(wire.Admit)
    restart()
    newcomer.wait_for(wire.Admit, within_s=5)
    assert not newcomer.all(wire.Refuse)


@pytest.mark.parametrize("losses", [1, 2])
def test_an_heir_that_is_kept_busy_by_a_recovery_does_not_count_as_stalling(losses):
    sim = shared(cached.running, 60, 50, 30, 40, 40, 40, servers=6, lend=True, losses=losses)
    for cell in (0, 1):
        sim.faults.inject("isolate", cell=cell)
    heir = sim.machines["s2"]
    sim.run_until(heir.node.resources.prefill.recovering, 2, "the recovery")
    for _ in range(14):
        heir.process.pause()
        sim.run_for(0.1)
        heir.process.busy_s += 0.1
        heir.process.resume()
        sim.run_for(0.02)
    assert not heir.node.resources.stalls.stalling
    assert [sim.primary(cell).name for cell in (0, 1, 2)] == ["s2", "s3", "s2"]


def test_a_small_cell_on_a_shared_verifier_does_not_wait_for_a_rush():
    sim = cached.running(12, 90, 90, servers=3, lend=False, cache_tokens=200_000)
    sim.faults.inject("kill")
    sim.run_for(8)
    since_s = sim.now_s
    sim.run_for(15)
    assert cached.longest_wait_s(sim, since_s) < 1.55
