"""What keeps a gateway's turns short, and its memory small, while it has many streams."""

import asyncio
from contextlib import asynccontextmanager, closing
from functools import partial

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from client.stub_cell import in_loop

from draftcell.gateway import events, turnstile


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
