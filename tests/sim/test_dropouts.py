"""A radio that drops out is noticed quickly, and nothing else sets off a cell's worth of handshakes."""

from itertools import pairwise

import pytest
from simulated import events, fleet, longest_gap_s

from draftcell.client.links import CALL
from draftcell.client.lookout import CALL_EVERY_S
from draftcell.lab.sim.links import End
from draftcell.lab.sim.radio import SimShaper

PHONES = 24
WEAK = {"channel": [0.05, 0.1], "round_trip_ms": [100, 300]}


def settled(monkeypatch, fixed_ms=30, riders=None, **keys):
    sim = fleet(
        {"max_batch": 12, "fixed_ms": fixed_ms}, {"count": PHONES, "reply_tokens": 3000} | (riders or {}), **keys
    )
    sim.run_for(10)
    sim.dials, dial = [], SimShaper.dial
    monkeypatch.setattr(SimShaper, "dial", lambda *arguments: sim.dials.append(arguments[2]) or dial(*arguments))
    return sim


def test_phones_are_back_within_a_second_of_each_change_of_address(monkeypatch):
    """Waits count from each change, since a healthy cell may have left a phone waiting for 0.8 s just before it."""
    sim = settled(monkeypatch)
    for _ in range(3):
        changed_s = sim.now_s
        sim.faults.inject("new_address")()
        sim.run_for(5)
        acks, waits_s = events(sim, "ack", changed_s), []
        for phone in range(PHONES):
            times = [changed_s, *(row["t"] - sim.start_s for row in acks if row["phone"] == phone), sim.now_s]
            assert max(later - earlier for earlier, later in pairwise(times)) < 0.9
            waits_s.append(times[1] - changed_s)
        assert sum(waits_s) / PHONES < 0.6
    assert len(sim.dials) == 3 * 3 * PHONES
    sim.conclude()


@pytest.mark.parametrize("riders", [None, WEAK], ids=["strong", "weak"])
@pytest.mark.parametrize("meanwhile", [None, "kill", "new_address"])
@pytest.mark.parametrize("dark_s", [0.7, 3, 8, 20])
def test_every_promise_holds_through_a_blackout(monkeypatch, dark_s, meanwhile, riders):
    sim = settled(monkeypatch, riders=riders, uplink={"capacity_mbit_s": 2})
    repair = sim.faults.inject("dead_air")
    if meanwhile:
        sim.faults.inject(meanwhile)()
    sim.run_for(dark_s)
    repair()
    sim.run_for(6)
    sim.conclude()


def test_a_primary_that_starts_in_a_long_blackout_keeps_every_riders_seat(monkeypatch):
    sim = settled(monkeypatch)
    repair = sim.faults.inject("dead_air")
    sim.faults.inject("kill")
    sim.run_for(22)
    assert len(sim.primary().node.cells[0].service.scheduler.seats) == PHONES
    repair()
    sim.run_for(6)
    sim.conclude()


@pytest.mark.parametrize("dark_s", [2.4, 5.5, 7])
def test_a_blackout_of_every_phone_does_not_move_the_cell(monkeypatch, dark_s):
    sim = settled(monkeypatch, 60, {"count": 8})
    for _ in range(3):
        repair = sim.faults.inject("dead_air")
        sim.run_for(dark_s)
        repair()
        sim.run_for(6)
    assert sim.record(0).epoch == 1
    sim.conclude()


@pytest.mark.parametrize("riders", [None, WEAK], ids=["strong", "weak"])
def test_a_slow_cell_gets_no_handshake_and_few_calls(monkeypatch, riders):
    sim, sent, send = settled(monkeypatch, 400, riders, lend=False, uplink={"capacity_mbit_s": 2}), [], End.send
    monkeypatch.setattr(End, "send", lambda end, data: sent.append(data) or send(end, data))
    sim.run_for(10 * CALL_EVERY_S)
    assert longest_gap_s(sim, 10) > 0.75
    assert not sim.dials
    assert 0 < sent.count(CALL) <= 2 * 11 * PHONES


@pytest.mark.parametrize("member", [0, 1], ids=["primary", "standby"])
def test_a_paused_server_sets_off_no_handshake(monkeypatch, member):
    sim = settled(monkeypatch)
    repair = sim.faults.inject("pause", sim.members(0)[member])
    sim.run_for(1.4)
    repair()
    sim.run_for(1)
    assert not sim.dials
    sim.conclude()
