"""A server returns to a cell in doubt with an epoch that the store and every other disk have forgotten."""

import pytest
from sim.test_expiry_by_line import holders
from sim.test_removed_cells import answer_to, power_cut
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted
from simulated import LONG, running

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


@OPEN
def test_a_reserve_that_was_given_up_and_is_not_needed_on_its_return_drops_its_text():
    sim = running(1, servers=4, standbys=1, retention_s=RETENTION_S)
    starts = [sim.faults.kill(sim.machines["s0"])]
    for _ in range(2):
        power_cut(sim)
    sim.run_until(lambda: sim.record(0).reserve == sim.machines["s3"].member, 5, "s3 to be the reserve")
    answer_to(sim, LONG, vouch=True)
    *starts, returns = *starts, *(sim.faults.kill(sim.machines[name]) for name in ("s1", "s2", "s3"))
    sim.store.restore({})
    sim.watch.give_up()
    sim.watch.forget_epochs([sim.machines["s3"]])
    for machine, start in zip(sim.machines.values(), starts, strict=False):
        machine.folder.contents = {}
        start()
    sim.run_for(0.7)
    sim.faults.go_on_without("s3")
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 8, "the cell to be founded again")
    returns()
    sim.run_for(3 * RETENTION_S)
    assert holders(sim, LONG) == []
