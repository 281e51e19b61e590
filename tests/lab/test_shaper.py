import asyncio
import json
import socket
import time
from contextlib import ExitStack, asynccontextmanager, closing

import msgspec
import pytest
import uvloop
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.processes import LOOPBACK, Ports
from draftcell.lab.scenario.spec import fleet_for, load_scenario
from draftcell.lab.shaper.framing import PIECE_BYTES, Framer
from draftcell.lab.shaper.preamble import through_shaper
from draftcell.lab.shaper.process import Shaper
from draftcell.net.credentials import Credentials
from draftcell.net.tls import client_context, server_context
from draftcell.net.websocket import WebSocketNetwork, listen
from draftcell.protocol.shaper import Shares, applied_decoder
from draftcell.settings import ControlSettings

HEAD = b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"


def frame(size):
    length = (
        bytes([0x80 | size])
        if size < 126
        else b"\xfe" + size.to_bytes(2)
        if size < 65_536
        else b"\xff" + size.to_bytes(8)
    )
    return b"\x82" + length + b"mask" + b"\r\n" * (size // 2) + b"x" * (size % 2)


def record(size):
    return b"\x16\x03\x03" + (size % 16_385).to_bytes(2) + bytes(size % 16_385)


@given(
    st.booleans(), st.lists(st.sampled_from([0, 1, 125, 126, 1400, 65_535, 65_536, 200_000]), max_size=5), st.randoms()
)
def test_boundaries_do_not_depend_on_how_bytes_are_grouped(tls, sizes, rng):
    messages = list(map(record, sizes)) if tls else [HEAD, *map(frame, sizes)]
    stream, framer, found = b"".join(messages), Framer(), []
    while stream:
        cut = rng.choice([1, 2, 7, 5000, 300_000])
        framer.feed(stream[:cut])
        stream = stream[cut:]
        found += iter(framer.take, None)
    assert found == [each[at : at + PIECE_BYTES] for each in messages for at in range(0, len(each), PIECE_BYTES)]


class Inbox(asyncio.Queue):
    received = closed = asyncio.Queue.put_nowait

    async def next(self):
        return await asyncio.wait_for(self.get(), 10)


class Echo:
    def __init__(self, link):
        self.received = link.send

    def closed(self, reason):
        pass


class Rig:
    """A shaper of 40 Mbit/s, and an echo server as s0."""

    def __init__(self, fleet, port, history):
        self.fleet, self.address = fleet, (LOOPBACK, port)
        self.shaper = Shaper(fleet, 0, history)
        self.credentials = Credentials(fleet.secret_file)

    def dial(self, port=None, channel=1.0, round_trip_ms=0, credential=None):
        opener = through_shaper(
            self.address, "1", channel, round_trip_ms, credential or self.credentials.issue("phone", "1")
        )
        inbox, url = Inbox(), self.fleet.url(f"{LOOPBACK}:{port or self.fleet.servers[0].port}")
        return WebSocketNetwork(client_context(self.fleet.tls), opener=opener).dial(url, inbox), inbox

    async def echoes(self, **options):
        link, inbox = self.dial(**options)
        link.send(b"hello")
        with closing(link):
            return await inbox.next() == b"hello"

    async def share(self, shares, audience="peer"):
        inbox = Inbox()
        network = WebSocketNetwork(client_context(self.fleet.tls), lambda: self.credentials.headers(audience, "s0"))
        with closing(network.dial(self.fleet.url(self.fleet.cells[0].shaper), inbox)) as link:
            link.send(msgspec.msgpack.encode(Shares(0, 1, 0, True, shares)))
            answer = await inbox.next()
        return isinstance(answer, bytes) and not applied_decoder.decode(answer).refusal


@asynccontextmanager
async def rig(folder, secure=False):
    with closing(Ports()) as ports:
        fleet = fleet_for(load_scenario("rush-hour"), ControlSettings(), ports)
        if secure:
            (folder / "secret").write_text("s" * 32)
            fleet = replace(fleet, tls=local_tls(folder), secret_file=str(folder / "secret"))
        made, tls = Rig(fleet, next(ports), folder / "shaper.jsonl"), server_context(fleet.tls)
        with (
            closing(await listen(LOOPBACK, fleet.servers[0].port, Echo, tls=tls)),
            closing(await listen(LOOPBACK, fleet.servers[0].peer_port, Echo, tls=tls)),
        ):
            async with made.shaper.serving(made.address):
                yield made


@pytest.mark.parametrize("secure", [False, True])
def test_messages_sent_in_one_burst_each_pay_their_overhead(tmp_path, secure):
    async def scene():
        async with rig(tmp_path, secure) as made:
            link, inbox = made.dial(round_trip_ms=100)
            link.send(b"open")
            await inbox.next()
            assert await made.share({"1": 2000})  # 10,000 bytes a second
            began = time.monotonic()
            for number in range(100):
                link.send(bytes([number]) * 2)
            assert [await inbox.next() for _ in range(100)] == [bytes([number]) * 2 for number in range(100)]
            return time.monotonic() - began

    assert 0.1 + 100 * (2 + 6 + 52) / 10_000 <= uvloop.run(scene()) < 3


@pytest.mark.parametrize("secure", [False, True])
def test_what_a_phone_sent_just_before_closing_reaches_the_server(tmp_path, secure):
    async def scene():
        async with rig(tmp_path, secure) as made:
            server, port = Inbox(), made.fleet.servers[1].port

            def greet(link):
                link.send(b"open")
                return server

            with closing(await listen(LOOPBACK, port, greet, tls=server_context(made.fleet.tls))):
                link, inbox = made.dial(port=port)
                await inbox.next()
                assert await made.share({"1": 1000})  # so the message is on the air for 0.2 s
                link.send(bytes(1000))
                link.close()
                return await server.next(), await server.next()

    assert uvloop.run(scene()) == (bytes(1000), "the other end closed the link")


def test_only_phone_ports_can_be_reached_and_a_refusal_is_free(tmp_path):
    async def scene():
        async with rig(tmp_path) as made:
            assert not await made.echoes(port=made.fleet.servers[0].peer_port)
            assert await made.share({"1": 1000})
            began = time.monotonic()
            # At this channel the handshake would take five seconds.
            assert not await made.echoes(port=made.fleet.servers[1].port, channel=0.01)
            assert await made.echoes()
            assert time.monotonic() - began < 3

    uvloop.run(scene())


def test_with_a_secret_both_ports_need_credentials(tmp_path):
    async def scene():
        async with rig(tmp_path, secure=True) as made:
            assert not await made.share({"1": 1000}, audience="phone")
            assert not await made.echoes(credential="1")
            assert not await made.echoes(credential=made.credentials.issue("phone", "2"))
            assert await made.echoes()

    uvloop.run(scene())


def test_without_a_secret_it_stays_on_loopback():
    async def scene():
        shaper = Shaper(fleet_for(load_scenario("quiet"), ControlSettings()), 0, None)
        with pytest.raises(UserError, match="needs credentials"):
            await shaper.serving(("0.0.0.0", 0)).__aenter__()

    uvloop.run(scene())


def test_going_dark_cuts_links_and_fails_new_ones(tmp_path):
    async def scene():
        async with rig(tmp_path) as made:
            link, inbox = made.dial()
            link.send(b"hello")
            await inbox.next()
            made.shaper.go_dark()
            assert isinstance(await inbox.next(), str)
            assert not await made.echoes()
            made.shaper.restore()
            assert await made.echoes()

    uvloop.run(scene())


@pytest.mark.parametrize("opening", [b"\xff\n", b"{}\n", b"x" * 5000])
def test_a_bad_preamble_closes_only_that_connection(tmp_path, opening):
    async def scene():
        async with rig(tmp_path) as made:
            reader, writer = await asyncio.open_connection(*made.address)
            with closing(writer):
                writer.write(opening)
                assert await asyncio.wait_for(reader.read(), 5) == b""
            assert await made.echoes()

    uvloop.run(scene())


def test_a_dial_to_a_dead_server_fails_before_any_handshake(tmp_path):
    async def scene():
        async with rig(tmp_path) as made:
            with pytest.raises(ConnectionError):
                await through_shaper(made.address, "2", 1, 0)(LOOPBACK, made.fleet.servers[1].port)

    uvloop.run(scene())


def test_a_flood_is_left_waiting_in_the_phones_own_socket(tmp_path):
    async def scene():
        async with rig(tmp_path) as made:
            opened = await through_shaper(made.address, "2", 0.001, 0)(LOOPBACK, made.fleet.servers[0].port)
            _, writer = await asyncio.open_connection(sock=opened)
            writer.write(HEAD + frame(2) * 8_000_000)
            await asyncio.sleep(0.5)
            assert await made.echoes()
            assert writer.transport.get_write_buffer_size() > 30_000_000
            writer.transport.abort()

    uvloop.run(scene())


def test_a_restarted_shaper_takes_back_the_old_shares_in_its_history(tmp_path):
    async def life(shares):
        async with rig(tmp_path) as made:
            assert await made.share(shares)

    uvloop.run(life({"1": 900_000}))
    uvloop.run(life({"2": 900_000}))
    lines = map(json.loads, (tmp_path / "shaper.jsonl").read_text().splitlines())
    events = [line["set"] for line in lines if line["event"] == "shares"]
    assert events == [{"1": 0.9}, {"1": 0, "2": 0.9}]


def test_a_crowd_that_dials_at_once_is_accepted_in_a_few_turns_of_the_loop(tmp_path):
    """A busy shaper's turn takes milliseconds, and a phone gives up a dial after half a second."""

    async def scene():
        async with rig(tmp_path) as made:
            with ExitStack() as phones:
                for _ in range(100):
                    phones.enter_context(socket.create_connection(made.address))
                for _ in range(20):
                    await asyncio.sleep(0)
                return len(made.shaper._phones)

    assert uvloop.run(scene()) == 100
