"""A restarted app waits out a doubt with a plain ask, which does not say which of two texts it showed."""

from client.scripted import Storage
from sim.test_restarted_apps import App
from sim.test_scripted_histories import SESSION
from sim.test_two_histories import with_a_forgotten_text
from simulated import LONG


def test_it_still_gets_its_own_text_when_wrong_dates_favour_the_other():
    history, storage = with_a_forgotten_text(wrong_dates=True), Storage()
    sim = history.sim
    shown = App(sim, 0, storage).read_and_exit(2)
    sim.watch.excuse(SESSION)  # it knows one length for each session, and both texts were shown
    history.recover()
    history.stop(*sim.machines)
    history.start("s0", "s1")
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged, 10, "a doubt")
    app = App(sim, 0, storage)
    session = app.phone.ask(LONG, app)
    sim.run_for(3)
    assert not session.shown
    history.start("s2")
    sim.run_for(6)
    assert session.shown[: len(shown)] == shown
