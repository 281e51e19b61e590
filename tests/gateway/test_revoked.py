"""A gateway with several tokens, of which the cell denies some."""

import asyncio

import openai
import pytest
from client.stub_cell import StubCell, in_loop
from gateway.test_gateway import CHAT, REPLY, serving, text_of

from draftcell.client import Client
from draftcell.gateway.pool import PhonePool
from draftcell.protocol import phone as wire


async def ask(sdk):
    return (await sdk.chat.completions.create(**CHAT)).choices[0].message.content


@pytest.mark.parametrize("revoked", [0, 1, 2])
@in_loop
async def test_one_revoked_name_fails_no_request_however_many_come_at_once(revoked):
    async with serving(phones=3, queue=8, patience_s=30) as (cell, sdk):
        cell.revoked = {f"phone {revoked}"}
        for at_once in (1, 1, 8, 1):
            assert await asyncio.gather(*(ask(sdk) for _ in range(at_once))) == [text_of(REPLY)] * at_once


@in_loop
async def test_denied_phones_are_an_error_when_none_is_left_and_serve_again_once_they_are_let_in(monkeypatch):
    monkeypatch.setattr("draftcell.gateway.pool.DENIED_REST_S", 0.2)
    async with serving(phones=3, patience_s=30) as (cell, sdk):
        cell.revoked = {"phone 0", "phone 1", "phone 2"}
        for _ in range(3):
            with pytest.raises(openai.InternalServerError, match="revoked"):
                await ask(sdk)
        cell.revoked, cell.stall_at = set(), 0
        cell.heard.clear()
        asking = [asyncio.create_task(ask(sdk)) for _ in range(3)]
        await cell.hears(wire.Ask, 3)
        for task in asking:
            task.cancel()


async def occupy(cell, sdk):
    """The good phone has a reply that does not end while the cell stalls."""
    cell.revoked, cell.stall_at = {"phone 1"}, 0
    running = asyncio.create_task(ask(sdk))
    await cell.hears(wire.Ask)
    return running


@in_loop
async def test_a_request_that_queues_outlasts_every_try_of_a_revoked_name(monkeypatch):
    monkeypatch.setattr("draftcell.gateway.pool.DENIED_REST_S", 0.4)
    async with serving(phones=2, patience_s=30) as (cell, sdk):
        running = await occupy(cell, sdk)
        queued = asyncio.create_task(ask(sdk))
        while len(cell.requests) < 7 and not queued.done():
            await asyncio.sleep(0.01)
        cell.stall_at = None
        assert await asyncio.gather(running, queued) == [text_of(REPLY)] * 2


@in_loop
async def test_a_revoked_name_keeps_no_request_in_the_queue_for_ever(monkeypatch):
    monkeypatch.setattr("draftcell.gateway.pool.DENIED_REST_S", 0.2)
    monkeypatch.setattr(
        "gateway.test_gateway.PhonePool", lambda make, size, queue, _: PhonePool(make, size, queue, wait_s=2)
    )
    async with serving(phones=2, patience_s=30) as (cell, sdk), asyncio.timeout(20):
        running = await occupy(cell, sdk)
        with pytest.raises(openai.RateLimitError, match="none came free"):
            await ask(sdk)
        running.cancel()


@in_loop
async def test_a_request_that_was_denied_does_not_go_to_the_back_of_a_full_queue():
    served = []

    async def request(name, left_s=None):
        async with pool.lease("", left_s):
            served.append(name)

    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        pool = PhonePool(lambda _: client, size=1, most_waiting=3, wait_s=30)
        async with pool.lease(""):
            waiting = [asyncio.create_task(request(name)) for name in "abc"]
            waiting.append(asyncio.create_task(request("denied", left_s=30)))
            await asyncio.sleep(0)
        await asyncio.gather(*waiting)
    assert served == ["a", "denied", "b", "c"]
