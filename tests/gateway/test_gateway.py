import asyncio
from contextlib import asynccontextmanager

import aiohttp
import openai
import pytest
from client.stub_cell import StubCell, in_loop
from msgspec.structs import replace

from draftcell.client import Client
from draftcell.gateway.access import GatewayAccess
from draftcell.gateway.app import Gateway
from draftcell.gateway.pool import PhonePool
from draftcell.models.standin.words import FIRST_HALVES, SECOND_HALVES, Words
from draftcell.protocol import phone as wire

REPLY = list(range(100, 120))
CHAT = {"model": "hash", "messages": [{"role": "user", "content": "Next train?"}]}


def text_of(tokens):
    return b"".join(map(Words().piece, tokens)).decode()


@asynccontextmanager
async def serving(reply=REPLY, phones=1, queue=4, patience_s=5.0, api_key=None, origins=(), max_tokens=256, **options):
    async with StubCell(reply) as cell:
        cell.requests = []  # whole, where the wire has only what the cell lacks

        class Watched(Client):
            def ask(self, request, **options):
                cell.requests.append(request)
                return super().ask(request, **options)

        def client(number):
            return Watched(cell.urls, f"phone {number}", text=Words(), patience_s=patience_s)

        gateway = Gateway(
            PhonePool(client, phones, queue, patience_s),
            Words(),
            "hash",
            max_tokens,
            GatewayAccess([api_key] if api_key else [], origins, "riders" in options),
            **options,
        )
        async with (
            gateway.listening("127.0.0.1", 0) as port,
            openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key="right", max_retries=0) as sdk,
        ):
            yield cell, sdk


@asynccontextmanager
async def raw(sdk, path="chat/completions", **options):
    async with aiohttp.ClientSession() as http, http.post(f"{sdk.base_url}{path}", **options) as response:
        yield response


def asked(cell):
    """Each request with its whole text as the prompt, however it was cut into blocks."""
    asks = [message for message in cell.heard if isinstance(message, wire.Ask)]
    starts = ["".join(filter(None, getattr(ask, "passages", ()))) for ask in asks]
    return [
        replace(ask.request, prompt=start + ask.request.prompt, circle=None)
        for start, ask in zip(starts, asks, strict=True)
    ]


@in_loop
async def test_chat_whole():
    async with serving([*REPLY, 0]) as (cell, sdk):
        parts = [{"role": "user", "content": [{"type": "text", "text": "Hi"}]}]
        options = {"max_completion_tokens": 50, "seed": 7, "temperature": 0.5, "stop": "END"}
        answer = await sdk.chat.completions.create(model="any", messages=parts, **options)
        assert (answer.choices[0].message.content, answer.choices[0].finish_reason) == (text_of(REPLY), "stop")
        assert (answer.usage.completion_tokens, answer.model, answer.object) == (21, "hash", "chat.completion")
        assert asked(cell) == [wire.Request("user: Hi\nassistant:", 7, 50, 0.5, ("END",))]


@in_loop
async def test_chat_streamed_through_the_sdks_own_accumulator():
    async with serving() as (_, sdk):
        async with sdk.chat.completions.stream(**CHAT, stream_options={"include_usage": True}) as stream:
            await stream.until_done()
        answer = stream.current_completion_snapshot
        message = answer.choices[0].message
        assert (message.role, message.content, answer.choices[0].finish_reason) == (
            "assistant",
            text_of(REPLY),
            "length",
        )
        assert answer.usage.completion_tokens == 20


@pytest.mark.filterwarnings("ignore:deprecated")
@in_loop
async def test_completions_and_models():
    async with serving() as (_, sdk):
        answer = await sdk.completions.create(model="hash", prompt="Once")
        stream = await sdk.completions.create(model="hash", prompt=["Once"], stream=True)
        assert answer.choices[0].text == "".join([chunk.choices[0].text async for chunk in stream]) == text_of(REPLY)
        assert [model.id async for model in sdk.models.list()] == [(await sdk.models.retrieve("hash")).id] == ["hash"]


@in_loop
async def test_a_character_split_by_a_failover_appears_once_and_whole():
    reply = [100, FIRST_HALVES[0], SECOND_HALVES[0], 101]
    async with serving(reply) as (cell, sdk):
        cell.stall_at, pieces = 2, []
        async for chunk in await sdk.chat.completions.create(**CHAT, stream=True):
            pieces.append(chunk.choices[0].delta.content)
            if len(pieces) == 1:
                cell.crash()
        assert pieces[0] == text_of([100])
        assert "".join(pieces) == text_of([100]) + "🚂" + text_of([101])


@in_loop
async def test_no_part_of_a_stop_string_that_spans_two_acks_is_streamed():
    async with serving(REPLY[:3]) as (_, sdk):
        stop = text_of([101])[-3:] + text_of([102])[:2]
        stream = await sdk.chat.completions.create(**CHAT, stream=True, stop=[stop])
        assert "".join([chunk.choices[0].delta.content async for chunk in stream]) == text_of(REPLY[:2])[:-3]


@in_loop
async def test_a_stream_holds_only_data_events_even_across_a_pause():
    async with serving() as (cell, sdk):
        cell.stall_at = 4
        async with raw(sdk, json=CHAT | {"stream": True}) as response:
            asyncio.get_running_loop().call_later(1.2, cell.crash)
            *events, rest = (await response.text()).split("\n\n")
        assert all(event.startswith("data: ") and "\n" not in event for event in events)
        assert (events[-1], rest) == ("data: [DONE]", "")


@in_loop
async def test_a_stream_that_breaks_for_good_is_an_error_to_the_sdk_and_to_plain_http():
    async with serving(patience_s=0.5) as (cell, sdk):
        cell.stall_at, text = 4, ""
        with pytest.raises(openai.APIError, match="no token for"):
            async for chunk in await sdk.chat.completions.create(**CHAT, stream=True):
                text += chunk.choices[0].delta.content
        assert text == text_of(REPLY[:4])
        with pytest.raises(aiohttp.ClientPayloadError):
            async with raw(sdk, json=CHAT | {"stream": True}) as response:
                await response.read()


@pytest.mark.parametrize("stream", [False, True])
@in_loop
async def test_a_full_cell_is_429_and_a_dead_one_503(stream):
    async with serving(patience_s=0.5) as (cell, sdk):
        cell.answer = lambda ticket: wire.Refuse(ticket, 2500, "the cell is full")
        with pytest.raises(openai.RateLimitError) as full:
            await sdk.chat.completions.create(**CHAT, stream=stream)
        cell.crash()
        cell.crash()
        with pytest.raises(openai.InternalServerError) as dead:
            await sdk.chat.completions.create(**CHAT, stream=stream)
        assert full.value.response.headers["Retry-After"] == "3"
        assert full.value.response.headers["Retry-After-Ms"] == "2500"
        assert (dead.value.status_code, dead.value.response.headers["Retry-After"]) == (503, "2")


@pytest.mark.parametrize("stream", [False, True])
@in_loop
async def test_the_sdk_gives_the_cells_id_of_an_answer_and_of_a_refusal(stream):
    async with serving(patience_s=0.5) as (cell, sdk):
        answer = await sdk.chat.completions.with_raw_response.create(**CHAT, stream=stream)
        await answer.http_response.aread()
        cell.answer = lambda ticket: wire.NamingRefuse(ticket, 2500, "the cell is full", b"\x01" * 12)
        with pytest.raises(openai.RateLimitError) as full:
            await sdk.chat.completions.create(**CHAT, stream=stream)
        assert (answer.request_id, full.value.request_id) == ("00" * 12, "01" * 12)


@in_loop
async def test_a_short_refusal_is_waited_out():
    async with serving() as (cell, sdk):
        cell.answer = lambda ticket: wire.Refuse(ticket, 100, "this phone is asking too often")
        call = asyncio.create_task(sdk.chat.completions.create(**CHAT))
        await cell.hears(wire.Ask, times=2)
        cell.answer = None
        assert (await call).choices[0].message.content == text_of(REPLY)


@in_loop
async def test_an_overdrawn_phone_is_passed_over_until_none_is_left():
    async with serving(phones=2) as (cell, sdk):

        def refuse_once(ticket):
            cell.answer = None
            return wire.Refuse(ticket, 30_000, "this phone is asking too often")

        cell.answer = refuse_once
        assert (await sdk.chat.completions.create(**CHAT)).choices[0].message.content == text_of(REPLY)
        cell.answer = refuse_once
        with pytest.raises(openai.RateLimitError):
            await sdk.chat.completions.create(**CHAT)
        assert len(cell.requests) == 3


@in_loop
async def test_requests_beyond_the_phones_queue_up_to_a_bound():
    async with serving(phones=2, queue=3) as (cell, sdk):
        cell.stall_at = 0
        calls = [asyncio.create_task(sdk.chat.completions.create(**CHAT)) for _ in range(6)]
        (refused,), served = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        assert refused.exception().code == "gateway_busy"
        await cell.hears(wire.Ask, times=2)
        assert len(asked(cell)) == 2
        cell.stall_at = None
        assert [(await call).choices[0].message.content for call in served] == [text_of(REPLY)] * 5


@pytest.mark.parametrize("stream", [False, True])
@in_loop
async def test_a_caller_that_goes_away_frees_the_seat_and_the_phone(stream):
    async with serving(patience_s=60) as (cell, sdk):

        async def call():
            async with raw(sdk, json=CHAT | {"stream": stream}) as response:
                await response.read()

        cell.stall_at = 2
        caller = asyncio.create_task(call())
        await cell.hears(wire.Ask)
        caller.cancel()
        await cell.hears(wire.Leave)
        cell.stall_at = None
        assert (await sdk.chat.completions.create(**CHAT)).usage.completion_tokens == 20


@pytest.mark.parametrize(
    ("options", "status", "words"),
    [
        ({"data": b"{"}, 400, "truncated"),
        ({"data": b'{"messages": "\xff"}'}, 400, "UTF-8"),
        ({"data": b'{"messages": ' + b"[" * 100_000}, 400, ""),
        ({"data": b" " * 1_100_000}, 413, "size"),
        ({"json": {"model": "hash"}}, 400, "messages"),
        ({"json": CHAT | {"n": 2}}, 400, "n must be 1 at a temperature of 0"),
        ({"json": CHAT | {"max_tokens": 0}}, 400, "max_tokens"),
        ({"json": CHAT | {"temperature": -1}}, 400, "limits"),
        ({"json": CHAT | {"temperature": 1, "top_p": 1.5}}, 400, "top_p"),
        ({"json": {"prompt": "x" * 140_000}, "path": "completions"}, 400, "prompt"),
        ({"json": CHAT, "path": "embeddings"}, 404, "embeddings"),
        ({"json": CHAT, "headers": {"Origin": "null"}}, 403, "--api-key"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
@in_loop
async def test_a_bad_request_gets_a_reason_and_never_reaches_the_cell(options, status, words):
    async with serving() as (cell, sdk), raw(sdk, **options) as response:
        assert response.status == status
        assert words in (await response.json())["error"]["message"]
        assert cell.heard == []


@in_loop
async def test_the_api_key_is_checked():
    async with serving(api_key="right") as (_, sdk):
        assert (await sdk.chat.completions.create(**CHAT)).usage.completion_tokens == 20
        with pytest.raises(openai.AuthenticationError):
            await sdk.with_options(api_key="wrong").chat.completions.create(**CHAT)
