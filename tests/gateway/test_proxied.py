"""Streams and health as a proxy, a load balancer or a plain HTTP library sees them."""

import asyncio
import json
import sys
from contextlib import asynccontextmanager

import aiohttp
import pytest
from client.stub_cell import StubCell, in_loop
from gateway.test_gateway import CHAT, REPLY, raw, serving
from yarl import URL

from draftcell.gateway import pool
from draftcell.gateway.stations import CellModel, Stations
from draftcell.models.standin.words import Words
from draftcell.protocol import phone as wire
from draftcell.protocol.wording import Wording


@in_loop
async def test_a_stream_survives_any_charset_and_any_idea_of_a_line(monkeypatch):
    said = "Zürich\u2028Åre\x85🚂\u2029"
    monkeypatch.setattr(Words, "piece", lambda self, token: bytes([token]))
    async with serving(list(said.encode())) as (_, sdk), raw(sdk, json=CHAT | {"stream": True}) as response:
        assert (response.charset, response.headers["X-Accel-Buffering"]) == ("utf-8", "no")
        for charset in ("utf-8", "latin-1"):
            chunks = [json.loads(line[6:]) for line in (await response.text(charset)).splitlines() if "{" in line]
            assert "".join(chunk["choices"][0]["delta"]["content"] for chunk in chunks) == said


@asynccontextmanager
async def unframed_stream(cell):
    """A gateway's process, and a stream from it in HTTP/1.0, as nginx asks for one."""
    options = "gateway", "--server", cell.urls[0], "--port", "0", "--drain-s", "0", "--patience-s", "3"
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "draftcell", *options, stdout=-1)
    try:
        url = URL((await process.stdout.readline()).decode().split()[3])
        reader, writer = await asyncio.open_connection(url.host, url.port)
        body = json.dumps(CHAT | {"stream": True})
        writer.write(f"POST /v1/chat/completions HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        await reader.readuntil(b"data: ")
        yield process, reader
        writer.close()
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


@pytest.mark.cluster
@pytest.mark.parametrize("fault", ["kill", "terminate", "a silent cell"])
@in_loop
async def test_a_broken_stream_without_chunks_ends_in_a_reset(fault):
    async with StubCell(REPLY) as cell:
        cell.stall_at = 4
        async with unframed_stream(cell) as (process, reader):
            if fault != "a silent cell":
                getattr(process, fault)()
                await process.wait()
            with pytest.raises(ConnectionResetError):
                await reader.read()


@pytest.mark.cluster
@in_loop
async def test_a_whole_stream_without_chunks_ends_in_order():
    async with StubCell(REPLY) as cell, unframed_stream(cell) as (_, reader):
        assert (await reader.read()).endswith(b"data: [DONE]\n\n")


async def health(sdk):
    async with aiohttp.ClientSession() as http, http.get(URL(str(sdk.base_url)).with_path("/health")) as response:
        assert "ws://" not in await response.text()
        return response.status


@in_loop
async def test_health_follows_the_cell_with_no_request_made(monkeypatch):
    monkeypatch.setattr(pool, "PROBE_S", 30)
    async with serving(api_key="right", patience_s=30) as (cell, sdk):
        assert await health(sdk) == 200
        cell.crash()
        await asyncio.sleep(0.1)
        assert await health(sdk) == 200
        monkeypatch.setattr(pool, "PROBE_S", 0.2)
        cell.crash()
        await asyncio.sleep(0.1)
        assert await health(sdk) == 503


@pytest.mark.parametrize(("revoked", "status"), [({"phone 0"}, 200), ({"phone 0", "phone 1"}, 503)])
@in_loop
async def test_health_needs_one_good_token(monkeypatch, revoked, status):
    monkeypatch.setattr(pool, "PROBE_S", 30)
    async with serving(phones=2) as (cell, sdk):
        cell.revoked = revoked
        assert await health(sdk) == status


@in_loop
async def test_a_cell_with_no_verifier_is_unhealthy_and_not_full_until_it_has_one_again():
    async def load(other):
        return model._replace(wording=other.wording)

    model = CellModel("hash", Words(), None)
    async with serving(stations=Stations({}, 0, models={0: model}, load=load)) as (cell, sdk):
        cell.answer = lambda ticket: wire.Refuse(ticket, 5000, "this server has no verifier, and no other is in reach")
        async with raw(sdk, json=CHAT) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (503, "cell_unavailable")
        assert await health(sdk) == 503
        cell.answer = lambda ticket: wire.OtherModel(ticket, wire.OTHER_MODEL, "", Wording(name=1), [])
        assert await health(sdk) == 200
