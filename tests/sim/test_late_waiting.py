"""A request that begins to wait after its reply has expired brings nothing back, after any number of recoveries."""

from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted

from draftcell.protocol.peer import Wait, encode
from draftcell.sessions import waits
from draftcell.sessions.lines import CLOSED


def test_a_copy_from_six_recoveries_ago_does_not_come_back():
    history = Doubted()
    history.ask(0.5)
    history.stop("s3")
    for _ in range(5):
        history.power_cut()
    history.sim.run_for(RETENTION_S + 5)
    assert history.request() == "unknown_session"
    history.power_cut()
    assert history.request() == "wait"
    history.start("s3")
    history.sim.run_for(3)
    assert history.request() == "unknown_session"


def test_a_crowd_that_waits_in_a_cell_of_a_thousand_lines_saves_their_marks_once():
    marks, saved = dict.fromkeys(range(2**20, 2**20 + 1000), CLOSED), {}
    for number in range(500):
        saved |= dict.fromkeys(waits.begun(saved, Wait(b"%12d" % number, bytes(12), 1, 0, 1), marks), 0)
    assert len(encode(saved)) < 40_000
    assert all(waits.gone_before(saved, wait) == marks for wait in saved)
