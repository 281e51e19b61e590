"""The first-token figures count from the ask."""

import pytest
from simulated import Probe, fleet, running

from draftcell.engine.asks import Asks
from draftcell.protocol import phone as wire


def test_the_histogram_agrees_with_phones_that_queue_for_prefill():
    sim = fleet({"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 2}, {"count": 1, "reply_tokens": 3000})
    sim.run_for(4)
    meter = sim.primary().node.cells[0].meter
    before_s, began, waited_s, most = meter.first_tokens.sum, sim.now_s, {}, 0
    probes = [Probe(sim, name=f"probe-{number}") for number in range(6)]
    asks = {}
    for number, probe in enumerate(probes):
        asks[probe] = wire.Ask(1, wire.Request(f"{number}: " + "Lift out of order. " * 70, number, 5))
        probe.send(asks[probe])
    while len(waited_s) < len(probes) and sim.now_s < began + 30:
        sim.run_for(0.02)
        most = max(most, len(meter.asks.waits_s(sim.primary().process.time())))
        for probe in probes:
            if probe.heard and isinstance(probe.heard[-1], wire.Refuse):  # the line of prompts was full
                probe.heard.pop()
                probe.send(asks[probe])
            if any(ack.tokens for ack in probe.all(wire.Ack)):
                waited_s.setdefault(probe, sim.now_s - began)
    assert most == len(waited_s) == len(probes)
    assert meter.first_tokens.sum - before_s == pytest.approx(sum(waited_s.values()), rel=0.1)
    assert not meter.asks.waits_s(sim.primary().process.time())


def test_a_wait_runs_through_refusals_and_is_hidden_once_its_phone_stops_asking():
    asks = Asks()
    for now in (0, 1, 2):
        asks.heard("ada", "link", 1, now)
        asks.queued("ada", now + 1)
    asks.left("ada", "spare link")
    assert (asks.waits_s(3), asks.waits_s(9)) == ({"ada": 3}, {})
    asks.heard("ada", "link", 2, 10)
    assert asks.answered("ada", 11) == 1


def test_time_behind_refusals_is_counted(monkeypatch):
    sim = running({"count": 1, "reply_tokens": 3000}, for_s=3)
    meter, probe = sim.primary().node.cells[0].meter, Probe(sim)
    before_s, ask = meter.first_tokens.sum, wire.Ask(1, wire.Request("Next train?", 1, 5))
    with monkeypatch.context() as full:
        full.setattr("draftcell.engine.seating.capacity.Capacity.for_new", lambda _: 0)
        for _ in range(3):
            probe.send(ask)
            sim.run_for(2)
    assert len(probe.all(wire.Refuse)) == 3
    assert meter.asks.waits_s(sim.primary().process.time()) == {"probe": pytest.approx(6, rel=0.1)}
    probe.send(ask)
    sim.run_for(1)
    assert meter.first_tokens.sum - before_s == pytest.approx(6, rel=0.1)
