"""What one rider may cost the others at a station's gateway."""

import asyncio
import json
import threading
from contextlib import ExitStack, asynccontextmanager, closing

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT
from gateway.test_riders import for_riders

from draftcell.gateway import riders
from draftcell.gateway.responses import memory
from draftcell.models.standin.words import Words
from draftcell.protocol import phone as wire


@asynccontextmanager
async def station(clients=None, **options):
    cells, served = for_riders([] if clients is None else clients, **options)
    async with served as (cell, sdk), asyncio.timeout(60):
        cells.append(cell)
        yield cell, lambda name: sdk.with_options(api_key=name)


@pytest.mark.parametrize("hangs_up", [False, True])
@pytest.mark.parametrize("padding", [0, 20_000])
@in_loop
async def test_one_riders_costly_bodies_hold_up_nobody_elses(monkeypatch, padding, hangs_up):
    render, began, others_done = Words.chat_prompt, threading.Semaphore(0), threading.Event()

    def slow(self, messages, tools=()):
        if messages[0].content.startswith("Costly") and not others_done.is_set():
            began.release()
            others_done.wait(60)
        return render(self, messages, tools)

    def chat(sdk, text):
        return sdk.chat.completions.create(model="any", messages=[{"role": "user", "content": text + "." * padding}])

    monkeypatch.setattr(Words, "chat_prompt", slow)
    async with station() as (_, sdk_for):
        eves = []
        try:
            for _ in range(riders.MOST_WAITING):
                eves.append(asyncio.create_task(chat(sdk_for("eve"), "Costly")))
                assert len(eves) > 1 or await asyncio.to_thread(began.acquire, timeout=20)
                await sdk_for("eve").models.list()
                if hangs_up:
                    eves[-1].cancel()
            await asyncio.wait_for(chat(sdk_for("ada"), "Next train?"), 20)
            assert not began.acquire(blocking=False)
        finally:
            others_done.set()
            await asyncio.gather(*eves, return_exceptions=True)


@in_loop
async def test_a_request_beyond_her_line_is_refused_before_its_body_is_read():
    head = "POST /v1/responses HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer eve\r\nContent-Length: 999\r\n\r\n"
    async with station() as (_, sdk_for):
        url, answers = sdk_for("eve").base_url, []
        with ExitStack() as connections:
            for _ in range(riders.MOST_WAITING + 2):
                reader, writer = await asyncio.open_connection(url.host, url.port)
                connections.enter_context(closing(writer)).write(head.encode())
                answers.append(asyncio.create_task(reader.readline()))
            done, _ = await asyncio.wait(answers, timeout=20, return_when=asyncio.FIRST_COMPLETED)
            assert [each.result() for each in done] == [b"HTTP/1.1 429 Too Many Requests\r\n"]
            await sdk_for("ada").chat.completions.create(**CHAT)


@in_loop
async def test_a_full_memory_costs_the_rider_who_holds_most(monkeypatch):
    monkeypatch.setattr(memory, "MOST_BYTES", 100_000)
    async with station() as (_, sdk_for):
        ada, eve, notes = sdk_for("ada"), sdk_for("eve"), {"note": "x" * 20_000}
        hers = await ada.responses.create(model="any", input="Hi")
        names = []
        for _ in range(8):
            names.append((await eve.responses.create(model="any", input="Hi", metadata=notes)).id)
        await ada.responses.create(model="any", input="And then?", previous_response_id=hers.id)
        assert (await eve.responses.retrieve(names[-1])).metadata == notes


@in_loop
async def test_a_key_covers_what_a_body_means_and_not_how_it_is_written():
    body = CHAT | {"messages": [{"role": "user", "content": "Zürich?"}], "temperature": 0.7}
    reordered = dict(reversed(body.items())) | {"messages": [{"content": "Zürich?", "role": "user"}]}
    writings = json.dumps(body), json.dumps(reordered, indent=2, ensure_ascii=False), json.dumps(body | {"top_p": 0.5})
    async with station() as (cell, sdk_for):
        for rider, each in zip(("ada", "bo", "cy"), writings, strict=True):  # so each is asked, and none resumed
            options = {"headers": {"Idempotency-Key": "1"}}
            await sdk_for(rider).post("/chat/completions", cast_to=object, content=each.encode(), options=options)
        first, again, other = [each.request for each in cell.heard if isinstance(each, wire.Ask)]
    assert (first.key_name, first.seed) == (again.key_name, again.seed)
    assert first.key_name != other.key_name


@in_loop
async def test_a_note_that_is_too_old_does_not_hide_a_response_that_the_cell_has(monkeypatch):
    async with station() as (cell, sdk_for):
        ada, cell.stall_at = sdk_for("ada"), 2
        async with await ada.responses.create(model="any", input="Hi", stream=True) as stream:
            name = (await anext(stream)).response.id
        await cell.hears(wire.Leave)
        monkeypatch.setattr(memory, "KEPT_S", 0)
        cell.stall_at = None
        events = [each async for each in await ada.responses.retrieve(name, stream=True)]
        assert events[-1].type == "response.incomplete"
        with pytest.raises(openai.NotFoundError):
            await ada.responses.retrieve(name)
