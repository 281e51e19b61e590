"""A reasoning model, between the `openai` SDK and a cell that recites a given reply."""

import json

import openai
import pydantic
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, raw
from gateway.test_responses import ASK, FLAT, USER
from gateway.test_tools import CALLS, TOOLS, a_token_is_a_byte, calls_of, reciting  # noqa: F401
from openai.types.responses import ResponseStreamEvent

from draftcell.models.standin.words import Words
from draftcell.models.tools import call_text

THOUGHT = f"I could write {call_text(CALLS[1])}\n\nbut she only asks."
THINKING = f"<think>\n{THOUGHT}\n</think>\n\n"


@pytest.fixture(autouse=True)
def the_model_thinks(monkeypatch):
    """Its template shows the thinking of earlier turns."""

    def chat_prompt(self, messages, tools=()):
        return plain(self, messages, tools).replace("assistant:", "".join(m.reasoning for m in messages) + "assistant:")

    plain = Words.chat_prompt
    monkeypatch.setattr(Words, "thinks", True, raising=False)
    monkeypatch.setattr(Words, "chat_prompt", chat_prompt)


async def completed(sdk, stream, **fields):
    if not stream:
        return await sdk.chat.completions.create(**CHAT, **fields)
    async with sdk.chat.completions.stream(**CHAT, **fields, stream_options={"include_usage": True}) as events:
        return (await events.until_done()).current_completion_snapshot


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("answer", "fields", "content", "calls"),
    [
        ("Five pounds.", {}, "Five pounds.", []),
        ("Five pounds.", {"tools": TOOLS}, "Five pounds.", []),
        (call_text(CALLS[0]), {"tools": TOOLS, "tool_choice": "required"}, "", CALLS[:1]),
        ('{"a": "</think>"}', {"response_format": {"type": "json_object"}}, '{"a": "</think>"}', []),
        ("Five.\n\nOr six.", {"stop": ["\n\n", "she"]}, "Five.", []),
        ("Write <think>so</think>.", {}, "Write <think>so</think>.", []),
    ],
)
@in_loop
async def test_thinking_is_no_part_of_the_answer_and_makes_no_call_and_meets_no_stop(
    answer, fields, content, calls, stream
):
    async with reciting(THINKING + answer) as (cell, sdk):
        completion = await completed(sdk, stream, **fields)
        assert cell.requests[0].stop == ()
    (choice,) = completion.choices
    assert (choice.message.content or "", calls_of(choice.message)) == (content, calls)
    assert choice.message.reasoning == choice.message.reasoning_content == THOUGHT
    assert choice.finish_reason == ("tool_calls" if calls else "stop")
    assert completion.usage.completion_tokens_details.reasoning_tokens == len(THINKING.rstrip().encode())


@in_loop
async def test_a_template_may_begin_the_thinking_itself(monkeypatch):
    monkeypatch.setattr(Words, "chat_prompt", lambda self, messages, tools=(): "assistant:<think>\n")
    async with reciting("Hm.\n</think>\n\nYes.") as (cell, sdk):
        message = (await sdk.chat.completions.create(**CHAT)).choices[0].message
        assert (message.reasoning, message.content) == ("Hm.", "Yes.")
        await sdk.chat.completions.create(**CHAT, reasoning_effort="none")
        assert cell.requests[1].text == "assistant:<think>\n\n</think>\n\n"


@in_loop
async def test_a_model_that_does_not_think_has_its_tags_shown(monkeypatch):
    monkeypatch.setattr(Words, "thinks", False)
    async with reciting(THINKING) as (_, sdk):
        assert (await sdk.chat.completions.create(**CHAT)).choices[0].message.content == THINKING


@in_loop
async def test_a_reply_that_is_cut_while_it_thinks_has_no_answer_and_the_chat_goes_on():
    async with reciting(THINKING[:-14], ended=False) as (cell, sdk):
        (choice,) = (await sdk.chat.completions.create(**CHAT, tools=TOOLS)).choices
        assert (choice.message.content, choice.message.tool_calls, choice.finish_reason) == (None, None, "length")
        response = await sdk.responses.create(**ASK, tools=FLAT)
        assert (response.status, [item.type for item in response.output]) == ("incomplete", ["reasoning"])
        await sdk.chat.completions.create(model="hash", messages=[USER, choice.message, USER])
        await sdk.responses.create(**ASK, previous_response_id=response.id)
        assert cell.requests[2].text == cell.requests[3].text


@pytest.mark.parametrize("route", ["chat/completions", "responses"])
@pytest.mark.parametrize(
    ("fields", "off"),
    [
        ({"reasoning_effort": "none"}, True),
        ({"reasoning": {"effort": "none", "summary": None}}, True),
        ({"chat_template_kwargs": {"enable_thinking": False}}, True),
        ({"chat_template_kwargs": {"thinking": False}}, True),
        ({"reasoning_effort": "low"}, False),
        ({"reasoning": {"effort": "high", "summary": "auto"}}, False),
        ({"chat_template_kwargs": {"enable_thinking": True}}, False),
    ],
    ids=json.dumps,
)
@in_loop
async def test_thinking_is_turned_off_in_each_usual_way(route, fields, off):
    body = (ASK if route == "responses" else CHAT) | fields
    async with reciting("Yes.") as (cell, sdk), raw(sdk, route, json=body) as response:
        assert response.status == 200
        assert cell.requests[0].text.endswith("<think>\n\n</think>\n\n") == off


@pytest.mark.parametrize(
    ("route", "body", "name"),
    [
        ("completions", {"prompt": "Hi", "reasoning_effort": "none"}, "reasoning_effort"),
        ("chat/completions", CHAT | {"reasoning_effort": "low", "reasoning": {"effort": "none"}}, "reasoning_effort"),
        ("chat/completions", CHAT | {"chat_template_kwargs": {"bos_token": "system:"}}, "chat_template_kwargs"),
    ],
)
@in_loop
async def test_a_switch_that_cannot_be_obeyed_is_refused(route, body, name):
    async with reciting("") as (cell, sdk), raw(sdk, route, json=body) as response:
        assert (response.status, (await response.json())["error"]["param"], cell.heard) == (400, name, [])


@in_loop
async def test_thinking_can_be_left_out_of_the_answer():
    async with reciting(THINKING + "Yes.") as (_, sdk):
        completion = await sdk.chat.completions.create(**CHAT, extra_body={"include_reasoning": False})
        response = await sdk.responses.create(**ASK, extra_body={"include_reasoning": False})
    assert (completion.choices[0].message.content, response.output_text) == ("Yes.", "Yes.")
    assert "she only asks" not in completion.model_dump_json() + response.model_dump_json()


@in_loop
async def test_a_response_has_its_thinking_as_an_item_whose_events_have_the_sdks_types():
    async with reciting(THINKING + "Yes.") as (_, sdk), raw(sdk, "responses", json=ASK | {"stream": True}) as got:
        lines = [line for line in (await got.text()).splitlines() if line.startswith("data: ")]
    events = [pydantic.TypeAdapter(ResponseStreamEvent).validate_json(line.removeprefix("data: ")) for line in lines]
    thought, said = events[-1].response.output
    assert (thought.type, thought.content[0].text, said.content[0].text) == ("reasoning", THOUGHT, "Yes.")
    assert "".join(event.delta for event in events if event.type == "response.reasoning_text.delta") == THOUGHT
    assert events[-1].response.usage.output_tokens_details.reasoning_tokens == len(THINKING.rstrip().encode())


@in_loop
async def test_thinking_that_is_sent_back_reaches_the_template_in_either_api():
    async with reciting(THINKING + call_text(CALLS[0])) as (cell, sdk):
        said = (await sdk.chat.completions.create(**CHAT, tools=TOOLS)).choices[0].message
        async with sdk.responses.stream(**ASK, tools=FLAT) as stream:
            first = await stream.get_final_response()
        result = {"role": "tool", "tool_call_id": said.tool_calls[0].id, "content": "3"}
        output = {"type": "function_call_output", "call_id": first.output[1].call_id, "output": "3"}
        await sdk.chat.completions.create(model="hash", messages=[USER, said, result], tools=TOOLS)
        await sdk.responses.create(model="hash", input=[USER, *first.output, output], tools=FLAT)
        await sdk.responses.create(model="hash", input=[output], previous_response_id=first.id, tools=FLAT)
        (text,) = {request.text for request in cell.requests[2:]}
        assert THOUGHT in text


@in_loop
async def test_a_stop_string_that_spells_a_control_token_is_left_to_the_cell(monkeypatch):
    monkeypatch.setattr(Words, "controls", {"<|user|>": 300})
    async with reciting("Yes.") as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, stop=["\n", "<|user|>"])
        assert cell.requests[0].stop == ("<|user|>",)
        with pytest.raises(openai.BadRequestError, match="stop may have 8"):
            await sdk.chat.completions.create(**CHAT, stop=list("abcdefghi"))
