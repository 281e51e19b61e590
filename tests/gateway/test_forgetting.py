"""A gateway neither uses nor keeps text that the cell has erased or expired."""

import asyncio
import gc
from types import SimpleNamespace

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import serving
from heap import holders, outside_the_package

from draftcell.client import ClientError
from draftcell.gateway.app import Gateway
from draftcell.gateway.responses import memory
from draftcell.protocol import phone as wire

ASK = {"model": "hash", "input": "A private question"}


async def assert_gone(sdk, response):
    with pytest.raises(openai.BadRequestError, match="does not hold"):
        await sdk.responses.create(**ASK, previous_response_id=response.id)
    with pytest.raises(openai.BadRequestError, match="does not hold"):
        await sdk.responses.create(model="hash", input=[{"id": response.output[0].id}])


@in_loop
async def test_an_erasure_takes_the_responses_before_it_and_none_after():
    async with serving() as (cell, sdk):
        for erasures in (b"first",), (b"first", b"second"):
            before = await sdk.responses.create(**ASK)
            await sdk.responses.create(**ASK, previous_response_id=before.id)
            cell.erasures["phone 0"], asked = erasures, len(cell.requests)
            await assert_gone(sdk, before)
            assert len(cell.requests) == asked


@in_loop
async def test_a_conversation_goes_with_any_phone_that_has_carried_it_even_a_busy_one():
    async with serving(phones=2) as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        cell.stall_at = 2
        async with await sdk.responses.create(**ASK, stream=True):
            cell.stall_at, reply = None, cell.reply
            cell.reply = reply * 10_000  # for the first phone, which has begun
            await cell.hears(wire.Ask, 2)
            second = await sdk.responses.create(**ASK, previous_response_id=first.id, stream=True)
            cell.reply = reply
            second = [event async for event in second][-1].response
        assert {peer.phone for peer in cell.peers} == {"phone 0", "phone 1"}
        cell.erasures["phone 0"] = (b"first",)
        await assert_gone(sdk, second)


@in_loop
async def test_no_response_is_used_while_the_cell_cannot_say_whether_it_was_erased():
    async with serving(patience_s=0.5) as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        cell.crash(), cell.crash()
        with pytest.raises(openai.InternalServerError, match="no primary"):
            await sdk.responses.create(**ASK, previous_response_id=first.id)
        assert len(cell.requests) == 1


@in_loop
async def test_a_crowd_that_names_one_response_shares_its_enquiries():
    async with serving(phones=8, queue=100) as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        await asyncio.gather(*(sdk.responses.create(**ASK, previous_response_id=first.id) for _ in range(40)))
        assert 1 <= sum(isinstance(message, wire.Enquire) for message in cell.heard) < 40


@pytest.mark.parametrize("why", ["erased", "expired", "revoked"])
@in_loop
async def test_an_idle_gateway_lets_go_of_the_text_and_then_asks_no_more(monkeypatch, why):
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0.02)
    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        await sdk.chat.completions.create(model="hash", messages=[{"role": "user", "content": ASK["input"]}])
        gateway = next(each for each in gc.get_objects() if type(each) is Gateway and not each._pool._closed)
        (client,) = gateway._pool._clients

        def held():
            return holders((gateway, vars(client)), "A private", cell.reply, beyond=outside_the_package)

        await cell.hears(wire.Enquire, 2)
        assert held()
        if why == "erased":
            cell.erasures["phone 0"] = (b"first",)
        elif why == "expired":
            cell.retention_s = 0
        else:
            cell.revoked.add("phone 0")
            for peer in cell.peers:
                peer.link.close(f"{wire.DENIED}the token has been revoked")
        async with asyncio.timeout(10):
            while held():
                await asyncio.sleep(0.02)
        assert not gateway._pool.holding_text()
        await assert_gone(sdk, first)


@in_loop
async def test_a_gateway_that_reaches_no_server_keeps_text_for_the_last_retention_that_it_heard_of(monkeypatch):
    class Phone:
        async def forget_erased(self, users, given):
            held.append(list(kept.entries))
            clock.now += 20
            if len(held) > 1:
                raise ClientError("no primary")
            return wire.Kept(1, 50, ())

    kept, held, clock = memory.ResponseMemory(), [], SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0)
    monkeypatch.setattr(memory, "time", clock)
    kept.keep("first", memory.MemoryEntry(b"A private question", 0, frozenset({memory.EntryOrigin(Phone(), (), ())})))
    forgetting = asyncio.create_task(kept.keep_forgetting(list))
    for _ in range(200):
        await asyncio.sleep(0)
    forgetting.cancel()
    assert held == [["first"]] * 3 and not kept.entries


@pytest.mark.parametrize("erased", [False, True])
@in_loop
async def test_a_gateway_that_gets_no_answer_can_read_no_text_until_it_has_one(monkeypatch, erased):
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0.02)
    monkeypatch.setattr(memory, "ANSWER_WITHIN_S", 0.05)
    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        gateway = next(each for each in gc.get_objects() if type(each) is Gateway and not each._pool._closed)
        (client,) = gateway._pool._clients

        def held(text):
            return holders((gateway, vars(client)), text, cell.reply, beyond=outside_the_package)

        assert held("the key")
        with monkeypatch.context() as cut:
            cut.setattr(client._phone, "told", lambda kept: None)
            cut.setattr("draftcell.client.api.UNTOLD_S", 0)
            async with asyncio.timeout(10):
                while held("A private") or held("the key"):
                    await asyncio.sleep(0.02)
            cell.erasures["phone 0"] = (b"first",) * erased
        if erased:
            await assert_gone(sdk, first)
        else:
            await sdk.responses.create(model="hash", input="And then?", previous_response_id=first.id)
            assert ASK["input"] in cell.requests[-1].text


@in_loop
async def test_a_response_is_gone_if_the_cell_gives_its_phone_another_key(monkeypatch):
    async with serving() as (_, sdk):
        first = await sdk.responses.create(**ASK)
        monkeypatch.setattr(wire, "Kept", lambda *fields, marks, make=wire.Kept: make(*fields[:-1], b"another rider's"))
        await sdk.responses.create(**ASK, previous_response_id=first.id)  # which fetches that key
        await assert_gone(sdk, first)
