"""GET /fleet: what `draftcell status` shows, for the live page (journal/fleet-page.md)."""

import asyncio
from math import inf

import msgspec

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.overview import CellView, overview
from draftcell.cell.node import Node
from draftcell.net.credentials import Credentials
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet

FRESH_S = 2.0
SECOND_LOOK_S = 1.0  # a handover is over by then
CALLS_A_SECOND = 50  # so a large fleet is surveyed less often


class Listed(msgspec.Struct):
    """A server, as the page lists it."""

    name: str
    zone: str  # empty if the fleet file gives it none
    up: bool


class Surveyed(msgspec.Struct):
    causes: list[str]
    cells: list[CellView]
    servers: list[Listed]
    urls: dict[str, str]  # of the servers that answered
    holders: dict[int, str]  # by cell: one of those that holds it


class FleetSurvey:
    """Asks every server for its status, but only while a page is open. All pages share one answer."""

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self._node = node
        self._credentials = credentials
        self._turn = asyncio.Lock()
        self._json, self._fresh_until = b"", -inf
        self._unserved: set[int] = set()  # at the last look

    async def json(self) -> bytes:
        time, fleet = asyncio.get_running_loop().time, self._node.resources.fleet
        async with self._turn:
            if time() > self._fresh_until:
                # Hundreds of TLS handshakes do not belong on the loop that runs batches.
                self._json = await asyncio.to_thread(lambda: asyncio.run(self._look(fleet)))
                self._fresh_until = time() + max(FRESH_S, len(fleet.servers) / CALLS_A_SECOND)
        return self._json

    async def _look(self, fleet: Fleet) -> bytes:
        async with AdminClient(fleet, reader=self._credentials) as admin:
            answers = await self._answers(fleet, admin)
        seen = overview(fleet, answers)
        self._unserved = {cell.cell for cell in seen.cells if not cell.serving}
        held = {name: answer.cells for name, answer in answers.items() if isinstance(answer, ServerStatus)}
        holders = {cell.cell: name for name, cells in held.items() for cell in cells}
        urls = {server.name: fleet.admin_url(server) for server in fleet.servers}
        answering = {server.name: urls[server.name] for server in seen.servers if server.up}
        zones = {server.name: server.zone or "" for server in fleet.servers}
        servers = [Listed(each.name, zones[each.name], each.up) for each in seen.servers]
        return msgspec.json.encode(Surveyed(seen.causes, seen.cells, servers, answering, holders))

    async def _answers(self, fleet: Fleet, admin: AdminClient) -> dict[str, ServerStatus | AdminError]:
        """Every server's status. Those of a cell that has just been found unserved are asked a second time.

        In a planned handover a cell has no primary for a moment, and this answer will be shown for seconds.
        """
        answers = await admin.statuses(fleet.servers)
        newly = {cell.cell for cell in overview(fleet, answers).cells if not cell.serving} - self._unserved
        names = {name for cell in fleet.cells if cell.id in newly for name in fleet.candidates(cell)}
        answered = [server for server in fleet.servers if isinstance(answers[server.name], ServerStatus)]
        if again := [server for server in answered if server.name in names]:
            await asyncio.sleep(SECOND_LOOK_S)
            answers |= await admin.statuses(again)
        return answers
