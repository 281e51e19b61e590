"""A cell that goes on without one server gives riders its notice only if that is the latest."""

import pytest
from sim.test_notices import CLOSED, OPEN, App, current, publish
from sim.test_site_disk import HOME, cut, sited
from simulated import running

from draftcell.models import notices

RETENTION_S = 15


def told(sim):
    """The text that a new phone gets, or None if it waits."""
    app = App(sim)
    for _ in range(20):
        sim.run_for(0.1)
        notice = app.phone.notice(text=True)
    app.phone.close()
    return notice and notice.text


def without_the_home(s1_is, store="up"):
    """Only s0 and s1 save the second notice. After a power cut, s0 stays off. Returns what starts it."""
    sim = running(1, servers=3, retention_s=RETENTION_S, for_s=3)
    publish(sim, OPEN)
    snapshot, backup = dict(sim.store.values), sim.machines["s1"].folder.copy()
    mend = sim.store.cut_off(None) if store == "down" else bool
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(2)
    publish(sim, CLOSED)
    starts = [sim.faults.kill(machine) for machine in sim.machines.values()]
    mend()
    if store == "restored":
        sim.store.restore(snapshot)
    if s1_is not in ("sound", "torn"):
        sim.machines["s1"].folder.contents = {} if s1_is == "wiped" else backup
    if s1_is in ("torn", "cut short"):
        sim.machines["s1"].folder.contents[0].intact = False
    sim.watch.give_up()  # the rider's last tokens
    for start in starts[1:]:
        start()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged == ("s0",), 10, "a doubt")
    return sim, starts[0]


@pytest.mark.parametrize(("s1_is", "store"), [("wiped", "up"), ("old", "up"), ("wiped", "down"), ("wiped", "restored")])
def test_riders_wait_for_a_notice_that_only_the_missing_server_has_and_it_never_expires(s1_is, store):
    sim, start = without_the_home(s1_is, store)
    assert told(sim) is None
    assert any("publish it again" in each.text for each in sim.primary().node.concerns())
    sim.faults.inject("kill")()
    sim.run_for(2 * RETENTION_S + 5)
    assert told(sim) is None
    start()
    sim.run_for(5)
    assert told(sim) == CLOSED


@pytest.mark.xfail(strict=True, reason="replaced-notice-in-doubt.md")
@pytest.mark.parametrize("s1_is", ["old", "cut short"])
def test_they_wait_even_if_both_the_record_and_a_whole_disk_are_from_before_it(s1_is):
    assert told(without_the_home(s1_is, "restored")[0]) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replaced-notice-in-doubt.md")
def test_a_request_that_names_the_missing_notice_waits_for_it():
    sim, _ = without_the_home("old")
    app = App(sim)
    app.ask(notices.Notice(f"{publish(running(1), CLOSED).version}{0:08x}", None))
    sim.run_for(3)
    assert app.error is None


def test_a_torn_write_holds_no_notice_back():
    assert told(without_the_home("torn")[0]) == CLOSED


def test_the_missing_server_then_still_brings_it_back():
    sim, start = without_the_home("old", "restored")
    sim.run_for(2 * RETENTION_S + 5)
    start()
    sim.run_for(5)
    assert told(sim) == CLOSED


def test_a_notice_that_is_published_in_doubt_ends_the_wait_and_stays():
    sim, start = without_the_home("wiped")
    publish(sim, "Buses only.")
    assert told(sim) == "Buses only."
    start()
    sim.run_for(5)
    assert current(sim).text == "Buses only."


@pytest.mark.parametrize("store", ["up", "down"])
def test_nobody_waits_if_no_disk_was_spoilt(store):
    assert told(without_the_home("sound", store)[0]) == CLOSED


def test_nor_at_a_cut_off_site_that_restarts():
    sim = sited()
    cut(sim)
    sim.run_for(3)
    publish(sim, CLOSED)
    sim.faults.inject("kill", sim.machines[HOME])()
    sim.run_for(5)
    assert told(sim) == CLOSED


@pytest.mark.parametrize("damaged", [False, True])
def test_a_first_notice_that_only_the_missing_server_has_comes_back(damaged):
    sim = running(1, servers=3, retention_s=RETENTION_S, for_s=3)
    backup = sim.machines["s1"].folder.copy()
    backup[0].intact = not damaged
    mend = sim.store.cut_off(None)
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(2)
    publish(sim, CLOSED)
    starts = [sim.faults.kill(machine) for machine in sim.machines.values()]
    mend()
    sim.machines["s1"].folder.contents = backup
    sim.watch.give_up()
    for start in starts[1:]:
        start()
    sim.run_for(2 * RETENTION_S + 5)
    starts[0]()
    sim.run_for(5)
    assert told(sim) == CLOSED
