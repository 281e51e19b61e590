"""A cell in doubt may hold its notice back."""

import asyncio

from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, serving

from draftcell.client import Client


@in_loop
async def test_a_request_that_names_only_a_prefix_does_not_wait_for_the_notice(monkeypatch):
    async def prefixes(client):
        return {"help": "You help riders."}

    monkeypatch.setattr(Client, "prefixes", prefixes)
    monkeypatch.setattr(Client, "notice", lambda client, text: asyncio.Event().wait())
    async with serving() as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, extra_body={"prefix": "help"}, timeout=20)
        assert "You help riders." in cell.requests[-1].text
