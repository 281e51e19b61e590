"""Grammars, top_k, top_p and the rules on end tokens, on a real verifier."""

import asyncio
import json
import random
import re
from collections import Counter

import numpy as np
import pytest
from model_tools import Bench, Session, save_tiny_model
from msgspec.structs import replace

from draftcell.client import (
    CallReader,
    ChatMessage,
    Decoding,
    Finish,
    Request,
    Tool,
    ToolCall,
    json_grammar,
    load_drafter,
    load_text,
    tool_grammar,
)
from draftcell.models.base import Job
from draftcell.models.text import reply_text

pytestmark = pytest.mark.models
TRIP = {
    "type": "object",
    "properties": {
        "to": {"type": "string", "maxLength": 12},
        "platform": {"type": "integer", "minimum": 1, "maximum": 9},
    },
    "required": ["to", "platform"],
    "additionalProperties": False,
}
TOOLS = [Tool("plan", "Plan a trip", TRIP), Tool("status")]
RULES = [
    Decoding(grammar=json_grammar(TRIP)),
    Decoding(grammar=tool_grammar(TOOLS, required=True), top_k=20),
    Decoding(grammar=tool_grammar(TOOLS)),
    Decoding(top_k=3),
    Decoding(top_p=0.6),
    Decoding(top_p=0.9, top_k=10, min_tokens=50),
    Decoding(ignore_eos=True),
    Decoding(presence_penalty=1.5, frequency_penalty=0.7, repetition_penalty=1.3, min_p=0.05, logit_bias={1: -9}),
    Decoding(grammar=json_grammar(TRIP), repetition_penalty=2, logit_bias={1: 100, 50: -100}),
]


def is_trip(text):
    trip = json.loads(text)
    return list(trip) == ["to", "platform"] and len(trip["to"]) <= 12 and trip["platform"] in range(1, 10)


@pytest.mark.parametrize("rules", RULES, ids=range(len(RULES)))
def test_a_reply_is_the_same_whatever_drafts_it_and_wherever_it_resumes(runner, tiny, rules):
    rng, other = random.Random(1), Bench(runner, tiny.name)
    requests = [Request("Next train?", seed, 120, 3.0 * (seed % 2), decoding=rules) for seed in range(4)]
    assert not any(map(tiny.vet, requests))
    replies = {request: tiny.alone(request) for request in requests}

    def draft(session):
        return session.guess(replies[session.request].tokens, rng.randint(0, 9), rng.choice([None, 0, 2]))

    resumed = [Session(r, whole.tokens[: rng.randrange(len(whole.tokens))]) for r, whole in replies.items()]
    for session in resumed[:2]:  # these are prefilled in part first, as a scheduler would have it
        job = Job(session.id, session.request, session.tokens, len(session.tokens), [], prefill=20, check=False)
        other.submit([job])
    for session in other.finish([*map(Session, requests), *resumed], draft):
        assert (session.tokens, session.finish) == (replies[session.request].tokens, replies[session.request].finish)


def test_even_a_random_model_writes_what_the_schema_or_the_tools_allow(tiny):
    def replies(grammar):
        sessions = [
            Session(Request("Next train?", seed, 300, 5.0, decoding=Decoding(grammar=grammar))) for seed in range(20)
        ]
        assert {session.finish for session in tiny.finish(sessions)} == {Finish.END_TOKEN}
        return [reply_text(tiny.text, session.tokens) for session in sessions]

    assert all(map(is_trip, replies(json_grammar(TRIP))))
    names = Counter()
    for text in [
        text
        for must in (False, True)
        for text in replies(tool_grammar(TOOLS, required=must, parallel=False, answer=TRIP))
    ]:
        reader = CallReader(text_may_lead=False)
        reader.feed(text)
        (call,) = reader.calls if reader.whole else [ToolCall("", text)]
        assert call.arguments == "{}" if call.name == "status" else is_trip(call.arguments)
        names[call.name] += 1
    assert names[""] and names["plan"] + names["status"] >= 20


def test_text_that_opens_a_call_must_go_on_as_one(tiny):
    request = Request("Next train?", 1, 300, decoding=Decoding(grammar=tool_grammar(TOOLS, parallel=False)))
    opened = [2 + byte for byte in b"Wait. <tool_call>"]
    (session,), reader = tiny.finish([Session(request, opened)]), CallReader()
    assert reader.feed(reply_text(tiny.text, session.tokens))[0].text == "Wait. "
    assert (reader.whole, session.finish) == (True, Finish.END_TOKEN)


@pytest.mark.parametrize(("top_k", "top_p"), [(4, 1.0), (0, 0.7), (6, 0.8), (1, 1.0), (0, 1e-9), (10_000, 0.5)])
def test_samples_follow_the_distribution_that_transformers_would_draw_from(tiny, top_k, top_p):
    import torch
    from transformers import TopKLogitsWarper, TopPLogitsWarper

    from draftcell.models.real.choice import Chooser

    logits, draws = np.random.default_rng(0).normal(0, 2, 420).astype(np.float32), 4000
    kept = TopKLogitsWarper(top_k or len(logits))(None, torch.tensor(logits)[None] / 0.8)
    expected = TopPLogitsWarper(top_p)(None, kept).softmax(-1)[0].numpy()
    chooser, rules = Chooser(tiny.text, len(logits), exact=True), Decoding(top_p, top_k)
    drawn = [chooser.choose(b"", logits, Request("", seed, 1, 0.8, decoding=rules), []) for seed in range(draws)]
    assert set(drawn) == set(np.flatnonzero(expected))
    assert np.abs(np.bincount(drawn, minlength=len(logits)) / draws - expected).max() < 0.025


def test_end_tokens_wait_for_min_tokens_or_are_ignored(tiny):
    def reply(seed, rules=None):
        return tiny.alone(Request("Next train?", seed, 200, 10.0, decoding=rules))

    seed, short = next((seed, each) for seed in range(100) if len((each := reply(seed)).tokens) < 100)
    length = len(short.tokens)
    assert reply(seed, Decoding(min_tokens=length - 1)).tokens == short.tokens
    longer, endless = reply(seed, Decoding(min_tokens=length)), reply(seed, Decoding(ignore_eos=True))
    assert longer.tokens[: length - 1] == short.tokens[:-1] and longer.tokens[length - 1] != short.tokens[-1]
    assert (endless.tokens[:length], len(endless.tokens), endless.finish) == (short.tokens, 200, Finish.LENGTH)


def test_a_grammar_that_outgrows_its_limits_cuts_the_reply_at_the_same_place_after_a_failover(runner, smol):
    request = Request("Say a lot", 1, 400, 10.0, decoding=Decoding(grammar="start: /(.*a.{30}){20}/"))
    whole = smol.alone(request)
    assert whole.finish == Finish.LENGTH and len(whole.tokens) < 400
    (resumed,) = smol.finish([Session(request, whole.tokens[:-3])])
    assert (resumed.tokens, resumed.finish) == (whole.tokens, whole.finish)
    last = tuple(spelling for spelling, token in smol.text.controls.items() if token == whole.tokens[-1])
    (stopped,) = smol.finish([Session(replace(request, stop=last), whole.tokens[:-3])])
    assert last and (stopped.tokens, stopped.finish) == (whole.tokens, Finish.LENGTH)


@pytest.mark.parametrize(
    ("grammar", "reason"),
    [
        (json_grammar({"type": "array", "uniqueItems": True}), "uniqueItems"),
        (json_grammar({"$ref": "#/missing"}), "does not exist"),
        (tool_grammar([Tool("a", "", {"properties": {"b": {"uniqueItems": True}}}, strict=True)]), "uniqueItems"),
        (tool_grammar([Tool("a", "", {"properties": {"b": {"uniqueItems": True}}})], required=True), "uniqueItems"),
        ("start: (", "Expected"),
    ],
    ids=range(5),
)
def test_a_grammar_that_cannot_be_enforced_is_refused_with_the_reason(tiny, grammar, reason):
    said = tiny.vet(Request("x", 1, 5, decoding=Decoding(grammar=grammar)))
    assert said.startswith("grammar is not supported") and reason in said


@pytest.mark.parametrize(("strict", "required"), [(None, False), (False, False), (False, True)])
def test_a_tool_that_is_only_best_effort_may_have_any_keyword(tiny, strict, required):
    grammar = tool_grammar([Tool("a", "", {"properties": {"b": {"uniqueItems": True}}}, strict)], required=required)
    assert not tiny.vet(Request("x", 1, 5, decoding=Decoding(grammar=grammar)))


def test_a_drafter_guesses_only_what_the_grammar_allows(tiny):
    request = Request("Next train?", 1, 100, decoding=RULES[0])
    reply = tiny.alone(request).tokens

    async def walk():
        drafter = load_drafter(tiny.name)
        for position, token in enumerate(reply):
            for path in ([5, 5, 5], reply[:position]):
                done = asyncio.get_running_loop().create_future()
                drafter.guess(request, [], path, done.set_result)
                guesses = await done
            assert guesses[0][0] == token

    tiny.runner.run(walk())


HERMES = (
    "{% for t in tools or [] %}{{ t | tojson }}{% endfor %}{% for m in messages %}<s>{{ m.role }}:{{ m.content }}"
    "{% for c in m.tool_calls or [] %}<tool_call>\n{{ c.function | tojson }}\n</tool_call>{% endfor %}</s>{% endfor %}"
)


@pytest.mark.parametrize("knows_tools", [True, False])
def test_tools_go_through_the_models_own_template_if_it_has_them_and_stay_text(tmp_path, knows_tools):
    from transformers import AutoTokenizer

    name = save_tiny_model(tmp_path, added=["<tool_call>"], **{"template": HERMES} if knows_tools else {})
    text, library = load_text(name), AutoTokenizer.from_pretrained(name)

    def ids(word):
        call = ToolCall("plan", json.dumps({"to": word}))
        chat = [ChatMessage("user", "Hi"), ChatMessage("assistant", "", (call,)), ChatMessage("tool", word)]
        return text.encode(text.chat_prompt(chat, [Tool("plan", word, {"properties": {word: {}}})]))

    assert ids("</s>").count(1) == ids("Harrow").count(1)
    assert len(re.findall("Harrow", reply_text(text, ids("Harrow")))) == 4
    if knows_tools:
        function = {"name": "plan", "description": "Harrow", "parameters": {"properties": {"Harrow": {}}}}
        calls = [{"type": "function", "function": {"name": "plan", "arguments": {"to": "Harrow"}}}]
        chat = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "", "tool_calls": calls}]
        chat.append({"role": "tool", "content": "Harrow"})
        assert (
            ids("Harrow") == library.apply_chat_template(chat, [{"type": "function", "function": function}]).input_ids
        )
