"""The commands against the admin ports of a whole metro, which one process plays."""

import asyncio
import socket
from collections import Counter
from contextlib import asynccontextmanager

import msgspec
from aiohttp import web
from client.stub_cell import in_loop

from draftcell.cli.recover import _recover_all
from draftcell.protocol.admin import CellStatus, ServerStatus
from draftcell.settings import CellSettings, Fleet, ServerSettings

SERVERS, DEAD = 270, 20


@asynccontextmanager
async def metro(tls=None):
    """Eight cells wait for one dead server, until each of their others has been told to go on."""
    ports, seen, told = [socket.create_server(("127.0.0.1", 0)) for _ in range(SERVERS)], Counter(), set()
    numbers = {port.getsockname()[1]: number for number, port in enumerate(ports)}

    def report(number, cell):
        holders = [each % SERVERS for each in range(cell, cell + 8) if each != DEAD]
        if len(holders) == 7 and not all((each, cell) in told for each in holders):
            return CellStatus(cell, "catching up", 1, False, None, [], "a copy", 0, 0, 0.0, None, [f"s{DEAD}"])
        leads = number == holders[0]
        return CellStatus(cell, "primary" if leads else "spare", 2, leads, f"s{holders[0]}", [], "", 0, 0, 0.0)

    async def handle(request):
        number = numbers[request.url.port]
        seen.update([request.method, "open"])
        seen["most open"] = max(seen["most open"], seen["open"])
        await asyncio.sleep(0.02)
        seen["open"] -= 1
        if request.query.get("without") == f"s{DEAD}":
            told.add((number, int(request.path.split("/")[2])))
        cells = [report(number, (number - back) % SERVERS) for back in range(8)]
        return web.Response(body=msgspec.json.encode(ServerStatus(f"s{number}", 1, False, "", cells)))

    runner = web.ServerRunner(web.Server(handle))
    await runner.setup()
    ports.pop(DEAD).close()
    for port in ports:
        await web.SockSite(runner, port, ssl_context=tls).start()
    servers = tuple(
        ServerSettings(name=f"s{n}", port=1 + n, peer_port=301 + n, admin_port=port) for port, n in numbers.items()
    )
    try:
        yield Fleet(servers=servers, cells=tuple(CellSettings(id=n, home=f"s{n}") for n in range(SERVERS))), seen
    finally:
        await runner.cleanup()


@in_loop
async def test_recover_asks_each_server_once_a_look_and_only_a_few_at_a_time(capsys):
    async with metro() as (fleet, seen):
        assert await _recover_all(fleet, list(fleet.cells), [f"s{DEAD}"], 60)
    said = capsys.readouterr().out
    assert (said.count(": recovered;"), said.count("nothing to recover")) == (8, SERVERS - 8)
    assert seen["GET"] < 2 * SERVERS and seen["most open"] <= 32
