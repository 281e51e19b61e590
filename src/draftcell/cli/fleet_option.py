"""What the operator's commands share: the fleet file, and the servers named in it."""

from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators

from draftcell.errors import UserError
from draftcell.settings import Fleet, ServerSettings

LOCAL_FLEET = Path("draftcell-data/fleet.toml")

FleetFile = Annotated[Path, Parameter(help="The fleet file. The default is where `draftcell up` writes it.")]
Names = Annotated[list[str] | None, Parameter(consume_multiple=True, negative=())]
Seconds = Annotated[float, Parameter(validator=validators.Number(gt=0, lte=86_400))]


def named_server(fleet: Fleet, name: str) -> ServerSettings:
    server = fleet.server(name)
    if server is None:
        raise UserError(f"no server is named {name}; the names are {', '.join(s.name for s in fleet.servers)}")
    return server
