"""No answer is made from a system prompt or a notice that the operator withdrew before it was asked for."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from client.stub_cell import Peer, in_loop
from gateway.test_gateway import CHAT, serving

from draftcell.protocol import phone as wire

OLD = "All trains are running."


@asynccontextmanager
async def with_operators_texts(monkeypatch, kind):
    """Gives a cell that has `OLD`. Once it is `withdrawn`, a link hears so at its hello, or else just after its ask."""
    received = Peer.received

    def tell(peer):
        cell = peer.cell
        texts = wire.Prefixes(2, {}) if cell.withdrawn or kind == "notice" else wire.Prefixes(1, {"own": OLD}, "own")
        notice = "old" if kind == "notice" and not cell.withdrawn else ""
        peer.send(texts)
        peer.send(wire.Status(1, peer.server == 0, cell.urls, 0, notice=notice))

    def receive(peer, data):
        message = wire.from_phone.decode(data)
        if isinstance(message, wire.Ask):
            tell(peer)
        elif isinstance(message, wire.Look):
            peer.send(wire.Posted("old", OLD, "[]"))
        received(peer, data)

    monkeypatch.setattr(Peer, "status", tell)
    monkeypatch.setattr(Peer, "received", receive)
    async with serving() as (cell, sdk), asyncio.timeout(60):
        cell.withdrawn = False

        async def chat():
            await sdk.chat.completions.create(**CHAT, extra_body={"notice": kind == "notice"})
            return cell.requests[-1].text

        await chat()
        assert OLD in await chat()
        cell.requests.clear()
        cell.withdrawn = True
        yield cell, chat


@pytest.mark.parametrize("kind", ["system prompt", "notice"])
@in_loop
async def test_a_request_is_written_again_if_the_news_comes_only_with_its_admission(monkeypatch, kind):
    async with with_operators_texts(monkeypatch, kind) as (_, chat):
        assert OLD not in await chat()


@in_loop
async def test_a_phone_that_lost_its_link_does_not_send_a_withdrawn_system_prompt(monkeypatch):
    async with with_operators_texts(monkeypatch, "system prompt") as (cell, chat):
        for peer in cell.peers:
            peer.link.close()
        await chat()
        assert [OLD in request.text for request in cell.requests] == [False]
