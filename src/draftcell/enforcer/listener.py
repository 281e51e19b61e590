"""The port on which a shaper, real or the lab's, takes shares from its cell's primary."""

import asyncio
from functools import partial

from draftcell.errors import UserError
from draftcell.net import websocket
from draftcell.net.security import Security
from draftcell.settings import Fleet
from draftcell.uplink.control_port import ControlPort

MOST_CONTROL_BYTES = 1 << 20


class ControlListener:
    """Owns the port's address, secrets and certificates."""

    def __init__(self, fleet: Fleet, cell: int) -> None:
        settings = next((settings for settings in fleet.cells if settings.id == cell), None)
        if settings is None or settings.shaper is None:
            shaped = [settings.id for settings in fleet.cells if settings.shaper]
            raise UserError(f"--cell: must be one of the fleet's cells that name a shaper, {shaped}")
        self.settings = settings
        self.host, _, port = settings.shaper.rpartition(":")
        self.port = int(port)
        self.security = Security(fleet)

    async def listen(self, table: ControlPort, host: str) -> asyncio.Server:
        security = self.security
        security.credentials.check_listening(host)
        allows = partial(security.credentials.allows, "peer")
        try:
            listener = await websocket.listen(
                host, self.port, table.accept, tls=security.server_tls, most_bytes=MOST_CONTROL_BYTES, authorized=allows
            )
        except (OSError, OverflowError) as error:
            raise UserError(f"cannot listen on {host}:{self.port}: {error}") from None
        return security.add(listener)

    def reload(self, fleet: Fleet) -> None:
        self.security.become(self.security.read_again(fleet, self.host))
