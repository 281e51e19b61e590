"""`draftcell erase`"""

import asyncio
import sys
import time

import msgspec

from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, Seconds
from draftcell.errors import UserError
from draftcell.net.admin_client import AdminClient, AdminError
from draftcell.protocol.admin import ERASE_WITHIN_S, Erased, Erasure
from draftcell.settings import Fleet, ServerSettings, load_fleet

RETRY_S = 0.5


def erase(phone: str, /, *, fleet: FleetFile = LOCAL_FLEET, timeout_s: Seconds = 15.0) -> None:
    """Erase one rider's sessions from every copy, in every cell. Exits with 1 if some part was not reached.

    A reply that the rider is reading ends in an error. Other riders notice nothing. It is safe to run again.

    Example: `draftcell erase rider-17 --fleet fleet.toml`

    Parameters
    ----------
    phone
        The name in the rider's tokens.
    timeout_s
        How long to keep trying a server that does not answer, a cell that has no primary, or the record store.
    """
    if not phone or phone != phone.encode(errors="replace").decode():
        raise UserError("PHONE: give the name that is in the rider's tokens")
    sys.exit(0 if asyncio.run(_erase(load_fleet(fleet), phone, time.monotonic() + timeout_s)) else 1)


async def _erase(fleet: Fleet, phone: str, deadline: float) -> bool:
    """Each primary names the second at which its cell erases, and a further round takes those to every copy."""
    before: dict[int, int] = {}
    told: dict[str, dict[int, int]] = {}  # what each server has finished
    recorded: dict[int, int] = {}
    failures: dict[str, AdminError] = {}
    sessions = 0

    async def tell(server: ServerSettings) -> None:
        nonlocal sessions
        body = msgspec.json.encode(Erasure(phone, before))
        try:
            async with admin.request("POST", server, "/erase", 2 * ERASE_WITHIN_S, body) as response:
                erased = msgspec.json.decode(await response.read(), type=Erased)
        except AdminError as error:
            failures[server.name] = error
            return
        failures.pop(server.name, None)
        before.update({cell: max(second, before.get(cell, 0)) for cell, second in erased.before.items()})
        recorded.update({cell: max(second, recorded.get(cell, 0)) for cell, second in erased.recorded.items()})
        told[server.name], sessions = erased.before, sessions + erased.sessions

    async with AdminClient(fleet) as admin:
        while True:
            await asyncio.gather(*map(tell, fleet.servers))
            await asyncio.gather(*(tell(s) for s in fleet.servers if told.get(s.name, before) != before))
            unserved = [cell.id for cell in fleet.cells if cell.id not in before]
            unrecorded = [cell for cell, second in sorted(before.items()) if recorded.get(cell, 0) < second]
            if not (failures or unserved or unrecorded) or time.monotonic() > deadline:
                break
            await asyncio.sleep(RETRY_S)
    print(f"sessions erased: {sessions}; cells: {len(before)}; servers: {len(fleet.servers) - len(failures)}")
    for cell in unserved:
        print(f"cell {cell} has no serving primary, so nothing was erased there: run this again", file=sys.stderr)
    for cell in unrecorded:
        print(
            f"the record store has not taken cell {cell}'s erasure, so old disks could undo it: run this again",
            file=sys.stderr,
        )
    for error in failures.values():
        print(f"{error}; its disk may still hold the text: run this again once it is up", file=sys.stderr)
    return not (failures or unserved or unrecorded)
