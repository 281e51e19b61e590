"""An operator uses a server's name or a cell's id twice."""

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, flowing, running, target

from draftcell.lab.sim.machine import Machine


@pytest.mark.parametrize("name", ["s0", "s1"])
def test_a_second_process_under_one_name_is_shut_out(name, caplog):
    sim = running(6)
    elsewhere = replace(sim.fleet.server(name), port=1, peer_port=2)
    twin = Machine(elsewhere, sim.hardware, sim.backhaul, sim.store, lambda *_, **__: None)
    twin.folder.contents = sim.machines[name].folder.copy()
    twin.start(sim.fleet)
    sim.run_for(10)
    record = sim.record(0)
    assert len(flowing(sim, 10)) == 6
    assert sim.record(0) == record and len(record.members) == 3 and twin.member not in record.members
    assert f"refused {name}: another process has this name" in caplog.text
    sim.conclude(waits_from_s=16)


@pytest.mark.parametrize("away_s", [1, 40])
def test_a_cell_id_that_is_used_again_carries_on_the_old_cell(away_s):
    sim = running({"count": 1, "stay_s": 1}, {"cell": 1, "count": 1, "stay_s": 1}, servers=12, retention_s=15)
    fleet = sim.fleet
    sim.run_for(30)
    sim.world.after(away_s + 15, sim.faults.inject("kill", sim.machines["s2"], cell=1))
    sim.reload(replace(fleet, cells=fleet.cells[:1]))
    sim.run_for(away_s)
    sim.reload(replace(fleet, cells=(fleet.cells[0], replace(fleet.cells[1], home="s9"))))
    sim.run_until(lambda: sim.serving(1) and sim.primary(1).name == "s9", 40, "the cell to reach its new home")
    first = Probe(sim, cell=1)
    first.ask(LONG)
    sim.run_for(2)
    first.link.close()
    sim.run_for(8)
    again = Probe(sim, cell=1)
    again.resume(LONG, len(first.tokens()))
    sim.run_for(2)
    assert first.tokens() and again.tokens()
    assert (tokens := first.tokens() + again.tokens()) == target(LONG)[: len(tokens)]
