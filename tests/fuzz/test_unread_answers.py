"""Callers with no token, who send without end and read nothing, on every kind of port."""

import asyncio
import re
import socket
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
import uvloop
from certificates import local_tls
from fuzz.sockets import WITHIN_S, connect, hung_up
from gateway.test_gateway import serving
from real_fleet import real_fleet

from draftcell.net.tls import client_context, server_context
from draftcell.net.websocket import listen
from draftcell.server.front import shared
from draftcell.server.front.downloads import Downloads, hold

pytestmark = pytest.mark.cluster

PLENTY_BYTES = 64 << 20  # more than the kernel holds
HEAD = "HEAD {} HTTP/1.1\r\nHost: localhost\r\n{}\r\n"


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with real_fleet(tmp_path_factory.mktemp("cell"), "ab", secure=True, workers={"b": 2}, start_s=90) as fleet:
        yield fleet


def answers(port, tls, request, times):
    """Their statuses. Raises `TimeoutError` if the connection is left open."""
    with connect(port, tls) as link:
        link.sendall(request.encode() * times)
        return re.findall(rb"HTTP/1.1 (\d+)", b"".join(iter(lambda: link.recv(1 << 16), b"")))


def flood(port, tls, more):
    """Whether the other end hangs up."""
    with connect(port, tls, cramped=True) as link:
        try:
            until = time.monotonic() + WITHIN_S
            while time.monotonic() < until:
                link.sendall(more)
        except TimeoutError:
            return False
        except OSError:
            return True
        return False


@pytest.mark.parametrize("name", "ab")
@pytest.mark.parametrize(
    ("port", "path", "status"),
    [
        ("port", "/?file=x", b"404"),
        ("peer_port", "/", b"400"),
        ("admin_port", "/", b"200"),
        ("admin_port", "/status", b"401"),
    ],
)
def test_a_stranger_gets_one_answer_and_must_go(fleet, name, port, path, status):
    number = getattr(fleet.settings.server(name), port)
    assert answers(number, fleet.tls, HEAD.format(path, ""), 5) == [status]


def test_a_caller_with_a_token_keeps_its_connection(fleet):
    token = "Authorization: {Authorization}\r\n".format(**fleet.credentials.headers("metrics", "scraper"))
    requests = HEAD.format("/status", token) * 2 + HEAD.format("/status", f"{token}Connection: close\r\n")
    for server in fleet.settings.servers:
        assert answers(server.admin_port, fleet.tls, requests, 1) == [b"200"] * 3


@pytest.mark.parametrize("sent", [0, 900_000])
def test_a_strangers_body_is_not_waited_for_and_does_not_hide_the_refusal(fleet, sent):
    for server in fleet.settings.servers:
        with connect(server.admin_port, fleet.tls) as link:
            link.sendall(b"POST /erase HTTP/1.1\r\nHost: localhost\r\nContent-Length: 900000\r\n\r\n" + bytes(sent))
            assert link.recv(12) == b"HTTP/1.1 401"


@pytest.mark.parametrize("secure", [False, True])
def test_a_caller_who_knows_a_file_cannot_ask_for_it_without_end(tmp_path, secure):
    async def scene():
        downloads, held = Downloads(), hold("table", b"twelve bytes")
        downloads.files, downloads.bytes_s = {held.file.sha256: held}, 1e9
        settings = local_tls(tmp_path) if secure else None
        with closing(await listen("127.0.0.1", 0, None, tls=server_context(settings), divert=downloads.protocol)) as it:
            where = it.sockets[0].getsockname()[1], client_context(settings)
            request = HEAD.format(f"/?file={held.file.sha256}", "")
            assert await asyncio.to_thread(answers, *where, request, 40) == [b"200"] * 32
            assert await asyncio.to_thread(flood, *where, request.encode() * 500)

    uvloop.run(scene())


def test_the_gateway_answers_a_stranger_once_and_keeps_few_of_them_briefly(monkeypatch):
    def call(port):
        assert answers(port, None, HEAD.format("/v1/models", ""), 5) == [b"401"]
        monkeypatch.setattr("draftcell.net.callers.MAX_STRANGERS", 1)
        with connect(port) as known:
            known.sendall(request := HEAD.format("/v1/models", "Authorization: Bearer key\r\n").encode())
            assert known.recv(1 << 16).startswith(b"HTTP/1.1 200")
            with connect(port) as first:
                assert not hung_up(first, 0.2)
                monkeypatch.setattr("draftcell.net.callers.HELLO_WITHIN_S", 0.1)
                with connect(port) as second:
                    assert hung_up(first, 5) and hung_up(second, 5)
            known.sendall(request)
            assert known.recv(1 << 16).startswith(b"HTTP/1.1 200")

    async def scene():
        async with serving(api_key="key") as (_, sdk):
            await asyncio.to_thread(call, sdk.base_url.port)

    uvloop.run(scene())


def test_a_flood_for_a_worker_that_is_behind_closes_only_its_own_link():
    closed, front = [], SimpleNamespace(look_soon=lambda: None)
    up, unread = socket.socketpair()
    with up, unread:
        end = shared.WorkerEnd(front, 0, up, up)
        end.links = {number: SimpleNamespace(close=closed.append) for number in (1, 2)}
        for _ in range(PLENTY_BYTES >> 17):
            if not closed:
                shared.PhoneReceiver(end, 1).received(bytes(1 << 17))
            shared.PhoneReceiver(end, 2).received(b"a draft")
            end.flush()
    assert list(end.links) == [2] and closed == [shared.BEHIND]


def test_a_phone_that_is_slow_to_read_gets_the_end_of_its_file(tmp_path, monkeypatch):
    def fetch(port, tls, digest):
        with connect(port, tls, cramped=True) as link:
            link.sendall(f"GET /?file={digest} HTTP/1.1\r\n\r\n".encode())
            got = b""
            while not got.endswith(b"end") and (more := link.recv(4096)):
                got += more
                time.sleep(0.02)
            return got

    async def scene():
        downloads, held, settings = Downloads(), hold("table", bytes(200_000) + b"end"), local_tls(tmp_path)
        downloads.files, downloads.bytes_s = {held.file.sha256: held}, 1e9
        with closing(await listen("127.0.0.1", 0, None, tls=server_context(settings), divert=downloads.protocol)) as it:
            where = it.sockets[0].getsockname()[1], client_context(settings)
            assert (await asyncio.to_thread(fetch, *where, held.file.sha256)).endswith(held.plain)

    monkeypatch.setattr("draftcell.server.front.downloads.HELLO_WITHIN_S", 0.05)
    uvloop.run(scene())
