"""`draftcell switch-model`"""

import asyncio

from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile
from draftcell.models.load import load_tried_verifier
from draftcell.net.clock import RealClock
from draftcell.records.client import open_registry
from draftcell.settings import Fleet, load_fleet


def switch_model(*, fleet: FleetFile = LOCAL_FLEET) -> None:
    """Make the model in the fleet file the fleet's own. This ends every saved session.

    Edit `[model]`, run this on one of the servers, and restart them all. None waits for a drain, and each erases its
    old sessions as it starts. A cell is dark until all of its servers are back, and a phone in the middle of a reply is
    then told that its session is unknown.

    Example: `draftcell switch-model --fleet fleet.toml`
    """
    print(asyncio.run(_switch(load_fleet(fleet))))


async def _switch(fleet: Fleet) -> str:
    model = (await load_tried_verifier(fleet.model, RealClock())).fingerprint
    async with open_registry(fleet) as registry:
        before = await registry.switch_model(model)
    if before is not None and before.model == model:
        return f"nothing to switch: the fleet's model is already [{model}]"
    was = "" if before is None else f", and was [{before.model}]"
    return f"the fleet's model is now [{model}]{was}. Restart every server with this fleet file, all at once."
