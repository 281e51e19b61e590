"""A published file, whose first server falls silent."""

import asyncio
from hashlib import sha256

import pytest
from client.stub_cell import in_loop

from draftcell.client import download
from draftcell.protocol.phone import File

BODY = b"A tokenizer. " * 100
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)


@pytest.mark.parametrize("sent", [0, 500])
@in_loop
async def test_the_next_server_is_tried_long_before_patience_runs_out(tmp_path, monkeypatch, sent):
    def serving(data):
        async def answer(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(data)
            await reader.read()
            writer.close()

        return asyncio.start_server(answer, "127.0.0.1", 0)

    monkeypatch.setattr(download, "QUIET_S", 0.1)
    async with await serving(ANSWER[:sent]) as paused, await serving(ANSWER) as sound, asyncio.timeout(20):
        urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in (paused, sound)]
        assert await download.download(urls, File(sha256(BODY).hexdigest(), len(BODY)), None, 600, tmp_path) == BODY
