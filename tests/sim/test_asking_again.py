"""An app repeats a request, while the cell that has its reply is in doubt or dead."""

import pytest
from msgspec.structs import replace
from simulated import running, target

from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.radio import Handset
from draftcell.protocol import phone as wire
from draftcell.settings import cell_urls

REQUEST = wire.Request("Trains?", 1, 2000)
FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="replies-wait-in-doubt.md")


class App:
    def __init__(self, sim):
        self._sim = sim
        self._handset = Handset(replace(draw_phones(sim.scenario)[0], phone="app", channel=1.0), sim.stations[0])
        self._phone = Phone(sim.world, self._handset, NoDrafter(), cell_urls(sim.fleet, 0), 0, "app")

    def ask(self, for_s):
        session = self._phone.ask(REQUEST, Listener())
        self._sim.run_for(for_s)
        self._phone.cancel()
        return session.shown

    def move(self, cell):
        self._handset.station = self._sim.stations[cell]
        self._phone.move(cell_urls(self._sim.fleet, cell), cell)


@pytest.mark.parametrize("then", ["stays", "moves", pytest.param("restarts", marks=FORGOTTEN)])
def test_it_goes_on_in_time_in_a_doubt(then):
    sim = running(1, {"cell": 1, "count": 1}, servers=4, for_s=3)
    shown = (app := App(sim)).ask(2)
    for restart in [sim.faults.inject("kill", machine) for machine in sim.machines.values()][:3]:
        restart()
    if then == "moves":
        app.move(1)
    again = (App(sim) if then == "restarts" else app).ask(5)
    assert sim.record(0).unmerged
    assert len(again) > len(shown) > 0 and again == target(REQUEST)[: len(again)]


@pytest.mark.parametrize(("later_s", "served"), [(1, False), (16, True)])
def test_it_waits_for_a_dead_cell_only_for_a_retention(later_s, served):
    sim = running(1, {"cell": 4, "count": 1}, servers=8, retention_s=15)
    shown = (app := App(sim)).ask(1)
    for server in range(4):
        sim.faults.kill(sim.machines[f"s{server}"])
    app.move(4)
    sim.run_for(later_s)
    assert shown and app.ask(5)[: len(shown)] == shown * served


def test_one_whose_reply_has_expired_waits_no_longer_than_the_doubts_first_retention():
    sim = running(1, servers=4, for_s=3, retention_s=15)
    shown = (app := App(sim)).ask(1)
    sim.run_for(25)
    for restart in [sim.faults.inject("kill", machine) for machine in sim.machines.values()][:3]:
        restart()
    sim.run_for(13)
    assert app.ask(8)[: len(shown)] == shown and sim.record(0).unmerged
