"""What apps and their libraries do without a thought: cut calls, missing limits, stored responses, allowed tools."""

import json

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, raw, serving
from gateway.test_responses import ASK, FLAT, USER
from gateway.test_tools import CALLS, TOOLS, a_token_is_a_byte, reciting  # noqa: F401

from draftcell.models.standin.words import Words
from draftcell.models.tools import call_text
from draftcell.protocol import phone as wire
from draftcell.protocol.requests import OVER_CACHE

JSON = {"response_format": {"type": "json_object"}}


@in_loop
async def test_a_call_that_was_cut_needs_no_result():
    async with reciting(call_text(CALLS[0])[:60], ended=False) as (cell, sdk):
        said = (await sdk.chat.completions.create(**CHAT, tools=TOOLS)).choices[0].message
        first = await sdk.responses.create(**ASK, tools=FLAT)
        assert said.tool_calls and first.output[0].type == "function_call"
        await sdk.chat.completions.create(model="hash", messages=[USER, said, USER])
        await sdk.responses.create(**ASK, previous_response_id=first.id)
        turn = "user: Next train?\nassistant:"
        assert [request.text for request in cell.requests[2:]] == [f"{turn} \n{turn}"] * 2


@pytest.mark.parametrize(
    ("fields", "context_tokens", "thinks", "limit"),
    [({}, None, False, 256), ({}, 9000, False, 1024), (JSON, 9000, False, 8192), ({}, 9000, True, 8192)],
)
@in_loop
async def test_with_no_limit_given_what_is_useless_once_cut_may_fill_the_context(
    monkeypatch, fields, context_tokens, thinks, limit
):
    monkeypatch.setattr(Words, "thinks", thinks, raising=False)
    async with serving([0], max_tokens=None, context_tokens=context_tokens) as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, **fields)
        assert cell.requests[0].max_tokens == limit


@in_loop
async def test_only_a_limit_that_the_caller_did_not_set_shrinks_to_fit_the_cells_cache():
    def over_cache(ticket):
        if cell.requests[-1].max_tokens == 2048:
            cell.answer = None
        return wire.Error(ticket, "bad_request", OVER_CACHE)

    async with serving([*b"{}", 0], max_tokens=None) as (cell, sdk):
        cell.answer = over_cache
        with pytest.raises(openai.BadRequestError, match="exceeds the context window"):
            await sdk.chat.completions.create(**CHAT, **JSON, max_tokens=3000)
        assert (await sdk.chat.completions.create(**CHAT, **JSON)).choices[0].message.content == "{}"
        assert [request.max_tokens for request in cell.requests] == [3000, 8192, 4096, 2048, 1024]


@in_loop
async def test_too_long_a_prompt_is_told_in_the_words_that_litellm_and_langchain_look_for():
    async with serving(context_tokens=3) as (_, sdk):
        with pytest.raises(openai.BadRequestError) as refused:
            await sdk.chat.completions.create(**CHAT)
    assert "prompt is too long" in refused.value.body["message"]


@pytest.mark.parametrize("mode", ["auto", "required"])
@in_loop
async def test_allowed_tools_narrow_the_grammar_and_leave_the_prompt(mode):
    chat_choice = {"type": "allowed_tools", "allowed_tools": {"mode": mode, "tools": TOOLS[1:]}}
    flat_choice = {"type": "allowed_tools", "mode": mode, "tools": [{"type": "function", "name": "fares"}]}
    direct = [tool | {"allowed_callers": ["direct"]} for tool in FLAT]
    async with reciting(call_text(CALLS[1])) as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, tools=TOOLS, tool_choice=chat_choice)
        assert (await sdk.responses.create(**ASK, tools=direct, tool_choice=flat_choice)).tool_choice.mode == mode
        await sdk.chat.completions.create(**CHAT, tools=TOOLS)
        await sdk.chat.completions.create(**CHAT, tools=TOOLS[1:], tool_choice=mode)
        *narrowed, with_all, with_one = cell.requests
        assert {(each.text, each.decoding) for each in narrowed} == {(with_all.text, with_one.decoding)}
        with pytest.raises(openai.BadRequestError, match="tool_choice names fares"):
            await sdk.chat.completions.create(**CHAT, tools=TOOLS[:1], tool_choice=chat_choice)


@in_loop
async def test_a_stored_response_is_retrieved_and_deleted_by_its_own_caller_alone():
    async with reciting("At 9:15.") as (_, sdk):
        made, other = await sdk.responses.create(**ASK, metadata={"a": "b"}), sdk.with_options(api_key="another")
        for call in (other.responses.retrieve, other.responses.delete):
            with pytest.raises(openai.NotFoundError):
                await call(made.id)
        assert await sdk.responses.retrieve(made.id) == made
        await sdk.responses.delete(made.id)
        for call in (sdk.responses.retrieve, sdk.responses.delete):
            with pytest.raises(openai.NotFoundError):
                await call(made.id)
        for naming in ({"previous_response_id": made.id}, {"input": [{"id": made.output[0].id}]}):
            with pytest.raises(openai.BadRequestError, match="does not hold"):
                await sdk.responses.create(**ASK | naming)


@in_loop
async def test_an_erased_response_cannot_be_retrieved():
    async with reciting("At 9:15.") as (cell, sdk):
        made = await sdk.responses.create(**ASK)
        assert (await sdk.responses.retrieve(made.id)).output_text == "At 9:15."
        cell.erasures["phone 0"] = (b"an erasure",)
        with pytest.raises(openai.NotFoundError):
            await sdk.responses.retrieve(made.id)


@in_loop
async def test_a_response_that_broke_off_is_retrieved_as_failed():
    async with reciting("At 9:15, from platform 4.") as (cell, sdk):
        cell.stall_at = 7
        async with await sdk.responses.create(**ASK, stream=True) as stream:
            begun = (await anext(stream)).response
            while (await anext(stream)).type != "response.output_text.delta":
                pass
            cell.answer = lambda ticket: wire.Error(ticket, "unknown_session", "it is gone")
            cell.crash()
            with pytest.raises(openai.APIError):
                await anext(stream)
        kept = await sdk.responses.retrieve(begun.id)
        assert (kept.status, kept.output_text) == ("failed", "At 9:15")


@pytest.mark.parametrize(("route", "body"), [("chat/completions", CHAT), ("responses", ASK)])
@in_loop
async def test_obfuscation_hides_the_length_of_each_piece(route, body):
    body = body | {"stream": True, "stream_options": {"include_obfuscation": True}}
    async with reciting("At 9:15, from platform 4.") as (_, sdk), raw(sdk, route, json=body) as response:
        events = [event for event in (await response.text()).split("\n\n") if '"delta"' in event]
    assert len(events) > 3 and len({len(event) % 64 for event in events}) == 1


@pytest.mark.parametrize("stream", [False, True])
@in_loop
async def test_each_of_several_prompts_has_its_choice(stream):
    body = {"prompt": ["Go", "Stop here"], "stream": stream, "stream_options": {"include_usage": True}}
    async with reciting("At 9:15.") as (cell, sdk), raw(sdk, "completions", json=body) as response:
        said = (await response.text()).removesuffix("data: [DONE]\n\n").replace("data: ", "")
        assert [request.text for request in cell.requests] == body["prompt"]
    parts, texts = list(map(json.loads, said.strip().split("\n\n"))), ["", ""]
    for choice in [choice for part in parts for choice in part["choices"]]:
        texts[choice["index"]] += choice["text"]
    assert texts == ["At 9:15."] * 2
    assert (parts[-1]["usage"]["prompt_tokens"], parts[-1]["usage"]["completion_tokens"]) == (4, 18)
