"""A gateway lets go of a request's text with no full collection, or else sees that it needs one."""

import asyncio
import gc
import json
import threading
import time
import weakref
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from functools import partial

import pytest
import uvloop
from client.stub_cell import in_loop
from gateway.test_gateway import REPLY, serving, text_of
from heap import holders, outside_the_package

from draftcell.client import Client
from draftcell.gateway import app, collector, readers, riders
from draftcell.models.standin.words import Words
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
    dead = set(map(id, garbage))
    find = partial(holders, garbage, beyond=lambda each: gc.is_tracked(each) and id(each) not in dead)
    return find(PROMPT, REPLY[:2]) + find(text_of(REPLY[:2]))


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
async def test_an_idle_connection_is_closed_since_it_holds_its_last_request(monkeypatch):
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


@pytest.mark.parametrize(
    ("since_s", "crowded", "suspected", "due"),
    [
        (299, False, True, False),
        (300, False, False, True),
        (299, True, True, False),
        (300, True, True, True),
        (3599, True, False, False),
        (3600, True, False, True),
    ],
)
def test_only_a_crowded_gateway_that_suspects_nothing_puts_off_its_full_collection(since_s, crowded, suspected, due):
    assert collector.full_is_due(since_s, crowded, suspected) is due


def collect_for(seconds, chosen, began):
    for second in range(seconds + 1):
        chosen.collect(began + second)


@pytest.mark.parametrize("reading_s", [1, 310])
@in_loop
async def test_a_cycle_that_is_made_while_a_body_is_read_is_freed_in_a_crowded_gateway(reading_s):
    """By the next young collection, or else by a second full one, if the first came during the reading."""
    reader, made, collected = readers.BodyReader("test"), threading.Event(), threading.Event()
    chosen = collector.Collector([reader], lambda: collector.CROWD)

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


@pytest.mark.parametrize("leaks", [False, True])
@in_loop
async def test_a_crowded_gateway_collects_in_full_if_an_ended_request_is_left_in_a_cycle(monkeypatch, leaks):
    old_cycles, gateways, answer = weakref.WeakSet(), [], app.Gateway._answer

    async def leaving_a_cycle(gateway, http, *more):
        old_cycles.add(cycle := Messages())
        cycle.request = http if leaks else None
        gateways.append(gateway)
        gc.collect(1)
        return await answer(gateway, http, *more)

    monkeypatch.setattr(app.Gateway, "_answer", leaving_a_cycle)
    monkeypatch.setattr(collector, "CROWD", 1)
    async with station(monkeypatch) as at:
        with collector_off():
            await ends(at, "responses", OTHER)
            chosen = gateways[0].collector
            async with asyncio.timeout(20):
                while chosen._ended and not leaks:
                    await asyncio.sleep(0.01)
            collect_for(300, chosen, time.monotonic())
            assert len(old_cycles) == (0 if leaks else 1)


@in_loop
async def test_the_phone_of_a_rider_who_is_let_go_has_no_text_for_a_cycle_to_keep(monkeypatch):
    """A round of enquiries that times out can leave its phones in one, with no request to show it."""
    async with station(monkeypatch) as at:
        await ends(at, "responses", BODIES["responses"])
        (hers,) = at.phones
        assert holders(hers, PROMPT, REPLY, beyond=outside_the_package)
        assert await at.status("responses", OTHER, "bo") == 200
        assert holders(hers, PROMPT, REPLY, beyond=outside_the_package) == []
