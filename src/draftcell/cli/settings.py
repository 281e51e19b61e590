"""`draftcell settings`"""

import asyncio

import msgspec

from draftcell.cli.options import LOCAL_FLEET, FleetPath
from draftcell.editions.current import stored_edition
from draftcell.editions.edition import FleetFile


def settings(*, fleet: FleetPath = LOCAL_FLEET) -> None:
    """Print the settings that were last applied, with this machine's credentials, as a fleet file to edit.

    Example: `draftcell settings --fleet /etc/draftcell/fleet.toml > /etc/draftcell/edit.toml`
    """
    edition = asyncio.run(stored_edition(file := FleetFile(fleet)))
    print(f"# Applied {edition.made}", msgspec.toml.encode(file.document(edition)).decode(), sep="\n", end="")
