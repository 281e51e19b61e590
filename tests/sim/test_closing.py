"""While a cell is about to drop expired sessions, no request that is already under way uses one."""

import pytest
from sim.test_moves_between_cells import begin, fleet, leave, resume
from simulated import LONG, Probe

from draftcell.protocol import phone as wire


@pytest.mark.parametrize("step", ["_open", "resume", "fetched"])
def test_a_request_waits_at_whichever_step_it_has_reached(step, monkeypatch):
    sim, cell = fleet(), 4 if step == "fetched" else 0
    shown, service = leave(sim, begin(sim)), sim.primary(cell).node.cells[cell].service
    manager = service.session_manager
    part = {"_open": manager._asking, "resume": manager._resuming, "fetched": manager}[step]
    real = getattr(part, step)

    def just_too_late(*arguments, **keys):
        monkeypatch.undo()
        service.primary.ageing.closing = True
        real(*arguments, **keys)

    monkeypatch.setattr(part, step, just_too_late)
    probe = Probe(sim, cell=cell)
    probe.send(wire.Ask(1, LONG)) if step == "_open" else resume(probe, shown, from_cell=0)
    sim.run_for(0.5)
    assert service.primary.ageing.closing and not probe.all(wire.Admit)
    service.primary.ageing.closing = False
    probe.wait_for(wire.Admit)


def test_no_session_is_handed_to_another_cell_meanwhile():
    sim = fleet()
    shown, ageing = leave(sim, begin(sim)), sim.primary().node.cells[0].service.primary.ageing
    ageing.closing = True
    moved = resume(Probe(sim, cell=4), shown, from_cell=0)
    sim.run_for(0.5)
    assert not moved.all(wire.Admit)
    ageing.closing = False
    moved.wait_for(wire.Admit)
