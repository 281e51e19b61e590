"""A primary that does not run the model which answers, as at a pilot's station or one with no verifier."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from open_bugs import open_bug, promised
from sim.test_guests_vetted import GPU, asking, bare_station, helpers
from simulated import Probe, fleet, running

from draftcell.engine.lending.screening import GuestScreening
from draftcell.lab.sim import switching
from draftcell.lab.sim.verifier import Accelerator
from draftcell.models.base import NO_LIMIT
from draftcell.protocol import phone as wire
from draftcell.protocol.wording import Wording
from draftcell.settings import PilotSettings

SMALL_THEN_LARGE = (2000, 2000, 60_000, 60_000)
MISJUDGED = open_bug("primary-misjudges-another-models-request")


def with_another_tokenizer(scale):
    """The station counts that many tokens for each of its helpers'."""
    sim = bare_station()
    reader = sim.primary().verifier
    parts = reader.parts
    reader.parts = lambda *text: tuple(replace(part, tokens=round(scale * part.tokens)) for part in parts(*text))
    sim.primary().node.cells[0].service.helpers.own_wording = Wording(name=1)
    sim.run_for(2)
    return sim


@pytest.mark.parametrize("cell", [2, pytest.param(0, marks=MISJUDGED)], ids=["on its server", "elsewhere"])
def test_a_request_that_outgrows_a_pilots_caches_is_answered_or_turned_away(cell):
    """Only the pilot has caches."""
    nobody = {"count": 1, "join_s": 900}
    sim = running(nobody | {"cell": 0}, nobody | {"cell": 2}, servers=4, lend=True, fixed_ms=20, for_s=2)
    model = replace(sim.fleet.model, seed=2, prefill_token_ms=0.1, cache_tokens=4000)
    switching.switch(sim, sim.fleet.model, PilotSettings(stations=("s0", "s2"), servers=("s2", "s3"), model=model))
    sim.settle()
    sim.run_for(2)
    request = wire.Request("x" * 18_000, 1, 20, decoding=wire.Decoding(ignore_eos=True))
    (probe := Probe(sim, cell=cell)).send(wire.Ask(1, request))
    for _ in range(8):
        sim.run_for(1)
        if probe.all(wire.Error) or len(probe.tokens()) == request.max_tokens:
            return
        probe.send(wire.Alive() if probe.all(wire.Admit) else wire.Ask(1, request))
    promised(False, f"it has {len(probe.tokens())} tokens after 8 s, and no error")


@pytest.mark.parametrize("scale", [1, pytest.param(3, marks=MISJUDGED)])
def test_a_prompt_that_fits_the_helpers_context_is_admitted(monkeypatch, scale):
    context = property(lambda verifier: 500 if verifier.fingerprint else NO_LIMIT)
    monkeypatch.setattr(Accelerator, "context_tokens", context)
    sim = with_another_tokenizer(scale)
    request = wire.Request("x" * 1200, 1, 5)
    assert sum(part.tokens for part in helpers(sim)[0].verifier.parts(b"", request)) < 400
    answer = asking(sim, request).wait_for(wire.Admit | wire.Error)
    promised(isinstance(answer, wire.Admit), f"she is told: {answer}")


@open_bug("hung-tokenizer-holds-a-helpers-newcomers")
def test_a_helper_does_not_read_again_a_prompt_on_which_its_tokenizer_has_just_hung():
    request, read = wire.Request("a prompt that hangs", 1, 5), []

    def vet(request, done):
        read.append(request)
        done("the tokenizer hung on it", 5.0)

    screening = GuestScreening(SimpleNamespace(vet=vet))
    for now in 0.0, 1.0:
        assert screening.objection(b"session", request, True, now) == "the tokenizer hung on it"
    promised(len(read) == 1, f"it was read {len(read)} times")


@pytest.mark.parametrize("lend", [True, pytest.param(False, marks=open_bug("idle-station-refuses-for-ever"))])
def test_a_prompt_that_fits_only_the_spares_caches_is_answered_or_turned_away(lend):
    verifiers = [{"server": 1 + n, "verifier": {"cache_tokens": tokens}} for n, tokens in enumerate(SMALL_THEN_LARGE)]
    stations = [{"server": 0, "verifier": {"absent": True}}, *verifiers]
    sim = fleet(GPU, {"count": 1, "join_s": 900}, servers=5, lend=lend, stations=stations)
    sim.run_for(3)
    probe = Probe(sim)
    for _ in range(8):
        probe.send(wire.Alive() if probe.all(wire.Admit) else wire.Ask(1, wire.Request("x" * 16_000, 1, 5)))
        sim.run_for(1)
    assert probe.all(wire.Admit | wire.Refuse | wire.Error)
    promised(probe.tokens() or probe.all(wire.Error), f"an idle cell refused her {len(probe.all(wire.Refuse))} times")
