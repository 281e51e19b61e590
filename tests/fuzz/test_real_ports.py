"""Odd values under good signatures, on the ports of real processes."""

import asyncio
import json
import time
from contextlib import closing

import jwt
import pytest
from fuzz.bending import EDGES
from fuzz.sockets import RawLink, connect
from msgspec.structs import replace
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.enforcer.listener import ControlListener
from draftcell.lab.check.target import target_reply
from draftcell.protocol.phone import DENIED
from draftcell.uplink.control_port import ControlPort

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with real_fleet(tmp_path_factory.mktemp("cell"), secure=True) as fleet:
        yield fleet


def bearer(fleet, audience, claims):
    key = jwt.Key.load((fleet.folder / "secret").read_bytes(), "HS256")
    return {"Authorization": f"Bearer {jwt.encode({'aud': audience, 'sub': 'ann'} | claims, key, 'HS256')}"}


def upgraded(port, fleet, headers):
    with RawLink(port, fleet.tls, headers) as link:
        return link.status == 101


async def shaper_takes(fleet, headers):
    cell = replace(fleet.settings.cells[0], shaper=f"127.0.0.1:{next(fleet.ports)}")
    listener = ControlListener(replace(fleet.settings, cells=(cell,)), 0)
    with closing(await listener.listen(ControlPort(0, None, None), listener.host)):
        return await asyncio.to_thread(upgraded, listener.port, fleet, headers)


def still_serves(fleet):
    async def ask(request):
        async with fleet.client("reader", patience_s=20) as phone:
            return [token async for token in phone.ask(request)] == target_reply(1, request)

    return asyncio.run(ask(Request("Next train?", 1, 5))) and all(server.running for server in fleet.servers.values())


@pytest.mark.parametrize(
    ("name", "expires", "good"), [("rider 🚇", True, True), ("rider \ud83d", True, False), ("ann", False, False)]
)
def test_every_port_refuses_half_a_character_and_a_token_with_no_expiry(fleet, name, expires, good):
    server, claims = fleet.settings.servers[0], {"sub": name} | ({"exp": int(time.time()) + 60} if expires else {})
    with RawLink(server.port, fleet.tls) as link:
        answer = link.hello(bearer(fleet, "phone", claims)["Authorization"].removeprefix("Bearer "))
        assert answer.serving if good else answer.startswith(DENIED)
    assert upgraded(server.peer_port, fleet, bearer(fleet, "peer", claims)) == good
    assert asyncio.run(shaper_takes(fleet, bearer(fleet, "peer", claims))) == good
    for audience in ("admin", "metrics"):
        assert fleet.http("a", "/status", headers=bearer(fleet, audience, claims))[0] == (200 if good else 401)
    assert still_serves(fleet)


def posted(fleet, name, path, body):
    lines = [f"POST {path} HTTP/1.1", "Host: 127.0.0.1", f"Content-Length: {len(body)}"]
    lines.append(f"Authorization: Bearer {fleet.credentials.issue('admin', 'tester')}")
    with connect(fleet.settings.server(name).admin_port, fleet.tls) as link:
        link.settimeout(30)
        link.sendall("\r\n".join([*lines, "", ""]).encode() + body)
        return int(link.recv(12)[9:])


def test_no_odd_command_gets_a_server_error_or_stops_a_server(fleet):
    ids = (*EDGES, 2**70, 0.5, None, "", "1", "0" * 17, "g" * 16, "8" + "0" * 15, "0" * 16 + "\n", "0" * 14 + " 0")
    refused = [*({"phone": "x", "id": each} for each in ids), {"phone": "x"}, {}, []]
    refused += [{"phone": phone, "id": "0" * 16} for phone in ("\ud83d", 1)]
    bodies = [*(json.dumps(body).encode() for body in refused), b"", b'{"phone":"\xff"}', b"[" * 100_000]
    epoch = fleet.cell("a")["epoch"]
    for name in "ab":
        for body in bodies:
            assert posted(fleet, name, "/erase", body) == 400, body[:80]
        for phone in ("", "\0", "x" * 100_000):
            assert posted(fleet, name, "/erase", json.dumps({"phone": phone, "id": "0" * 16}).encode()) == 200
        for cell in (0, 7, 2**31, 10**10 - 1):
            assert posted(fleet, name, f"/cells/{cell}/recover", b"") == (409 if cell else 200)
        assert fleet.cell(name)["epoch"] == epoch
    assert still_serves(fleet)
