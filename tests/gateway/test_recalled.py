"""Text from the gateway's memory goes to the cell only if no erasure came first, and stays until one does."""

import asyncio

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_forgetting import ASK
from gateway.test_gateway import REPLY, serving, text_of

from draftcell.gateway.responses import memory
from draftcell.protocol import phone as wire


@in_loop
async def test_an_erasure_stops_a_request_that_waits_in_the_queue():
    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        cell.stall_at = 2
        async with await sdk.responses.create(**ASK, stream=True):
            queued = asyncio.create_task(sdk.responses.create(**ASK, previous_response_id=first.id))
            await cell.hears(wire.Enquire, 2)  # the first fetched the phone's key
            cell.erasures["phone 0"], cell.stall_at = (b"first",), None
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await queued
        assert cell.requests[-1].circle.erasures == ()


@in_loop
async def test_an_erasure_stops_a_request_that_is_on_its_way():
    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK)

        def erase(ticket):
            cell.erasures["phone 0"] = (b"first",)
            return wire.Error(ticket, wire.ERASED_SINCE, "")

        cell.answer = erase
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await sdk.responses.create(**ASK, previous_response_id=first.id)
        assert [request.circle.erasures for request in cell.requests] == [None, ()]


@in_loop
async def test_a_response_outlasts_a_token_that_is_renewed_late(monkeypatch):
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0.02)
    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK)
        cell.denial = "the token has expired"
        for peer in cell.peers:
            peer.link.close(wire.DENIED + cell.denial)
        await cell.hears(wire.Hello, len(cell.peers) + 4)
        with pytest.raises(openai.InternalServerError, match="has expired"):
            await sdk.responses.create(**ASK, previous_response_id=first.id)
        cell.denial = None
        await cell.hears(wire.Enquire, sum(isinstance(each, wire.Enquire) for each in cell.heard) + 1)
        await sdk.responses.create(model="hash", input="And then?", previous_response_id=first.id)
        assert ASK["input"] in cell.requests[-1].text


@in_loop
async def test_the_ids_of_a_broken_response_name_what_the_caller_was_given():
    async with serving() as (cell, sdk):
        cell.stall_at, events = 2, []
        with pytest.raises(openai.APIError):
            async for event in await sdk.responses.create(**ASK, stream=True):
                events.append(event)
                if event.type == "response.output_text.delta":
                    (ask,) = (each for each in cell.heard if isinstance(each, wire.Ask))
                    next(peer for peer in cell.peers if peer.task).send(wire.Error(ask.ticket, "replaced", ""))
        cell.stall_at = None
        for named in {"previous_response_id": events[0].response.id}, {"input": [{"id": events[-1].item_id}]}:
            await sdk.responses.create(**ASK | named)
            assert f"assistant: {text_of(REPLY[:2])}\n" in cell.requests[-1].text
