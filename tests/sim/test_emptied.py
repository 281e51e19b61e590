"""A server whose fleet file lacks a cell may drop its copy while a record lists the running process."""

import pytest
from msgspec.structs import replace
from simulated import doubts, running

from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.operations import retire
from draftcell.lab.sim.world import ViolationError
from draftcell.replication.session_log import SessionLog


def empty_a_listed_standby(out_of_the_file=True):
    """Acks have skipped the other standby, so only the primary has the last of them."""
    sim = running({"count": 3, "reply_tokens": 3000})
    custody = Custody(sim, sound=True)
    sim.store.swap_late = lambda *swap: None  # or the primary may unlist the skipped standby through the cut
    _, emptied, skipped = sim.members()
    repairs, heal = [sim.faults.cut_from_records(sim.primary())], sim.faults.partition(skipped)
    sim.run_for(2)
    repairs.append(sim.faults.pause(sim.primary()))
    sim.run_for(0.1)
    if out_of_the_file:
        emptied.node.reload(replace(sim.fleet, cells=()))
        emptied.node._removals.counts_on_it = lambda cell: False
    else:
        emptied.node.drained, emptied.node.indispensable = lambda: True, list
    undrain = retire(sim, emptied, custody)
    sim.run_for(0.1)
    assert not emptied.node.copies[0].table
    undrain()
    emptied.node.reload(sim.fleet)
    heal()
    sim.run_for(4)
    return sim, repairs


def test_the_cell_waits_for_the_copy_that_is_left():
    sim, repairs = empty_a_listed_standby()
    doubts(sim, "s0")
    for repair in repairs:
        repair()
    sim.settle()
    sim.conclude(waits_from_s=sim.now_s)


def test_the_watch_catches_an_emptied_process_that_still_vouches(monkeypatch):
    def discard_and_vouch(copy):
        discard(copy)
        copy.whole = True

    discard = SessionLog.discard
    monkeypatch.setattr(SessionLog, "discard", discard_and_vouch)
    with pytest.raises(ViolationError, match="lacks tokens"):
        empty_a_listed_standby()


def test_the_watch_catches_a_listed_process_that_drops_the_copy_of_a_cell_in_its_file():
    with pytest.raises(ViolationError, match="lacks tokens"):
        empty_a_listed_standby(out_of_the_file=False)
