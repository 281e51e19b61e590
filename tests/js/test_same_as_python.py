"""Both clients must make the same request of the same chat, and the same text of the same tokens."""

import json
import re
from itertools import accumulate

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from model_tools import SMOL, need_models, save_tiny_model

from draftcell.client import (
    CallReader,
    ChatMessage,
    Decoding,
    Tool,
    chat_blocks,
    json_grammar,
    load_text,
    tool_grammar,
    write_chat,
)
from draftcell.errors import UserError
from draftcell.models.published import published_files
from draftcell.models.text import ReplyText, ToolCall
from draftcell.models.thinking import TAGS, Thinking
from draftcell.models.tools import MARKERS, call_text

cases = settings(max_examples=200, derandomize=True)
TEMPLATES = {
    "with tools": (
        "{% for t in tools or [] %}{{ t | tojson }}{% endfor %}{% for m in messages %}{{ bos_token }}{{ m.role }}"
        "{{ m.name }}:{{ m.content | trim }}{% for c in m.tool_calls or [] %}<tool_call>\n{{ c.function | tojson }}\n"
        "</tool_call>{% endfor %}{{ eos_token }}{% endfor %}"
    ),
    "that may think": (
        "{% for m in messages %}{{ m.role }}:{{ m.reasoning_content }}|{{ m.content }}</s>{% endfor %}assistant:"
        "{% if enable_thinking is defined and not enable_thinking %}<think></think>{% endif %}"
    ),
    "that begins to think": "{% for m in messages %}{{ m.role }}:{{ m.content }}</s>{% endfor %}<think>\n",
    "that deletes": (
        "<s>{% for m in messages %}{% if m.role == 'system' %}{{ raise_exception('no system') }}{% endif %}"
        "{{ m.content if loop.last else m.content | replace('X', '') }}</s>{% endfor %}"
    ),
}


def joined(*parts, **sizes):
    return st.lists(st.sampled_from(parts), **{"max_size": 6} | sizes).map("".join)


TYPED = "Hi", " ", "\n", "é", "🚆", "🚂", '"', "<", "\ufdd0", "\ufdd1", "</s>", "</S>", "</Xs>", "<|im_end|>", *MARKERS
words, names = joined(*TYPED), joined(*TYPED, min_size=1)
calls = st.builds(ToolCall, names, st.dictionaries(words, words | st.integers(-9, 9), max_size=2).map(json.dumps))
messages = st.one_of(
    st.builds(ChatMessage, st.sampled_from(["system", "user", "user", "tool"]), words, name=joined("Ada", "</s>")),
    st.builds(ChatMessage, st.just("assistant"), words, st.lists(calls, max_size=2).map(tuple)),
)
described = st.just({}) | words.map(lambda word: {"properties": {word: {"description": word}}})


def tools_of(schemas, **sizes):
    tools = st.builds(Tool, names, words, schemas, st.sampled_from([None, True, False]))
    return st.lists(tools, unique_by=lambda tool: tool.name, max_size=2, **sizes)


def plain(structs):
    return [{key: value for key, value in msgspec.to_builtins(each).items() if value is not None} for each in structs]


def outcome(function, *arguments, **options):
    try:
        return function(*arguments, **options)
    except UserError as error:
        return "refused: " + re.sub(r"^schema: |^the chat template.*? messages: |^tool_?[cC]hoice", "", str(error))


def publish(js, text, folder):
    for name, data in published_files(text).items():
        (folder / name).write_bytes(data)
    js("load", str(folder))


@pytest.fixture(
    scope="module", params=["hash", *(pytest.param(name, marks=pytest.mark.models) for name in (SMOL, *TEMPLATES))]
)
def text(request, js, tmp_path_factory):
    name = request.param
    if name != "hash":
        need_models()
    if name in TEMPLATES:
        name = save_tiny_model(tmp_path_factory.mktemp("model"), added=["<tool_call>", name], template=TEMPLATES[name])
    publish(js, load_text(name), tmp_path_factory.mktemp("published"))
    return load_text(name)


@cases
@given(st.lists(messages, min_size=1, max_size=6), tools_of(described))
def test_a_chat_gives_the_same_blocks(js, text, chat, tools):
    def in_javascript(turns):
        request = js("request", {"messages": plain(turns), "tools": plain(tools)})
        return tuple(request["prefix"]), request["prompt"]

    for turns in chat[: len(chat) // 2 + 1], chat:
        assert outcome(in_javascript, turns) == outcome(chat_blocks, text, turns, tools)


@cases
@given(st.lists(messages, min_size=1, max_size=3), tools_of(st.just({})), st.data())
def test_a_chat_gives_the_same_request_however_it_may_think_and_call(js, text, turns, tools, data):
    turns += data.draw(st.lists(st.just(ChatMessage("assistant", "", (ToolCall("f", '{"cut": "<'),), reasoning="Hm"))))
    given = {
        "toolChoice": data.draw(st.sampled_from(["auto", "none", "required"])),
        "schema": data.draw(st.sampled_from([None, {"type": "object"}])),
        "stop": data.draw(st.sampled_from([[], ["\n", "</s>"]])),
        "thinking": data.draw(st.sampled_from([None, True, False])),
    }

    def in_python():
        choice, schema, stop, thinking = given.values()
        chat = write_chat(text, turns, tools, tool_choice=choice, schema=schema, stop=stop, thinking=thinking)
        request = chat.request(1, 9)
        return request.prefix, request.prompt, request.stop, (request.decoding or Decoding()).grammar

    def in_javascript():
        options = {key: value for key, value in given.items() if value is not None}
        request = js("request", {"messages": plain(turns), "tools": plain(tools)} | options)
        grammar = request.get("decoding", {}).get("grammar", "")
        return tuple(request["prefix"]), request["prompt"], tuple(request["stop"]), grammar

    assert outcome(in_javascript) == outcome(in_python)


LITERALS = "1.0 1.50 -0 -0.0 1E3 1e16 1e-7 0.00001 1e999 12345678901234567891 9007199254740993.0 true"
literals = st.sampled_from([*LITERALS.split(), '"1.0"', r'"\"2\": 1.0"']) | st.floats(-1e30, 1e30).map(repr)


@cases
@given(st.lists(st.tuples(st.sampled_from(["to", "2", "1", "0", "09"]), literals), max_size=4))
def test_a_calls_numbers_and_the_order_of_its_keys_reach_the_model_alike(js, text, members):
    arguments = "{" + ", ".join(f'"{key}": [{literal}]' for key, literal in members) + "}"
    chat = [ChatMessage("user", "Hi"), ChatMessage("assistant", "", (ToolCall("book", arguments),))]
    request = js("request", {"messages": plain(chat)})
    assert (tuple(request["prefix"]), request["prompt"]) == chat_blocks(text, chat)


@cases
@given(st.data())
def test_tokens_settle_the_same_text(js, text, data):
    tokens = data.draw(st.lists(st.integers(0, 20) | st.integers(0, 300) | st.just(99_999), max_size=20))
    spelled = {token: spelling.encode() for spelling, token in text.controls.items()}
    whole = b"".join(spelled.get(token) or text.piece(token) for token in tokens).decode(errors="ignore")
    spans = data.draw(st.lists(st.tuples(st.integers(0, len(whole)), st.integers(1, 30), joined("", "!")), max_size=2))
    stop = [whole[at : at + length] + more or "?" for at, length, more in spans]
    reply = ReplyText(text, stop)
    assert js("settle", tokens, stop) == list(accumulate([*(reply.feed([each]) for each in tokens), reply.flush()]))


@cases
@given(words, st.lists(calls, max_size=2), st.lists(joined("Hi", "\n", "<", "<t", min_size=1), max_size=2), st.data())
def test_a_reply_gives_the_same_content_and_calls(js, lead, made, stop, data):
    text_may_lead, may_call = data.draw(st.sampled_from([(True, True), (True, False), (False, True)]))
    between, after = data.draw(joined("\n", " ", max_size=2)), data.draw(joined("\n", "Hi", "<tool_", max_size=3))
    whole = lead.replace(MARKERS[0], "") + between.join(map(call_text, made)) + after
    said = whole[: data.draw(st.none() | st.integers(0, len(whole)))]
    stop = stop * may_call
    reading = {"textMayLead": text_may_lead, "mayCall": may_call, "stop": stop}
    reader, content = CallReader(text_may_lead=text_may_lead, may_call=may_call, stop=stop, thinking=Thinking.NONE), ""
    for finish in None, "end" if said == whole else "length":
        pieces = reader.flush(finish == "length") if finish else reader.feed(said)
        content += "".join(piece.text for piece in pieces if piece.call is None)
        read = js("read", said, finish, reading)
        assert (read["content"], read["calls"]) == (content, plain(reader.calls) * reader.whole)
        assert finish or (read["atRest"], read["stopped"]) == (reader.at_rest, reader.stopped)


@settings(cases, max_examples=2000)
@given(joined(*TAGS, "<th", "</th", "Hm", " ", "\n", call_text(ToolCall("f", "{}")), max_size=9), st.data())
def test_a_reply_gives_the_same_thinking_however_it_is_cut(js, said, data):
    thinking, has_tools = data.draw(st.sampled_from(Thinking)), data.draw(st.booleans())
    stop = data.draw(st.sampled_from([[], ["\n"], ["<"], ["m "]]))
    reading = {"textMayLead": True, "mayCall": False, "stop": stop, "thinking": thinking, "hasTools": has_tools}
    reader = CallReader(may_call=False, stop=stop, thinking=thinking, has_tools=has_tools)
    cut = data.draw(st.integers(0, len(said)))
    reader.feed(said[:cut])
    for finish in None, data.draw(st.sampled_from(["end", "length"])):
        reader.flush(finish == "length") if finish else reader.feed(said[cut:])
        read = js("read", said, finish, reading)
        assert (read["reasoning"], read["content"]) == (reader.message.reasoning, reader.message.content)
        assert read["atRest"] == reader.at_rest


ATOMS = r"a é 一 . ^ $ | ( (?: (?= ) [ [^ ] - && * + ? {2} \ \s \S \a \b \v \. \- \x00 \x1f \u001f \u{1f} \p{L} \P{C}"
patterns = joined(*ATOMS.split(), "\0", "\x7f", r"[\x01-\x07]", r"[^\u0008-\u{10ffff}]", r"\U0000001f", "[a-z]")
numbers = st.sampled_from([0, 1, 7, 0.15, 12.5, 1e-5, 2.5e-7, 0.1 + 0.2, 2**32 + 5, 2**53, 2**53 + 2, 10**18, 10**19])
numbers |= numbers.map(lambda number: -number)
values = st.recursive(numbers | words | st.sampled_from([None, True, {"\x1b": 1}]), lambda each: st.lists(each))
places = joined("/$defs", "/properties", "/default", "/%64efault", "/a")


@st.composite
def schemas_within(draw, inner):
    keywords = {
        **dict.fromkeys(["minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"], numbers),
        **dict.fromkeys(["multipleOf", "minProperties"], numbers),
        **dict.fromkeys(["items", "default", "additionalProperties"], inner),
        **dict.fromkeys(["properties", "$defs"], st.dictionaries(st.sampled_from(["a", "enum", "__proto__"]), inner)),
        "type": st.sampled_from(["string", "object"]),
        "pattern": patterns,
        "patternProperties": st.dictionaries(patterns, inner, max_size=2),
        "format": st.sampled_from(["date", "time", "date-time", "email", "constructor"]),
        "const": values,
        "enum": st.lists(values, max_size=3),
        "$ref": st.builds(str.__add__, st.sampled_from(["#", "other.json#"]), places),
        "required": st.lists(st.sampled_from(["a", "toString"]), max_size=2),
        "allOf": st.lists(inner, max_size=2),
    }
    return {key: draw(keywords[key]) for key in draw(st.lists(st.sampled_from(list(keywords)), max_size=4))}


schemas = schemas_within(schemas_within(st.just({}))) | patterns.map(lambda pattern: {"pattern": pattern})


@settings(cases, max_examples=1000)
@given(tools_of(schemas), st.none() | schemas, st.booleans(), st.booleans())
@pytest.mark.parametrize("text", ["hash"], indirect=True)
def test_schemas_give_the_same_grammar_or_the_same_refusal(js, text, tools, schema, required, parallel):
    chat = {"messages": [{"role": "user", "content": ""}], "tools": plain(tools), "parallelCalls": parallel}
    if tools:
        expected = outcome(
            tool_grammar, tools, required=required, parallel=parallel, answer=schema, thinking=Thinking.NONE
        )
        chat["toolChoice"] = "required" if required else "auto"
    else:
        expected = outcome(json_grammar, schema := schema or {})
    chat |= {} if schema is None else {"schema": schema}
    assert outcome(lambda: js("request", chat)["decoding"]["grammar"]) == expected
