"""GET /fleet: what `draftcell status` shows, for the live page (journal/fleet-page.md)."""

import asyncio
from math import inf

import msgspec

from draftcell.admin.client import AdminClient
from draftcell.admin.overview import overview
from draftcell.cell.node import Node
from draftcell.net.credentials import Credentials
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet

FRESH_S = 2.0
CALLS_A_SECOND = 50  # so a large fleet is surveyed less often


class Survey:
    """Asks every server for its status, but only while a page is open. All pages share one answer."""

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self._node = node
        self._credentials = credentials
        self._turn = asyncio.Lock()
        self._json, self._fresh_until = b"", -inf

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
            seen = overview(fleet, answers := await admin.statuses(fleet.servers))
        held = {name: answer.cells for name, answer in answers.items() if isinstance(answer, ServerStatus)}
        holders = {cell.cell: name for name, cells in held.items() for cell in cells}
        urls = {server.name: fleet.admin_url(server) for server in fleet.servers}
        answering = {server.name: urls[server.name] for server in seen.servers if server.up}
        return msgspec.json.encode({"causes": seen.causes, "cells": seen.cells, "urls": answering, "holders": holders})
