"""`draftcell switch-model`"""

import asyncio
import sys

from draftcell.admin.causes import some
from draftcell.admin.client import AdminClient, answering
from draftcell.cli.apply import apply_file
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds, Several, named_server
from draftcell.cli.restart import WHOLE_WITHIN_S, roll
from draftcell.editions.current import current_fleet
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet


def switch_model(
    *, fleet: FleetPath = LOCAL_FLEET, without: Several | None = None, timeout_s: Seconds = WHOLE_WITHIN_S
) -> None:
    """Apply the fleet file, and restart in safe groups the servers whose `[model]` or `[pilot]` it changes.

    Running replies finish on the model that began them, and its last verifiers wait for that. A dead server takes the
    new model when it returns. To undo a change, finished or not, put the file back and run this again.

    Example: `draftcell switch-model --fleet fleet.toml`

    Parameters
    ----------
    without
        Servers to pass over, such as one that could not start the new model.
    timeout_s
        How long a group has to load its model and be whole again, once it has drained.
    """
    if (code := asyncio.run(apply_file(fleet))) not in (0, ONLY_ABSENT):
        sys.exit(code)
    settings = current_fleet(fleet)
    sys.exit(asyncio.run(_switch(settings, [named_server(settings, name).name for name in without or ()], timeout_s)))


async def _switch(fleet: Fleet, without: list[str], timeout_s: float) -> int:
    outdated = [name for name, status in (await _running(fleet)).items() if status.outdated]
    if outdated and (code := await roll(fleet, outdated, without, timeout_s=timeout_s)):
        return code
    running = await _running(fleet)
    for engine in dict.fromkeys(status.engine for status in running.values() if status.engine):
        print(f"[{engine}] runs on {some([name for name, status in running.items() if status.engine == engine])}")
    if left := [name for name, status in running.items() if status.outdated and name not in without]:
        print(f"{some(left)} will change at the next start, since a drained server is passed over", file=sys.stderr)
    return 0


async def _running(fleet: Fleet) -> dict[str, ServerStatus]:
    async with AdminClient(fleet) as admin:
        return answering(await admin.statuses(fleet.servers))
