"""A server returns from a history that every other disk has forgotten, and often the store too."""

from itertools import product

import pytest
from open_bugs import open_bug, promised
from sim.test_expiry_by_line import holders
from sim.test_removed_cells import answer_to, power_cut
from sim.test_scripted_histories import RETENTION_S
from sim.test_site_disk import DISK, HOME, SITE, Sited, leaders
from sim.test_vouching import Doubted
from simulated import LONG, running

from draftcell.lab.sim.world import BIRTH_DATE_S
from draftcell.sessions.lines import second_of


def set_dates(sim, ahead):
    for machine in sim.machines.values():
        machine.date_error_s = BIRTH_DATE_S * ahead


def leap(history, leaps):
    for _ in range(leaps):
        history.power_cut(away=["s2"])
        history.start("s2")
        history.sim.run_for(3)


def forgotten(leaps, store_too=True):
    history = Doubted()
    sim, snapshot = history.sim, dict(history.sim.store.values)
    leap(history, leaps)
    history.ask(0.5)
    history.stop(*sim.machines)
    if store_too:
        sim.store.restore(snapshot)
    history.power_cut(folders={})
    return history


def expire(history):
    history.sim.run_for(2 * RETENTION_S)
    assert history.request() == "unknown_session"


@pytest.mark.parametrize(
    ("leaps", "store_too", "power_cut"), [(0, True, False), (2, True, False), (0, True, True), (2, False, True)]
)
def test_a_reply_that_expired_in_the_doubt_stays_gone(leaps, store_too, power_cut):
    history = forgotten(leaps, store_too)
    expire(history)
    history.power_cut(away=()) if power_cut else history.start("s3")
    history.sim.run_for(5)
    assert not history.sim.record(0).unmerged
    assert history.request() == "unknown_session"


@pytest.mark.parametrize(("ahead", "given_up"), list(product([False, True], repeat=2)))
def test_a_paused_primary_of_a_forgotten_epoch_brings_nothing_back(ahead, given_up):
    history = Doubted()
    sim, snapshot = history.sim, dict(history.sim.store.values)
    set_dates(sim, ahead)
    leap(history, 2)
    history.ask(0.5)
    paused = sim.primary()
    wake, others = sim.faults.inject("pause", paused), sim.machines.keys() - {paused.name}
    history.stop(*sorted(others))
    sim.store.restore(snapshot)
    sim.watch.give_up()
    sim.watch.forget_epochs([paused])
    set_dates(sim, False)
    for name in sorted(others):
        sim.machines[name].folder.contents = {}
        history.start(name)
    sim.run_for(3)
    if given_up:
        sim.faults.go_on_without(paused.name)
    expire(history)
    wake()
    sim.run_for(5)
    assert not sim.record(0).unmerged
    assert history.request() == "unknown_session"
    assert holders(sim, LONG) == []


def test_a_reply_that_its_rider_still_waits_for_comes_back():
    history = forgotten(2)
    history.keeps_waiting(RETENTION_S + 5)
    history.ends_by_itself()


@pytest.mark.parametrize("doubt_came", ["later", "first"])
def test_two_histories_that_meet_in_a_power_cut_keep_their_text_for_one_retention(doubt_came):
    """Either way s3 has a reply, and the store and the other disks have an old doubt that has never heard of it."""
    if doubt_came == "later":
        expire(history := forgotten(2))
    else:
        history = Doubted()
        sim, first_store, first_disks = history.sim, dict(history.sim.store.values), history.backups()
        history.power_cut(folders={})
        sim.run_for(2 * RETENTION_S)
        store, disks = dict(sim.store.values), history.backups()
        history.stop(*sim.machines)
        sim.store.restore(first_store)
        sim.watch.give_up()
        history.power_cut(away=(), folders=first_disks)
        leap(history, 2)
        history.ask(0.5)
        history.stop(*sim.machines)
        sim.store.restore(store)
        for name in ("s0", "s1", "s2"):
            sim.machines[name].folder.contents = disks[name]
    history.power_cut(away=())
    history.sim.run_for(RETENTION_S - 3)
    history.assert_kept()
    history.sim.run_for(6)
    assert holders(history.sim, LONG) == []


@pytest.mark.parametrize("was", ["the reserve", "a standby"])
def test_a_server_that_was_given_up_and_is_not_needed_on_its_return_drops_its_text(was):
    sim = running(1, servers=4, standbys=1, retention_s=RETENTION_S)
    starts = [sim.faults.kill(sim.machines["s0"])]
    for _ in range(2):
        power_cut(sim)
    sim.run_until(lambda: sim.record(0).reserve == sim.machines["s3"].member, 5, "s3 to be the reserve")
    starts += [sim.faults.kill(sim.machines["s2"])] if was == "a standby" else []
    sim.run_until(lambda: was == "the reserve" or "s3" in sim.record(0).names, 5, "s3 to be listed")
    answer_to(sim, LONG, vouch=True)
    starts += [sim.faults.kill(each) for each in sim.machines.values() if each.process.alive]
    sim.store.restore({})
    sim.watch.give_up()
    sim.watch.forget_epochs([sim.machines["s3"]])
    for name in ("s0", "s1", "s2"):
        sim.machines[name].folder.contents = {}
    *starts, returns = starts
    for start in starts:
        start()
    sim.run_for(0.7)
    sim.faults.go_on_without("s3")
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 8, "the cell to be founded again")
    returns()
    sim.run_for(RETENTION_S - 1)
    assert holders(sim, LONG) == ["s3"]
    sim.run_for(2 * RETENTION_S + 1)
    assert holders(sim, LONG) == []


def test_what_a_paused_primary_serves_on_waking_outlasts_a_history_that_closed_its_line():
    history = Doubted()
    sim, first_store, first_disks = history.sim, dict(history.sim.store.values), history.backups()
    wake, others = sim.faults.inject("pause", sim.machines["s0"]), ("s1", "s2", "s3")
    history.stop(*others)
    history.start(*others)
    sim.run_for(2 * RETENTION_S)
    closing = history.backups()["s1"]
    history.stop(*others)
    sim.store.restore(first_store)
    sim.watch.give_up()
    sim.watch.forget_epochs([sim.machines[name] for name in others])
    for name in others:
        sim.machines[name].folder.contents = first_disks[name]
    sim.run_for(2)
    wake()
    history.start(*others)
    history.served()
    assert sim.record(0).epoch == 1
    history.ask(0.5)
    history.stop(*sim.machines)
    sim.machines["s1"].folder.contents = closing
    history.power_cut(away=())
    history.assert_kept()


@pytest.mark.parametrize("standby", ["s1", "s2"])
def test_what_a_primary_and_a_standby_serve_on_waking_outlasts_a_history_that_went_on_without_them(standby):
    """The other two took the cell over, and ran the same line's clock on for longer than the retention."""
    history = Doubted()
    sim, first_store, first_disks = history.sim, dict(history.sim.store.values), history.backups()
    asleep, others = ("s0", standby), sorted({"s1", "s2", "s3"} - {standby})
    repairs = [sim.faults.cut([*product(asleep, others), *product(others, asleep)])]
    repairs += [
        fault(sim.machines[name]) for fault in (sim.faults.cut_from_records, sim.faults.pause) for name in asleep
    ]
    sim.run_for(2 * RETENTION_S)
    assert sim.serving()
    ahead = history.backups()["s3"]
    history.stop(*others)
    sim.store.restore(first_store)
    sim.watch.forget_epochs([sim.machines[name] for name in others])
    for name in others:
        sim.machines[name].folder.contents = first_disks[name]
    sim.run_for(2)
    for repair in repairs:
        repair()
    history.start(*others)
    sim.run_for(3)
    assert sim.record(0).epoch == 1
    history.ask(0.5)
    history.stop(*sim.machines)
    sim.machines["s3"].folder.contents = ahead
    history.power_cut(away=())
    history.assert_kept()


def assert_nothing_returns_with(history, away, comes_back):
    sim = history.sim
    sim.run_for(2 * RETENTION_S + 5)
    assert [sim.machines[name].status(0).missing for name in leaders(sim) if name != away] == [[away]]
    assert set(holders(sim, LONG)) <= {away}
    comes_back()
    sim.run_for(5)
    assert not sim.record(0).unmerged
    assert holders(sim, LONG) == []
    assert history.request() == "unknown_session"


@pytest.mark.parametrize("served_s", [0, 2])
@pytest.mark.parametrize(("away", "fault", "restored"), [(DISK, "kill", HOME), (HOME, "pause", DISK)])
def test_a_sites_term_that_one_machine_remembers_brings_nothing_back(away, fault, restored, served_s):
    """A site's terms reach no store, so one restored folder is enough to forget them."""
    history = Sited()
    sim = history.sim
    history.ask(0.5)
    backup, heal = history.backups()[restored], history.site_alone()
    for _ in range(2):  # or the recovery elsewhere would leap past its epoch
        history.stop(*SITE)
        history.start(*SITE)
        sim.run_until(lambda: HOME in leaders(sim), 4, "the site to begin a term")
    assert history.request(vouch=True) == "served"
    sim.run_for(served_s)
    comes_back = getattr(sim.faults, fault)(sim.machines[away])
    history.stop(restored)
    heal()
    sim.machines[restored].folder.contents = backup
    sim.watch.forget_epochs([sim.machines[away]])
    history.start(restored)
    assert_nothing_returns_with(history, away, comes_back)


@pytest.mark.parametrize("served_s", [0, 2])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_line_that_began_while_the_store_was_down_brings_nothing_back(fault, served_s):
    """No record names that line, and with `served_s` at 0 its clock has not moved."""
    history = Doubted()
    sim, snapshot = history.sim, dict(history.sim.store.values)
    leap(history, 2)
    history.ask(0.5)
    away, table = sim.primary(), history.primary().table
    others, line, mend = sorted(sim.machines.keys() - {away.name}), table.line, sim.faults.etcd_down()
    history.stop(*others)
    history.start(*others)
    sim.run_until(lambda: table.line != line and sim.serving(), 8, "the primary to go on in a new line")
    assert history.request() == "served"
    sim.run_for(served_s)
    assert table.line not in history.primary().membership.record.open_lines
    assert bool(second_of(table.clock)) == bool(served_s)
    comes_back = getattr(sim.faults, fault)(away)
    history.stop(*others)
    mend()
    sim.store.restore(snapshot)
    sim.watch.give_up()
    sim.watch.forget_epochs([away])
    for name in others:
        sim.machines[name].folder.contents = {}
    history.start(*others)
    assert_nothing_returns_with(history, away.name, comes_back)


@open_bug("forgotten-epoch-brings-back-text")
def test_a_wait_on_restored_disks_brings_back_no_reply_that_another_disk_saw_expire():
    history = Doubted()
    sim = history.sim

    def restore(store, folders):
        history.stop(*sim.machines)
        sim.store.restore(store)
        sim.watch.give_up()
        sim.watch.forget_epochs(list(sim.machines.values()))
        history.power_cut(folders=folders)

    history.ask(0.5)
    before = dict(sim.store.values), history.backups()
    history.power_cut()
    assert history.request() == "wait"
    store, waited = dict(sim.store.values), history.backups()
    restore(*before)
    expire(history)
    assert set(holders(sim, LONG)) <= {"s3"}
    restore(store, waited | {"s2": history.backups()["s2"]})
    sim.run_for(3)
    promised(set(holders(sim, LONG)) <= {"s3"}, "the expired reply is back")
