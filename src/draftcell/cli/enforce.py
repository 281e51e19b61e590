"""`draftcell enforce`"""

import asyncio
import logging
import signal
from contextlib import closing
from pathlib import Path

import uvloop

from draftcell.editions.current import fleet_in_force, on_each_edition
from draftcell.editions.edition import FleetFile
from draftcell.enforcer.gateway import KernelShaper
from draftcell.enforcer.listener import ControlListener, shaped_cell
from draftcell.errors import UserError
from draftcell.net.process import prepare, stop_signal
from draftcell.settings import CellSettings, Fleet
from draftcell.uplink.control_port import ControlPort

log = logging.getLogger(__name__)


def enforce(*, fleet: Path, device: str, cell: int = 0, listen: str | None = None) -> None:
    """Hold a cell's real phones to their uplink shares with `tc`, on the Linux router that they enter by.

    It needs CAP_NET_ADMIN, and removes its rules when it stops.
    It follows `draftcell apply`. SIGHUP reads the secrets and certificates again.

    Example: `draftcell enforce --fleet fleet.toml --cell 0 --device wlan0`

    Parameters
    ----------
    fleet
        The fleet file. The cell's `shaper` there is where its primary sends shares.
    device
        The network device on which the phones' packets arrive.
    cell
        The cell's id.
    listen
        The address to take shares on, if it is not the host in `shaper`.
    """
    prepare()
    uvloop.run(_run(fleet, device, cell, listen))


async def _run(path: Path, device: str, cell: int, listen: str | None) -> None:
    listener = ControlListener(fleet := await fleet_in_force(path, trusting=True), cell)
    gateway = KernelShaper(listener.settings, device, _phone_ports(fleet, listener.settings))

    async def reload_at(hangup: asyncio.Event) -> None:
        while await hangup.wait():
            hangup.clear()
            try:
                fleet = await fleet_in_force(path, trusting=True)
                settings = shaped_cell(fleet, cell)
                if settings.shaper != listener.settings.shaper:
                    raise UserError(f"shaper: it is now {settings.shaper}, so start this process again")
                listener.reload(fleet)
                gateway.serve(settings, _phone_ports(fleet, settings))
            except UserError as error:
                log.warning("nothing was reloaded: %s", error)

    stop, hangup = stop_signal(), stop_signal(signal.SIGHUP)
    # The port is taken first, so that a second process cannot disturb the rules of one that is running.
    with closing(await listener.listen(ControlPort(cell, gateway, lambda *_: None), listen or listener.host)):
        try:
            await gateway.set_up()
            log.info("cell %d shapes %s, and takes shares on %s", cell, device, listener.settings.shaper)
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(each) for each in (gateway.follow(), gateway.watch(), reload_at(hangup))]
                if FleetFile(path).applied:
                    tasks.append(group.create_task(on_each_edition(fleet.records, hangup.set)))
                await stop.wait()
                for task in tasks:
                    task.cancel()
        finally:
            await gateway.take_down()


def _phone_ports(fleet: Fleet, cell: CellSettings) -> set[int]:
    return {server.port for server in filter(None, map(fleet.server, fleet.candidates(cell)))}
