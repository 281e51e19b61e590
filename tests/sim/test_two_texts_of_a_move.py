"""A restore under wrong dates has left two texts of a reply that moved between cells."""

from array import array

import pytest
from sim.test_forgotten_epoch import set_dates
from sim.test_scripted_histories import SESSION, History
from simulated import LONG, Probe, stored

from draftcell.protocol import phone as wire
from draftcell.sessions.running_hash import hash_of


def with_two_texts_of_which_the_first_moved(both):
    """Returns the history. The first text has the later dates, and the rider has the second."""
    history = History(cells=2, servers=3)
    sim, records = history.sim, dict(history.sim.store.values)
    set_dates(sim, True)
    history.recover()
    history.ask(1, cell=1), history.ask(2, from_cell=1)
    first, history.text = history.text, []
    history.stop(*sim.machines)
    sim.store.restore(records)
    set_dates(sim, False)
    history.recover(without="s2", folders={"s0": {}, "s1": {}})
    sim.run_for(2)
    history.ask(1, cell=int(both)), history.ask(2, from_cell=1 if both else None)
    assert first[: len(history.text)] != history.text[: len(first)]
    sim.watch.excuse(SESSION)
    history.recover()
    sim.run_for(2)
    return history


@pytest.mark.parametrize(("both", "cell"), [(True, 0), (True, 1)])
def test_a_phone_goes_on_with_its_text_of_a_reply_that_has_moved(both, cell):
    history = with_two_texts_of_which_the_first_moved(both)
    shown = len(history.text)
    assert history.ask(2, cell, from_cell=0) == [] and len(history.text) > shown
    history.assert_kept(cell)


@pytest.mark.parametrize("cell", [0, 1], ids=["she stays", "she moves on"])
def test_a_text_that_a_move_may_have_replaced_comes_back_only_for_a_request_that_is_repeated(cell):
    history = with_two_texts_of_which_the_first_moved(both=False)
    sim, text, probe = history.sim, history.text, Probe(history.sim, cell=cell)
    for repeated in False, True:
        probe.send(
            wire.Resume(1, SESSION, len(text), from_cell=0 if cell else None, text_hash=hash_of(array("I", text)))
        )
        sim.run_for(1)
        assert (stored(sim, LONG)[: len(text)] == text) == repeated
        assert len(probe.all(wire.Wait)) == 1
    assert probe.tokens() and not probe.all(wire.Error)
    assert history._leave(probe) == []
    history.assert_kept(cell)
