"""A server that is short of CPU gives up its work for others, and then its cell. One that falters stays unlisted."""

import logging

from sim import test_prefill as cached
from simulated import Probe, epochs, running

from draftcell.engine.limits import Limit
from draftcell.engine.seating.admission import RUSH
from draftcell.lab.sim.machine import Hardware
from draftcell.protocol import phone as wire

SOUND = Hardware(call_s=1e-6)
LONG = {"count": 8, "reply_tokens": 3000}


def in_bursts(sim, machines, stop_s, run_s, for_s):
    for _ in range(round(for_s / (stop_s + run_s))):
        for machine in machines:
            machine.process.pause()
        sim.run_for(stop_s)
        for machine in machines:
            machine.process.resume()
        sim.run_for(run_s)


def starve(sim, *names, for_s):
    """No stop is long enough to make a standby late, or to lose a helper."""
    in_bursts(sim, [sim.machines[name] for name in names], 0.2, 0.05, for_s)


def fed(sim):
    followers = sim.primary().node.cells[0].service.primary.in_sync.followers
    return sorted(name for name, follower in followers.items() if follower.fed)


def test_a_standby_that_keeps_falling_behind_is_soon_left_as_the_reserve_and_never_caught_up(caplog):
    sim = running(LONG, servers=5, for_s=2)
    with caplog.at_level(logging.INFO, "draftcell"):
        caplog.clear()
        in_bursts(sim, [sim.machines["s1"]], 0.5, 2.5, for_s=24)
    assert 0 < caplog.text.count("s1 fell silent") <= 2
    assert "caught up" not in caplog.text and sim.record(0).reserve.name == "s1"
    sim.run_until(lambda: "s1" in sim.record(0).names, 21, "it to be listed again")
    sim.conclude()


def test_a_starved_standby_is_sent_no_writes_until_it_is_well():
    sim = running(LONG, servers=6, for_s=2)
    starve(sim, "s1", for_s=4)
    assert fed(sim) == ["s2", "s3", "s4"] and "s1" not in sim.record(0).holders
    sim.run_until(lambda: fed(sim) == ["s1", "s2", "s3"] and "s1" in sim.record(0).names, 8, "its return")
    sim.conclude()


def test_starved_standbys_are_called_on_again_when_the_sound_ones_are_lost():
    sim = running(LONG, servers=6, for_s=2)
    starve(sim, "s1", "s2", for_s=4)
    assert fed(sim) == ["s3", "s4", "s5"]
    for name in fed(sim):
        sim.faults.pause(sim.machines[name])
    starve(sim, "s1", "s2", for_s=4)
    assert sorted(sim.record(0).names) == ["s0", "s1", "s2"]
    sim.conclude()


def test_nothing_moves_when_every_server_is_starved():
    sim = running(LONG, servers=6, for_s=2)
    starve(sim, *sim.machines, for_s=4)
    record = sim.record(0)
    starve(sim, *sim.machines, for_s=8)
    assert sim.record(0) == record and len(record.standbys) == 2 and len(fed(sim)) == 3 and epochs(sim) == 1
    sim.conclude()


def test_no_cell_moves_among_servers_that_are_all_as_slow_though_some_are_idle():
    sim = running(LONG | {"cells": 3}, servers=5, fixed_ms=100, hardware=SOUND, for_s=2)
    for machine in sim.machines.values():
        machine.process._call_s = 1e-4
    sim.run_for(12)
    assert any(machine.node.resources.shortage.swamped_s for machine in sim.machines.values())
    assert [sim.record(cell).epoch for cell in range(3)] == [1, 1, 1]


def test_a_starved_helper_is_relieved_of_its_guests_and_gets_none_back_as_soon_as_it_is_idle(monkeypatch):
    monkeypatch.setattr(cached, "Hardware", lambda: SOUND)
    group = {"join_s": [0, 2], "reply_tokens": [300, 500]}
    sim = cached.running(24, servers=4, lend=True, for_s=7, max_batch=4, fixed_ms=30, group=group)
    helper = sim.machines["s3"]
    assert helper.node.lender.hosted
    helper.process._call_s = 2e-4
    sim.run_for(4)
    helper.process._call_s, checked = SOUND.call_s, helper.node.lender.sequences
    sim.run_for(4)
    assert helper.node.lender.sequences == checked
    sim.conclude()


def test_a_cell_leaves_a_primary_that_runs_in_bursts_before_any_deadline_is_in_danger():
    sim = running(LONG, for_s=4)
    starve(sim, "s0", for_s=5)
    assert sim.primary().node.cells[0].service.primary.request.reason == "its process is short of CPU"
    starve(sim, "s0", for_s=10)
    assert epochs(sim) == 2
    sim.conclude()


def test_a_cell_is_slow_to_return_to_a_home_that_it_overloaded():
    sim = running({"count": 4, "reply_tokens": 3000}, fixed_ms=100, hardware=SOUND, for_s=3)
    home = sim.primary()
    home.process._call_s = 3e-4
    sim.run_until(lambda: sim.primary() is not home, 5, "a handover")
    sim.run_for(1)
    for machine in sim.machines.values():
        machine.process._call_s = 0.0
    sim.run_for(50)
    assert epochs(sim) == 2
    sim.settle()
    sim.conclude()


def test_a_cell_soon_returns_to_a_home_that_it_left_for_a_few_long_stalls():
    sim = running(LONG, fixed_ms=100, for_s=2)
    home = sim.primary()
    in_bursts(sim, [home], 0.7, 0.05, for_s=1.5)
    sim.run_until(lambda: sim.primary() is not home, 2, "a handover")
    assert sim.primary().node.cells[0].service.primary.request.reason == "its process is short of CPU"
    sim.run_until(lambda: sim.primary() is home, 15, "the return home")
    sim.conclude()


def test_a_swamped_heir_sees_what_one_move_gains_before_it_makes_another():
    sim = running(LONG | {"cells": 4, "count": 2}, servers=4, fixed_ms=100, hardware=SOUND, for_s=2)
    sim.faults.kill(sim.machines["s0"])
    sim.run_for(6)
    heir = sim.primary(0)
    heir.process._call_s, cells = 1.3e-4, heir.node.resources.loop.schedulers
    sim.run_until(lambda: len(cells) < 2, 8, "a cell to leave")
    sim.run_for(1.5)
    assert len(cells) == 1


def test_an_overfull_server_gives_up_one_cell_at_a_time_and_keeps_the_rest():
    riders = {"count": 8, "cells": 4, "reply_tokens": 3000}
    sim = running(riders, stations=[{"server": 0, "cells": [0, 1, 2, 3]}], max_batch=2, fixed_ms=15, for_s=4)
    hub = sim.machines["s0"]
    cost = hub.node.resources.cost  # which has learnt the new speed, so the verifier does not count as failing
    hub.verifier.slow_to(135)
    cost._moments[:], cost._fresh, cost.fixed_s = 0, [], 0.135
    sim.run_for(5)
    assert [sim.record(cell).primary.name for cell in range(4)].count("s0") == 3


def test_of_a_rush_that_piled_up_behind_a_late_tick_only_a_few_are_let_in_before_the_next():
    sim = running({"count": 1}, for_s=2)
    probes = [Probe(sim, name=f"probe{number}") for number in range(20)]
    sim.run_for(0.3)
    service = sim.primary().node.cells[0].service
    service.session_manager._review_at += 0.5
    sim.run_for(0.25)
    for probe in probes:
        probe.send(wire.Ask(1, wire.Request("Which platform?", seed=1, max_tokens=10)))
    sim.run_for(0.2)
    refusals = [refusal.reason for probe in probes for refusal in probe.all(wire.Refuse)]
    assert refusals == [Limit.CPU] * (len(probes) - RUSH)


def test_a_hub_keeps_its_cells_through_a_busy_second_beside_idle_standbys_that_are_no_quicker():
    riders, hub = {"count": 60, "cells": 2, "reply_tokens": 3000}, {"server": 0, "cells": [0, 1]}
    sim = running(riders, stations=[hub], fixed_ms=30, hardware=SOUND, for_s=4)
    process = sim.primary().process
    for _ in range(3):
        process.pause()
        sim.run_for(0.33)
        process.busy_s += 0.33
        process.resume()
        sim.run_for(0.015)
    sim.run_for(1)
    assert [sim.record(cell).epoch for cell in (0, 1)] == [1, 1]
    sim.conclude()
