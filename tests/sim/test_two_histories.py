"""Restores that leave two servers, or two texts, with an equal claim."""

from copy import copy

import pytest
from planted import BUGS, planted
from sim.test_forgotten_epoch import set_dates
from sim.test_scripted_histories import RETENTION_S, SESSION, History
from sim.test_site_disk import SITE, cut, leaders, sited
from simulated import flowing, running

from draftcell.lab.sim.world import ViolationError
from draftcell.replication import claims
from draftcell.replication.primary import Primary
from draftcell.sessions.erasures import owner

UNSEEN = pytest.mark.xfail(strict=True, raises=(AssertionError, ViolationError), reason="two-primaries-unseen.md")


@pytest.mark.parametrize("reserve_hears", ["s1", "s2"])
def test_two_servers_that_are_dealt_one_epoch_do_not_both_serve(reserve_hears, monkeypatch):
    """They are if their fleet files differ so that each has the same place among the candidates."""
    sim = running(2, servers=4)
    snapshot, other = dict(sim.store.values), "s2" if reserve_hears == "s1" else "s1"
    monkeypatch.setitem(BUGS, "one place", [(claims._claim, "names.index(poll.me.name)", "1")])
    with planted("one place"):
        sim.faults.inject("kill", sim.machines["s0"])
        sim.run_until(lambda: isinstance(role(sim, "s1"), Primary), 3, "the first claim", step_s=0.0001)
        heal = sim.faults.cut([("s1", "s2"), ("s2", "s1"), (other, "s3"), ("s3", other)])
        sim.store.restore(snapshot)
        for _ in range(80):
            sim.run_for(0.1)
            assert len(leaders(sim)) < 2
        heal()
        sim.run_for(5)
    assert len(flowing(sim)) == 2


def role(sim, name):
    return sim.machines[name].node.cells[0].replica.role


def test_no_operator_can_give_up_a_site_that_could_serve_from_its_folders():
    sim = sited()
    cut(sim)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in SITE]
    sim.run_for(3)
    sim.faults.go_on_without(*SITE)
    sim.run_for(5)
    for start in starts:
        start()
    sim.run_for(5)
    assert leaders(sim) == [SITE[0]]


@pytest.mark.parametrize("stores", [1, pytest.param(2, marks=UNSEEN)])
def test_only_one_side_of_a_cut_serves_although_each_reaches_a_store(stores):
    """With two, the primary and a spare are led to a copy of the store, and are cut off as they first write to it."""
    sim, side = running(2, servers=5), ("s0", "s4")
    theirs, swaps = copy(sim.store) if stores == 2 else sim.store, sim.store.puts[0]
    theirs.values, theirs.puts, theirs.on_change = dict(theirs.values), theirs.puts.copy(), lambda *change: None
    sim.watch._short = lambda *_: ""  # it goes by one store's record
    for name in side:
        sim.machines[name].node.records._store._store = theirs
        theirs.sever(name)()
    sim.run_until(lambda: theirs.puts[0] > swaps, 8, "a swap", step_s=0.0001)
    sim.faults.cut([(a, b) for a in sim.machines for b in sim.machines if (a in side) != (b in side)])
    sim.run_for(8)
    assert len(leaders(sim)) == 1


def test_a_side_that_slept_through_a_takeover_and_a_restore_does_not_serve():
    sim = running(2, servers=5)
    snapshot, old = dict(sim.store.values), ("s0", "s1")
    sim.faults.cut([path for a in old for b in ("s2", "s3", "s4") for path in ((a, b), (b, a))])
    wakes = [sim.faults.inject("pause", sim.machines[name]) for name in old]
    sim.run_for(6)
    sim.faults.cut_from_records(sim.machines["s2"])
    sim.store.restore(snapshot)
    for wake in wakes:
        wake()
    sim.run_for(6)
    assert leaders(sim) == ["s2"]


def with_a_forgotten_text(wrong_dates):
    """Only s2 has it, and the others have gone on without s2."""
    history = History(servers=3)
    sim, records = history.sim, dict(history.sim.store.values)
    set_dates(sim, wrong_dates)
    history.recover()
    history.ask(2)
    history.stop(*sim.machines)
    sim.store.restore(records)
    set_dates(sim, False)
    history.recover(without="s2", folders={"s0": {}, "s1": {}})
    return history


def with_two_texts(wrong_dates):
    """Returns the history, and the text that was shown before the restore."""
    history = with_a_forgotten_text(wrong_dates)
    first = history.text
    history.ask_again(2)
    assert first[: len(history.text)] != history.text[: len(first)]
    return history, first


def test_a_forgotten_copy_of_another_text_does_not_replace_the_one_that_was_shown_last():
    history, _ = with_two_texts(wrong_dates=False)
    history.recover()
    history.assert_kept()


@pytest.mark.parametrize("leader", ["s0", "s2"])
@pytest.mark.parametrize("wrong_dates", [False, True])
def test_whichever_the_dates_choose_a_phone_goes_on_with_the_text_that_it_has(wrong_dates, leader):
    history, first = with_two_texts(wrong_dates)
    history.sim.watch.excuse(SESSION)  # it knows one length for each session, and both texts were shown
    history.recover(leader)
    history.recover("s1", folders={"s0": {}, "s2": {}})
    for text in (history.text, first, history.text):
        history.sim.watch.excuse(SESSION)
        history.text, shown = text, len(text)
        assert history.ask(1) == [] and len(text) > shown
        history.assert_kept()


def test_the_text_that_lost_stays_while_its_phone_waits_in_a_doubt():
    history, first = with_two_texts(wrong_dates=False)
    history.recover()
    history.stop(*history.sim.machines)
    history.start("s0", "s1")
    history.sim.run_for(3)
    history.sim.watch.excuse(SESSION)
    history.text, shown = first, len(first)
    assert [history.ask(4) for _ in range(5)] == [[]] * 5 and len(first) == shown
    history.start("s2")
    history.sim.run_for(3)
    assert history.ask(1) == [] and len(first) > shown


@pytest.mark.parametrize("erased", [False, True])
def test_the_text_that_lost_is_erased_and_expires_as_any_other(erased):
    history, _ = with_two_texts(wrong_dates=False)
    history.recover()
    tables = [machine.node.copies[0].table for machine in history.sim.machines.values()]
    assert [len(table.owned_by({owner("probe")})) for table in tables] == [2, 2, 2]
    history.erase(1, *history.sim.machines) if erased else history.sim.run_for(RETENTION_S + 5)
    assert not any(table.owned_by({owner("probe")}) for table in tables)


@pytest.mark.parametrize("after_s", [0.0, 0.004, 0.008, 0.015, 0.03, 0.06])
def test_a_stale_tail_gains_nothing_from_a_recovery_that_a_second_power_cut_ends(after_s):
    history = History(servers=3)
    sim = history.sim
    history.ask(0.5)
    history.die_with_a_tail()
    history.ask(1)
    epoch = sim.record(0).epoch
    history.stop(*sim.machines)
    history.start(*sim.machines)
    sim.run_until(lambda: sim.record(0).epoch > epoch, 10, "a claim", step_s=0.001)
    sim.run_for(after_s)
    history.recover("s0")
    history.assert_kept()
