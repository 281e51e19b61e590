"""A server of another release is refused by name, and counts as silent."""

import pytest
from sim.test_expiry_by_line import QUIET, ask_and_leave, holders
from simulated import doubts, flowing, running

from draftcell import __version__
from draftcell.sessions.erasures import owner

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="site-that-missed-an-upgrade.md")
def test_a_site_of_another_release_keeps_no_erased_text(monkeypatch):
    sim = running(QUIET, servers=4, stations=[{"server": 0, "site_disk": True}])
    ask_and_leave(sim)
    monkeypatch.setattr("draftcell.cell.node.__version__", "0.5.0")
    for name in "s0", "s0-disk":
        sim.store.cut_off(name)
        sim.faults.kill(sim.machines[name])()
    sim.machines["s1"].node.erasures.add(owner("probe") + bytes(8))
    sim.run_for(70)
    assert "s0" not in holders(sim)
