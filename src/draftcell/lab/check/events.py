"""The events of a history."""

from collections.abc import Iterator
from pathlib import Path
from typing import IO, Annotated, get_args

import msgspec
from msgspec import Meta, Struct

from draftcell.errors import UserError
from draftcell.protocol.limits import MAX_PROMPT_BYTES

KILLS_ALL = ("power_cut", "blackout")
KILLS = ("kill", "power_loss", "wipe", "rollback", "corrupt", *KILLS_ALL)


def _tag(class_name: str) -> str:
    """What a history calls an event: `AckEvent` is "ack"."""
    return class_name.removesuffix("Event").lower()


class Base(Struct, tag_field="event", tag=_tag, gc=False):
    t: float


class PrefixEvent(Base):
    name: str
    text: str


class PostingEvent(PrefixEvent):
    """The operator's first call with a notice. One that fails may have taken effect."""

    cell: int


class NoticeEvent(PostingEvent):
    pass


class AskEvent(Base):
    phone: int
    cell: int
    session: str
    prompt: str
    seed: Annotated[int, Meta(ge=0)]
    max_tokens: int
    prefix: str | None = None  # its name
    notice: str | None = None  # likewise
    waited_s: Annotated[float, Meta(ge=0)] = 0.0  # for that notice, before this


class AdmitEvent(Base):
    phone: int
    session: str


class RefuseEvent(Base):
    phone: int
    session: str
    reason: str = ""


class WaitEvent(Base):
    """An admitted reply has lost its seat, or cannot have one yet."""

    phone: int
    session: str
    reason: str = ""


class AckEvent(Base):
    phone: int
    session: str
    position: Annotated[int, Meta(ge=0)]
    tokens: list[int]
    epoch: int = 0  # of the primary that sent it
    fresh: bool = False  # it tells of a new commit, unlike the ack after an admission, which repeats what is saved


class LeaveEvent(Base):
    phone: int


class MoveEvent(Base):
    """The rider carries on in another cell."""

    phone: int
    cell: int


class SharesEvent(Base):
    cell: int
    epoch: int
    set: dict[str, float]


class BatchJob(Struct, array_like=True, gc=False):
    name: str  # of a session or a prefix
    prefilled: Annotated[int, Meta(ge=0)]
    position: Annotated[int, Meta(ge=0)] | None  # if it was checked
    yielded: Annotated[int, Meta(ge=0)]


class BatchText(Struct, array_like=True, frozen=True, gc=False):
    """How many tokens a session's prompt has, and the names and tokens of the shared texts before it."""

    session: str
    prompt_tokens: Annotated[int, Meta(ge=0, le=MAX_PROMPT_BYTES)]
    shared: tuple[tuple[str, Annotated[int, Meta(ge=0, le=MAX_PROMPT_BYTES)]], ...]


class BatchEvent(Base):
    server: int
    end: float
    sequences: int
    drafted: int
    cached: int | None = None  # these two if the verifier has a cache
    jobs: list[BatchJob] | None = None
    texts: list[BatchText] = []  # that it began to prefill, as its server states them

    @property
    def prefilled(self) -> int:
        return sum(job.prefilled for job in self.jobs or ())


class Change(Base):
    """Of a cell's primary or standby, or else of exactly those `servers`."""

    kind: str
    target: str = ""
    cell: int | None = None
    server: int | None = None
    leads: list[int] = []  # for a fault, the cells whose primary it struck
    servers: tuple[int, ...] = ()
    backs: list[int] = []  # for a fault, the cells in which it struck nothing but standbys and the reserve

    def __post_init__(self) -> None:
        if not self.servers and (self.cell is None or not self.target):
            raise ValueError("a fault or a repair needs `target` and `cell`, or else `servers`")

    def befalls(self, server: int) -> bool:
        return server == self.server or server in self.servers or (self.kind in KILLS_ALL and not self.servers)

    def strikes_only_backers_of(self, cell: int) -> bool:
        return cell in self.backs or (self.target == "standby" and cell == self.cell)


class FaultEvent(Change):
    pass


class RepairEvent(Change):
    pass


class ModelEvent(Base):
    """From now on, the stand-in with this seed may begin replies too."""

    seed: int


class LeadEvent(Base):
    """From now on, these other servers have the same model as the cell's primary, if it has one."""

    cell: int
    alike: list[int]


class ReadEvent(Base):
    """A read of all that a cell has saved began."""

    cell: int


class StoredEvent(Base):
    session: str
    tokens: list[int]
    gone: bool = False  # the tokens are from an earlier read, and the session is no longer there


class LoadEvent(Base):
    """How late a process of the lab ran its timers, over its whole life."""

    probes: int
    late_mean_ms: float
    late_p50_ms: float
    late_p99_ms: float
    late_max_ms: float
    of: str = "phones"  # or "shaper"


OfPhone = AskEvent | AdmitEvent | RefuseEvent | WaitEvent | AckEvent | LeaveEvent | MoveEvent
Event = (
    PrefixEvent
    | PostingEvent
    | NoticeEvent
    | OfPhone
    | SharesEvent
    | BatchEvent
    | FaultEvent
    | RepairEvent
    | ModelEvent
    | LeadEvent
    | ReadEvent
    | StoredEvent
    | LoadEvent
)
KNOWN = {_tag(kind.__name__) for kind in get_args(Event)}


class EventHead(Struct, gc=False):
    t: float
    event: str


_decode_head = msgspec.json.Decoder(EventHead).decode
_decode_event = msgspec.json.Decoder(Event).decode


def read_history(path: Path) -> Iterator[Event]:
    """The events of a merged history. Kinds that the checker has no use for are passed over."""
    with open_history(path) as file:
        for number, line in enumerate(file, 1):
            try:
                if (event := decode_event(line)) is not None:
                    yield event
            except ValueError as error:
                raise UserError(f"{path}: line {number}: {error}") from error


def decode_event(line: bytes) -> Event | None:
    try:
        event: Event = _decode_event(line)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        if (head := decode_head(line)) is None or head.event in KNOWN:
            raise ValueError(str(error)) from error
        return None
    return event


def decode_head(line: bytes) -> EventHead | None:
    try:
        return _decode_head(line)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None


def open_history(path: Path) -> IO[bytes]:
    try:
        return path.open("rb")
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error
