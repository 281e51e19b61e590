"""What a verifier prefills for a request, given the requests before it."""

import pytest
from msgspec.structs import replace
from simulated import Probe, scenario, target

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.models.chats import chat_blocks
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage, Tool
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

SYSTEM = "You help riders of Harrow Transit. " * 200  # 1,750 tokens
DOCUMENT = "My season ticket says as follows. " * 190  # 1,600 tokens
TOOLS = [Tool("departures", "The next trains", {"properties": {"station": {"type": "string"}}})]
LAYOUTS = {
    "a chat's blocks": lambda prefix, prompt: (prefix, prompt),
    "one prompt": lambda prefix, prompt: ((), "".join(prefix) + prompt),
    "short blocks": lambda prefix, prompt: (pieces("".join(prefix) + prompt[:-1]), prompt[-1]),
}


def pieces(text):
    return tuple(text[at : at + 70] for at in range(0, len(text), 70))


def cell():
    plan = scenario({"count": 1, "join_s": 900})
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.1))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(3)
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    return sim


def prefilled(sim, name, layout, turns, tools=()):
    prefix, prompt = LAYOUTS[layout](*chat_blocks(Words(), turns, tools))
    meter, probe = sim.primary().node.resources.loop.runner.meter, Probe(sim, name=name)
    before, request = meter.prefilled, wire.Request(prompt, 1, 5, prefix=prefix)
    probe.ask(request)
    probe.finish()
    assert probe.tokens() == target(request)
    probe.link.close()
    sim.run_for(1)
    return meter.prefilled - before


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_turn_prefills_only_its_new_text(layout):
    sim, turns = cell(), [ChatMessage("user", DOCUMENT)]
    assert prefilled(sim, "ada", layout, turns) > 1600
    for _ in range(3):
        turns += [ChatMessage("assistant", "It is good until May."), ChatMessage("user", "And on Sundays?")]
        assert prefilled(sim, "ada", layout, turns) < 130
    assert prefilled(sim, "spy", layout, turns) > 1600


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(("more", "tools"), [("", TOOLS), ("", ()), ("The rider is called Bo.", TOOLS)])
def test_a_named_prefix_is_shared_from_the_second_rider(layout, more, tools):
    sim, question = cell(), ChatMessage("user", "Next train?")
    assert prefilled(sim, "ada", "a chat's blocks", [ChatMessage("system", SYSTEM), question]) > 1750
    assert prefilled(sim, "bo", layout, [ChatMessage("system", SYSTEM + more), question], tools) < 160


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_right_guess_at_what_follows_a_named_prefix_saves_no_prefill(layout):
    def chat(address):
        return [ChatMessage("system", SYSTEM + f"The rider lives at {address}. " * 20), ChatMessage("user", DOCUMENT)]

    sim = cell()
    prefilled(sim, "rider", layout, chat("12 Elm Road"))
    right, wrong = (prefilled(sim, f"spy {guess}", layout, chat(guess)) for guess in ("12 Elm Road", "13 Oak Lane"))
    assert right == wrong > 1600
