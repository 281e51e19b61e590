"""A standby expires what it was given below its own mark."""

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, ask_and_leave, resumable
from simulated import running


def test_a_standby_with_a_later_mark_does_not_keep_what_an_older_primary_fills_in():
    sim = running(1, 1, servers=2, standbys=1, retention_s=15)
    fleet, home, other = sim.fleet, *sim.members()
    ask_and_leave(sim)
    sim.faults.inject("kill", home)()
    sim.run_until(lambda: sim.whole() and sim.primary() is other, 5, "a takeover")
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    restart = sim.faults.inject("kill", other)
    sim.run_for(18)
    home.node.copies[0].discard()
    table = home.node.copies[0].table
    table.meet({line: (clock + 2, clock + 2) for line, (clock, *_) in table.lines.items()})  # as if it had run on
    sim.reload(fleet)
    restart()
    sim.run_until(lambda: sim.serving() and sim.primary() is other, 5, "a recovery")
    sim.run_until(sim.at_home, 10, "the return home")
    assert not resumable(sim)


@pytest.mark.parametrize("store_down_s", [0, 5, 40])
def test_a_standby_whose_disk_fills_as_it_runs_hears_what_has_expired(store_down_s):
    sim = running(QUIET, retention_s=15)
    ask_and_leave(sim)
    sim.faults.inject("full_disk", standby := sim.machines["s2"])
    heal = sim.store.cut_off(None)
    sim.run_for(store_down_s)
    heal()
    sim.run_for(40 - store_down_s)
    assert not standby.node.copies[0].table


@pytest.mark.parametrize("restarted", [False, True])
def test_a_spare_hears_what_has_expired_while_the_store_is_down(restarted):
    sim = running(QUIET, servers=5, retention_s=30)
    spare = sim.machines["s4"]
    restart = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(3)
    ask_and_leave(sim)
    restart()
    sim.run_for(8)
    assert spare.node.copies[0].table and spare.name not in sim.record(0).holders
    sim.store.cut_off(None)
    if restarted:
        sim.faults.inject("kill", spare)()
    sim.run_for(10)
    assert spare.node.copies[0].table
    sim.run_for(25)
    assert not spare.node.copies[0].table
