"""A field is obeyed, changes nothing, or is refused by name."""

import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, REPLY, asked, raw, serving, text_of

from draftcell.protocol import phone as wire

USER = {"role": "user", "content": "Next train?"}


@pytest.mark.parametrize(
    "fields",
    [
        {"tool_choice": "required"},
        {"guided_json": {"type": "object"}},
        {"grammar": 'root ::= "a"'},
        {"repetition_penalty": 0},
        {"top_logprobs": 3},
        {"logprobs": 0},
        {"logprobs": True},
        {"min_p": 1.1},
        {"presence_penalty": 2.5},
        {"frequency_penalty": -3},
        {"logit_bias": {"train": 5}},
        {"logit_bias": {"9999999999": 5}},
        {"logit_bias": {"7": 5, "07": 6}},
        {"n": 0},
        {"n": 2},
        {"stop_token_ids": [5]},
        {"include_stop_str_in_output": True},
        {"reasoning_effort": "high"},
        {"modalities": ["audio"]},
        {"store": True},
        {"service_tier": "priority"},
        {"service_tier": "flex"},
        {"verbosity": "low"},
        {"prompt_cache_options": {"prewarm": True}},
        {"made_up": False},
        {"prompt": "is for the other route"},
        {"temperature": "hot"},
        {"temperature": 11},
        {"top_p": 0},
        {"stop": list("abcdefghi")},
        {"stop": "x" * 65},
        {"max_tokens": -5},
        {"stream_options": {"made_up": True}},
        {"messages": [USER | {"cache_control": {"type": "ephemeral"}}]},
        {"messages": [USER | {"content": None}]},
        {"messages": [USER | {"content": [{"type": "image_url", "image_url": {"url": "x"}}]}]},
    ],
    ids=str,
)
@in_loop
async def test_a_field_that_asks_for_another_reply_is_refused_by_name(fields):
    async with serving() as (cell, sdk), raw(sdk, json=CHAT | fields) as response:
        error, (name,) = (await response.json()).get("error"), fields
        assert (response.status, cell.heard) == (400, [])
        assert error["param"] == name and name in error["message"]


@in_loop
async def test_defaults_labels_and_nulls_change_nothing():
    usual = {"n": 1, "logprobs": False, "top_k": -1, "repetition_penalty": 1.0, "user": "ada", "stop": None, "x": None}
    for fields in ({}, usual):
        async with serving() as (cell, sdk):
            await sdk.chat.completions.create(**CHAT, seed=1, extra_body=fields)
            assert asked(cell) == [wire.Request("user: Next train?\nassistant:", 1, 256)]


@in_loop
async def test_cache_hints_and_stated_defaults_change_nothing():
    part = {"type": "text", "text": "Next train?", "prompt_cache_breakpoint": {"mode": "explicit"}}
    hints = {"prompt_cache_retention": "24h", "prompt_cache_options": {"mode": "implicit", "ttl": "30m"}}
    usual = {"service_tier": "auto", "verbosity": "medium", "reasoning_effort": "none"}
    async with serving() as (cell, sdk):
        await sdk.chat.completions.create(model="hash", messages=[USER | {"content": [part]}], seed=1, **hints, **usual)
        assert asked(cell) == [wire.Request("user: Next train?\nassistant:", 1, 256)]


@pytest.mark.parametrize(
    "said", ["a \ud83d", "\ude86 b", "\ud83d🚆\ude86", "\\ud83d", "\\\ud83d", "\\ud83d\ude86"], ids=ascii
)
@in_loop
async def test_half_an_emoji_becomes_a_replacement_character(said):
    async with serving() as (cell, sdk), raw(sdk, "completions", json={"prompt": said}) as response:
        assert response.status == 200
        assert cell.requests[0].text == said.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


@in_loop
async def test_max_tokens_is_a_ceiling_and_seed_minus_one_is_any_seed():
    async with serving() as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, seed=-1, max_tokens=32_000)
        await sdk.chat.completions.create(**CHAT, seed=-1, max_completion_tokens=10**12)
        first, second = asked(cell)
        assert (first.max_tokens, second.max_tokens) == (8192, 8192)
        assert first.seed != second.seed


@in_loop
async def test_an_answers_message_can_be_sent_back_even_without_content():
    async with serving() as (cell, sdk):
        said = (await sdk.chat.completions.create(**CHAT)).choices[0].message.model_dump()
        await sdk.chat.completions.create(model="hash", messages=[USER, said, USER, said | {"content": None}, USER])
        turn = "user: Next train?\nassistant:"
        assert cell.requests[1].text == f"{turn} {text_of(REPLY)}\n{turn} \n{turn}"


@in_loop
async def test_usage_can_come_with_every_chunk():
    options = {"include_usage": True, "continuous_usage_stats": True}
    async with serving() as (_, sdk):
        stream = await sdk.chat.completions.create(**CHAT, stream=True, stream_options=options)
        counts = [chunk.usage.completion_tokens async for chunk in stream]
        assert counts == sorted(counts) and counts[0] > 0 and counts[-1] == len(REPLY)


@pytest.mark.parametrize(("size", "options"), [(140_000, {}), (500, {"context_tokens": 100})])
@in_loop
async def test_too_long_a_prompt_is_told_at_once_even_in_a_full_cell(size, options):
    async with serving(**options) as (cell, sdk):
        cell.answer = lambda ticket: wire.Refuse(ticket, 2500, "the cell is full")
        async with raw(sdk, "completions", json={"prompt": "x" * size}) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (400, "context_length_exceeded")


@in_loop
async def test_a_prompt_that_only_the_cell_knows_to_be_too_long_has_the_same_code():
    async with serving() as (cell, sdk):
        cell.answer = lambda ticket: wire.Error(ticket, "bad_request", "the prompt has 9 tokens, and must fit in 8")
        async with raw(sdk, json=CHAT) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (400, "context_length_exceeded")
