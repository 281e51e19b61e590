"""Dials beside slow, dead and changing names. The resolver is a stand-in, and no query leaves the process."""

import asyncio
import secrets
import signal
import socket
import threading
from contextlib import ExitStack, suppress

import pytest
from client.stub_cell import in_loop

from draftcell.admin.client import AdminClient
from draftcell.cli import enforce
from draftcell.net.websocket import open_directly
from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet


class Zone(dict):
    """A name has its addresses, an error's number, or None to hang until the test ends."""

    def __init__(self):
        self.asked, self.released, self._real = [], threading.Event(), socket.getaddrinfo

    def name(self, answer):
        self[host := f"{secrets.token_hex(4)}.test"] = answer
        return host

    def look_up(self, host, port, *more, **named):
        if host not in self:
            return self._real(host, port, *more, **named)
        self.asked.append(host)
        if self[host] is None:
            self.released.wait()
        if not isinstance(answer := self[host], list):
            raise socket.gaierror(answer or socket.EAI_AGAIN, "no such luck")
        return [found for address in answer for found in self._real(address, port, *more, **named)]


@pytest.fixture
def zone(monkeypatch):
    zone = Zone()
    monkeypatch.setattr(socket, "getaddrinfo", zone.look_up)
    watchdog = threading.Timer(30, zone.released.set)
    watchdog.start()
    yield zone
    watchdog.cancel()
    zone.released.set()


@pytest.fixture
def port():
    with socket.create_server(("127.0.8.1", 0)) as one:
        port = one.getsockname()[1]
        with socket.create_server(("127.0.8.2", port)):
            yield port


async def reached(host, port, within_s=10):
    with await asyncio.wait_for(open_directly(host, port), within_s) as connection:
        return connection.getpeername()[0]


@in_loop
async def test_a_name_that_hangs_is_asked_once_and_delays_no_other(zone, port):
    dead, alive = zone.name(None), zone.name(["127.0.8.1"])
    for _ in range(40):
        with suppress(TimeoutError):
            await reached(dead, port, 0.005)
    assert await reached(alive, port) == "127.0.8.1"
    assert zone.asked.count(dead) == 1


@in_loop
async def test_a_lookup_that_outlasts_one_dial_serves_the_next(zone, port):
    host = zone.name(None)
    with pytest.raises(TimeoutError):
        await reached(host, port, 0.05)
    later = asyncio.create_task(reached(host, port))
    await asyncio.sleep(0.05)
    zone[host] = ["127.0.8.1"]
    zone.released.set()
    assert (await later, zone.asked) == ("127.0.8.1", [host])


@pytest.mark.parametrize("trouble", [None, socket.EAI_AGAIN])
@in_loop
async def test_the_last_answer_serves_while_the_name_server_is_silent(zone, port, trouble):
    host = zone.name(["127.0.8.1"])
    await reached(host, port)
    zone[host] = trouble
    assert await reached(host, port) == "127.0.8.1"


@in_loop
async def test_a_name_that_has_moved_or_gone_is_followed(zone, port, monkeypatch):
    monkeypatch.setattr("draftcell.net.names.FRESH_WITHIN_S", 10)  # for a busy machine
    host = zone.name(["127.0.8.1"])
    await reached(host, port)
    zone[host] = ["127.0.8.2"]
    assert await reached(host, port) == "127.0.8.2"
    zone[host] = socket.EAI_NONAME
    with pytest.raises(OSError, match=f"cannot find {host}"):
        await reached(host, port)


@in_loop
async def test_a_silent_address_does_not_hide_the_next(zone, port):
    with ExitStack() as stack:  # a listener whose queue is full drops every new connection
        stack.enter_context(socket.create_server(("127.0.8.3", port), backlog=0))
        stack.enter_context(socket.create_connection(("127.0.8.3", port)))
        assert await reached(zone.name(["127.0.8.3", "127.0.8.1"]), port) == "127.0.8.1"


@in_loop
async def test_a_command_reaches_a_server_beside_many_whose_names_hang(zone):
    with socket.socket() as closed:
        closed.bind(("127.0.8.1", 0))
        hosts = [*(zone.name(None) for _ in range(40)), zone.name(["127.0.8.1"])]
        servers = [ServerSettings(name=host, host=host, admin_port=closed.getsockname()[1]) for host in hosts]
        async with AdminClient(Fleet(servers=tuple(servers), cells=())) as admin:
            answers = await admin.statuses(servers)
    assert "Cannot connect" in str(answers[hosts[-1]])


@in_loop
async def test_an_enforcer_starts_and_reloads_with_names_that_fail_or_hang(zone, port, monkeypatch, tmp_path):
    commands, file = [], tmp_path / "fleet.toml"

    async def run(*command, script=""):
        commands.append(" ".join(command) + script)
        return ""

    async def shapes(server):
        while not any(f"dport {server.port} " in command for command in commands):
            assert not enforcing.done(), enforcing.exception()
            await asyncio.sleep(0.01)

    monkeypatch.setattr("draftcell.enforcer.gateway._run", run)
    monkeypatch.setattr(socket, "gethostbyname", lambda name: zone.look_up(name, 0)[0][4][0])
    servers = ServerSettings(name="a", host=zone.name(socket.EAI_NONAME)), ServerSettings(name="b")
    cells = (CellSettings(id=0, home="a", shaper=f"127.0.8.4:{port}"),)
    save_fleet(file, Fleet(servers=servers, cells=cells))
    enforcing = asyncio.create_task(enforce._run(file, "eth0", 0, None))
    await shapes(servers[0])
    added = ServerSettings(name="c", host=zone.name(None), port=7500)
    save_fleet(file, Fleet(servers=(*servers, added), cells=cells))
    signal.raise_signal(signal.SIGHUP)
    await asyncio.wait_for(shapes(added), 30)
    assert not zone.released.is_set()  # which the watchdog does, if the loop stands still
    signal.raise_signal(signal.SIGTERM)
    await enforcing
