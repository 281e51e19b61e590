"""What a worker is told at its start."""

from dataclasses import dataclass

from draftcell.cell.standing import ServerStanding
from draftcell.net.rider_keys import KeysInUse
from draftcell.protocol.phone import File
from draftcell.protocol.workers import Workers
from draftcell.records.lineage import Lineage
from draftcell.records.store import Identity
from draftcell.server.config import Launch
from draftcell.server.hub.accepted import AcceptedFiles
from draftcell.settings import Fleet
from draftcell.verifier.messages import WorkerTerms
from draftcell.verifier.shared import Facts


@dataclass(frozen=True)
class Brief:
    launch: Launch
    fleet: Fleet  # the one in force, since the file may have been edited and not reloaded
    first: Fleet  # at the server's start, for all that only a restart changes
    accepted: AcceptedFiles
    rider_keys: KeysInUse
    workers: Workers
    number: int
    offset_s: float  # of the parent's clock
    facts: Facts
    terms: WorkerTerms
    lineage: Lineage
    expected: Identity
    erasures: bytes
    files: dict[str, File]
    standing: ServerStanding
