"""A swap that seemed to fail may land. These are scripts whose own tests rule that out."""

from functools import partial
from itertools import product

import pytest
from sim.test_emptied import empty_a_listed_standby
from sim.test_expiry_by_line import ask_and_leave, holders, resumable
from simulated import doubts, flowing, running

from draftcell.lab.sim.records import RecordClient


@pytest.fixture(params=[0.002, 0.3, 3])
def landed(request, monkeypatch):
    """Each swap of a server that is cut off reaches the store that much later. Gives whether each was taken."""
    swap, outcomes = RecordClient.swap, []

    def send(client, *change):
        store = client._store
        if store.outages[client._name]:
            land = partial(store.swap, *change[:3])
            store.world.after(request.param, lambda: outcomes.append(land()))
        swap(client, *change)

    monkeypatch.setattr(RecordClient, "swap", send)
    return outcomes


def test_a_cell_whose_listed_standby_was_emptied_keeps_the_tokens_that_only_its_primary_has(landed):
    sim, repairs = empty_a_listed_standby()
    assert landed
    if flowing(sim):
        doubts(sim, "s0")
    for repair in repairs:
        repair()
    sim.settle()
    sim.conclude(waits_from_s=sim.now_s)


def test_a_split_cell_ages_its_text_only_while_one_side_serves(landed):
    sim = running(1, servers=4, retention_s=30)
    ask_and_leave(sim)
    sim.run_for(5)
    repairs = [sim.faults.cut([*product(["s0", "s1"], ["s2", "s3"]), *product(["s2", "s3"], ["s0", "s1"])])]
    repairs += [sim.faults.cut_from_records(sim.machines[name]) for name in ("s0", "s1")]
    sim.run_for(60)
    stopped = not flowing(sim)
    assert landed and (sim.record(0).epoch == 1 or not stopped)
    for repair in repairs:
        repair()
    sim.run_for(10)
    assert resumable(sim) == stopped
    sim.run_for(50)
    assert holders(sim) == []
