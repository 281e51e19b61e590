"""`draftcell enforce` on this kernel, with phones in network namespaces."""

import asyncio
import re
import secrets
import signal
import socket
import struct
import subprocess
import time
from contextlib import closing, contextmanager
from itertools import product

import aiohttp
import pytest
from msgspec.structs import replace
from real_fleet import RealFleet, real_fleet, until
from uplink.namespaces import BRIDGE, STATION, inside, rates_bit_s, run, station

from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL, Children
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol import phone as wire
from draftcell.protocol.shaper import Shares, applied_decoder
from draftcell.settings import CellSettings, Fleet, ServerSettings

pytestmark = pytest.mark.cluster

CAPACITY_BYTES_S = 125_000
SERVERS = tuple(
    ServerSettings(name=name, host=STATION, port=7400 + 10 * n, peer_port=7401 + 10 * n, admin_port=7402 + 10 * n)
    for n, name in enumerate("abc")
)
CELLS = (CellSettings(id=0, home="a", capacity_mbit_s=1, shaper="127.0.0.1:7403"),)


def sure(*shares):
    """In bits a second: the floor, and three quarters of the rest."""
    return pytest.approx(sum(1000 + 0.75 * (share - 1000) for share in shares), abs=8)


def start_enforcer(fleet, name="enforcer"):
    child = fleet.children.start(name, *DRAFTCELL, "enforce", "--fleet", fleet.file, "--device", BRIDGE)
    until(lambda: "takes shares" in fleet.log(name))
    return child


@contextmanager
def enforcer_alone(folder, servers=SERVERS):
    with closing(Children(folder / "logs")) as children:
        fleet = RealFleet(folder, children, None)
        fleet.write(Fleet(servers=servers, cells=CELLS))
        yield fleet, start_enforcer(fleet)


async def tell(*changes):
    """As one link from a primary. Returns the last answer."""
    async with aiohttp.ClientSession() as http, http.ws_connect("ws://127.0.0.1:7403") as link:
        for number, (shares, addresses) in enumerate(changes):
            await link.send_bytes(wire.encode(Shares(0, 1, time.monotonic_ns(), number == 0, shares, addresses)))
            answer = applied_decoder.decode(await link.receive_bytes(timeout=30))
        return answer


async def saturate(handsets, for_s):
    """Each one's bytes a second, while all send as fast as they can."""

    class Sink(asyncio.Protocol):
        pass

    async def pour(handset):
        with await handset.open(STATION, SERVERS[1].port) as connection:
            while True:
                await loop.sock_sendall(connection, bytes(4096))
                await asyncio.sleep(0)

    loop, began = asyncio.get_running_loop(), time.monotonic()
    with closing(await loop.create_server(Sink, STATION, SERVERS[1].port)):
        pouring = [asyncio.create_task(pour(handset)) for handset in handsets]
        await asyncio.sleep(for_s)
        assert not any(task.done() for task in pouring)
        return [handset.sent_bytes() / (time.monotonic() - began) for handset in handsets]


def test_a_full_uplink_is_divided_as_the_shares_say(tmp_path):
    with station(3) as handsets, enforcer_alone(tmp_path):
        addresses = {name: handset.address for name, handset in zip("abc", handsets, strict=True)}
        assert not asyncio.run(tell(({"a": 800_000, "b": 200_000}, addresses))).refusal
        large, small, none = asyncio.run(saturate(handsets, 6))
        assert large + small + none < 1.1 * CAPACITY_BYTES_S
        assert large > 2 * small > large / 4
        assert large > 1.5 * none > 0.1 * large


@pytest.mark.parametrize("shares", [{"a": 1000}, {}], ids=["seated", "joining"])
def test_acks_do_not_queue_behind_an_upload(tmp_path, shares):
    async def run_both(handset):
        async def answer(reader, writer):
            writer.write(bytes(size))
            while await reader.read(1 << 16):
                pass

        loop, size, got = asyncio.get_running_loop(), 300_000, 0
        with closing(await asyncio.start_server(answer, STATION, SERVERS[0].port)):
            uploading = asyncio.create_task(saturate([handset], 1000))
            await asyncio.sleep(1)
            with await handset.open(STATION, SERVERS[0].port) as connection:
                while got < size:
                    got += len(await loop.sock_recv(connection, 1 << 16))
            assert not uploading.done()

    with station(1) as (handset,), enforcer_alone(tmp_path):
        asyncio.run(tell((shares, {"a": handset.address})))
        asyncio.run(run_both(handset))
        queues = re.findall(r"Sent (\d+) bytes (\d+) pkt", run("tc -s class show dev dcell0"))
        assert any(int(packets) > 3 and int(size) / int(packets) < 80 for size, packets in queues)


def test_classes_follow_the_shares_and_the_addresses(tmp_path):
    one, two = "198.18.1.9", "198.18.2.9"
    with station(0), enforcer_alone(tmp_path) as (fleet, enforcer):
        table = {"a": 500_000, "b": 100_000, "c": 1000, "d": 1000}, {"a": one, "b": one, "c": "::1", "d": "1 x\nqdisc"}
        assert asyncio.run(tell(table)).unbound == ["c", "d"]
        assert rates_bit_s() == {one: sure(500_000, 100_000)}
        asyncio.run(tell(table, ({}, {"b": two}), ({"a": 200_000}, {"a": ""})))
        assert rates_bit_s() == {one: sure(200_000), two: sure(100_000)}
        assert "capacity" in asyncio.run(tell(({"a": 999_000, "b": 2000}, {}))).refusal
        asyncio.run(tell(({"b": 300_000}, {})))
        assert rates_bit_s() == {two: sure(300_000)}

        run("tc qdisc replace dev dcell0 root handle 5: htb")  # which only the next change can notice
        assert "tc -batch" in asyncio.run(tell(({"b": 400_000}, {}))).refusal
        assert not asyncio.run(tell(({"b": 400_000}, {}))).refusal
        assert rates_bit_s() == {two: sure(400_000)}

        assert "cannot listen" in fleet.run("enforce", "--device", BRIDGE).stderr
        assert rates_bit_s() == {two: sure(400_000)}
        enforcer.process.terminate()
        assert enforcer.process.wait(30) == 0
        assert "dcell0" not in run("ip link") + run(f"tc filter show dev {BRIDGE} ingress")
        missing = fleet.run("enforce", "--device", "wlan9")
        assert (missing.returncode, missing.stderr.count("\n"), "wlan9" in missing.stderr) == (2, 1, True)


def test_the_rules_come_back_with_a_device_that_is_made_anew(tmp_path):
    with station(0), enforcer_alone(tmp_path) as (fleet, _):
        asyncio.run(tell(({"a": 500_000}, {"a": "198.18.1.9"})))
        run(f"ip link del {BRIDGE}")
        until(lambda: "does not exist" in fleet.log("enforcer"))
        assert BRIDGE in asyncio.run(tell(({"a": 500_000}, {}))).refusal
        run(f"ip link add name {BRIDGE} up type bridge")
        until(lambda: "in force again" in fleet.log("enforcer"))
        assert "dcell0" in run(f"tc filter show dev {BRIDGE} ingress")
        assert rates_bit_s() == {"198.18.1.9": sure(500_000)}


@pytest.mark.parametrize("damage", ["ip link set dcell0 down", "ip link del dcell0", "tc qdisc del dev dcell0 root"])
def test_its_own_device_is_mended_though_no_share_changes(tmp_path, damage):
    with station(1) as (handset,), enforcer_alone(tmp_path):
        asyncio.run(tell(({"a": 500_000}, {"a": handset.address})))
        run(damage)
        show = ["tc", "filter", "show", "dev", BRIDGE, "ingress"]
        until(lambda: b"dcell0" in subprocess.check_output(show) and "htb state UNKNOWN" in run("ip link"))
        assert not asyncio.run(tell(({"a": 500_000}, {}))).refusal
        assert rates_bit_s() == {handset.address: sure(500_000)}
        assert is_shaped(handset, SERVERS[0].port)


def is_shaped(handset, port, options=b"", fragment=0):
    """Whether a TCP packet with this header goes through the classes on its way to the station."""
    source, station = socket.inet_aton(handset.address), socket.inet_aton(STATION)
    header = struct.pack("!BxxxxxHBBxx4s4s", 0x45 + len(options) // 4, fragment, 64, 6, source, station)

    def shaped():
        return sum(map(int, re.findall(r"Sent \d+ bytes (\d+) pkt", run(f"tc -s filter show dev {BRIDGE} ingress"))))

    with inside(handset.namespace):
        raw = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW)
        after = socket.socket(type=socket.SOCK_DGRAM)
    with raw, after, socket.socket(type=socket.SOCK_DGRAM) as arrivals:
        arrivals.bind((STATION, 0))
        arrivals.settimeout(30)
        before = shaped()
        raw.sendto(header + options + struct.pack("!HH20x", 9, port), (STATION, 0))
        after.sendto(b"after", arrivals.getsockname())
        assert arrivals.recv(8) == b"after"
    return shaped() > before


def test_no_header_takes_a_packet_past_the_classes(tmp_path):
    with station(1) as (handset,), enforcer_alone(tmp_path):
        port = SERVERS[0].port
        assert (is_shaped(handset, port), is_shaped(handset, 80)) == (True, False)
        assert not is_shaped(handset, 80, fragment=0x4000)  # "do not fragment"
        assert [words for words in range(1, 11) if not is_shaped(handset, port, b"\1" * 4 * words)] == []
        assert [bit for bit in range(14) if not is_shaped(handset, 80, fragment=1 << bit)] == []


def classes_of(handset, tags, port, kind=0x0800):
    """The addresses whose queues a frame with these VLAN tags goes through. "" stands for those with no share."""
    source, station = socket.inet_aton(handset.address), socket.inet_aton(STATION)
    header = struct.pack("!BxH4xBBxx4s4s", 0x45, 220, 64, 6, source, station)
    checksum = -int.from_bytes(header) % 0xFFFF  # a bridge may check it
    packet = header[:10] + checksum.to_bytes(2) + header[12:] + struct.pack("!HH196x", 9, port)
    frame = b"\xff" * 6 + b"\2" * 6 + b"".join(struct.pack("!HH", tag, 0x4000) for tag in tags) + kind.to_bytes(2)

    def counts():
        shown = run("tc -s class show dev dcell0")
        return set(re.findall(r"class htb (\S+) parent \S+ prio .*\n Sent (\d+) bytes", shown))

    before = counts()
    with inside(handset.namespace), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as raw:
        raw.sendto(frame + packet, ("air", 0))
    is_shaped(handset, 80)  # which waits for a later packet to arrive
    until(lambda: " backlog 0b " in run("tc -s qdisc show dev dcell0"))
    filters = dict(re.findall(r"flowid (\S+).*\n\s+match (\w{8})/ffffffff", run("tc filter show dev dcell0")))
    return [socket.inet_ntoa(bytes.fromhex(filters[name])) if name in filters else "" for name, _ in counts() - before]


def test_no_vlan_tag_takes_a_packet_past_the_classes(tmp_path):
    with station(1) as (handset,), enforcer_alone(tmp_path) as (_, enforcer):
        asyncio.run(tell(({"a": 500_000}, {"a": handset.address})))
        port, kinds = SERVERS[0].port, (0x8100, 0x88A8)
        for tags in ((), *product(kinds)):
            assert classes_of(handset, tags, port) == [handset.address]
            assert classes_of(handset, tags, 80) == classes_of(handset, tags, port, kind=0x0806) == []
        for tags in (*product(kinds, kinds), kinds * 3):
            assert classes_of(handset, tags, port) == [""]
        enforcer.terminate()
        until(lambda: not run(f"tc filter show dev {BRIDGE} ingress"))


@pytest.mark.parametrize("host", ["localhost", "198.18.0.2"])
def test_a_server_is_shaped_at_an_address_that_the_gateway_does_not_know_it_by(tmp_path, host):
    with station(1) as (handset,), enforcer_alone(tmp_path, tuple(replace(each, host=host) for each in SERVERS)):
        assert is_shaped(handset, SERVERS[0].port)


def test_a_reload_takes_a_new_capacity_and_refuses_a_new_address(tmp_path):
    with station(0), enforcer_alone(tmp_path) as (fleet, enforcer):
        fleet.write(Fleet(servers=SERVERS, cells=(replace(CELLS[0], shaper="127.0.0.1:7404"),)))
        enforcer.process.send_signal(signal.SIGHUP)
        until(lambda: "nothing was reloaded: shaper" in fleet.log("enforcer"))
        fleet.write(Fleet(servers=SERVERS, cells=(replace(CELLS[0], capacity_mbit_s=2),)))
        enforcer.process.send_signal(signal.SIGHUP)
        show = ["tc", "class", "show", "dev", "dcell0"]  # which fails while the device is being made again
        until(lambda: b"rate 2Mbit" in subprocess.run(show, capture_output=True, check=False).stdout)


def test_it_follows_apply(tmp_path):
    with station(0), closing(Children(tmp_path / "logs")) as children:
        fleet = RealFleet(tmp_path, children, None)
        fleet.write(Fleet(servers=SERVERS, cells=CELLS))
        fleet.run("apply")
        start_enforcer(fleet)
        (desk := tmp_path / "desk.toml").write_text(fleet.file.read_text().replace("mbit_s = 1", "mbit_s = 2"))
        fleet.run("apply", file=desk)
        show = ["tc", "class", "show", "dev", "dcell0"]
        until(lambda: b"rate 2Mbit" in subprocess.run(show, capture_output=True, check=False).stdout)


def test_a_rider_is_served_beside_a_flood_through_restarts_of_the_enforcer_and_the_primary(tmp_path):
    (secret := tmp_path / "secret").write_text(secrets.token_urlsafe(32))
    settings = {"servers": SERVERS, "cells": CELLS, "secret_file": str(secret), "plaintext": True}
    request = Request(secrets.token_hex(50_000), 5, 400)

    async def ride(fleet, enforcer, rider, flooder):
        network, drafter = WebSocketNetwork(opener=rider.open), HashDrafter(RealClock(), 1, 1, 60.0, 0.8)
        async with fleet.client("ada", network=network, drafter=drafter) as client:
            began = time.monotonic()
            async for _ in (reply := client.ask(request)):
                if len(reply.tokens) > 40 and enforcer.running:
                    assert rider.sent_bytes() + flooder.sent_bytes() < 1.1 * CAPACITY_BYTES_S * (
                        time.monotonic() - began
                    )
                    assert rider.address in rates_bit_s()
                    enforcer.process.kill()
                    enforcer.process.wait()
                    fleet.kill("a")
                    await asyncio.to_thread(start_enforcer, fleet, "second")
                    await asyncio.to_thread(until, lambda: rider.address in rates_bit_s())
            return reply.tokens

    async def both(fleet, enforcer, rider, flooder):
        network = WebSocketNetwork(opener=flooder.open)
        link = network.dial(fleet.settings.phone_url(SERVERS[0]), Deaf())
        link.send(wire.encode(wire.Hello(wire.VERSION, 0, fleet.credentials.issue("phone", "eve"))))
        for _ in range(200):
            link.send(wire.encode(wire.Draft(0, [1], False, 0, 0, 0, bytes(100_000))))
        tokens = await ride(fleet, enforcer, rider, flooder)
        assert flooder.sent_bytes() > 50_000
        return tokens

    with station(2) as handsets, real_fleet(tmp_path, **settings) as fleet:
        assert asyncio.run(both(fleet, start_enforcer(fleet), *handsets)) == target_reply(1, request)


class Deaf:
    def received(self, data):
        pass

    def closed(self, reason):
        pass
