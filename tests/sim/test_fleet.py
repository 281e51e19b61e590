"""Many cells: inheriting, draining, growing and shrinking, riders who move, and lending."""

from itertools import count

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, events, flowing, running, scenario, stored, target, tokens_s
from warm import shared

from draftcell.lab.scenario.spec import draw_phones, fleet_for
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.scale import measure
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings


def longest_wait_s(sim):
    return max(sim.conclude().waits.longest_s.values())


def test_the_less_loaded_standby_inherits_a_cell_and_it_returns_home():
    sim = running(4, 8, 2, 2, servers=4)
    repair = sim.faults.inject("kill", cell=0)
    sim.run_for(4)
    assert sim.record(0).names == ["s2", "s1", "s3"]
    assert sim.primary(2).name == "s2"
    assert len(flowing(sim, 3)) == 16
    repair()
    sim.settle()
    assert sim.conclude().waits.longest_without_fault_s < 2


def test_a_planned_handover_loses_nothing_while_phones_are_still_on_the_old_primary():
    sim = running()
    old = sim.primary()
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 3, "a handover")
    sim.run_for(0.5)
    assert probe.tokens()
    for ticket in {ack.ticket for ack in probe.all(wire.Ack)}:  # the successor sends it all again under another
        tokens = [token for ack in probe.all(wire.Ack) if ack.ticket == ticket for token in ack.tokens]
        assert stored(sim, LONG)[: len(tokens)] == tokens
    assert longest_wait_s(sim) < 2


def test_a_drained_server_ends_up_holding_nothing():
    sim = running(3, 3, 3, 3, servers=4)
    sim.machines["s1"].node.drain()
    sim.run_until(lambda: all("s1" not in sim.record(cell).names for cell in range(4)), 10, "s1 to be let go")
    sim.run_until(sim.whole, 5, "new standbys")
    sim.machines["s1"].kill()
    assert longest_wait_s(sim) < 2


@pytest.mark.parametrize("servers", [3, 5])
def test_a_rolling_restart_breaks_no_promise(servers):
    sim = running(*[3] * servers, servers=servers)
    for machine in sim.machines.values():
        before = machine.member
        sim.faults.inject("drain", machine)()
        sim.run_until(lambda: machine.member != before, 15, f"{machine} to restart")  # noqa: B023
        sim.settle()
    assert longest_wait_s(sim) < 2


def test_a_server_and_its_cell_are_added_and_then_removed():
    plan = scenario(3, 3, 3, {"cell": 3, "count": 3, "join_s": 12, "stay_s": 5}, servers=4)
    large = fleet_for(plan, ControlSettings(), count(7400))
    small = replace(large, servers=large.servers[:3], cells=large.cells[:3])
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1, fleet=small)
    sim.run_for(5)
    sim.reload(large)
    sim.run_until(lambda: sim.at_home() and set(sim.record(2).names) == {"s2", "s3", "s0"}, 7, "s3 to take its place")
    for spec in draw_phones(plan)[9:]:
        sim.add_rider(spec)
    sim.run_to(14)
    assert flowing(sim) >= {9, 10, 11}
    sim.run_to(18)
    sim.read_back(3)
    sim.machines["s3"].node.drain()
    sim.run_for(5)
    sim.reload(small)
    sim.machines["s3"].kill()
    sim.settle()
    assert [sorted(row.cell for row in sim.machines[name].node.status().cells) for name in ("s0", "s1")] == [
        [0, 1, 2]
    ] * 2
    assert longest_wait_s(sim) < 2


@pytest.mark.parametrize("meanwhile", [None, "kill", "pause"])
def test_a_rider_who_moves_continues_the_same_reply(meanwhile):
    sim = shared(running, {"count": 2, "reply_tokens": 3000}, {"cell": 4, "count": 2}, servers=8)
    session = sim.riders[0].phone.session
    if meanwhile:
        sim.faults.inject(meanwhile, cell=0)
    sim.move(0, 4)
    sim.run_for(0.1)
    had = len(session.tokens)
    sim.run_for(4)
    assert len(session.tokens) > had
    sim.move(0, 0)
    sim.run_for(0.1)
    had = len(session.tokens)
    sim.conclude()
    assert len(session.tokens) > had
    assert len([row for row in events(sim, "ask") if row["phone"] == 0]) == 1


def test_the_new_cell_does_not_take_a_phones_word_for_its_tokens():
    sim = running(2, 2)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    probe.link.close()
    boaster, thief, honest = Probe(sim, cell=1), Probe(sim, cell=1, name="thief"), Probe(sim, cell=1)
    boaster.resume(LONG, 2000, from_cell=0)
    assert boaster.wait_for(wire.Error).code == "position_not_saved"
    thief.send(wire.Resume(1, wire.session_id("probe", LONG), 0, from_cell=0))
    assert thief.wait_for(wire.Error).code == "unknown_session"
    honest.resume(LONG, 0, from_cell=0)
    sim.run_for(1)
    assert len(honest.tokens()) > len(probe.tokens())
    assert honest.tokens() == target(LONG)[: len(honest.tokens())]


def packed(lend):
    return running(60, 1, 1, lend=lend, station_round_trip_ms=2, fixed_ms=40)


def test_lending_lifts_a_packed_cell_and_spares_the_lenders_riders():
    alone, helped = packed(lend=False), packed(lend=True)
    assert tokens_s(helped, range(60)) > 1.3 * tokens_s(alone, range(60))
    assert tokens_s(helped, (60, 61)) > 0.9 * tokens_s(alone, (60, 61))
    helped.conclude()


@pytest.mark.parametrize("kind", ["kill", "pause", "partition", "hang_verifier"])
def test_a_slow_or_dead_lender_costs_no_wait_over_two_seconds(kind):
    sim = shared(packed, lend=True)
    assert max(row["sequences"] for row in events(sim, "batch", 4) if row["server"] == 1) > 1
    sim.faults.inject(kind, cell=1)
    assert sim.conclude().waits.longest_s[0] < 2


def test_a_servers_traffic_does_not_grow_with_the_fleet(monkeypatch):
    monkeypatch.setattr("draftcell.engine.lending.helpers.POOL", 8)
    monkeypatch.setattr("draftcell.cell.peers.IDLE_S", 4.0)  # the links by which a cell was founded go before the count
    small, large = measure(10), measure(20)
    assert small.held and large.held
    assert small.record_writes_s == large.record_writes_s == 0
    assert large.messages_s == pytest.approx(small.messages_s, rel=0.05)
    assert large.links <= small.links
