"""A server returns to a cell in doubt with an epoch that the store and every other disk have forgotten."""

import pytest
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted

OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/forgotten-epoch-brings-back-text.md")


def forgotten(leaps):
    history = Doubted()
    sim, snapshot = history.sim, dict(history.sim.store.values)
    for _ in range(leaps):
        history.power_cut(away=["s2"])
        history.start("s2")
        sim.run_for(3)
    history.ask(0.5)
    history.stop(*sim.machines)
    sim.store.restore(snapshot)
    history.power_cut(folders={})
    return history


@pytest.mark.parametrize(("leaps", "power_cut"), [(0, False), (2, False), pytest.param(2, True, marks=OPEN)])
def test_a_reply_that_expired_in_the_doubt_stays_gone(leaps, power_cut):
    history = forgotten(leaps)
    history.sim.run_for(2 * RETENTION_S)
    assert history.request() == "unknown_session"
    history.power_cut(away=()) if power_cut else history.start("s3")
    history.sim.run_for(5)
    assert not history.sim.record(0).unmerged
    assert history.request() == "unknown_session"


def test_a_reply_that_its_rider_still_waits_for_comes_back():
    history = forgotten(2)
    history.keeps_waiting(RETENTION_S + 5)
    history.ends_by_itself()
