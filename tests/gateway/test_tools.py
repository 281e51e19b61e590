"""Tools and response formats between the `openai` SDK and a cell that recites a given reply."""

import json
import random
from contextlib import asynccontextmanager

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, asked, raw, serving

from draftcell.client import CallReader, Decoding, Reply, ToolCall
from draftcell.models.patterns import translated
from draftcell.models.standin.words import Words
from draftcell.models.tools import call_text
from draftcell.protocol import phone as wire

STATION = {"type": "object", "properties": {"station": {"type": "string"}}, "required": ["station"]}
TOOLS = [{"type": "function", "function": {"name": name, "parameters": STATION}} for name in ("departures", "fares")]
CALLS = [
    ToolCall("departures", json.dumps({"station": 'Zug 🚂 "}\n</tool_call>'}, ensure_ascii=False)),
    ToolCall("fares", '{"station": "<tool_call>"}'),
]
SAID = "A <tool> will know."
REPLY = SAID + "\n".join(map(call_text, CALLS))


@pytest.fixture(autouse=True)
def a_token_is_a_byte(monkeypatch):
    monkeypatch.setattr(Words, "piece", lambda self, token: bytes([token]) if token else b"")


@asynccontextmanager
async def reciting(text, ended=True):
    async with serving([*text.encode(), *[0] * ended]) as (cell, sdk):
        cell.run = 7
        yield cell, sdk


def calls_of(message):
    return [ToolCall(call.function.name, call.function.arguments) for call in message.tool_calls or []]


def test_calls_are_read_alike_however_the_text_is_cut():
    for seed in range(200):
        reader, cuts = CallReader(), sorted(random.Random(seed).sample(range(len(REPLY)), seed % 100))
        parts = [REPLY[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True)]
        pieces = [piece for part in parts for piece in reader.feed(part)] + reader.flush()
        assert (reader.calls, reader.whole) == (CALLS, True)
        for call, text in [(None, SAID), (0, CALLS[0].arguments), (1, CALLS[1].arguments)]:
            assert "".join(piece.text for piece in pieces if piece.call == call) == text


@pytest.mark.parametrize(
    ("text", "stop", "shown"),
    [
        ("Go to bay", "to bay two", "Go to bay"),
        ("Go to bay <tool", "bay <tools>", "Go to bay "),
        ("Go to bay <tool", "#", "Go to bay "),
        ("Go to bay <tool", "<t", "Go to bay "),
    ],
)
def test_a_reply_that_reaches_its_limit_loses_only_the_start_of_a_marker(text, stop, shown):
    reader = CallReader(stop=[stop])
    assert "".join(piece.text for piece in reader.feed(text) + reader.flush(cut_short=True)) == shown


@in_loop
async def test_calls_come_whole_or_streamed_through_a_failover():
    async with reciting(REPLY) as (cell, sdk):
        whole = await sdk.chat.completions.create(**CHAT, tools=TOOLS)
        cell.stall_at = REPLY.index("Zug")
        async with sdk.chat.completions.stream(**CHAT, tools=TOOLS) as stream:
            async for event in stream:
                if event.type == "tool_calls.function.arguments.delta" and cell.stall_at:
                    cell.crash()
        for answer in (whole, stream.current_completion_snapshot):
            (choice,) = answer.choices
            assert (choice.message.content, calls_of(choice.message), choice.finish_reason) == (
                SAID,
                CALLS,
                "tool_calls",
            )
            assert len({call.id for call in choice.message.tool_calls}) == 2
        assert cell.primary == 1


@pytest.mark.parametrize(
    ("text", "ended", "fields", "content", "reason"),
    [
        ("No need. <tool", True, {}, "No need. <tool", "stop"),
        (call_text(CALLS[0])[:50], False, {}, None, "length"),
        ('{"a": "<tool_call>"}', True, {"response_format": {"type": "json_object"}}, '{"a": "<tool_call>"}', "stop"),
        (call_text(CALLS[0]), True, {"response_format": {"type": "json_object"}}, None, "tool_calls"),
        (call_text(CALLS[0]), True, {"tool_choice": "none"}, "", "stop"),
        (f"Soon. {call_text(CALLS[0])} Or not.", True, {"tool_choice": "none"}, "Soon. ", "stop"),
        ("Soon. <tool_response>\n12:04\n</tool_response>", True, {}, "Soon. ", "stop"),
        (f"Soon.</tool_call> {call_text(CALLS[0])}", True, {}, "Soon.", "tool_calls"),
        ("Soon. <tool_c", False, {}, "Soon. ", "length"),
        *((text, False, {"tool_choice": "required"}, "", "length") for text in ("<", "<tool_", "<tool_call>\n")),
        ("<tool", True, {"tool_choice": "required"}, "", "stop"),
    ],
)
@in_loop
async def test_only_a_whole_call_is_reported_as_one(text, ended, fields, content, reason):
    async with reciting(text, ended) as (_, sdk):
        (choice,) = (await sdk.chat.completions.create(**CHAT, tools=TOOLS, **fields)).choices
        assert (choice.message.content, choice.finish_reason) == (content, reason)


@in_loop
async def test_results_reach_the_prompt_in_the_order_of_their_calls():
    async with reciting(REPLY) as (cell, sdk):
        said = (await sdk.chat.completions.create(**CHAT, tools=TOOLS)).choices[0].message
        results = [{"role": "tool", "tool_call_id": call.id, "content": call.function.name} for call in said.tool_calls]
        await sdk.chat.completions.create(model="hash", messages=[*CHAT["messages"], said, *results[::-1]], tools=TOOLS)
        first, second = (request.text for request in cell.requests)
    assert json.dumps({"name": "fares", "parameters": STATION}) in first
    answered = "<tool_response>\ndepartures\n</tool_response>\n<tool_response>\nfares\n</tool_response>"
    assert second == f"{first} {SAID}\n{REPLY.removeprefix(SAID)}\nuser: {answered}\nassistant:"


@in_loop
async def test_sampling_fields_go_to_the_cell():
    async with reciting("Yes") as (cell, sdk):
        await sdk.chat.completions.create(
            **CHAT, top_p=0.5, extra_body={"top_k": 3, "min_tokens": 2, "ignore_eos": True}
        )
        assert asked(cell)[0].decoding == Decoding(0.5, 3, 2, True)


CALL = {"role": "assistant", "tool_calls": [{"id": "a", "function": {"name": "fares", "arguments": "{}"}}]}


@pytest.mark.parametrize(
    "fields",
    [
        {"tool_choice": {"type": "function", "function": {"name": "weather"}}, "tools": TOOLS},
        {"tool_choice": "sometimes", "tools": TOOLS},
        {"tools": TOOLS * 2},
        {"tools": [{"type": "custom", "custom": {"name": "x"}}]},
        {"tools": [{"type": "function", "function": {"name": 'a"b'}}]},
        {"tools": [{"type": "function", "function": {"name": "a", "parameters": {"description": "x" * 40_000}}}]},
        {"response_format": {"type": "json_schema"}},
        {"response_format": {"type": "yaml"}},
        {"ignore_eos": True, "tools": TOOLS},
        {"min_tokens": 5, "stop": "."},
        {"min_tokens": 300},
        {"top_k": -2},
        {"messages": [CALL]},
        {"messages": [CALL, {"role": "tool", "tool_call_id": "b", "content": ""}]},
        {"messages": [{"role": "tool", "tool_call_id": "a", "content": ""}]},
    ],
    ids=lambda fields: str(fields)[:80],
)
@in_loop
async def test_what_cannot_be_obeyed_is_refused_by_name(fields):
    async with serving() as (cell, sdk), raw(sdk, json=CHAT | fields) as response:
        error, name = (await response.json())["error"], next(iter(fields))
        assert (response.status, error["param"], cell.heard) == (400, name, [])
        assert name in error["message"]


@pytest.mark.parametrize("fields", [{"tools": TOOLS}, {"response_format": {"type": "json_object"}}])
@in_loop
async def test_a_cell_that_refuses_the_grammar_is_reported_under_the_callers_field(fields):
    async with serving() as (cell, sdk):
        cell.answer = lambda ticket: wire.Error(ticket, "bad_request", "grammar is not supported by this cell's model")
        with pytest.raises(openai.BadRequestError, match=f"{next(iter(fields))} is not supported"):
            await sdk.chat.completions.create(**CHAT, **fields)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("text", "fields", "stop", "content", "calls"),
    [
        (call_text(CALLS[0]), {"tools": TOOLS, "tool_choice": "required"}, ["\n", "Zug"], "", CALLS[:1]),
        (REPLY, {"tools": TOOLS}, ["\n", "_", '"'], SAID, CALLS),
        (call_text(CALLS[0]), {"tools": TOOLS}, ["<"], "", CALLS[:1]),
        (REPLY, {"tools": TOOLS}, ["will k"], "A <tool> ", []),
        ("Soon <to", {"tools": TOOLS}, ["t"], "Soon <", []),
        ('{"to": "St. Albans"}', {"response_format": {"type": "json_object"}}, ["."], '{"to": "St. Albans"}', []),
    ],
)
@in_loop
async def test_a_stop_string_ends_free_text_and_never_a_call_or_json(text, fields, stop, content, calls, stream):
    async with reciting(text) as (cell, sdk):
        if stream:
            async with sdk.chat.completions.stream(**CHAT, **fields, stop=stop) as events:
                answer = (await events.until_done()).current_completion_snapshot
        else:
            answer = await sdk.chat.completions.create(**CHAT, **fields, stop=stop)
        assert cell.requests[0].stop == ()
    (choice,) = answer.choices
    assert (choice.message.content or "", calls_of(choice.message)) == (content, calls)
    assert choice.finish_reason == ("tool_calls" if calls else "stop")


@pytest.mark.parametrize(
    ("text", "fields", "reason"),
    [
        ('{"to": "St.', {"response_format": {"type": "json_object"}}, "length"),
        (call_text(CALLS[0])[:50], {"tools": TOOLS}, "length"),
        ("<tool", {"tools": TOOLS, "tool_choice": "required"}, "length"),
        ("Soon", {"tools": TOOLS}, "stop"),
    ],
)
@in_loop
async def test_a_call_or_json_that_the_models_own_stop_string_cuts_does_not_look_whole(
    text, fields, reason, monkeypatch
):
    monkeypatch.setattr(Reply, "finish", wire.Finish.STOP_STRING)
    async with reciting(text) as (_, sdk):
        assert (await sdk.chat.completions.create(**CHAT, **fields)).choices[0].finish_reason == reason


@pytest.mark.parametrize("tools", [[], TOOLS], ids=["alone", "beside tools"])
@pytest.mark.parametrize(
    ("text", "end", "reason"), [('{"to": "St."}', 0, "stop"), ('{"to": "St.', 0, "length"), ("12", 1, "length")]
)
@in_loop
async def test_json_is_whole_although_a_stop_string_of_the_model_spells_its_end_token(
    text, end, reason, tools, monkeypatch
):
    monkeypatch.setattr(Reply, "finish", wire.Finish.STOP_STRING)
    monkeypatch.setattr(Words, "controls", {"<end>": end})
    async with reciting(text) as (_, sdk):
        answer = await sdk.chat.completions.create(**CHAT, tools=tools, response_format={"type": "json_object"})
    assert (answer.choices[0].message.content, answer.choices[0].finish_reason) == (text, reason)


@pytest.mark.parametrize("field", ["response_format", "tools"])
@in_loop
async def test_schemas_that_no_request_could_hold_are_refused_before_their_patterns_are_read(field, monkeypatch):
    monkeypatch.delattr("draftcell.models.patterns.needs_unspelled")
    schema = {"properties": {"id": {"pattern": "[ab]" * (40_000 if field == "response_format" else 20_000)}}}
    fields = {
        "response_format": {"type": "json_schema", "json_schema": {"name": "id", "schema": schema}},
        "tools": [{"type": "function", "function": {"name": name, "parameters": schema}} for name in "ab"],
    }
    async with reciting("") as (_, sdk):
        with pytest.raises(openai.BadRequestError, match="too large") as refused:
            await sdk.chat.completions.create(**CHAT, **{field: fields[field]})
    assert refused.value.param == field


@pytest.mark.timeout(60)
def test_a_pattern_is_not_read_to_its_end_for_each_open_brace():
    """That would take a quarter of an hour, with no other thread running."""
    assert translated("\\p{" * 300_000).count("{") == 300_000
