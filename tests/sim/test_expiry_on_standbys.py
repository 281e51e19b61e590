"""A standby expires what it was given below its own mark."""

from msgspec.structs import replace
from sim.test_expiry_by_line import ask_and_leave, resumable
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
