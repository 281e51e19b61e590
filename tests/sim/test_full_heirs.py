"""Servers that have inherited all that their verifiers can carry."""

from collections import Counter
from functools import cache
from statistics import median

import pytest
from sim.test_prefill import longest_wait_s
from simulated import events, running, waits_for

from draftcell.lab.sim.machine import Hardware

SLOW = {"max_batch": 4, "fixed_ms": 100, "servers": 4}  # 28 seats a cell, and 56 on an heir


def crowds(*counts, reply_tokens=3000):
    return [{"cell": cell, "count": count, "reply_tokens": reply_tokens} for cell, count in enumerate(counts)]


def test_riders_who_move_into_a_full_heir_are_served():
    sim = running(*crowds(28, 28, 28, 28), **SLOW)
    sim.faults.inject("kill")
    sim.run_for(4)
    leaving = next(cell for cell in (3, 2, 1) if sim.primary(cell) is not sim.primary(0))
    for phone in range(28 * leaving, 28 * leaving + 10):
        sim.move(phone, 0)
    sim.conclude()


def test_an_heir_keeps_that_room_from_new_sessions():
    sim = running(*crowds(40, 40, 40, 40, reply_tokens=[5, 25]), **SLOW)
    sim.faults.inject("kill")
    sim.run_for(15)
    assert 40 <= sim.primary().node.resources.checked() < 48


@pytest.mark.parametrize("waited_s", [0.6, 0.9, 1.2])
def test_a_rider_who_replaces_its_link_keeps_its_place_in_a_full_fleet(waited_s):
    sim = running(*crowds(60, 60, 60, 60), max_batch=4, fixed_ms=85, servers=4, lend=True)
    sim.faults.inject("kill")
    sim.run_for(7)
    phone = next(rider.phone for rider in sim.riders.values() if rider.phone.cell == 3 and rider.phone.session.tokens)
    session, links, shown = phone.session, phone.links, len(phone.session.tokens)
    sim.run_until(lambda: len(session.tokens) > shown, 2, "a turn", step_s=0.01)
    since, shown, line = session.advanced_at, len(session.tokens), links.primary
    sim.run_for(waited_s)
    links._dial_beside(line.url)
    line.link.close()
    sim.run_until(lambda: len(session.tokens) > shown, 5, "the next turn")
    assert links.primary is not line
    assert session.advanced_at - since < 1.7


def full_fleet_that_lost_a_server(reply_tokens):
    sim = running(*crowds(60, 60, 60, 60, reply_tokens=reply_tokens), max_batch=4, fixed_ms=85, servers=4, lend=True)
    sim.faults.inject("kill")
    sim.run_for(5)
    return sim


def test_a_dead_servers_riders_get_the_rate_of_its_neighbours_own():
    sim = full_fleet_that_lost_a_server(3000)
    since_s = sim.now_s
    sim.run_for(10)
    tokens = Counter()
    for row in events(sim, "ack", since_s):
        tokens[row["phone"] // 60] += len(row["tokens"])
    assert tokens[0] > 0.9 * tokens.total() / 4
    assert sim.conclude().waits.longest_without_fault_s < 1.8


def test_a_fleet_whose_server_stays_dead_shuts_no_cell():
    sim = full_fleet_that_lost_a_server([20, 80])
    sim.run_for(20)
    assert {row["phone"] // 60 for row in events(sim, "admit", sim.now_s - 15)} == {0, 1, 2, 3}


@cache
def waits_after_a_loss():
    """The longest in each 5 s, from 10 to 55 s after it."""
    sim, waits = full_fleet_that_lost_a_server([20, 80]), []
    sim.run_for(5)
    for _ in range(9):
        sim.run_for(5)
        waits.append(longest_wait_s(sim, sim.now_s - 5))
    return waits


def test_a_fleet_whose_server_stays_dead_wins_its_reserve_back():
    assert median(waits_after_a_loss()) < 1.4 and max(waits_after_a_loss()) < 1.5


def test_it_then_never_spends_that_reserve():
    assert max(waits_after_a_loss()) < 1.4


def test_after_a_power_cut_the_cells_spread_over_the_servers_that_are_up():
    sim = running(3, 3, 3, 3, servers=4, standbys=3)
    repairs = [sim.faults.inject("power_loss", machine) for machine in sim.machines.values()]
    for repair in repairs[2:]:
        repair()
    waits_for(sim, "s0", "s1")
    sim.faults.go_on_without("s0", "s1")
    sim.run_until(lambda: all(map(sim.serving, range(4))), 5, "every cell to be served")
    assert sorted(sim.primary(cell).name for cell in range(4)) == ["s2", "s2", "s3", "s3"]


def test_after_a_power_cut_a_cell_goes_straight_home():
    sim = running(3, 3, 3)
    restart = sim.faults.inject("kill")
    sim.run_for(2)
    restart()
    sim.run_until(sim.whole, 4, "the home server to stand by")
    assert sim.primary().name != "s0"
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.serving() and sim.whole(), 4, "the recovery")
    assert sim.at_home()


@pytest.mark.parametrize("down_s", [3.3, 3.6])
def test_a_cell_leaves_a_full_heir_in_time(down_s):
    fleet = SLOW | {"hardware": Hardware(sync_s=0.05, record_s=0.1), "station_round_trip_ms": 40}
    sim = running(*[crowd | {"join_s": [0, 3]} for crowd in crowds(40, 40, 28, 28, reply_tokens=[10, 60])], **fleet)
    restart = sim.faults.inject("kill")
    sim.run_for(down_s)
    restart()
    sim.settle()
    assert sim.conclude().waits.longest_without_fault_s < 1.7


def test_a_full_cell_is_thinned_so_that_it_can_go_home():
    riders = {"count": 60, "reply_tokens": [10, 40]}
    sim = running(riders, max_batch=4, fixed_ms=100, station_round_trip_ms=120)
    restart = sim.faults.inject("kill")
    sim.run_for(3)
    restart()
    sim.settle()
    admitted = len(events(sim, "admit"))
    sim.conclude()
    assert len(events(sim, "admit")) > admitted
