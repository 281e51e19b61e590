"""A shaper that answers every message, but late."""

from simulated import running

from draftcell.lab.shaper.uplink import RadioUplink

LONG = {"reply_tokens": 3000}


def slow_down(monkeypatch, sim, answer_s):
    monkeypatch.setattr(
        RadioUplink, "when_in_force", lambda _, callback: sim.world.after(answer_s, lambda: callback(""))
    )


def test_a_cell_stays_where_it_is_if_its_shaper_is_too_slow_for_every_server(monkeypatch):
    sim = running(LONG | {"count": 2})
    slow_down(monkeypatch, sim, 3.0)
    sim.run_for(60)
    assert sim.record(0).epoch == 1
