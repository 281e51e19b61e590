"""The port on which a shaper, real or the lab's, takes shares from its cell's primary."""

import asyncio
from functools import partial

from draftcell.errors import UserError
from draftcell.net import websocket
from draftcell.net.security import Security
from draftcell.settings import CellSettings, Fleet
from draftcell.uplink.control_port import ControlPort

MOST_CONTROL_BYTES = 1 << 20


def shaped_cell(fleet: Fleet, cell: int) -> CellSettings:
    shaped = {settings.id: settings for settings in fleet.cells if settings.shaper}
    if cell not in shaped:
        raise UserError(f"--cell: must be one of the fleet's cells that name a shaper, {list(shaped)}")
    return shaped[cell]


class ControlListener:
    """Owns the port's address, secrets and certificates."""

    def __init__(self, fleet: Fleet, cell: int) -> None:
        self.settings = shaped_cell(fleet, cell)
        host, _, port = str(self.settings.shaper).rpartition(":")
        self.host, self.port = host.strip("[]"), int(port)
        self.security = Security(fleet)

    async def listen(self, table: ControlPort, host: str) -> asyncio.Server:
        security = self.security
        security.credentials.check_listening(host)
        allows = partial(security.credentials.allows, "peer")
        listener = await websocket.listen(
            host, self.port, table.accept, tls=security.server_tls, most_bytes=MOST_CONTROL_BYTES, authorized=allows
        )
        return security.add(listener)

    def reload(self, fleet: Fleet) -> None:
        self.security.become(self.security.read_again(fleet, self.host))
