"""A calm server wakes and writes less often, and stops sparing itself as soon as anything is late."""

from collections import Counter

from simulated import fleet, longest_gap_s, running

from draftcell.cell.node import Node
from draftcell.engine.lending import guard

CACHED = {"max_batch": 4, "fixed_ms": 20, "prefill_token_ms": 0.05}


def writes_in_two_seconds(sim):
    logs = {name: machine.node.cells[0].context.copy for name, machine in sim.machines.items()}
    before = Counter({name: log.written for name, log in logs.items()})
    sim.run_for(2)
    return Counter({name: log.written for name, log in logs.items()}) - before


def test_idle_servers_and_busy_ones_with_caches_tick_half_as_often_until_a_standby_is_late(monkeypatch):
    ticks, tick = Counter(), Node._tick
    monkeypatch.setattr(Node, "_tick", lambda node: (ticks.update([node.me.name]), tick(node)))
    sim = fleet(CACHED, 20, servers=6)
    sim.run_for(8)
    ticks.clear()
    sim.run_for(2)
    assert len(ticks) == 6 and max(ticks.values()) < 60
    sim.faults.pause(sim.machines["s1"])
    sim.run_for(0.25)
    ticks.clear()
    sim.run_for(0.2)
    assert ticks["s0"] >= 9


def test_the_reserve_gets_several_writes_as_one_until_it_must_stand_in():
    sim = running(servers=4, fixed_ms=20, for_s=7)
    sim.store.swap_late = lambda *swap: None
    writes = writes_in_two_seconds(sim)
    assert 0 < writes["s3"] < writes["s1"] / 2
    sim.faults.inject("etcd_down")
    since_s, _ = sim.now_s, sim.faults.pause(sim.machines["s1"])
    sim.run_for(1)
    writes = writes_in_two_seconds(sim)
    assert writes["s3"] > 0.9 * writes["s2"] > 50
    assert longest_gap_s(sim, since_s) < 0.7


def test_a_steady_cell_reviews_its_pool_once_a_second_and_a_growing_one_four_times(monkeypatch):
    reviews, plan = [], guard.make_plan
    monkeypatch.setattr(guard, "make_plan", lambda it: reviews.extend([sim.now_s] * (len(it.host) > 1)) or plan(it))
    readers = {"cell": 0, "count": 8, "reply_tokens": 2000}
    others = [readers | {"cell": cell, "count": 1} for cell in (1, 2)]  # so that no standby is idle, and copies
    sim = fleet(CACHED, readers, *others, readers | {"count": 40, "join_s": [5, 7]}, servers=4, lend=True)
    sim.run_for(7)
    assert sum(3 < at < 5 for at in reviews) <= 3 and sum(at > 5 for at in reviews) >= 6


def test_a_helper_with_no_text_is_found_lost_soon_after_one_that_had_some():
    sim = fleet(CACHED, {"count": 24, "reply_tokens": 2000}, servers=12, lend=True)
    sim.run_for(3)
    helpers = sim.primary().node.cells[0].service.helpers.up()
    host, bare = max(helpers, key=lambda each: each.sessions), min(helpers, key=lambda each: len(each.known))
    stock = bare.stock
    sim.run_until(lambda: bare.stock is not stock, 2, "its next poll to be answered", step_s=0.01)
    for helper in host, bare:
        sim.faults.pause(sim.machines[helper.name])
    sim.run_until(lambda: not (host.up or bare.up), 0.75, "both to be found lost")
