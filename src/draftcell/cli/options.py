"""What several commands share: kinds of option, and the servers that those name."""

from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators

from draftcell.errors import UserError
from draftcell.protocol.limits import MAX_REPLY_TOKENS, MAX_TEMPERATURE
from draftcell.settings import Fleet, ServerSettings

LOCAL_FLEET = Path("draftcell-data/fleet.toml")
ONLY_ABSENT = 3  # the exit code if the only trouble is servers that are down or catching up


def within(least: float, most: float | None = None) -> Parameter:
    return Parameter(validator=validators.Number(gte=least, lte=most))


FleetPath = Annotated[Path, Parameter(help="The fleet file. The default is where `draftcell up` writes it.")]
Several = Annotated[list[str], Parameter(consume_multiple=True)]
Seconds = Annotated[float, Parameter(validator=validators.Number(gt=0, lte=86_400))]
ReplyTokens = Annotated[int, within(1, MAX_REPLY_TOKENS)]
Temperature = Annotated[float, within(0, MAX_TEMPERATURE)]


def named_server(fleet: Fleet, name: str) -> ServerSettings:
    server = fleet.server(name)
    if server is None:
        raise UserError(f"no server is named {name}; the names are {', '.join(s.name for s in fleet.servers)}")
    return server
