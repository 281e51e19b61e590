"""A crowd with no token at one address, beside a phone at another. Handshakes are counted, and never timed."""

import asyncio
import select
import socket
import ssl
from contextlib import ExitStack, closing, suppress

import pytest
import uvloop
from certificates import local_tls
from fuzz.rogues import Wire
from simulated import running

from draftcell.net import gate, pacing
from draftcell.net.tls import client_context, server_context
from draftcell.net.websocket import listen
from draftcell.protocol.limits import MAX_STRANGERS
from draftcell.protocol.strangers import Strangers

CROWD, PHONE = "127.0.0.2", "127.0.0.1"


@pytest.mark.parametrize(
    ("addresses", "gives_way"), [("aaa", None), ("aaaa", 0), ("abcd", 0), ("abbb", 1), ("abcc", 2), ("aabc", 0)]
)
def test_the_oldest_of_the_most_crowded_address_gives_way(addresses, gives_way):
    strangers = Strangers()
    assert [strangers.add(*each, 3) for each in enumerate(addresses)][-1] == gives_way


def test_a_phone_that_is_slow_to_say_hello_outlasts_a_flood_of_links():
    class Flooding(Wire):
        address = CROWD

    server = running(1, for_s=1).primary()
    phone = Wire(server, server.node.accept_phone)
    flood = [Flooding(server, server.node.accept_phone) for _ in range(MAX_STRANGERS + 10)]
    assert phone.open
    assert [link.open for link in flood] == [False] * 11 + [True] * (MAX_STRANGERS - 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="strangers-stall-a-cell.md")
def test_a_phone_that_is_slow_to_say_hello_outlasts_a_flood_from_its_own_address():
    server = running(1, for_s=1).primary()
    phone, *_ = [Wire(server, server.node.accept_phone) for _ in range(MAX_STRANGERS + 10)]
    assert phone.open


async def answers(folder, addresses, linked_in=False):
    """Each caller holds back its ClientHello's last byte, and all send it at once. Who is answered in each turn."""
    settings, links = local_tls(folder), []
    tls, phone_tls = server_context(settings), client_context(settings)
    tls._aiofastnet_force_fallback_ssl = linked_in  # the other engine, for a Python with OpenSSL linked in
    with ExitStack() as stack:
        listener = stack.enter_context(closing(await listen("127.0.0.1", 0, None, tls=tls)))
        stack.callback(listener.abort_clients)
        for address in addresses:
            with suppress(ssl.SSLWantReadError):
                phone_tls.wrap_bio(ssl.MemoryBIO(), up := ssl.MemoryBIO(), server_hostname="x").do_handshake()
            link = stack.enter_context(socket.create_connection(listener.sockets[0].getsockname(), 5, (address, 0)))
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link.sendall((hello := up.read())[:-1])
            links.append((link, hello[-1:]))
        for _ in range(10 * len(links)):
            await asyncio.sleep(0)
        for link, rest in links:
            link.sendall(rest)
        waiting, turns = {link: number for number, (link, _) in enumerate(links)}, []
        while waiting:
            await asyncio.sleep(0)
            turns.append([(link, waiting.pop(link)) for link in select.select(waiting, [], [], 0)[0]])
        return [[number if link.recv(1) else None for link, number in turn] for turn in turns if turn]


@pytest.fixture
def one_read_a_slice(monkeypatch):
    monkeypatch.setattr(pacing, "SLICE_S", 1e-9)


@pytest.mark.parametrize("linked_in", [False, True])
def test_held_handshakes_are_spread_over_turns_and_another_address_passes_them(tmp_path, one_read_a_slice, linked_in):
    turns = uvloop.run(answers(tmp_path, [CROWD] * 40 + [PHONE], linked_in))
    order = [number for turn in turns for number in turn]
    assert max(map(len, turns)) <= 2
    assert order.index(40) <= 2
    assert sorted(order) == list(range(41)) and order[3:] == sorted(order[3:])  # one address, and none is refused


def test_a_crowd_of_handshakes_pushes_out_only_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(gate, "MAX_STRANGERS", 10)
    turns = uvloop.run(answers(tmp_path, [PHONE] + [CROWD] * 20))
    assert {number for turn in turns for number in turn} == {None, 0, *range(12, 21)}


def test_a_flood_is_taken_from_the_kernel_faster_than_a_rush(monkeypatch):
    monkeypatch.setattr(gate, "FLOOD", 20)
    with ExitStack() as stack:
        listener, turns = stack.enter_context(gate.Gate("127.0.0.1", 0)), []
        listener.setblocking(False)
        for _ in range(60):
            stack.enter_context(socket.create_connection(listener.getsockname(), 5)).send(b"x")
        for _ in range(2):
            turns.append(0)
            with suppress(BlockingIOError):
                while stack.enter_context(listener.accept()[0]):
                    turns[-1] += 1
    assert turns == [gate.ACCEPTS_A_TURN, 60 - gate.ACCEPTS_A_TURN]
