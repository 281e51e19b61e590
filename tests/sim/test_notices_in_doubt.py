"""A cell that goes on without one server gives riders its notice only if that is the latest."""

import pytest
from sim.test_holders import with_a_reply_at_a_passing_home
from sim.test_notices import CACHED, CLOSED, OPEN, App, chat, current, publish
from sim.test_site_disk import HOME, cut, sited
from simulated import fleet, running, target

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
    if s1_is != "sound":
        sim.machines["s1"].folder.contents = {} if s1_is == "wiped" else backup
    if s1_is == "cut short":
        sim.machines["s1"].folder.contents[0].intact = False
    sim.watch.give_up()  # the rider's last tokens
    for start in starts[1:]:
        start()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged == ("s0",), 10, "a doubt")
    return sim, starts[0]


@pytest.mark.parametrize(
    ("s1_is", "store"),
    [
        ("wiped", "up"),
        ("old", "up"),
        ("wiped", "down"),
        ("wiped", "restored"),
        ("old", "down"),
        ("old", "restored"),
        ("cut short", "restored"),
    ],
)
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


def test_a_request_that_names_the_missing_notice_waits_for_it():
    sim, start = without_the_home("old")
    app = App(sim)
    app.ask(notices.Notice(f"{publish(running(1), CLOSED).version}{0:08x}", None))
    sim.run_for(2 * RETENTION_S)
    assert app.error is None and not app.session.tokens
    start()
    assert app.reply() == target(chat(notices.Notice("", CLOSED)))


def test_so_does_one_at_another_cell():
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)), servers=3)
    publish(sim, OPEN, cell=1)
    sim.run_for(3)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(3)
    version = publish(sim, CLOSED, cell=1).version
    starts = [sim.faults.kill(machine) for machine in sim.machines.values()]
    sim.machines["s2"].folder.contents = {}
    starts[0](), starts[2]()
    sim.run_until(lambda: sim.record(1).unmerged == sim.record(0).unmerged == ("s1",), 10, "a doubt")
    (app := App(sim)).ask(notices.Notice(f"{version}{1:08x}", None))
    sim.run_for(8)
    assert app.error is None and not app.session.tokens
    starts[1]()
    assert app.reply() == target(chat(notices.Notice("", CLOSED)))


def test_a_notice_that_is_published_in_doubt_ends_the_wait_and_stays():
    sim, start = without_the_home("wiped")
    publish(sim, "Buses only.")
    assert told(sim) == "Buses only."
    start()
    sim.run_for(5)
    assert current(sim).text == "Buses only."


def test_they_also_wait_after_a_plain_power_cut_which_looks_the_same():
    sim, start = without_the_home("sound")
    assert told(sim) is None
    start()
    sim.run_for(3)
    assert told(sim) == CLOSED


def test_and_at_a_cut_off_site_that_restarts():
    sim = sited()
    heal = cut(sim)
    sim.run_for(3)
    publish(sim, CLOSED)
    sim.faults.inject("kill", sim.machines[HOME])()
    sim.run_for(5)
    assert told(sim) is None
    heal()
    sim.run_for(8)
    assert told(sim) == CLOSED


def test_nobody_waits_if_no_server_that_is_left_has_restarted():
    sim = running(1, servers=3, for_s=3)
    sim.store.swap_late = lambda *swap: None  # one that landed after the break would spare the cell its doubt
    mend = sim.store.stop()
    publish(sim, CLOSED)
    sim.faults.inject("kill")
    mend()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged, 10, "a doubt")
    assert told(sim) == CLOSED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replaced-notice-in-doubt.md")
def test_they_wait_for_a_notice_on_a_server_that_every_list_has_forgotten():
    sim, _, restore = with_a_reply_at_a_passing_home(lambda sim: publish(sim, CLOSED))
    sim.faults.inject("kill", sim.machines["s0"])
    restore()
    sim.watch.forget_epochs([sim.machines["s0"]])
    sim.run_for(6)
    assert told(sim) is None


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
