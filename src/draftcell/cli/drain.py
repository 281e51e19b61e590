"""`draftcell drain`"""

import asyncio
import sys
import time

from draftcell.admin.client import AbsentError, AdminClient
from draftcell.admin.groups import needed, neighbours
from draftcell.cli.options import LOCAL_FLEET, FleetPath, Seconds, named_server
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.settings import Fleet, ServerSettings

LOOK_EVERY_S = 0.1


def drain(
    server: str,
    /,
    *,
    fleet: FleetPath = LOCAL_FLEET,
    undo: bool = False,
    erase: bool = False,
    timeout_s: Seconds = 60.0,
) -> None:
    """Move a server's work to the others, and wait until it is safe to stop.

    The server takes no work until it restarts, or until the drain is undone. Exits with 1 if the wait is too long,
    or, with nothing changed, if a cell would be left without a standby.

    Examples: `draftcell drain north --fleet fleet.toml`, `draftcell drain north --undo --fleet fleet.toml`

    Parameters
    ----------
    server
        Its name in the fleet file.
    undo
        Let the server take work again.
    erase
        Once it is drained, delete every session from its data folder. Use this to remove a server for good.
    timeout_s
        How long to wait. The server goes on draining afterwards.
    """
    if undo and erase:
        raise UserError("--erase cannot go with --undo")
    settings = current_fleet(fleet)
    sys.exit(asyncio.run(_drain(settings, named_server(settings, server), undo, erase, timeout_s)))


async def _needed(admin: AdminClient, fleet: Fleet, server: ServerSettings) -> str:
    return needed(fleet, await neighbours(admin, fleet, server.name)).get(server.name, "")


async def _begin(admin: AdminClient, fleet: Fleet, server: ServerSettings) -> str:
    """Why not, if it may not drain. It looks again afterwards, so that of two drains at once, one sees the other."""
    if not (why := await _needed(admin, fleet, server)):
        try:
            await admin.call("POST", server, "/drain")
        except AbsentError as error:
            raise UserError(f"{error}. If it is only paused it may drain when it returns, so check `status`") from None
        if why := await _needed(admin, fleet, server):
            await admin.call("DELETE", server, "/drain")
    return why


async def _drain(fleet: Fleet, server: ServerSettings, undo: bool, erase: bool, timeout_s: float) -> int:
    began = time.monotonic()
    async with AdminClient(fleet) as admin:
        if undo:
            await admin.call("DELETE", server, "/drain")
            print(f"{server.name} takes work again")
            return 0
        if why := await _begin(admin, fleet, server):
            print(f"{server.name} was not drained: {why}", file=sys.stderr)
            return 1
        status = await admin.status(server)
        while status.draining:
            waited_s = time.monotonic() - began
            held = ", ".join(f"cell {cell.cell} ({cell.role})" for cell in status.cells if cell.role != "spare")
            if not held and status.helping:
                held = "sessions or links of other servers' cells"
            if not held and erase:
                await admin.call("DELETE", server, "/sessions", timeout_s)
                print(f"{server.name} is drained, holds no sessions, and is safe to stop")
                return 0
            if not held:
                print(f"{server.name} is drained after {waited_s:.1f} s, and safe to stop")
                return 0
            if waited_s > timeout_s:
                why = status.problem or "the others have yet to take them on"
                print(f"{server.name} is still draining, and holds {held}: {why}", file=sys.stderr)
                return 1
            await asyncio.sleep(LOOK_EVERY_S)
            status = await admin.status(server)
    print(f"{server.name} is no longer draining: it restarted, or someone undid the drain", file=sys.stderr)
    return 1
