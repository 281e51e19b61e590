"""`draftcell reload`"""

import asyncio
import sys

from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, named_server
from draftcell.net.admin_client import AdminClient, AdminError, ExpiredError
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet, ServerSettings, load_fleet

RELOAD_WITHIN_S = 300.0  # a large corpus is indexed first
AT_ONCE = 8  # with a new password, each logs in to every member of etcd, which hashes slowly


def reload(*servers: str, fleet: FleetFile = LOCAL_FLEET) -> None:
    """Make servers read their fleet files, secrets, certificates and corpus again.

    Exits with 1 if any did not; those keep their old settings. Each server reads the copy on its own machine, so put
    the new file there first.

    Examples: `draftcell reload --fleet fleet.toml`, `draftcell reload north south --fleet fleet.toml`

    Parameters
    ----------
    servers
        Their names. The default is every server.
    """
    settings = load_fleet(fleet)
    chosen = [named_server(settings, name) for name in dict.fromkeys(servers)] or list(settings.servers)
    done = asyncio.run(_reload(settings, chosen))
    print(f"{done} of {len(chosen)} servers reloaded")
    sys.exit(0 if done == len(chosen) else 1)


async def _reload(fleet: Fleet, servers: list[ServerSettings]) -> int:
    async def call(server: ServerSettings) -> ServerStatus:
        try:
            return await admin.call("POST", server, "/reload", RELOAD_WITHIN_S)
        except ExpiredError:  # which only a reload can mend
            return await lenient.call("POST", server, "/reload", RELOAD_WITHIN_S)

    async def ask(server: ServerSettings) -> bool:
        try:
            async with turns:
                postponed = (await call(server)).postponed
            if postponed:
                print(f"{server.name}: {postponed}")
        except AdminError as error:
            print(error, file=sys.stderr)
            return False
        return True

    turns = asyncio.Semaphore(AT_ONCE)
    async with AdminClient(fleet) as admin, AdminClient(fleet, expired=True) as lenient:
        return sum(await asyncio.gather(*map(ask, servers)))
