"""A request that a helper's engine cannot take ends with an error, and costs nobody else anything."""

import pytest
from simulated import Probe, fleet, flowing, target

from draftcell.lab.sim.verifier import Accelerator
from draftcell.models.base import NO_LIMIT
from draftcell.protocol import phone as wire
from draftcell.protocol.requests import OVER_CACHE
from draftcell.protocol.wording import Wording

GPU = {"max_batch": 32, "fixed_ms": 20, "prefill_token_ms": 0.1}
ODD = wire.Request("an odd request", 1, 20)


def bare_station(caches=(20_000, 20_000, 20_000)):
    """Its three riders are checked on verifiers with those caches."""
    verifiers = [{"server": 1 + n, "verifier": {"cache_tokens": tokens}} for n, tokens in enumerate(caches)]
    stations = [{"server": 0, "verifier": {"absent": True}}, *verifiers]
    sim = fleet(GPU, 3, servers=len(stations), lend=True, stations=stations)
    sim.run_for(3)
    return sim


def helpers(sim):
    return [machine for machine in sim.machines.values() if machine.verifier.fingerprint]


def asking(sim, request, name="probe"):
    probe = Probe(sim, name=name)
    probe.send(wire.Ask(1, request))
    return probe


def test_a_text_that_the_helpers_object_to_is_never_run_and_its_rider_is_told_why(monkeypatch):
    run, submit = set(), Accelerator.submit

    def noted(verifier, jobs, done):
        run.update(job.request.prompt for job in jobs)
        submit(verifier, jobs, done)

    monkeypatch.setattr(Accelerator, "submit", noted)
    sim = bare_station()
    for machine in helpers(sim):
        machine.verifier.objection = lambda request: "it is odd" * (request.prompt == ODD.prompt)
    for _ in range(2):  # the second ask finds a saved session
        probe = asking(sim, ODD)
        assert probe.wait_for(wire.Error, within_s=1) == wire.Error(1, "bad_request", "it is odd")
        assert not probe.all(wire.Admit) and not probe.all(wire.Ack)
    assert ODD.prompt not in run and len(flowing(sim)) == 3


@pytest.mark.parametrize("objection", ["", "grammar is not supported"])
def test_helpers_vet_in_full_what_a_station_has_read_as_another_model(objection):
    sim = bare_station()
    sim.primary().node.cells[0].service.helpers.own_wording = Wording(name=1)

    def vet(request, done, context_tokens=0):
        sim.world.call_at(sim.world.now + 0.05, lambda: done(objection * (request.prompt == ODD.prompt), 0.05))

    for machine in helpers(sim):
        machine.verifier.vet = vet
    sim.run_for(2)
    probe = asking(sim, ODD)
    if objection:
        assert probe.wait_for(wire.Error).message == objection and not probe.tokens()
    else:
        probe.finish(within_s=2)
        assert probe.tokens() == target(ODD)


def test_a_reply_that_no_helpers_cache_could_hold_is_an_error_and_not_a_wait():
    sim = bare_station(caches=(4000, 4000, 4000))
    assert asking(sim, wire.Request("Next train?", 1, 3900)).wait_for(wire.Error).message == OVER_CACHE


def test_a_reply_that_only_the_larger_caches_can_hold_starts_on_one_of_those():
    sim = bare_station(caches=(2000, 2000, 2000, 40_000, 40_000))
    for number in range(4):
        probe = asking(sim, wire.Request("Next train?", number, 3000), name=f"probe{number}")
        sim.run_until(probe.tokens, 1, "a first token")


def test_a_reply_needs_no_room_beyond_its_engines_context(monkeypatch):
    context = property(lambda verifier: 500 if verifier.fingerprint else NO_LIMIT)
    monkeypatch.setattr(Accelerator, "context_tokens", context)
    probe = asking(sim := bare_station(caches=(4000, 4000, 4000)), wire.Request("Next train?", 1, 3900))
    sim.run_until(probe.tokens, 1, "a first token")


def test_a_station_reports_what_the_helper_had_cached_of_a_prompt():
    block = "Help riders with their trips. " * 100
    stations = [{"server": 0, "verifier": {"absent": True}}]
    sim = fleet(GPU, {"count": 1, "join_s": 500}, servers=3, lend=True, stations=stations)
    sim.run_for(3)
    meter, cached = sim.primary().node.cells[0].service.scheduler.meter, []
    probe = Probe(sim)
    for ticket in range(1, 7):
        probe.heard.clear()
        before = meter.cached_prompt_tokens
        probe.send(wire.Ask(ticket, wire.Request(f"Train {ticket}?", ticket, 3, prefix=(block,))))
        probe.finish()
        cached.append(meter.cached_prompt_tokens - before)
    whole = sim.primary().verifier.text.count(block)
    assert cached[0] == 0 and cached.count(whole) >= 4  # each of the two helpers prefills it once at most
