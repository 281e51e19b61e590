"""A gateway with several tokens, of which the cell denies some."""

import asyncio

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, REPLY, serving, text_of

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
