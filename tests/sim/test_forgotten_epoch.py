"""A server returns to a cell in doubt with an epoch that the store and every other disk have forgotten."""

import pytest
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted

OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/forgotten-epoch-brings-back-text.md")


@pytest.mark.parametrize("leaps", [0, pytest.param(2, marks=OPEN)])
def test_a_reply_that_expired_in_the_doubt_stays_gone(leaps):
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
    sim.run_for(2 * RETENTION_S)
    assert history.request() == "unknown_session"
    history.start("s3")
    sim.run_for(5)
    assert history.request() == "unknown_session"
