"""A published file, whose first server falls silent."""

import asyncio
from hashlib import sha256
from itertools import repeat

import pytest
from client.stub_cell import in_loop

from draftcell.client import UnavailableError, download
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


async def fetched(answers, patience_s, cache):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(next(answers))
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server, asyncio.timeout(60):
        urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"]
        return await download.download(urls, File(sha256(BODY).hexdigest(), len(BODY)), None, patience_s, cache)


@in_loop
async def test_broken_links_are_tried_again_for_as_long_as_patience_lasts(tmp_path, monkeypatch):
    monkeypatch.setattr(download, "REDIAL_S", 0.01)
    assert await fetched(iter([ANSWER[:500]] * 10 + [ANSWER]), 600, tmp_path) == BODY


@pytest.mark.parametrize(
    ("answer", "patience_s"),
    [(ANSWER[:500], 0.3), (ANSWER.replace(b"200 OK", b"404 Not Found"), 600), (ANSWER.replace(b"A t", b"B t"), 600)],
    ids=["cut short", "missing", "another"],
)
@in_loop
async def test_a_file_that_never_comes_is_given_up(tmp_path, monkeypatch, answer, patience_s):
    monkeypatch.setattr(download, "REDIAL_S", 0.01)
    with pytest.raises(UnavailableError):
        await fetched(repeat(answer), patience_s, tmp_path)
