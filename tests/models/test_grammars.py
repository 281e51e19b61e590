"""What a phone's grammar may cost a server, and what a schema's reply may be."""

import asyncio
import json
import random
import re

import pytest
from model_tools import Session
from real_fleet import real_fleet

from draftcell.client import CallReader, Decoding, Finish, Request, RequestError, Tool, json_grammar, tool_grammar
from draftcell.errors import UserError
from draftcell.gateway.bodies import ChatBody, ReplyLimits
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.models
ZOD_EMAIL = r"^(?!\.)(?!.*\.\.)([A-Za-z0-9_'+\-\.]*)[A-Za-z0-9_+-]@([A-Za-z0-9][A-Za-z0-9\-]*\.)+[A-Za-z]{2,}$"
INT64 = {"type": "integer", "minimum": -(2**63), "maximum": 2**63 - 1}
UNENFORCEABLE = {
    "look-ahead": {"type": "string", "pattern": ZOD_EMAIL},
    "boundary": {"type": "string", "pattern": r"\bHarrow\b"},
    "back reference": {"type": "string", "pattern": r"^(a|b)\1$"},
    "inner anchor": {"type": "string", "pattern": "a$b"},
    "key's look-ahead": {"patternProperties": {"^(?!x)": {}}, "additionalProperties": False},
    "overlapping keys": {"patternProperties": {"^a": {}, "b$": {}}},
    "tiny step": {"type": "number", "multipleOf": 1e-12},
    "in a list": {"type": "array", "items": {"anyOf": [{"type": "null"}, {"type": "string", "pattern": r"\b"}]}},
}
PATTERNS = {f"^a{n}_[a-z]+$": {"type": "string"} for n in range(400)}
SLOW = {
    "patternProperties": json_grammar({"patternProperties": PATTERNS}),
    "regex": "start: /(?i)" + r"[\s\S]" * 500 + "/",
}


def asking(grammar, temperature=0.0):
    return Request("Next train?", 1, 400, temperature, decoding=Decoding(grammar=grammar))


def booking(field, strict=None):
    parameters = {"type": "object", "properties": {"when": {"type": "string"}, "who": field}, "required": ["who"]}
    return tool_grammar([Tool("status"), Tool("book", "", parameters, strict)])


def compiler_error(grammar):
    from llguidance import LLMatcher

    return LLMatcher.validate_grammar(grammar)


def takes(grammar, text):
    from llguidance import LLMatcher, LLTokenizer

    matcher = LLMatcher(LLTokenizer("byte"), grammar, log_level=0)
    assert not matcher.is_error(), matcher.get_error()
    return matcher.consume_tokens(list(text.encode())) and matcher.is_accepting()


@pytest.mark.parametrize("grammar", SLOW.values(), ids=SLOW)
def test_a_grammar_that_is_slow_to_compile_is_refused_and_holds_up_no_other_request(tiny, grammar):
    async def vet_both():
        answers = asyncio.Queue()
        for request in (asking(grammar), Request("Hello " * 2000, 1, 5)):
            tiny.verifier.vet(request, lambda *answer: answers.put_nowait(answer))
        assert answers.empty()
        return await answers.get(), await answers.get()

    (long, _), (slow, seconds) = tiny.runner.run(vet_both())
    assert long.startswith("the prompt has")
    assert slow == "grammar is not supported as it is: it takes over 0.2 s to compile"
    assert seconds >= 0.2


def test_a_grammar_that_is_slow_to_follow_yields_no_more_tokens_and_is_then_objected_to(smol, monkeypatch):
    """No mask is late here, so only the grammar's own limits on CPU can leave a verdict empty."""
    monkeypatch.setattr("draftcell.models.real.batches.GRAMMARS_WAIT_S", 60.0)
    costly, plain = Session(asking("start: a\na: a a | /./", 10.0)), Session(Request("Count to fifty.", 1, 400))
    assert not smol.vet(costly.request)
    while all(tokens := smol.batch({costly: (), plain: ()})):
        assert not costly.finish
    assert [bool(each) for each in tokens] == [False, True]
    assert "too long to follow" in smol.verifier.objection(costly.request)
    assert not smol.verifier.objection(asking("start: a\na: a a | /./"))


@pytest.mark.parametrize("field", [*UNENFORCEABLE.values(), {"$ref": "other.json"}], ids=[*UNENFORCEABLE, "$ref"])
def test_a_best_effort_tool_skips_only_what_cannot_be_enforced(field):
    grammar = booking(field)
    assert not takes(grammar, '<tool_call>\n{"name": "book", "arguments": {"when": "now"}}\n</tool_call>')


@pytest.mark.parametrize("field", UNENFORCEABLE.values(), ids=UNENFORCEABLE)
def test_a_strict_tool_is_refused_by_its_name_and_its_field(tiny, field):
    said = tiny.vet(asking(booking(field, strict=True)))
    assert re.fullmatch(r"grammar is not supported as it is: book: properties\.who[^:]*: .*[^:]", said)


@pytest.mark.parametrize("strict", [False, True])
def test_the_bounds_of_an_int64_are_kept_by_narrowing_them(strict):
    def call(number):
        return f'<tool_call>\n{{"name": "book", "arguments": {{"who": {number}}}}}\n</tool_call>'

    assert [takes(booking(INT64, strict), call(n)) for n in (-5, 2**53, 2**63)] == [True, True, False]


@pytest.mark.parametrize("pattern", [r"^\d{4}-\d\d$", r"^[A-Z]{3}$|^none$", r"^(?:[\w.+-]+)@\p{L}+(\.uk)?", "a|b"])
def test_a_best_effort_tool_keeps_an_ordinary_pattern(pattern):
    assert json.dumps(pattern) in booking({"type": "string", "pattern": pattern})


def test_any_pattern_or_bounds_that_python_takes_compile_in_a_best_effort_tool():
    rng = random.Random(1)
    pieces = [*"ab.|()[]^$*+?{}-&~<", r"\b", r"\d", r"\1", r"\w", r"\.", r"\<", r"\/", r"\-", r"\Z"]
    pieces += ["(?:", "(?=", "(?<!", "(?i)", "{2}", "{1,3}", "{,2}", "[^", "a-z"]
    numbers = [0, 1, 0.1, 0.25, 1e-7, 1e-300, 2**31, 2**53, 2**63 - 1, 2**64, 3.4e38, 1.7e308]
    fields = [
        {"type": kind, "minimum": -low, "maximum": high}
        for kind in ("integer", "number")
        for low in numbers
        for high in numbers
    ]
    for _ in range(4000):
        pattern = "".join(rng.choices(pieces, k=rng.randint(1, 6)))
        try:
            re.compile(pattern)
        except (re.error, FutureWarning):
            continue
        fields.append({"type": "string", "pattern": pattern})
    assert [(field, error[:150]) for field in fields if (error := compiler_error(booking(field)))] == []


def test_a_further_property_cannot_pass_for_a_named_one():
    grammar = json_grammar({"properties": {"a": {"type": "integer"}, "\n": {"type": "integer"}}})
    assert takes(grammar, '{"a": 1, "b": "x\\n"}')
    assert not takes(grammar, r'{"a": 1, "\u0061": "x"}') and not takes(grammar, r'{"\u000a": "x"}')
    with pytest.raises(UserError, match="control character"):
        json_grammar({"enum": ["\x1f", "a"]})


def test_a_least_count_that_a_repeated_key_could_meet_is_refused_by_name():
    fares = {"type": "object", "minProperties": 2}
    with pytest.raises(UserError, match=r"^properties\.fares\.minProperties: "):
        json_grammar({"properties": {"fares": fares}})
    with pytest.raises(UserError, match=r"^book: properties\.who\.minProperties: "):
        booking(fares, strict=True)
    assert not compiler_error(booking(fares))
    one_more = json_grammar(fares | {"required": ["a"]})
    assert takes(one_more, '{"a": 1, "b": 2}') and not takes(one_more, '{"a": 1, "a": 2}')


def test_a_reply_that_may_call_cannot_begin_with_a_marker_that_would_leave_it_empty():
    grammar = tool_grammar([Tool("status")])
    call = '<tool_call>\n{"name": "status", "arguments": {}}\n</tool_call>'
    assert all(takes(grammar, text) for text in ("", "<3\nGood day.", call, f"\n{call}", f"Wait. {call}"))
    assert not any(takes(grammar, text) for text in ("<tool_response>", "\n</tool_call>", f"<tool_response>{call}"))


@pytest.mark.parametrize("fields", [{}, {"tools": [{"type": "function", "function": {"name": "fares"}}]}])
def test_a_chat_that_may_not_call_is_kept_only_from_beginning_with_a_marker(tiny, fields):
    call = {"id": "a", "function": {"name": "fares", "arguments": "{}"}}
    chat = [{"role": "assistant", "tool_calls": [call]}, {"role": "tool", "tool_call_id": "a", "content": "2.80"}]
    body = ChatBody.parse(json.dumps({"messages": chat, "tool_choice": "none"} | fields).encode())
    ((request, *_),) = body.choices(tiny.text, ReplyLimits(9, 9))
    grammar = request.decoding.grammar
    assert all(takes(grammar, text) for text in ("", "<p>2.80</p>", "<time>9:00</time>", "<tools>", "So <tool_call>"))
    assert not any(takes(grammar, text) for text in ("<tool_call>", "\n<tool_response>", "</tool_call>"))
    assert "<tool_" not in request.text and "fares" in request.text and "2.80" in request.text


@pytest.mark.parametrize("required", [False, True])
def test_after_a_call_the_model_is_free_not_to_make_another_and_must_then_end(required):
    grammar = tool_grammar([Tool("status")], required=required)
    call = '<tool_call>\n{"name": "status", "arguments": {}}\n</tool_call>'
    for after in ("", "\n", "\n\nThis call", " Done", "\n<tool_response>", f"\n{call}", f"\n\n{call}\nDone", call):
        reader = CallReader(text_may_lead=not required)
        reader.feed(call + after)
        assert takes(grammar, call + after)
        assert (reader.message.content, len(reader.message.calls)) == ("", 1 + (call in after))
    assert not any(takes(grammar, call + after) for after in ("\n<tool_call>", f"Or {call}", "\nThis call" * 3))


@pytest.mark.cluster
def test_a_cell_refuses_a_slow_grammar_and_then_obeys_a_quick_one(tiny, tmp_path):
    async def ask(fleet, grammar):
        async with fleet.client("rider", text=tiny.text) as client:
            return "".join([piece async for piece in client.ask(asking(grammar)).text()])

    with real_fleet(tmp_path, "ab", model=ModelSettings(name=tiny.name, threads=1)) as fleet:
        with pytest.raises(RequestError, match="to compile"):
            tiny.runner.run(ask(fleet, SLOW["regex"]))
        assert tiny.runner.run(ask(fleet, 'start: "Harrow"')) == "Harrow"


CONTROL, END = 0, 1  # the tiny model's <s> and </s>
WAYS_TO_A_CONTROL_TOKEN = {
    "its name to llguidance": 'start: <0> "system"',
    "its number": 'start: <[0]> "system"',
    "a range": 'start: <[0-5]> "system"',
    "a negated range": 'start: <[^1-400]> "system"',
    "any token": 'start: <[*]> "system"',
    "a nested grammar": 'start: inner\ninner: %lark {\nstart: <0> "system"\n}',
    "a negated pattern": "start: BYTES\nBYTES: ~/(?s:.*)/",
}


@pytest.mark.parametrize("grammar", WAYS_TO_A_CONTROL_TOKEN.values(), ids=WAYS_TO_A_CONTROL_TOKEN)
def test_no_grammar_writes_a_control_token(tiny, grammar):
    request = Request("Next train?", 1, 5, 0.0, decoding=Decoding(grammar=grammar, logit_bias={CONTROL: 100}))
    assert tiny.vet(request) == ""
    reply = tiny.alone(request)
    assert reply.finish and CONTROL not in reply.tokens


def test_a_grammar_may_name_ordinary_tokens_and_still_ends_with_the_end_token(tiny):
    reply = tiny.alone(asking("start: <[99]> <[100]>"))
    assert (reply.tokens, reply.finish) == ([99, 100, END], Finish.END_TOKEN)
