"""`draftcell erase`"""

import asyncio
import sys
import time

import msgspec

from draftcell.cell.erasure_rounds import ErasureRounds
from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, Seconds
from draftcell.errors import UserError
from draftcell.net.admin_client import AdminClient, AdminError
from draftcell.protocol.admin import ERASE_WITHIN_S, Erased
from draftcell.settings import Fleet, load_fleet

RETRY_S = 0.5


def erase(phone: str, /, *, fleet: FleetFile = LOCAL_FLEET, timeout_s: Seconds = 15.0) -> None:
    """Erase one rider's sessions from every copy, in every cell. Exits with 1 if any may be left.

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
    servers = {server.name: server for server in fleet.servers}
    rounds = ErasureRounds(phone, list(servers), [cell.id for cell in fleet.cells])

    async def tell(name: str, body: bytes) -> None:
        try:
            async with admin.request("POST", servers[name], "/erase", 2 * ERASE_WITHIN_S, body) as response:
                rounds.answered(name, msgspec.json.decode(await response.read(), type=Erased))
        except AdminError as error:
            rounds.failed(name, str(error))

    async with AdminClient(fleet) as admin:
        while True:
            names, erasure = rounds.begin()
            await asyncio.gather(*(tell(name, msgspec.json.encode(erasure)) for name in names))
            if not rounds.has_news:
                if not rounds.problems or time.monotonic() > deadline:
                    break
                await asyncio.sleep(RETRY_S)
    print(rounds.summary)
    for problem in rounds.problems:
        print(problem, file=sys.stderr)
    return not rounds.problems
