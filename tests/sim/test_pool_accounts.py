"""What a cell remembers of verifiers, and of the texts that they hold, stays true and stays small."""

import pytest
from msgspec.structs import asdict, replace
from simulated import Probe, events, fleet, scenario

from draftcell.engine.lending.helpers import NO_STOCK
from draftcell.engine.lending.placement import Cached
from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Head
from draftcell.settings import ControlSettings

GPU = {"max_batch": 32, "fixed_ms": 20, "prefill_token_ms": 0.5, "cache_tokens": 100_000}
NOBODY_YET = {"count": 1, "join_s": 500}


def service_of(sim):
    return next(node.cells[0].service for node in sim.primary().nodes if 0 in node.cells)


def test_each_turn_of_a_chat_goes_to_the_helper_that_has_the_earlier_ones():
    stations = [{"server": 0, "verifier": {"absent": True}}]
    sim = fleet(GPU, NOBODY_YET, servers=7, lend=True, stations=stations)
    sim.run_for(3)
    probe, meter, turns = Probe(sim), service_of(sim).scheduler.meter, []
    for ticket in range(1, 9):
        turns.append(f"Turn {ticket}. " * 50)
        probe.heard.clear()
        before = meter.cached_prompt_tokens
        probe.send(wire.Ask(ticket, wire.Request("Well?", ticket, 3, prefix=tuple(turns))))
        probe.finish()
        sim.run_for(2)
        assert meter.cached_prompt_tokens - before == sum(map(sim.primary().verifier.text.count, turns[:-1]))


@pytest.mark.parametrize("workers", [1, 2])
def test_the_longest_request_that_a_fresh_cell_takes_is_taken_after_others_have_run_ahead(workers):
    verifier = VerifierSpec(max_batch=8, fixed_ms=3, prefill_token_ms=0.01, cache_tokens=8000)
    roomy = [{"server": server, "verifier": {"cache_tokens": 80_000}} for server in (1, 2)]
    plan = scenario({"count": 4, "questions": 1, "reply_tokens": 600, "draft_tokens_s": 1}, stations=roomy)
    sim = Trial(replace(plan, verifier=verifier), ControlSettings(), Hardware(workers=workers, call_s=1e-6), 1)
    sim.run_for(8)
    assert service_of(sim).scheduler.placement.prefill.cache.limit < 8000
    probe = Probe(sim)
    for _ in range(10):
        probe.send(wire.Ask(1, wire.Request("Tell me everything.", 3, 7170)))
        sim.run_for(0.7)
        if probe.all(wire.Admit):
            break
    assert probe.all(wire.Admit)


def test_a_cell_keeps_no_list_of_ended_replies_for_a_neighbour_that_it_never_polls():
    busy = {"count": 40, "reply_tokens": [5, 15], "think_s": 0.1}
    sim = fleet({"max_batch": 8, "fixed_ms": 60}, busy, servers=3, lend=True)
    sim.run_for(15)
    helpers = service_of(sim).helpers.all.values()
    assert sum(machine.node.lender.sequences for machine in sim.machines.values()) > 500
    assert helpers and max(len(helper.unwanted) for helper in helpers) < 40


def test_a_newcomer_is_not_forecast_by_the_last_text_in_her_seat():
    sim = fleet(GPU, {"count": 1, "prompt_bytes": 40, "reply_tokens": 2000}, servers=3, lend=True)
    sim.run_for(4)
    service = service_of(sim)
    (survey, plan), placement = service.guard._latest, service.scheduler.placement
    assert len(placement.texts) == 1
    newcomer = placement.prefill.cache.open(b"newcomer", wire.Request("Long. " * 2000, 1, 5))
    assert survey.cold(newcomer, plan.failover.heirs) == newcomer.prompt_tokens


def test_a_text_that_is_sent_to_a_silent_helper_changes_no_other_helpers_figures():
    sim = fleet(GPU, NOBODY_YET, servers=3, lend=True)
    sim.run_for(3)
    placement, before, now = service_of(sim).scheduler.placement, asdict(NO_STOCK), sim.primary().process.time()
    session = service_of(sim).primary.table.open(b"a rider's id", Head("ada", wire.Request("Next train?", 1, 50)))
    placement.cached_at[session.id] = Cached("a silent one", now)
    text = placement.open(session.id, session.head.request, session.engine)
    assert placement.find_refuge(text, [])
    placement.add(0, session, new=False, now=now)
    assert asdict(NO_STOCK) == before


def test_room_that_is_overdrawn_on_every_heir_does_not_stop_a_review():
    sim = fleet(GPU, 2, servers=5, lend=True, losses=2)
    sim.run_for(4)
    guard = service_of(sim).guard
    survey, plan = guard._latest
    assert plan.with_standby
    plan.failover.pool.room[:] = -1  # a helper's figure is lowered for each text that is sent to it
    guard._claim(survey, plan, sim.primary().process.time())
    assert all(helper.hope >= 0 for helper in survey.helpers) and events(sim, "ack")
