"""The seats that a process has the CPU for, and the order in which it lets new links in."""

from functools import partial
from math import inf

import pytest

from draftcell.cell.handover.lag import Stalls
from draftcell.control.estimates.cpu import CpuCost, Heir, HeirsCpu
from draftcell.engine.seating.lobby import Lobby
from draftcell.lab.sim.world import World


def measured(turns_s, busy, late_s=0.0, crowded=0.0, seats=0, for_s=5, stall_s=0.0):
    cpu = CpuCost()
    for tick in range(int(50 * for_s)):
        cpu.turns = turns_s / 50
        cpu.tick(tick / 50, busy * tick / 50, late_s, crowded, seats, stall_s)
    return cpu


@pytest.mark.parametrize(
    ("given", "turns_s"),
    [
        ({"turns_s": 5000, "busy": 1.0}, 5000),
        ({"turns_s": 5000, "busy": 0.5}, 10_100),
        ({"turns_s": 5000, "busy": 0.5, "crowded": 1.0}, 5000),  # the server's other processes take the rest
        ({"turns_s": 5000, "busy": 0.5, "late_s": 0.05}, 5000),  # or a stranger does
        ({"turns_s": 0, "busy": 0.01}, 9900),  # its ticks show how quick it is
    ],
)
def test_spare_time_counts_only_if_the_process_could_have_it(given, turns_s):
    assert measured(**given).turns_s == pytest.approx(turns_s, rel=0.01)


def test_a_rush_may_take_half_of_the_room_that_was_measured():
    assert measured(5000, 1.0).seats_now(0.5) == pytest.approx(1250, rel=0.01)
    assert measured(5000, 1.0, seats=2000).seats_now(0.5) == pytest.approx(2250, rel=0.01)


@pytest.mark.parametrize(("late_s", "rest_s"), [(0.05, 0), (0.1, 0.9), (0.2, 0.45), (0.3, 0)])
def test_a_late_process_makes_sessions_rest_for_as_long_as_their_waits_allow(late_s, rest_s):
    assert measured(5000, 1.0, late_s).rest_s == pytest.approx(rest_s)


@pytest.mark.parametrize(("stall_s", "rest_s"), [(0.3, 0.6), (2.0, 0.45)])
def test_rests_leave_time_for_its_host_to_stop_it_again(stall_s, rest_s):
    assert measured(5000, 1.0, 0.1, stall_s=stall_s).rest_s == pytest.approx(rest_s)


def test_one_pause_takes_little_of_the_room():
    cpu = measured(5000, 0.5)
    cpu.tick(3600, 2.5, 0.0, 0.0, 0)
    assert cpu.turns_s > 9000


@pytest.mark.parametrize(("crowded", "stalling"), [(0.05, True), (0.97, False)])
def test_a_worker_does_not_blame_the_machine_for_its_servers_own_work(crowded, stalling):
    stalls = Stalls(World(1))
    for tick in range(12):
        stalls.tick(0.22 * tick, 0.22 * tick + 0.02, crowded)
    assert stalls.stalling == stalling


@pytest.mark.parametrize(
    ("heirs", "seats"),
    [
        ([], inf),
        ([Heir(4000, 0, 4), Heir(4000, 0, 4)], 200),  # each would take two cells
        ([Heir(4000, 0, 4), Heir(0, 0, 4)], 100),  # or one takes all
        ([Heir(4000, 0, 1), Heir(3000, 0, 1)], 400),  # a cell cannot be divided
        ([Heir(4000, 500, 1)], 350),
    ],
)
def test_a_hubs_cell_seats_what_its_heirs_could_resume(heirs, seats):
    cpu = HeirsCpu()
    cpu.tick(0.1, heirs, 0)
    assert cpu.seats == seats


def test_one_stall_of_the_heirs_takes_little_of_that():
    cpu = HeirsCpu()
    for turns_s in 4000, 0:
        cpu.tick(0.1, [Heir(turns_s, 0, 1)], 400)
    assert 350 < cpu.seats < 400


def test_a_crowd_cannot_fill_the_seats_that_the_heirs_had_cpu_for_a_moment_ago():
    cpu = HeirsCpu()
    for turns_s in 4000, 100:
        cpu.tick(0.1, [Heir(turns_s, 0, 1)], 20)
    assert cpu.seats == 30


def test_a_rush_of_hellos_leaves_time_for_other_work_and_loses_none_of_its_own():
    world, done = World(1), []
    lobby, began = Lobby(world), world.now

    def hello(number):
        world.now += 0.001
        done.append(number)

    for number in range(200):
        lobby.enter(number, partial(hello, number))
    world.after(0, lambda: done.append("a turn"))
    world.run_to(began + 0.201)
    assert done.index("a turn") < 15
    assert [each for each in done if each != "a turn"] == list(range(200))
