"""The events of a history, and the merging of many processes' files into one."""

import heapq
from codecs import BOM_UTF8
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from itertools import islice
from math import inf
from operator import itemgetter
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Annotated, Any, get_args

import msgspec
from msgspec import Meta, Struct

from draftcell.errors import UserError

LINES_SORTED_AT_ONCE = 500_000
LINE_START = b'{"t":'


class Base(Struct, tag_field="event", tag=str.lower, gc=False):
    t: float


class Prefix(Base):
    name: str
    text: str


class Ask(Base):
    phone: int
    cell: int
    session: str
    prompt: str
    seed: Annotated[int, Meta(ge=0)]
    max_tokens: int
    prefix: str | None = None  # its name


class Admit(Base):
    phone: int
    session: str


class Refuse(Base):
    phone: int
    session: str


class Ack(Base):
    phone: int
    session: str
    position: Annotated[int, Meta(ge=0)]
    tokens: list[int]
    epoch: int = 0  # of the primary that sent it


class Leave(Base):
    phone: int


class Move(Base):
    """The rider carries on in another cell."""

    phone: int
    cell: int


class Shares(Base):
    cell: int
    epoch: int
    set: dict[str, float]


class BatchJob(Struct, array_like=True, gc=False):
    name: str  # of a session or a prefix
    prefilled: Annotated[int, Meta(ge=0)]
    position: Annotated[int, Meta(ge=0)] | None  # if it was checked
    yielded: Annotated[int, Meta(ge=0)]


class Batch(Base):
    server: int
    end: float
    sequences: int
    drafted: int
    cached: int | None = None  # these two if the verifier has a cache
    jobs: list[BatchJob] | None = None

    @property
    def prefilled(self) -> int:
        return sum(job.prefilled for job in self.jobs or ())


class Fault(Base):
    kind: str
    target: str
    cell: int
    server: int | None = None
    leads: list[int] = []  # the cells whose primary the server was at that moment


class Repair(Base):
    kind: str
    target: str
    cell: int
    server: int | None = None


class Read(Base):
    """A read of all that a cell has saved began."""

    cell: int


class Stored(Base):
    session: str
    tokens: list[int]
    gone: bool = False  # the tokens are from an earlier read, and the session is no longer there


class Load(Base):
    """How late a process of the lab ran its timers, over its whole life."""

    probes: int
    late_mean_ms: float
    late_p50_ms: float
    late_p99_ms: float
    late_max_ms: float
    of: str = "phones"  # or "shaper"


Event = Prefix | Ask | Admit | Refuse | Ack | Leave | Move | Shares | Batch | Fault | Repair | Read | Stored | Load
KNOWN = {kind.__name__.lower() for kind in get_args(Event)}


class Head(Struct, gc=False):
    t: float
    event: str


_decode_head = msgspec.json.Decoder(Head).decode
_decode_event = msgspec.json.Decoder(Event).decode


def read_history(path: Path) -> Iterator[Event]:
    """The events of a merged history. Kinds that the checker has no use for are passed over."""
    with _open(path) as file:
        for number, line in enumerate(file, 1):
            if (event := _event(line, path, number)) is not None:
                yield event


def merge_histories(sources: Iterable[Path], out: Path, start_s: float, from_s: float = -inf) -> int:
    """Write the sources' events to `out` in time order, counted from `start_s`. Returns how many lines were torn.

    Events before `from_s` are left out.
    A process that is killed can leave half a line. Sorting goes through temporary files, so memory stays small.
    """
    torn: list[Path] = []
    rows = (row for path in sources for row in _shifted(path, start_s, torn) if row[0] >= from_s)
    with ExitStack() as stack:
        runs: list[IO[bytes]] = []
        while chunk := sorted(islice(rows, LINES_SORTED_AT_ONCE), key=itemgetter(0)):
            runs.append(stack.enter_context(TemporaryFile(dir=out.parent)))
            runs[-1].writelines(line for _, line in chunk)
            runs[-1].seek(0)
        with out.open("wb") as file:
            file.writelines(heapq.merge(*runs, key=lambda line: _decode_head(line).t))
    return len(torn)


def _shifted(path: Path, start_s: float, torn: list[Path]) -> Iterator[tuple[float, bytes]]:
    whole, line = 0, b""
    with _open(path) as file:
        for number, line in enumerate(file, 1):
            line = line.removeprefix(BOM_UTF8)
            if _head(line) is None:
                torn.append(path)
                line = line[max(line.rfind(LINE_START), 0) :]  # a restarted process appends after the torn half
                if _head(line) is None:
                    continue
            whole += 1
            _event(line, path, number)  # here the fault can still be laid at its own file
            event: dict[str, Any] = msgspec.json.decode(line)
            event["t"] = round(event["t"] - start_s, 6)
            if event["event"] == "batch" and isinstance(event.get("end"), int | float):
                event["end"] = round(event["end"] - start_s, 6)
            yield event["t"], msgspec.json.encode(event) + b"\n"
    if torn.count(path) > max(whole, LINE_START.startswith(line[: len(LINE_START)])):  # its only line may be torn
        raise UserError(f"{path}: not a history: each line must be a JSON object with `t` and `event`")


def _event(line: bytes, path: Path, number: int) -> Event | None:
    try:
        event: Event = _decode_event(line)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        if (head := _head(line)) is None or head.event in KNOWN:
            raise UserError(f"{path}: line {number}: {error}") from error
        return None
    return event


def _head(line: bytes) -> Head | None:
    try:
        return _decode_head(line)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None


def _open(path: Path) -> IO[bytes]:
    try:
        return path.open("rb")
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error
