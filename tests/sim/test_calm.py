"""A calm server wakes and writes less often, and stops sparing itself as soon as anything is late."""

from collections import Counter

import pytest
from simulated import Probe, fleet, flowing, longest_gap_s, read_at_once, running

from draftcell.cell.handover.handover import Handover
from draftcell.cell.node import Node
from draftcell.engine import engines
from draftcell.engine.lending import guard
from draftcell.engine.lending.placement import Placement
from draftcell.protocol import phone as wire
from draftcell.replication import silence
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.timing import HEARTBEAT_S

CACHED = {"max_batch": 4, "fixed_ms": 20, "prefill_token_ms": 0.05}
GPU = {"max_batch": 64, "fixed_ms": 10, "prefill_token_ms": 0.02}
IDLE = {"count": 1, "reply_tokens": 2, "think_s": 300}


def writes_in_two_seconds(sim):
    logs = {name: machine.node.cells[0].context.copy for name, machine in sim.machines.items()}
    before = Counter({name: log.written for name, log in logs.items()})
    sim.run_for(2)
    return Counter({name: log.written for name, log in logs.items()}) - before


def test_calm_servers_tick_at_each_heartbeat_at_most_until_a_standby_is_late(monkeypatch):
    ticks, tick = Counter(), Node.tick
    monkeypatch.setattr(Node, "tick", lambda node, *times: (ticks.update([node.me.name]), tick(node, *times)))
    sim = fleet(CACHED, 20, servers=6)
    sim.run_for(8)
    ticks.clear()
    sim.run_for(2)
    assert len(ticks) == 6 and max(ticks.values()) < 25
    sim.faults.pause(sim.machines["s1"])
    sim.run_for(0.25)
    ticks.clear()
    sim.run_for(0.2)
    assert ticks["s0"] >= 9


@pytest.fixture
def received(monkeypatch):
    """The messages between servers, by kind."""
    counts, receive = Counter(), Node._receive

    def counted(node, sender, message):
        counts[type(message).__name__] += 1
        receive(node, sender, message)

    monkeypatch.setattr(Node, "_receive", counted)
    return counts


def test_an_idle_cell_confirms_one_heartbeat_in_four_and_hardly_polls(received):
    sim = fleet(CACHED, IDLE, servers=6, lend=True)
    sim.run_for(12)
    received.clear()
    sim.run_for(8)
    followers, heartbeats = 3, 80
    assert received["Write"] + received["Beat"] == pytest.approx(followers * heartbeats, abs=followers)
    assert received["Confirm"] == pytest.approx(followers * heartbeats / 4, abs=followers)
    assert received["Warm"] <= 2 * 5


def count_calls(monkeypatch, owner, name):
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: (calls.append(name), method(*arguments))[1])
    return calls


def test_a_settled_cell_reviews_its_followers_two_or_three_times_a_second(monkeypatch):
    sim = fleet(CACHED, 20, servers=6)
    sim.run_for(8)
    reviews = count_calls(monkeypatch, InSyncSet, "muster")
    sim.run_for(3)
    assert 4 <= len(reviews) <= 9


@pytest.mark.parametrize("after_s", [0.0, 0.15, 0.3, 0.45])
def test_a_settled_cell_does_not_wait_for_that_to_replace_a_draining_standby(after_s):
    sim = fleet(CACHED, 20, servers=6)
    sim.run_for(8 + after_s)
    in_sync = sim.primary().node.cells[0].replica.role.in_sync
    sim.machines["s1"].node.drain()
    sim.run_until(lambda: in_sync.followers["s1"].draining, 0.5, "the news", step_s=0.005)
    sim.run_until(lambda: "s1" not in in_sync.preferred, 0.21, "the next tick", step_s=0.005)


def test_a_cell_with_no_phones_seldom_considers_a_handover_until_its_server_drains(monkeypatch):
    sim = fleet(CACHED, IDLE | {"join_s": [60, 61]}, servers=6)
    sim.run_for(8)
    looks = count_calls(monkeypatch, Handover, "consider")
    sim.run_for(3)
    assert 4 <= len(looks) <= 6
    sim.run_until(lambda: len(looks) > 6, 2, "another look", step_s=0.005)
    looks.clear()
    sim.primary().node.drain()
    sim.run_until(lambda: looks, 0.15, "a look at once", step_s=0.005)


@pytest.mark.parametrize("after_s", [0.0, 0.05, 0.13, 0.17, 0.29])
def test_an_idle_cells_silent_primary_is_replaced_as_soon_as_ever(after_s):
    sim = running(IDLE, for_s=8 + after_s)
    sim.faults.inject("pause")
    took_s = sim.run_until(lambda: sim.record(0).epoch > 1, 1, "a claim", step_s=0.005)
    assert silence.LEAST_S - HEARTBEAT_S < took_s < silence.LEAST_S + HEARTBEAT_S


def test_an_idle_cell_reviews_its_engines_once_a_second(monkeypatch):
    sim = fleet(CACHED, IDLE | {"join_s": [60, 61]}, servers=6)
    sim.run_for(8)
    reviews = count_calls(monkeypatch, engines, "ranked")
    sim.run_for(4)
    assert 3 <= len(reviews) <= 4


def station_with_no_verifier(riders):
    bare = [{"server": number, "verifier": {"absent": True}} for number in range(3)]
    sim = fleet(GPU, riders, servers=6, stations=bare, lend=True)
    sim.run_for(8)
    return sim


def test_a_station_saves_the_legs_of_all_its_helpers_in_five_writes_a_second():
    sim = station_with_no_verifier({"count": 12, "join_s": [1, 4], "reply_tokens": 3000})
    assert sum(helper.sessions > 0 for helper in sim.primary().node.cells[0].service.helpers.up()) > 1
    assert writes_in_two_seconds(sim)["s0"] <= 12
    assert len(flowing(sim)) == 12 and longest_gap_s(sim, 8) < 0.26


def test_a_first_token_waits_for_no_tick_and_no_poll(received):
    sim, waits_s = station_with_no_verifier(IDLE), []
    received.clear()
    for seed in range(10):
        probe = Probe(sim, name=f"probe{seed}")
        sim.run_for(0.23)
        probe.send(wire.Ask(1, wire.Request("Which platform? " * 100, seed, max_tokens=1)))
        waits_s.append(sim.run_until(probe.tokens, 1, "its token", step_s=0.002))
    assert max(waits_s) < 0.15
    assert received["Prefilled"] == 10


def test_a_newcomer_starts_although_the_news_of_her_prefill_is_lost(monkeypatch):
    monkeypatch.setattr(Placement, "prefilled", lambda *news: None)
    probe = Probe(sim := station_with_no_verifier(IDLE))
    probe.send(wire.Ask(1, wire.Request("Which platform? " * 100, seed=1, max_tokens=1)))
    sim.run_until(probe.tokens, 0.5, "its token", step_s=0.01)


def test_the_reserve_gets_several_writes_as_one_until_it_must_stand_in(monkeypatch):
    read_at_once(monkeypatch)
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


def test_it_stands_in_as_soon_while_acks_are_gathered():
    sim = running(servers=4, fixed_ms=20, for_s=9)
    sim.faults.inject("etcd_down")
    since_s, _ = sim.now_s, sim.faults.pause(sim.machines["s1"])
    sim.run_for(3)
    assert len(flowing(sim)) == 6 and longest_gap_s(sim, since_s) < 0.7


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
