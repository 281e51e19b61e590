"""What keeps a gateway's turns short, and its memory small, while it has many streams."""

import asyncio
import gc
import threading
import weakref
from contextlib import asynccontextmanager, closing, suppress
from functools import partial

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from client.stub_cell import Peer, in_loop
from gateway.test_forgetting import ASK
from gateway.test_gateway import serving

from draftcell.client import Client, ClientError
from draftcell.client.links import Links, ServerLink
from draftcell.client.phone import Phone
from draftcell.client.session import PhoneSession
from draftcell.gateway import events, readers, riders, turnstile
from draftcell.gateway.responses import memory
from draftcell.models.replies import CallReader, Delta
from draftcell.models.standin.words import Words
from draftcell.protocol import phone as wire


@asynccontextmanager
async def streaming(source):
    """Gives a caller's raw connection, and an event that is set once the stream has ended."""
    ended = asyncio.Event()

    async def handle(http: web.Request):
        try:
            return await events.stream(http, source, lambda error: b"")
        finally:
            ended.set()

    async with RawTestServer(handle) as server:
        reader, writer = await asyncio.open_connection(server.host, server.port)
        with closing(writer):
            writer.write(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            await reader.readuntil(b"\r\n\r\n")
            yield reader, ended


@in_loop
async def test_events_that_are_ready_together_are_written_together_and_none_waits_for_the_next():
    more = asyncio.Event()

    async def source():
        yield b"a"
        yield b"b"
        await more.wait()
        yield b"c"

    async with streaming(source()) as (reader, _):
        assert await reader.readexactly(7) == b"2\r\nab\r\n"
        more.set()
        assert await reader.readuntil(b"0\r\n\r\n") == b"1\r\nc\r\n0\r\n\r\n"


@in_loop
async def test_a_reader_who_stops_reading_holds_an_endless_stream_back_and_is_then_dropped(monkeypatch):
    monkeypatch.setattr(events, "READER_PATIENCE_S", 0.05)

    async def source():
        for _ in range(100_000):
            yield bytes(1000)
        made_all.set()

    made_all = asyncio.Event()
    async with streaming(source()) as (_, ended):
        await ended.wait()
    assert not made_all.is_set()


@in_loop
async def test_a_turn_wakes_a_few_streams_in_order_and_any_that_are_overdue(monkeypatch):
    monkeypatch.setattr(turnstile, "LONGEST_WAIT_S", 3600)
    line, woken = turnstile.Turnstile(), []
    wakes = [partial(woken.append, number) for number in range(100)]
    for wake in wakes + wakes[:1]:
        line.enter(wake)
    await asyncio.sleep(0)
    assert woken == list(range(turnstile.A_TURN))
    monkeypatch.setattr(turnstile, "LONGEST_WAIT_S", -1)
    await asyncio.sleep(0)
    assert woken == list(range(100))


@in_loop
async def test_a_stream_under_way_keeps_no_piece_for_each_of_its_tokens():
    def pieces():
        return sum(type(each) is Delta for each in gc.get_objects())

    async with serving(reply=[7] * 200) as (cell, sdk):
        cell.stall_at, cell.run, before, deltas = 100, 1, pieces(), 0
        async with await sdk.responses.create(**ASK, stream=True) as stream:
            async for event in stream:
                deltas += event.type == "response.output_text.delta"
                if deltas == 50:
                    break
            assert deltas == 50
            assert pieces() - before < 10


@in_loop
async def test_a_phone_asks_for_its_key_ahead_of_its_first_request_and_does_not_wait_for_it(monkeypatch):
    held, received = [], Peer.received

    def answer_only_at_an_ask(peer, data):
        held.append(data)
        if not isinstance(wire.from_phone.decode(data), wire.Enquire):
            while held:
                received(peer, held.pop(0))

    monkeypatch.setattr(Peer, "received", answer_only_at_an_ask)
    async with serving(patience_s=2.0) as (cell, sdk):
        await sdk.responses.create(**ASK)
        first, *later = [each for each in cell.heard if isinstance(each, wire.Enquire | wire.Ask)]
        assert isinstance(first, wire.Enquire)
        assert len(later) == 1


@in_loop
async def test_a_quick_body_is_read_within_one_turn_of_the_loop(monkeypatch):
    monkeypatch.setattr(readers, "USUALLY_WITHIN_S", 60)
    turns = []
    asyncio.get_running_loop().call_soon(turns.append, "another")
    assert await readers.BodyReader("test").run(lambda: "read") == "read"
    assert turns == []


@in_loop
async def test_the_loop_stands_still_neither_for_a_slow_body_nor_for_those_behind_it(monkeypatch):
    reader, loop_turned = readers.BodyReader("test"), threading.Event()
    slow = asyncio.create_task(reader.run(lambda: loop_turned.wait(20)))
    await asyncio.sleep(0)
    monkeypatch.setattr(readers, "USUALLY_WITHIN_S", 60)
    asyncio.get_running_loop().call_soon(loop_turned.set)
    await reader.run(lambda: None)
    assert await slow


@in_loop
async def test_a_rider_who_is_let_go_is_freed_with_her_replies_and_with_no_collection(monkeypatch):
    monkeypatch.setattr(riders, "MOST_RIDERS", 1)
    kinds = riders.GatewayRider, Client, Phone, Links, ServerLink, PhoneSession, CallReader

    def make(credential):
        return Client(cell.urls, credential, text=Words(), remember=False)

    async with serving(riders=partial(riders.Riders, make, 5)) as (cell, sdk):
        before = [each for each in gc.get_objects() if type(each) in kinds]
        gc.disable()
        try:
            ada = sdk.with_options(api_key="ada")
            await ada.responses.create(**ASK)
            cell.stall_at = 2
            async with await ada.responses.create(**ASK, stream=True) as stream:
                await anext(stream)
                hers = weakref.WeakSet(each for each in gc.get_objects() if type(each) in kinds and each not in before)
                assert {type(each) for each in hers} == set(kinds)
            cell.stall_at = None
            await ada.responses.create(**ASK)
            await sdk.with_options(api_key="bo").responses.create(**ASK)
            async with asyncio.timeout(20):
                while hers:  # a timer may hold her phone for a second
                    await asyncio.sleep(0.05)
        finally:
            gc.enable()


@in_loop
async def test_a_round_of_enquiries_that_meets_a_closed_phone_leaves_no_cycle():
    phone = Client(["ws://127.0.0.1:1"], "ada", remember=False)
    phone.close()
    gc.disable()
    try:
        with suppress(ClientError):
            await memory._enquire({phone}, [], {})
        await asyncio.sleep(0)
        watched = weakref.ref(phone)
        del phone
        assert watched() is None
    finally:
        gc.enable()
