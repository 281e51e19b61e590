"""No standby can stop a handover, and no handover is made that cannot help."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from open_bugs import open_bug, promised
from simulated import epochs, fleet, flowing, longest_gap_s, running
from warm import shared

from draftcell.settings import ControlSettings

RIDERS = {"count": 40, "reply_tokens": 3000}


@pytest.mark.parametrize("cut_off", ["s1", "s2"])
@pytest.mark.parametrize("kind", ["full_disk", "hang_verifier", "drain", "pause", "deafen"])
def test_a_standby_that_cannot_reach_the_record_store_is_passed_over(kind, cut_off):
    sim = shared(running, RIDERS, max_batch=64)
    sim.faults.cut_from_records(sim.machines[cut_off])
    sim.faults.inject(kind)
    sim.run_until(lambda: sim.primary().name not in ("s0", cut_off), 2, "the other standby to take the cell")
    sim.conclude()


def test_a_drain_prefers_a_standby_that_has_room():
    sim = running(12, 1, 1, servers=4, max_batch=2, fixed_ms=120)
    crowded = sim.machines["s1"]
    crowded.node.resources.cost.fixed_s *= 3
    crowded.node.resources.cost.observe = lambda *batch: None
    sim.run_for(3)
    sim.faults.inject("drain", sim.machines["s0"])
    sim.run_until(lambda: sim.primary().name != "s0", 10, "a handover")
    assert sim.primary().name == "s2"


def test_a_drain_passes_over_a_standby_that_never_gets_ready():
    sim = shared(running, RIDERS, max_batch=64)
    sim.machines["s1"].node.cells[0]._lacking = lambda: "its verifier is slow"
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary().name == "s2", 5, "the other standby to take the cell")
    sim.conclude()


@pytest.mark.parametrize("apart_s", [0, 0.2])
def test_no_handover_is_made_when_every_disk_is_slow(apart_s):
    sim = shared(running, RIDERS, max_batch=64)
    for machine in sim.members():
        sim.faults.slow_disk(machine)
        sim.run_for(apart_s)
    since_s = sim.now_s
    sim.run_for(30)
    assert epochs(sim) == 1
    assert longest_gap_s(sim, since_s) < 2


def test_nor_when_both_standbys_are_paused_for_a_moment():
    sim = shared(running, RIDERS, max_batch=64)
    for machine in sim.members()[1:]:
        sim.world.after(1.2, sim.faults.pause(machine))
    sim.run_for(5)
    assert epochs(sim) == 1


def test_a_primary_whose_links_lose_many_packets_gives_way():
    sim = shared(running, RIDERS, max_batch=64)
    since_s = sim.now_s
    sim.faults.inject("lossy")
    sim.run_until(lambda: sim.primary().name != "s0", 4, "another primary")
    sim.run_for(30)
    assert longest_gap_s(sim, since_s) < 2
    assert epochs(sim) == 2


@pytest.mark.parametrize("riders", [0, 40])
def test_a_little_loss_on_every_link_starts_no_takeover(riders):
    sim = running(RIDERS | {"count": max(riders, 1), "join_s": 0 if riders else 900}, max_batch=64)
    for machine in sim.members():
        sim.faults.lossy(machine, 0.03)
    sim.run_for(120)
    assert sim.record(0).epoch == 1


def test_a_cell_that_keeps_leaving_its_home_stays_away_for_longer_each_time():
    sim, away_s = running(6), []
    for _ in range(3):
        repair = sim.faults.inject("full_disk")
        sim.run_until(lambda: sim.primary().name != "s0", 1, "a handover")
        repair()
        away_s.append(sim.settle())
    assert away_s == pytest.approx([5, 10, 20], abs=1)
    sim.conclude()


def test_a_cooldown_does_not_keep_a_cell_on_a_server_that_has_stopped():
    sim = running(6)
    sim.faults.inject("hang_verifier")
    sim.run_until(lambda: sim.primary().name != "s0", 1.5, "a handover")
    sim.run_for(0.5)
    sim.faults.inject("hang_verifier")
    sim.run_for(2)
    assert len(flowing(sim)) == 6


@pytest.mark.parametrize("kind", ["kill", "isolate"])
@pytest.mark.parametrize("first", [0, 4])
def test_two_neighbours_that_are_lost_together_have_different_heirs(kind, first):
    sim, cells = shared(running, *[3] * 5, servers=5), (first, (first + 1) % 5)
    for cell in cells:
        sim.faults.inject(kind, cell=cell)
    sim.run_for(1)
    assert [sim.primary(cell).number for cell in cells] == [(first + 2) % 5, (first + 3) % 5]


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_so_do_two_cells_of_one_server(kind):
    sim = shared(running, 3, 3, servers=4, standbys=3)
    wakes = [sim.faults.pause(sim.machines[name]) for name in ("s2", "s3")]
    sim.machines["s0"].node.drain()
    sim.run_until(lambda: sim.primary(0) is sim.primary(1), 5, "both cells to be on one server")
    for wake in wakes:
        wake()
    sim.run_for(8)
    sim.faults.inject(kind)
    sim.run_for(1)
    assert {sim.primary(cell).name for cell in (0, 1)} == {"s2", "s3"}


@pytest.mark.parametrize("refuses_after_s", [0.01, 1.0])
def test_a_store_that_reads_but_refuses_every_swap_is_named_as_what_stops_a_failover(refuses_after_s, monkeypatch):
    def swap(client, cell, old, new, done, failed):
        sim.world.after(refuses_after_s, lambda: failed("etcd is over its quota"))

    sim = running()
    monkeypatch.setattr("draftcell.lab.sim.records.RecordClient.swap", swap)
    sim.faults.inject("kill")
    sim.run_for(4)
    for _ in range(30):
        sim.run_for(0.13)
        assert all("over its quota" in sim.machines[name].node.status().problem for name in ("s1", "s2"))


def test_a_cell_that_is_served_in_time_does_not_return_to_a_home_with_no_room():
    sim = running(14, 3, max_batch=1, fixed_ms=10)
    home = sim.primary()
    sim.faults.inject("drain", sim.machines["s2"])  # so that both cells end up on one server
    sim.faults.inject("kill")
    sim.run_for(2)
    model = replace(sim.fleet.model, fixed_ms=600)
    home.start(replace(sim.fleet, model=model))
    sim.run_for(20)
    assert sim.primary(0) is sim.primary(1) is not home
    assert longest_gap_s(sim, sim.now_s - 20) < 2


def test_a_verifier_that_was_slow_from_its_start_holds_up_no_drain_once_it_is_quick():
    sim = running(6, control=ControlSettings(policy="naive"), max_batch=64, fixed_ms=600, for_s=40)
    old = sim.primary()
    for machine in sim.machines.values():
        machine.verifier.slow_to(120)
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 10, "a handover")


def test_riders_who_hang_up_while_a_return_home_is_held_are_not_taken_for_phones_that_reach_only_the_home():
    sim = running({"count": 9, "reply_tokens": 3000})
    home = sim.primary()
    sim.faults.inject("kill")()
    sim.run_until(lambda: home.process.alive, 1, "a restart", step_s=0.001)
    home.node.cells[0]._lacking = lambda *_: "its verifier is slow"
    sim.run_for(8)
    for phone in range(5):
        sim.riders[phone].phone.links.close()
    sim.run_for(6)
    assert epochs(sim) == 2


@open_bug("cell-keeps-returning-to-a-slow-home")
def test_a_cell_leaves_only_once_a_home_whose_verifier_stays_slow():
    verifier = {"max_batch": 8, "fixed_ms": 20, "prefill_token_ms": 2, "max_batch_tokens": 64}
    sim = fleet(verifier, {"count": 4, "prompt_bytes": 400, "reply_tokens": 100, "think_s": 1}, lend=True)
    sim.run_for(4)
    home = sim.primary()
    repairs = [sim.faults.slow_verifier(machine) for machine in sim.machines.values() if machine is not home]
    sim.faults.slow_verifier(home)
    sim.run_for(10)  # with nowhere better to go, the home's fit takes the slow batches for usual
    for repair in repairs:
        repair()
    at_home = [True]
    for _ in range(600):
        sim.run_for(0.1)
        at_home.append(sim.primary() is home)
    departures = list(pairwise(at_home)).count((True, False))
    assert departures
    promised(departures == 1, f"it left {departures} times, and each doubles the time for which it then stays away")
