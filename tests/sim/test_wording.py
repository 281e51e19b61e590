"""No model begins a reply to a prompt that was written for another."""

from array import array

import pytest
from sim.test_engines import NEW, OLD, REQUEST, TOKENIZER, new, pilot_at, started, with_another_tokenizer
from simulated import Probe

from draftcell.lab.check.target import target_reply
from draftcell.lab.sim import switching
from draftcell.lab.sim.verifier import Accelerator
from draftcell.protocol import phone as wire
from draftcell.protocol.wording import Wording
from draftcell.sessions.running_hash import hash_of
from draftcell.settings import PilotSettings

SHORT = wire.Request(REQUEST.prompt, REQUEST.seed, 5)


@pytest.fixture
def sim(monkeypatch):
    """Cell 0 has a pilot. A model's template has its seed as a checksum."""

    def with_template(self, *arguments, make=Accelerator.__init__):
        make(self, *arguments)
        self.text.template_sum = self.seed

    monkeypatch.setattr(Accelerator, "__init__", with_template)
    sim = started()
    pilot_at(sim, "s0")
    sim.settle()
    sim.run_for(2)
    return sim


def answer(sim, template, name):
    probe = Probe(sim, name=name)
    probe.send(wire.Ask(1, SHORT, wording=template and Wording(template)))
    return probe.wait_for(wire.Admit | wire.Error)


def test_a_cell_takes_only_what_was_written_for_the_model_that_it_gives_now(sim):
    def seeds(other):
        return {
            sim.machines[s.name].verifier.seed for s in sim.fleet.servers if sim.fleet.phone_url(s) in other.servers
        }

    for given, stale in (NEW, OLD), (OLD, NEW):
        other = answer(sim, stale, f"stale {given}")
        assert (other.code, other.wording.template, seeds(other)) == ("other_model", given, {given})
        assert isinstance(answer(sim, given, f"right {given}"), wire.Admit)
        assert isinstance(answer(sim, None, f"plain {given}"), wire.Admit)
        if given == NEW:
            sim.faults.kill(sim.machines["s1"])
            sim.run_for(5)


def test_a_reply_that_moves_before_its_first_token_keeps_its_model(sim):
    first, second, wording = Probe(sim), Probe(sim, cell=2), Wording(NEW)
    first.wait_for(wire.Status)
    first.send(wire.Ask(1, SHORT, wording=wording))
    first.send(wire.Leave())
    sim.run_for(1)
    second.send(wire.Resume(1, wire.session_id("probe", SHORT), 0, from_cell=0, wording=wording))
    second.finish()
    assert not first.tokens() and second.tokens() == target_reply(NEW, SHORT)


def test_a_phone_whose_tokenizer_is_no_longer_given_is_told_which_model_is(monkeypatch, request):
    with_another_tokenizer(monkeypatch)
    sim = request.getfixturevalue("sim")
    sim.faults.kill(sim.machines["s1"])
    sim.run_for(5)
    probe = Probe(sim, tokenizer=TOKENIZER + 1)
    probe.send(wire.Ask(1, SHORT, wording=Wording(NEW)))
    assert probe.wait_for(wire.Error).wording.template == OLD


def test_new_weights_under_the_same_name_have_another_wording():
    """The wording is all that keeps two models' replies apart at a gateway."""
    sim = started()
    old = sim.primary(0).node.lender.engine
    switching.switch(sim, new(sim))
    now = sim.primary(0).node.lender.engine
    assert (now.identity == old.identity, now.wording == old.wording) == (False, False)


def test_only_an_ask_that_names_its_engine_passes_over_a_saved_reply_of_the_old_one():
    sim = started()
    old, first = sim.primary(0).node.lender.engine.wording, Probe(sim)
    first.send(wire.Ask(1, SHORT, wording=old))
    first.finish()
    switching.switch(sim, new(sim))
    for wording, kind in (old, wire.OtherModel), (old.of_any_engine(), wire.Admit):
        (again := Probe(sim)).send(wire.Ask(2, SHORT, wording=wording))
        assert isinstance(again.wait_for(wire.Admit | wire.Error), kind)


@pytest.mark.parametrize("trial", [False, True], ids=["from its start", "by its hash"])
def test_a_question_that_is_repeated_at_a_pilots_station_is_told_of_the_pilot(trial):
    sim = started()
    pilot_at(sim, "s0")
    sim.settle()
    sim.run_for(2)
    usual, first = sim.primary(2).node.lender.engine.wording, Probe(sim, cell=2)
    first.send(wire.Ask(1, SHORT, wording=usual))
    first.finish()
    repeat = wire.Resume(2, wire.session_id("probe", SHORT), 0, from_cell=2, wording=usual)
    if trial:
        shown = array("I", first.tokens())
        repeat.position, repeat.text_hash, repeat.trial = len(shown), hash_of(shown), True
    (again := Probe(sim)).send(repeat)
    assert isinstance(again.wait_for(wire.Admit | wire.Error), wire.OtherModel)


@pytest.mark.parametrize("cell", [0, 2], ids=["runs it", "borrows it"])
def test_a_primary_takes_a_prompt_that_fits_the_pilots_longer_context(monkeypatch, cell):
    def vet(self, request, done, context_tokens=0):
        tokens, most = sum(part.tokens for part in self.parts(b"", request)), context_tokens or self.context_tokens
        done(f"{tokens} tokens must fit in {most}" if tokens >= most else "", 0.0)

    monkeypatch.setattr(Accelerator, "context_tokens", property(lambda self: 1024 if self.seed == NEW else 512))
    monkeypatch.setattr(Accelerator, "vet", vet)
    sim = started()
    switching.switch(sim, sim.fleet.model, PilotSettings(stations=("s0", "s2"), servers=("s0", "s1"), model=new(sim)))
    sim.settle()
    sim.run_for(2)
    probe, request = Probe(sim, cell=cell), wire.Request("Trains? " * 350, 1, 5)
    probe.send(wire.Ask(1, request))
    assert isinstance(probe.wait_for(wire.Admit | wire.Error), wire.Admit)
    probe.finish()
    assert probe.tokens() == target_reply(NEW, request)
