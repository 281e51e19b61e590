"""A forgotten history had later dates, so its copies outrank all that was served since."""

import pytest
from sim.test_forgotten_epoch import leap, set_dates
from sim.test_scripted_histories import RETENTION_S, SESSION, History
from sim.test_vouching import Doubted


def shown_twice(monkeypatch, leaps, first_s, then_s):
    """s2 has the forgotten history's text, and is away."""
    monkeypatch.setattr("draftcell.lab.sim.wavering.CHANCE", 0)
    history = History(servers=3)
    sim, records = history.sim, dict(history.sim.store.values)
    set_dates(sim, True)
    for _ in range(leaps):
        history.recover(without="s0")
    history.recover()
    history.ask(first_s)
    first = history.text
    history.stop(*sim.machines)
    sim.store.restore(records)
    set_dates(sim, False)
    history.recover(without="s2", folders={"s0": {}, "s1": {}})
    history.ask_again(then_s)
    return history, first


@pytest.mark.parametrize("leader", ["s0", "s2", None])
@pytest.mark.parametrize("leaps", [0, 2])
def test_a_stale_copy_never_shortens_a_reply(leaps, leader, monkeypatch):
    history, stale = shown_twice(monkeypatch, leaps, 0.2, 2)
    assert len(stale) < len(history.text)
    history.recover(leader) if leader else history.start("s2")
    history.sim.run_for(4)
    history.assert_kept()
    history.recover()
    history.assert_kept()
    assert history.ask(0.5) == []


def test_a_rider_who_is_reading_is_sent_the_tail_of_a_returning_copy_under_a_rank_of_its_own(monkeypatch):
    history, first = shown_twice(monkeypatch, 0, 6, 0.2)
    assert history.ask(2, once_admitted=lambda: history.start("s2")) == []
    assert history.text[: len(first)] == first
    assert len(history.sim.primary().node.copies[0].table.get(SESSION).rank) == 2


def test_a_paused_primary_that_takes_the_cell_back_expires_nothing_that_was_served_meanwhile():
    history = Doubted()
    sim, records = history.sim, dict(history.sim.store.values)
    set_dates(sim, True)
    leap(history, 2)
    sim.run_for(RETENTION_S + 3)
    wake, others, epoch = sim.faults.inject("pause", sim.machines["s0"]), ("s1", "s2", "s3"), sim.record(0).epoch
    history.stop(*others)
    sim.store.restore(records)
    sim.watch.forget_epochs([sim.machines["s0"]])
    set_dates(sim, False)
    for name in others:
        sim.machines[name].folder.contents = {}
    history.start(*others)
    sim.run_for(3)
    assert history.request(vouch=True) == "served"
    assert history.text or history.request(vouch=True) == "served"  # a phone with no drafts may wait over 0.3 s
    history.stop(*others)
    wake()
    history.start(*others)
    sim.run_for(6)
    assert sim.record(0).epoch == epoch
    history.assert_kept()
