"""The Responses API, between the `openai` SDK and a cell that recites a given reply."""

import json

import aiohttp
import openai
import pydantic
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import raw
from gateway.test_tools import CALLS, REPLY, SAID, STATION, TOOLS, a_token_is_a_byte, reciting  # noqa: F401
from openai.types.responses import ResponseStreamEvent
from prometheus_client.parser import text_string_to_metric_families

from draftcell.gateway.responses import memory
from draftcell.protocol import phone as wire

FLAT = [{"type": "function", "strict": None, **tool["function"]} for tool in TOOLS]
ASK = {"model": "hash", "input": "Next train?"}
USER = {"role": "user", "content": "Next train?"}
CALL = {"type": "function_call", "call_id": "a", "name": "fares", "arguments": "{}"}
RESULT = {"type": "function_call_output", "call_id": "a", "output": "3"}


def contents(response):
    return response.output_text, [(item.name, item.arguments) for item in response.output[1:]], response.status


@in_loop
async def test_text_and_calls_come_whole_or_streamed_through_a_failover():
    expected = SAID, [(call.name, call.arguments) for call in CALLS], "completed"
    async with reciting(REPLY) as (cell, sdk):
        whole = await sdk.responses.create(**ASK, tools=FLAT)
        assert (contents(whole), whole.usage.output_tokens) == (expected, len(cell.reply))
        cell.stall_at, deltas = 70, ["", "", ""]
        async with sdk.responses.stream(**ASK, tools=FLAT) as stream:
            async for event in stream:
                if event.type.endswith(".delta"):
                    deltas[event.output_index] += event.delta
                if event.sequence_number == 4:
                    cell.crash()
            assert contents(await stream.get_final_response()) == expected
        assert deltas == [SAID, *(call.arguments for call in CALLS)]


@in_loop
async def test_every_event_has_the_sdks_type_and_the_next_number():
    async with reciting(REPLY) as (_, sdk), raw(sdk, "responses", json=ASK | {"tools": FLAT, "stream": True}) as got:
        events, kinds = (await got.text()).split("\n\n")[:-1], pydantic.TypeAdapter(ResponseStreamEvent)
    for number, event in enumerate(events):
        name, data = event.split("\n")
        typed = kinds.validate_json(data.removeprefix("data: "))
        assert (f"event: {typed.type}", typed.sequence_number) == (name, number)
    assert typed.type == "response.completed"


@in_loop
async def test_it_asks_the_cell_just_what_a_chat_completion_would():
    call = {"id": "a", "type": "function", "function": {"name": "fares", "arguments": "{}"}}
    said, same = {"role": "assistant", "content": "Wait."}, {"model": "hash", "temperature": 0.5, "top_p": 0.9}
    result = {"role": "tool", "tool_call_id": "a", "content": "3"}
    async with reciting("{}") as (cell, sdk):
        await sdk.chat.completions.create(
            **same,
            messages=[{"role": "system", "content": "Help."}, USER, said | {"tool_calls": [call]}, result],
            tools=TOOLS,
            response_format={"type": "json_schema", "json_schema": {"name": "s", "schema": STATION}},
            max_tokens=50,
            seed=1,
        )
        await sdk.responses.create(
            **same,
            instructions="Help.",
            input=[USER | {"content": [{"type": "input_text", "text": "Next train?"}]}, said, CALL, RESULT],
            tools=FLAT,
            text={"format": {"type": "json_schema", "name": "s", "schema": STATION}},
            max_output_tokens=50,
            extra_body={"seed": 1},
        )
        assert cell.requests[0] == cell.requests[1] and "station" in cell.requests[1].decoding.grammar


@in_loop
async def test_an_earlier_turn_may_be_sent_whole_or_named():
    async with reciting("At 9:15.") as (cell, sdk):
        first = await sdk.responses.create(**ASK, instructions="For this turn only.")
        await sdk.responses.create(model="hash", input=[USER, first.output[0].model_dump(), USER])
        await sdk.responses.create(
            model="hash", input=[USER, {"type": "item_reference", "id": first.output[0].id}, USER]
        )
        await sdk.responses.create(**ASK, previous_response_id=first.id)
        turn = "user: Next train?\nassistant:"
        assert [request.text for request in cell.requests[1:]] == [f"{turn} At 9:15.\n{turn}"] * 3


@pytest.mark.parametrize("why", ["not stored", "too old", "crowded out"])
@in_loop
async def test_a_response_that_is_not_held_is_an_error_and_never_a_shorter_history(monkeypatch, why):
    monkeypatch.setattr(memory, "KEPT_S", 0 if why == "too old" else 900)
    monkeypatch.setattr(memory, "MOST_BYTES", 3000 if why == "crowded out" else 10**6)
    async with reciting("At 9:15.") as (_, sdk):
        first = await sdk.responses.create(**ASK, store=why != "not stored")
        await sdk.responses.create(**ASK)
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await sdk.responses.create(**ASK, previous_response_id=first.id)


@in_loop
async def test_the_id_of_an_item_or_a_call_does_not_lead_to_the_rest_of_its_conversation():
    async with reciting(REPLY) as (_, sdk):
        first = await sdk.responses.create(**ASK, tools=FLAT)
        for known in [item.id for item in first.output] + [item.call_id for item in first.output[1:]]:
            with pytest.raises(openai.BadRequestError, match="does not hold"):
                await sdk.responses.create(**ASK, previous_response_id="resp_" + known.partition("_")[2][:24])


@in_loop
async def test_a_caller_with_another_key_can_recall_nothing_by_its_id():
    async with reciting("At 9:15.") as (cell, sdk):
        first, other = await sdk.responses.create(**ASK), sdk.with_options(api_key="another")
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await other.responses.create(**ASK, previous_response_id=first.id)
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await other.responses.create(model="hash", input=[{"type": "item_reference", "id": first.output[0].id}])
        assert len(cell.requests) == 1


@in_loop
async def test_references_cannot_make_a_huge_history():
    async with reciting("x" * 500) as (_, sdk):
        first = await sdk.responses.create(**ASK)
        body = {"input": [{"id": first.output[0].id}] * 20_000}
        async with raw(sdk, "responses", json=body, headers=sdk.auth_headers) as response:
            assert "of earlier items" in (await response.json())["error"]["message"]


@in_loop
async def test_a_call_that_was_cut_is_incomplete():
    async with reciting(REPLY[:70], ended=False) as (_, sdk):
        response = await sdk.responses.create(**ASK, tools=FLAT)
        assert (response.status, response.incomplete_details.reason) == ("incomplete", "max_output_tokens")
        assert [item.status for item in response.output] == ["completed", "incomplete"]


@pytest.mark.parametrize(
    "fields",
    [
        {"input": []},
        {"input": [USER, CALL]},
        {"input": [USER, RESULT]},
        {"input": [CALL, USER, RESULT]},
        {"input": [{"id": "msg_1"}]},
        {"input": [USER | {"content": [{"type": "input_image", "image_url": "x"}]}]},
        {"tools": [{"type": "web_search"}]},
        {"tool_choice": {"type": "function", "name": "fares"}},
        {"text": {"format": {"type": "json_schema", "name": "s"}}},
        {"max_output_tokens": 0},
        {"max_tokens": 5},
        {"service_tier": "priority"},
        {"background": True},
        {"truncation": "auto"},
        {"reasoning": {"effort": "high"}},
        {"include": ["message.output_text.logprobs"]},
        {"conversation": "conv_1"},
    ],
    ids=json.dumps,
)
@in_loop
async def test_what_cannot_be_obeyed_is_refused_by_its_own_name(fields):
    async with reciting("") as (cell, sdk), raw(sdk, "responses", json=ASK | fields) as response:
        error, (name,) = (await response.json())["error"], fields
        assert (response.status, cell.heard) == (400, [])
        assert error["param"] == name and name in error["message"]


@in_loop
async def test_a_broken_stream_raises_and_the_metrics_tell_how_each_request_ended():
    async with reciting("At 9:15, from platform 4.") as (cell, sdk), aiohttp.ClientSession() as http:
        await sdk.responses.create(**ASK)
        cell.stall_at = 7
        for leaves in (True, False):
            async with await sdk.responses.create(**ASK, stream=True) as stream:
                while (await anext(stream)).type != "response.output_text.delta":
                    pass
                if not leaves:
                    cell.answer = lambda ticket: wire.Error(ticket, "unknown_session", "it is gone")
                    cell.crash()
                    with pytest.raises(openai.APIError, match="it is gone"):
                        await anext(stream)
        cell.answer = lambda ticket: wire.Refuse(ticket, 2500, "the cell is full")
        with pytest.raises(openai.RateLimitError):
            await sdk.responses.create(**ASK)
        page = await (await http.get(str(sdk.base_url.join("/metrics")))).text()
    samples = [sample for family in text_string_to_metric_families(page) for sample in family.samples if sample.value]
    outcomes = {each.labels["outcome"]: each.value for each in samples if each.name.endswith("requests_total")}
    totals = {each.name.removeprefix("draftcell_gateway_"): each.value for each in samples}
    assert outcomes == {"ok": 1, "abandoned": 1, "cell_error": 1, "cell_full": 1}
    assert (totals["tokens_total"], totals["first_text_seconds_count"]) == (len(cell.reply) + 14, 3)
