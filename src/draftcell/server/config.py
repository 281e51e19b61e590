"""What a server is started with."""

from dataclasses import dataclass, field
from pathlib import Path

from draftcell.errors import UserError
from draftcell.net.credentials import is_loopback
from draftcell.net.security import Security
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_MESSAGE_BYTES
from draftcell.server.corpus import glance
from draftcell.server.front.downloads import check_file
from draftcell.server.front.wire import FrontOptions
from draftcell.server.moderator import credentials_of
from draftcell.server.outgoing import Outgoing
from draftcell.server.provider import Provider
from draftcell.settings import Fleet, ServerSettings, check_addresses


@dataclass(frozen=True)
class Launch:
    fleet_file: Path
    name: str
    data: Path
    listen: str | None = None
    history: Path | None = None
    via: dict[str, str] = field(default_factory=dict)  # from a peer's name, or any host:port, to host:port
    workers: int | None = None
    outgoing: Outgoing | None = None  # which it loads in place of its settings' model


class Config:
    """What every process of a server reads from the fleet file and the files that it names."""

    def __init__(self, launch: Launch, fleet: Fleet, security: Security) -> None:
        self.launch, self.fleet, self.security = launch, fleet, security
        (self.server,) = [server for server in fleet.servers if server.name == launch.name]
        self.number = fleet.servers.index(self.server)
        self.model = launch.outgoing.model if launch.outgoing else fleet.model_of(launch.name)
        self.pilot = launch.outgoing.pilot if launch.outgoing else launch.name in fleet.pilot_servers()
        self.host = launch.listen or self.server.host
        self.provider = Provider(launch.name, security.credentials.riders, launch.data)
        self.provider.start(fleet.riders)

    def phone_options(self, fleet: Fleet) -> FrontOptions:
        most_bytes = MAX_MESSAGE_BYTES + MAX_DRAFT_TOKENS * most_padding(self.fleet)
        access = fleet.tls, fleet.origins, fleet.secret_file is not None
        return FrontOptions(self.host, self.server.port, most_bytes, *access, fleet.download_mbit_s)


def check_config(launch: Launch, fleet: Fleet) -> ServerSettings:
    """Whether a server could start with these settings, as far as that can be told without loading its model."""
    server = fleet.server(launch.name)
    if server is None:
        names = ", ".join(server.name for server in fleet.servers)
        raise UserError(f"{launch.fleet_file}: servers: none is named {launch.name}; the names are {names}")
    if not fleet.records.etcd and Path(fleet.records.sqlite).resolve().is_relative_to(launch.data.resolve()):
        raise UserError(f"records.sqlite must lie outside the data folder {launch.data}, or the two are lost together")
    if fleet.corpus and not server.disk_only:
        glance(fleet.corpus)
    for path in () if server.disk_only else fleet.publish.values():
        check_file(Path(path))
    if fleet.rules and fleet.rules.moderation and not server.disk_only:
        credentials_of(fleet.rules.moderation)
    check_addresses(fleet)
    host, security = launch.listen or server.host, Security(fleet)
    security.credentials.check_listening(host)
    if not (fleet.tls or fleet.plaintext or is_loopback(host)):
        raise UserError(f"on {host}, tokens and prompts would travel unencrypted: set [tls], or plaintext = true")
    return server


def most_padding(fleet: Fleet) -> int:
    return max((cell.bytes_per_draft_token for cell in fleet.cells), default=0)
