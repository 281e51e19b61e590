"""`draftcell switch-model`"""

import asyncio
import sys
from pathlib import Path

from draftcell.admin.causes import some
from draftcell.admin.client import AdminClient, answering
from draftcell.cli.apply import apply_file
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds, Several, named_server
from draftcell.cli.overdue import leave_word, same_models
from draftcell.cli.restart import WHOLE_WITHIN_S, roll
from draftcell.editions.current import current_fleet, fleet_in_force
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet

MOST_ROLLS = 3  # since a server that crashes in its turn comes back with the old model


def switch_model(
    *,
    fleet: FleetPath = LOCAL_FLEET,
    without: Several | None = None,
    over: Several | None = None,
    timeout_s: Seconds = WHOLE_WITHIN_S,
) -> None:
    """Apply the fleet file, and restart in safe groups the servers whose `[model]` or `[pilot]` it changes.

    Running replies finish on the model that began them, and its last verifiers wait for that.
    If a server does not answer, this exits with 3, and that one changes when it returns.
    To undo a change, finished or not, edit `[model]` back and run this again.

    Example: `draftcell switch-model --fleet fleet.toml`

    Parameters
    ----------
    without
        Servers to pass over, such as one that could not start the new model.
    over
        Editions to replace, although the file is not an edit of them, as when an older copy has been put back.
    timeout_s
        How long a group has to load its model and be whole again, once it has drained.
    """
    if (code := asyncio.run(apply_file(fleet, over=over or (), without=without or ()))) not in (0, ONLY_ABSENT):
        sys.exit(code)
    settings = current_fleet(fleet)
    excused = [named_server(settings, name).name for name in without or ()]
    sys.exit(asyncio.run(_switch(fleet, settings, excused, timeout_s)))


async def _switch(path: Path, fleet: Fleet, without: list[str], timeout_s: float) -> int:
    running, tried = await _running(fleet), set[int]()
    for _ in range(MOST_ROLLS):
        if outdated := [name for name, status in running.items() if status.outdated and status.start not in tried]:
            tried |= {running[name].start for name in outdated}
            if code := await roll(fleet, outdated, without, timeout_s=timeout_s):
                return code
            running = await _running(fleet)
    if same_models(fleet, later := await fleet_in_force(path)):
        fleet, running = later, await _running(later)
    for engine in dict.fromkeys(status.engine for status in running.values() if status.engine):
        print(f"[{engine}] runs on {some([name for name, status in running.items() if status.engine == engine])}")
    done = {name for name, status in running.items() if status.edition == fleet.edition and not status.outdated}
    left = [name for name in fleet.ring if name not in (*done, *without)]
    await leave_word(path, fleet, without, running)
    if drained := [name for name in left if name in running and running[name].draining]:
        print(f"{some(drained)} will change when the drain ends, since it was passed over", file=sys.stderr)
    if absent := [name for name in left if name not in drained]:
        print(f"{some(absent)} did not answer; each changes by itself when it starts or returns", file=sys.stderr)
    return ONLY_ABSENT if left else 0


async def _running(fleet: Fleet) -> dict[str, ServerStatus]:
    async with AdminClient(fleet) as admin:
        return answering(await admin.statuses(fleet.servers))
