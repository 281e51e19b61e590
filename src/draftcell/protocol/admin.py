"""What a server's admin port returns, as JSON."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from draftcell.protocol.greeting import UNNAMED_RELEASE

ERASE_WITHIN_S = 10.0  # that a server waits for its disk
ERASURE_ID = r"\A[0-7][0-9a-f]{15}\Z"  # the others are for erasures that an older release made

Role = Literal["primary", "standby", "reserve", "catching up", "spare"]


# Worst first. With one of the first, phones are not being served. With the rest, they or the next failover are at risk.
OUTAGES = ("verifier", "disk", "waiting", "cut_off")
RISKS = (
    "texts", "doubt", "denials", "stalls", "records", "secrets", "settings", "unreached", "peer", "site", "standbys",
    "engine", "shaper", "room", "spare_links", "round_trip", "disk_space", "damage", "certificate", "moderation",
    "full", "handover",
)  # fmt: skip
CAUSES = OUTAGES + RISKS


class Concern(Struct, frozen=True):
    cause: str  # one of CAUSES
    text: str
    cell: int | None = None  # or it bears on every cell that the server holds
    about: str = ""  # the other server that it names, if there is just one
    outage: bool = False  # this and the rank follow from the cause, and are here for readers of the JSON
    rank: int = 0
    undone: bool = False  # a reload should have put it right, so `draftcell reload` has not done its job
    unsaved: bool = False  # its settings are only in memory
    leaving: bool = False  # it is about to drain, so no other drain may count on it

    def __post_init__(self) -> None:
        if self.cause in CAUSES:
            force_setattr(self, "outage", self.cause in OUTAGES)
            force_setattr(self, "rank", CAUSES.index(self.cause))


class Ridership(Struct):
    """How a cell's riders fare, and how many more it would take."""

    requests: int  # that are under way, or ended in the last 30 s
    late_requests: int  # those of them that kept their readers waiting (`engine.readers`)
    seats_left: int  # for newcomers; 0 while it is refusing them
    limit: str  # the test of admission that is refusing them, or else the one that leaves those seats
    refusal: str = ""  # what they are being told, if they are


class CellStatus(Struct):
    cell: int
    role: Role
    epoch: int
    serving: bool
    primary: str | None
    standbys: list[str]  # those in step; only a primary fills this in
    waiting_for: str  # why the cell is not served, if this server knows
    phones: int
    sessions: int
    goodput_tokens_s: float
    floor_tokens_s: float | None = None  # the rate floor in force; only a primary fills this in
    awaited: list[str] = []  # servers without which the cell cannot be served, change its record or end its doubt
    missing: list[str] = []  # the server that the cell went on without, while it is in doubt; only from a primary
    waiting_sessions: int = 0  # because of that
    site_disk: str = ""  # by the cell's record
    site_alone: bool = False  # no server elsewhere is in step, as when the backhaul is cut; only from a primary
    median_tokens_s: float | None = None  # that the replies under way have really had, if there are any
    slowest_5_percent_tokens_s: float | None = None
    ridership: Ridership | None = None  # only from a primary that is serving
    reserve: str | None = None  # by the cell's record


class ServerStatus(Struct):
    """GET /status"""

    name: str
    start: int
    draining: bool
    problem: str  # empty while healthy
    cells: list[CellStatus]
    concerns: list[Concern] = []  # worst first
    postponed: str = ""  # in the answer to a reload: what it will apply only later
    helping: bool = False  # other servers' sessions depend on its cache or its links, so a drain is not over
    release: str = UNNAMED_RELEASE
    edition: str = ""  # of its settings, once `draftcell apply` has been used
    engine: str = ""  # its fingerprint, if it has a verifier
    outdated: bool = False  # its settings name another model than the one that it has loaded

    @property
    def drained(self) -> bool:
        return self.draining and not self.helping and all(cell.role == "spare" for cell in self.cells)


class Erasure(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """POST /erase"""

    phone: str
    id: Annotated[str, Meta(pattern=ERASURE_ID)]


class Rider(Struct, forbid_unknown_fields=True):
    """POST /erase/date"""

    phone: str


class ServerDate(Struct):
    """What a new erasure of that rider must be dated no earlier than (`sessions.births`)."""

    date: float  # its own, or the store's if that is later
    born_on: float = 0.0  # of her last session here, if that seems still to come, so that a date has been put back
    of_peers: float = 0.0  # the latest that other servers have given it
    machine: str = ""  # its `machine_id`, if it has one

    @staticmethod
    def of_workers(parts: list["ServerDate"]) -> "ServerDate":
        date, born_on = max(part.date for part in parts), max(part.born_on for part in parts)
        return ServerDate(date, born_on, max(part.of_peers for part in parts), parts[0].machine)


class Erased(Struct):
    """The erasure is on this server's disk, and none of its files holds the text."""

    sessions: int  # in the cells that it led
    recorded: bool  # it has seen the erasure in the record store
    edition: str = ""  # of its settings, which may list servers that the caller's lack


class StoredSession(Struct):
    """One line of GET /cells/{cell}/sessions, which only a serving primary answers."""

    session: str  # in hex
    tokens: list[int]
    whole: bool = True  # or else the cell is in doubt, and its missing server may have more
