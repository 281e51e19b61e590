"""A gateway lets go of a request's text with no full collection, and has one for what its libraries leave."""

import asyncio
import gc
import json
import threading
import time
import weakref
from array import array
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from functools import partial

import pytest
import uvloop
from client.stub_cell import in_loop
from gateway.test_gateway import REPLY, serving, text_of
from heap import holders, outside_the_package

from draftcell.client import Client
from draftcell.gateway import app, collector, readers, riders, uploads
from draftcell.models.standin.words import Words
from draftcell.net.callers import Caller
from draftcell.protocol import phone as wire

PROMPT = "A private question"
BODIES = {
    "responses": {"model": "any", "input": PROMPT},
    "chat/completions": {"model": "any", "messages": [{"role": "user", "content": PROMPT}]},
}
OTHER = {"model": "any", "input": "Hello"}
FIRST_WORD = text_of(REPLY[:1]).encode()


@contextmanager
def collector_off():
    gc.collect()
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def garbage_with_text():
    """What only a collection would free, and has the prompt or the reply's start."""
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        gc.collect()
    finally:
        gc.set_debug(0)
    garbage, gc.garbage[:] = list(gc.garbage), []
    plain = [inner for inner in gc.get_referents(*garbage) if not gc.is_tracked(inner)]
    plain += [each for each in garbage if type(each) is array]
    plain += [each for each in garbage if type(each) in (list, tuple) and all(type(item) is int for item in each)]
    return holders(plain, PROMPT, REPLY[:2]) + holders(plain, text_of(REPLY[:2]))


class Station:
    """A gateway with room for one rider. It is called over bare sockets, since an SDK leaves cycles of its own."""

    def __init__(self, cell, port, phones):
        self.cell, self.port, self.phones = cell, port, phones

    @asynccontextmanager
    async def call(self, path, body, rider="ada", connection="close"):
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        head = f"POST /v1/{path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {rider}\r\n"
        head += f"Content-Type: application/json\r\nConnection: {connection}\r\nContent-Length: {len(data)}\r\n\r\n"
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        with closing(writer):
            writer.write(head.encode() + data)
            yield reader

    async def status(self, path, body, rider="ada"):
        async with self.call(path, body, rider) as reader:
            return int((await reader.read()).split()[1])


@asynccontextmanager
async def station(monkeypatch):
    phones = weakref.WeakSet()

    def make(credential):
        phones.add(phone := Client(cell.urls, credential, text=Words(), remember=False))
        return phone

    monkeypatch.setattr(riders, "MOST_RIDERS", 1)
    async with serving(riders=partial(riders.Riders, make, 30)) as (cell, sdk):
        yield Station(cell, sdk.base_url.port, phones)


async def ends(at, path, body):
    assert await at.status(path, body) == 200


async def has_a_bad_field(at, path, body):
    assert await at.status(path, body | {"temperature": "warm"}) == 400


async def is_not_json(at, path, body):
    assert await at.status(path, json.dumps(body).encode()[:-1]) == 400


async def names_another_model(at, path, body):
    assert await at.status(path, body | {"model": "another"}) == 404


async def is_refused(at, path, body):
    at.cell.answer = lambda ticket: wire.Refuse(ticket, 5000, "the cell is full")
    assert await at.status(path, body) == 429


async def gets_an_error(at, path, body):
    at.cell.answer = lambda ticket: wire.Error(ticket, "bad_request", "no")
    assert await at.status(path, body) == 400


async def is_abandoned(at, path, body):
    at.cell.stall_at = 2
    async with at.call(path, body):
        await at.cell.hears(wire.Ask)
    await at.cell.hears(wire.Leave)


async def outlasts_a_failover(at, path, body):
    at.cell.stall_at = 2
    async with at.call(path, body) as reader:
        await at.cell.hears(wire.Ask)
        at.cell.crash()
        assert (await reader.read()).startswith(b"HTTP/1.1 200")


async def fails_midway(at, path, body):
    at.cell.stall_at = 2
    async with at.call(path, body) as reader:
        await at.cell.hears(wire.Ask)
        if body["stream"]:
            await reader.readuntil(FIRST_WORD)
        (ask,) = (each for each in at.cell.heard if isinstance(each, wire.Ask))
        at.cell.peers[0].send(wire.Error(ask.ticket, "unknown_session", "it was erased"))
        assert b"it was erased" in await reader.read()


async def runs_out_of_patience(at, path, body):
    await ends(at, "responses", OTHER)
    at.cell.stall_at, next(iter(at.phones))._patience_s = 2, 0.1
    async with at.call(path, body) as reader:
        assert b"cell_unavailable" in await reader.read()


FATES = [ends, has_a_bad_field, is_not_json, names_another_model, is_refused, gets_an_error, is_abandoned]
FATES += [outlasts_a_failover, fails_midway, runs_out_of_patience]


@pytest.mark.parametrize("fate", FATES)
@pytest.mark.parametrize(("path", "stream"), [("responses", True), ("chat/completions", False)])
def test_a_request_leaves_no_text_in_a_cycle(monkeypatch, path, stream, fate):
    async def run():
        async with station(monkeypatch) as at:
            with collector_off():
                await fate(at, path, BODIES[path] | {"stream": stream})
                hers = weakref.WeakSet(phone._phone for phone in at.phones)
                at.cell.answer, at.cell.stall_at, at.cell.reply = None, None, [7]
                assert await at.status("responses", OTHER, "bo") == 200
                with suppress(TimeoutError):
                    async with asyncio.timeout(20):
                        while hers:  # a timer may hold her phone for a second
                            await asyncio.sleep(0.02)
                assert garbage_with_text() == []

    uvloop.run(run())


@in_loop
async def test_a_request_that_has_no_route_leaves_no_text_in_a_cycle(monkeypatch):
    async with station(monkeypatch) as at:
        with collector_off():
            await at.status("embeddings", BODIES["responses"])
            await at.status("responses", OTHER)
            assert garbage_with_text() == []


HEAD = "POST /v1/responses HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer ada\r\n"
BROKEN = {
    "stalled": (f"{HEAD}Content-Length: 999\r\n\r\n{PROMPT}", b" 408 "),
    "badly chunked": (f"{HEAD}Transfer-Encoding: chunked\r\n\r\n12\r\n{PROMPT}\r\nnonsense\r\n", b" 408 "),
    "badly compressed": (f"{HEAD}Content-Encoding: gzip\r\nContent-Length: 18\r\n\r\n{PROMPT}", b" 400 "),
    "malformed": (f"POST /v1/responses HTTP/1.1\r\n{PROMPT}\r\n\r\n", b" 400 "),
}


@pytest.mark.parametrize(("sent", "status"), BROKEN.values(), ids=BROKEN)
@in_loop
async def test_a_broken_request_is_answered_and_leaves_no_text_in_a_cycle(monkeypatch, caplog, sent, status):
    caplog.set_level("CRITICAL", "aiohttp.server")  # or the test's own log keeps the error
    monkeypatch.setattr(uploads, "STALLED_S", 0.2)
    async with station(monkeypatch) as at, asyncio.timeout(30):
        with collector_off():
            reader, writer = await asyncio.open_connection("127.0.0.1", at.port)
            with closing(writer):
                writer.write(sent.encode())
                assert status in await reader.readline()
            assert await at.status("responses", OTHER, "bo") == 200  # so she no longer counts as under way
            assert garbage_with_text() == []


@pytest.mark.parametrize("path", ["responses", "embeddings"])
@in_loop
async def test_an_idle_connection_holds_no_text(monkeypatch, path):
    async with station(monkeypatch) as at, at.call(path, BODIES["responses"], connection="keep-alive") as reader:
        await reader.readuntil(b"\r\n\r\n")
        assert await at.status("responses", OTHER, "bo") == 200  # so her phone is let go
        (caller,) = (each for each in gc.get_objects() if type(each) is Caller and each.transport is not None)
        kept = caller._task_handler.get_coro().cr_frame.f_locals
        request, response = kept["request"], kept["resp"]
        assert not (request._read_bytes or getattr(request.content, "_buffer", None) or response.body)
        assert holders(dict(request), PROMPT, REPLY, beyond=outside_the_package) == []


@in_loop
async def test_an_idle_connection_is_closed(monkeypatch):
    monkeypatch.setattr(app, "KEEP_ALIVE_S", 0.05)
    async with station(monkeypatch) as at, at.call("responses", BODIES["responses"], connection="keep-alive") as reader:
        answer = await asyncio.wait_for(reader.read(), 20)
    assert answer.startswith(b"HTTP/1.1 200")
    assert b"Connection: close" not in answer


class Messages:
    """As a template's macro leaves them."""

    def __init__(self):
        self.itself = self


@in_loop
async def test_a_reader_keeps_nothing_of_its_last_body():
    reader = readers.BodyReader("test")
    read = weakref.ref(await reader.run(set))
    async with asyncio.timeout(20):
        while read() is not None:  # its thread may not have let go yet
            await asyncio.sleep(0.01)


def collect_for(seconds, chosen, began):
    for second in range(seconds + 1):
        chosen.collect(began + second)


@pytest.mark.parametrize("reading_s", [1, 310])
@in_loop
async def test_a_cycle_that_is_made_while_a_body_is_read_is_freed(reading_s):
    """By the next young collection, or else by a second full one, if the first came during the reading."""
    reader, made, collected = readers.BodyReader("test"), threading.Event(), threading.Event()
    chosen = collector.Collector([reader])

    def read():
        messages = Messages()
        made.set()
        collected.wait(20)
        return weakref.ref(messages)

    with collector_off():
        reading, began = asyncio.create_task(reader.run(read)), time.monotonic()
        await asyncio.to_thread(made.wait, 20)
        collect_for(reading_s, chosen, began)
        collected.set()
        left = await reading
        while reader.busy:
            await asyncio.sleep(0.01)
        assert left() is not None
        collect_for(300 if reading_s > 300 else 0, chosen, began + reading_s)
        assert left() is None


@in_loop
async def test_an_old_cycle_is_freed_after_five_minutes_though_nothing_shows_that_it_is_there():
    with collector_off():
        chosen, began = collector.Collector([]), time.monotonic()
        left = weakref.ref(messages := Messages())
        chosen.collect(began)
        del messages
        collect_for(10, chosen, began)
        assert left() is not None
        collect_for(300, chosen, began)
        assert left() is None


@in_loop
async def test_the_phone_of_a_rider_who_is_let_go_has_no_text_for_a_cycle_to_keep(monkeypatch):
    """A round of enquiries that times out can leave its phones in one, with no request to show it."""
    async with station(monkeypatch) as at:
        await ends(at, "responses", BODIES["responses"])
        (hers,) = at.phones
        assert holders(hers, PROMPT, REPLY, beyond=outside_the_package)
        assert await at.status("responses", OTHER, "bo") == 200
        assert holders(hers, PROMPT, REPLY, beyond=outside_the_package) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/collection-stops-a-full-gateway.md")
@in_loop
async def test_a_collection_does_not_walk_the_streams_that_are_alive(monkeypatch):
    generations = []
    monkeypatch.setattr(gc, "collect", lambda generation=2: generations.append(generation))
    collect_for(600, collector.Collector([]), time.monotonic())
    assert 2 not in generations
