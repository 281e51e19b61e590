"""A server of another release is refused by name, and counts as silent."""

import pytest
from sim.test_expiry_by_line import QUIET, ask_and_leave, resumable
from sim.test_site_disk import SITE
from simulated import doubts, flowing, running

from draftcell import __version__

LONG_REPLIES = {"count": 6, "reply_tokens": [2000, 3000]}


def with_a_stranger(monkeypatch):
    sim = running(LONG_REPLIES, servers=4)
    with monkeypatch.context() as patch:
        patch.setattr("draftcell.cell.node.__version__", "9.9.9")
        sim.faults.kill(sim.machines["s1"])()
        sim.run_for(8)
    return sim


def test_a_cell_replaces_a_standby_of_another_release_and_names_both_releases(monkeypatch):
    sim = with_a_stranger(monkeypatch)
    assert {machine.name for machine in sim.members()} == {"s0", "s2", "s3"}
    said = " ".join(concern.text for concern in sim.primary().node.concerns())
    assert "s1" in said and "9.9.9" in said and __version__ in said
    assert len(flowing(sim)) == 6
    sim.conclude()


def test_a_recovery_waits_for_a_server_of_another_release_as_for_a_dead_one(monkeypatch):
    sim = with_a_stranger(monkeypatch)
    for start in [sim.faults.kill(sim.machines[name]) for name in ("s0", "s2", "s3")]:
        start()
    sim.run_for(6)
    doubts(sim, "s1")
    sim.faults.kill(sim.machines["s1"])()
    sim.run_for(6)
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


def restart_on(monkeypatch, sim, release, names):
    monkeypatch.setattr("draftcell.cell.node.__version__", release)
    for name in names:
        sim.faults.kill(sim.machines[name])()
    sim.run_for(2)


@pytest.mark.parametrize(("servers", "restarts"), [(4, False), (4, True), (9, False)])
def test_a_site_that_missed_an_upgrade_stops_serving_until_it_is_upgraded(monkeypatch, servers, restarts):
    sim = running(QUIET, servers=servers, stations=[{"server": 0, "site_disk": True}])
    ask_and_leave(sim)
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in SITE])
    for name in SITE:
        sim.store.cut_off(name)  # as the later release's fence does
    restart_on(monkeypatch, sim, "9.9.9", [name for name in sim.machines if name not in SITE])
    wake()
    if restarts:
        restart_on(monkeypatch, sim, __version__, SITE)
    sim.run_for(4)
    home = sim.machines["s0"].node
    for _ in range(20):
        sim.run_for(0.5)
        assert not home.cells[0].serving
    assert any("later release" in concern.text for concern in home.concerns())
    restart_on(monkeypatch, sim, "9.9.9", SITE)
    sim.run_for(4)
    assert resumable(sim)


@pytest.mark.parametrize(("servers", "stops"), [(3, False), (4, True), (9, True)])
def test_a_primary_and_a_standby_that_missed_an_upgrade_stop_unless_they_are_the_majority(monkeypatch, servers, stops):
    sim, missed = running(QUIET, servers=servers), ("s0", "s1")
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in missed])
    for name in missed:
        sim.store.cut_off(name)
    restart_on(monkeypatch, sim, "9.9.9", [name for name in sim.machines if name not in missed])
    wake()
    sim.run_for(5)
    for _ in range(15):
        sim.run_for(1)
        assert any(sim.machines[name].node.cells[0].serving for name in missed) != stops


def test_a_site_goes_on_beside_one_server_of_a_later_release(monkeypatch):
    sim = running(QUIET, servers=4, stations=[{"server": 0, "site_disk": True}])
    ask_and_leave(sim)
    epoch = sim.record(0).epoch
    restart_on(monkeypatch, sim, "9.9.9", ["s1"])
    sim.run_for(6)
    assert sim.record(0).epoch == epoch and resumable(sim)
