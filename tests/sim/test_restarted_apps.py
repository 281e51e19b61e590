"""An app that restarts and asks again gets the text that it showed. Engines waver, so any other text shows."""

import json
from itertools import product

import pytest
from client.scripted import Storage
from msgspec.structs import replace
from sim.test_moves_between_cells import EAST, WEST, fleet
from sim.test_scripted_histories import SESSION
from sim.test_trails import backup, restore, visit
from sim.test_two_histories import with_a_forgotten_text
from simulated import LONG, flowing, running
from simulated import fleet as with_caches

from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.radio import Handset
from draftcell.settings import cell_urls

NO_MEMORY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="copy-left-by-a-move.md")


@pytest.fixture(params=[True, pytest.param(False, marks=NO_MEMORY)], ids=["with its disk", "with nothing kept"])
def storage(request):
    return Storage() if request.param else None


class App(Listener):
    """One run of it."""

    def __init__(self, sim, cell, storage):
        self.sim = sim
        handset = Handset(replace(draw_phones(sim.scenario)[0], phone="probe", channel=1.0), sim.stations[cell])
        self.phone = Phone(sim.world, handset, NoDrafter(), cell_urls(sim.fleet, cell), cell, "probe", storage=storage)

    def read(self, for_s=1):
        """All that it is shown before its rider puts it away."""
        session = self.phone.ask(LONG, self)
        self.sim.run_for(for_s)
        self.phone.cancel()
        self.sim.run_for(0.3)
        if not session.shown:
            pytest.fail("it was shown nothing")
        return session.shown

    def read_and_exit(self, for_s=1):
        shown = self.read(for_s)
        self.phone.close()
        return shown


def test_at_a_cell_that_the_reply_never_visited(storage):
    sim = fleet()
    shown = App(sim, 0, storage).read_and_exit()
    assert App(sim, 2, storage).read_and_exit()[: len(shown)] == shown


def test_at_a_cell_that_took_a_short_copy_in_a_move_that_restored_disks_forgot(storage):
    sim = fleet()
    app = App(sim, 0, storage)
    early, old = app.read(), backup(sim, 0)
    visit(sim, 4, early, from_cell=0)  # she hears nothing of it, and turns back
    restore(sim, 0, old)
    shown = app.read_and_exit(3)
    assert App(sim, 4, storage).read_and_exit(3)[: len(shown)] == shown


def test_when_wrong_dates_favour_a_forgotten_copy_of_another_text(storage):
    history = with_a_forgotten_text(wrong_dates=True)
    sim = history.sim
    shown = App(sim, 0, storage).read_and_exit(2)
    if shown[: len(history.text)] == history.text[: len(shown)]:
        pytest.fail("the two texts agree")
    sim.watch.excuse(SESSION)  # it knows one length for each session, and both texts were shown
    history.recover()
    assert App(sim, 0, storage).read_and_exit(4)[: len(shown)] == shown


@pytest.mark.parametrize("remembers", [True, False])
def test_a_cell_in_doubt_keeps_room_for_a_reply_that_only_the_missing_server_has(remembers):
    newcomers = {"count": 4, "prompt_bytes": 400, "reply_tokens": 1000, "join_s": 18}
    sim = with_caches({"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": 0.1, "cache_tokens": 4000}, newcomers)
    sim.run_for(3)
    storage = Storage()
    shown = App(sim, 0, storage).read_and_exit()
    starts = [sim.faults.inject("kill", machine) for machine in sim.machines.values()]
    for name, start in zip(("s0", "s1"), starts, strict=False):
        sim.faults.inject("wipe", sim.machines[name])()
        start()
    app = App(sim, 0, storage if remembers else None)
    session = app.phone.ask(LONG, app)
    sim.run_to(20)
    assert sim.record(0).unmerged and bool(flowing(sim)) != remembers
    starts[2]()
    sim.run_for(5)
    assert (len(session.shown) > len(shown)) == remembers


def test_an_app_that_restarts_beside_two_paused_servers_goes_on_within_5_s():
    sim, storage = running({"count": 1, "join_s": 900}, servers=5, for_s=3), Storage()
    assert App(sim, 0, storage).read()
    for name in "s0", "s1":
        sim.faults.inject("pause", sim.machines[name])
    sim.run_for(0.5)
    assert App(sim, 0, storage).read(for_s=4.5)


def test_a_question_that_one_fleet_has_answered_can_be_asked_of_another():
    storage, trial, other = Storage(), fleet(), running({"count": 1, "join_s": 900}, for_s=3)
    for name, sim in ("trial", trial), ("other", other):
        for node in (node for machine in sim.machines.values() for node in machine.nodes):
            node.resources.fleet_id = name
            for cell in node.cells.values():
                cell.announce()
    App(trial, 2, storage).read_and_exit()
    assert App(other, 0, storage).read_and_exit()


@pytest.mark.parametrize("exact", [True, False])
def test_a_killed_apps_request_starts_over_beside_its_dead_cell_only_on_an_exact_engine(exact, monkeypatch):
    monkeypatch.setattr("draftcell.cell.node.is_exact", lambda fingerprint: exact)
    sim, storage = running({"cell": 0, "count": 1}, {"cell": 4, "count": 1}, servers=8, for_s=6), Storage()
    first = (app := App(sim, 0, storage)).phone.ask(LONG, app)
    sim.run_for(1)
    shown, at_the_kill = list(first.shown), Storage(storage)
    app.phone.vanish()
    sim.faults.cut([*product(WEST, EAST), *product(EAST, WEST)])
    for rider, data in at_the_kill.items():  # as if that were long ago
        places = json.loads(data)
        for place in places.values():
            place["served_on"] -= sim.fleet.retention_s
        at_the_kill[rider] = json.dumps(places).encode()
    again = (app := App(sim, 4, at_the_kill)).phone.ask(LONG, app)
    sim.run_for(10)
    assert len(shown) > 1 and (again.shown[: len(shown)], again.admitted) == (shown * exact, True)
