"""What the core needs from the world. Real processes and the simulator each fill these.

Everything runs on one thread. No port calls back from inside the call that was made to it.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple, Protocol

from draftcell.protocol.peer import Piece

TOKEN_REFUSED = "it refuses this server's token"  # why a link never opened


class Timer(Protocol):
    def cancel(self) -> None: ...


class Clock(Protocol):
    def time(self) -> float:
        """Seconds on a clock that never jumps."""

    def date(self) -> float:
        """Seconds since 1970. It may be wrong, and may jump."""

    def cpu_s(self) -> float:
        """Seconds for which this process has computed."""

    def thread_s(self) -> float:
        """The same for the core's own thread, without a verifier's or a tokenizer's."""

    def call_at(self, when: float, callback: Callable[[], object]) -> Timer:
        """Call back once, no earlier than `when`."""


class Link(Protocol):
    """One end of a connection that carries whole messages in order."""

    @property
    def address(self) -> str:
        """The other end's IP address, if it has one."""

    def send(self, data: bytes) -> None:
        """Send, or queue while the link is opening. A link whose other end stops reading closes itself."""

    def ping(self, answered: Callable[[], object]) -> None:
        """Call back once the other end has answered. What arrives after that was sent after the ping reached it."""

    def read(self, on: bool) -> None:
        """Stop reading, so that the other end must stop sending, or start again. A few messages may still arrive."""

    def close(self, reason: str = "") -> None:
        """Close, telling the other end why. This end's receiver hears nothing more, not even `closed`."""


class Receiver(Protocol):
    def received(self, data: bytes) -> None: ...

    def closed(self, reason: str) -> None:
        """The link broke, was closed from the other end, or never opened."""


Acceptor = Callable[[Link], Receiver]


class Dialled(Link, Protocol):
    @property
    def reached(self) -> bool:
        """The other machine has accepted the connection. Until then, none of the handshake has been sent."""


class Network(Protocol):
    def dial(self, url: str, receiver: Receiver) -> Dialled: ...


class ArchiveChange(NamedTuple):
    removed: list[bytes]  # first, these sessions go
    added: list[Piece]  # whole sessions
    marks: dict[int, int]  # those that have expired by these go too (`sessions.lines`)
    span_s: int  # sessions that were touched within one such span may be deleted together, with the last of them
    clear: bool = False  # every session that was archived before goes


class Compaction(NamedTuple):
    """All of this is done in one step. What it deletes leaves no trace in any file."""

    archive: ArchiveChange
    rotate: bool = False  # a new log begins with this write
    trim: bool = False  # the cell's older logs are deleted
    empties: bool = False  # its last session goes, so nothing that was written before is needed
    held: tuple[bytes, ...] = ()  # live sessions, whose latest stamps may not be on the disk yet
    purges: bool = False  # any session that is not held or archived has to go, and no later entry uses an earlier block


Totals = dict[int, tuple[int, int]]  # by stamp: how many sessions have it, and the sum of their checksums


class ArchiveReader(Protocol):
    """One cell's archived sessions, each as one whole piece. It may not show a change until that is `done`."""

    def find(self, session: bytes) -> Piece | None: ...

    def totals(self) -> Totals:
        """By `sessions.archive.checksum`."""

    def touched_in(self, stamps: Collection[int], /) -> list[Piece]:
        """The sessions with those stamps. A call may scan each span that has one of them."""

    def owned_by(self, owners: Collection[bytes], /) -> list[Piece]:
        """All the sessions whose phone or user has such a hash (`sessions.erasures.owner`), and a few others."""

    def latest(self, since: int, most: int) -> list[Piece]:
        """The last session of each phone served in that stamp's line since then, for the most recent phones."""


class Stored(NamedTuple):
    entries: list[bytes]  # oldest first
    intact: bool = True  # False if entries or archived sessions are damaged or missing, or a write is incomplete
    unread: bool = False  # this start is the first that could not read some file


class Disk(Protocol):
    """A server's data folder. Each cell has a log of opaque entries, and an archive of the sessions at rest.

    Writes finish in the order made, and `done` means synced. A write that fails is retried, so it only looks slow.
    """

    def load(self) -> dict[int, Stored]:
        """Each cell's log. Of a folder that fails its checksums, only what is sound is loaded."""

    def archive(self, cell: int) -> ArchiveReader: ...

    def append(self, cell: int, entries: list[bytes], done: Callable[[], object]) -> None: ...

    def compact(self, cell: int, entries: list[bytes], compaction: Compaction, done: Callable[[], object]) -> None: ...

    def sweep(self, older_than_s: float, done: Callable[[], object], unread_s: float) -> None:
        """Finish the scrubs of the writes that are done, and delete files that were set aside that long ago.

        Those that the disk could not read may be the last copy of some reply, so they have an age of their own.
        """

    @property
    def unread(self) -> bool:
        """Whether the last sweep left any of those."""

    @property
    def strays(self) -> list[str]:
        """The copies of sessions under other names that the last sweep found. They are the operator's to delete."""

    def give_up_unread(self, cell: int) -> None:
        """Let the next sweep delete the cell's files that `Stored.unread` told of."""

    def lacks_room(self, cell: int) -> bool:
        """Whether the cell's writes are failing since the disk is full."""


class ErasureFile(Protocol):
    """The data folder's copy of the fleet's erasures, packed as in `sessions.erasures`. Writes are as a `Disk`'s."""

    def load_erasures(self) -> bytes: ...

    def save_erasures(self, packed: bytes, done: Callable[[], object]) -> None: ...


class Reading(NamedTuple):
    value: bytes | None  # None means that the cell has no record
    era: str  # differs between two answers if the store may have been restored in between
    puts: int | None  # how often anyone has written the record; None if a write by hand would begin a new era
    erasure_sums: bytes = b""  # of the store's erasures at that moment
    date: float | None = None  # the store's as it answered, perhaps rounded down to a whole second

    def of_record(self) -> "Reading":
        """The part that a swap compares."""
        return self._replace(erasure_sums=b"", date=None)


class StoredErasures(NamedTuple):
    packed: bytes  # all that are in some parts of the set
    sums: bytes | None  # of every part, at the same moment; None if the store has none


class ErasureWrite(NamedTuple):
    packed: bytes
    old_sums: bytes | None
    sums: bytes


class Records(Protocol):
    """The cell records: one small value for each cell, which changes only by compare-and-swap.

    Every call is answered within about two seconds, by `done` or by `failed` with the reason.
    """

    def read(self, cell: int, done: Callable[[Reading], object], failed: Callable[[str], object]) -> None:
        """A linearizable read."""

    def swap(
        self, cell: int, old: Reading, new: bytes, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        """Write `new` if a read would still give `old`. After `failed`, it may have landed or may land at any time."""

    def probe(self, done: Callable[[str], object]) -> None:
        """Call back with why a swap would fail, or with nothing. A store over its quota still answers reads."""


class RecordsAndErasures(Records, Protocol):
    """The whole store. Each erasure has its own key, and one more key has the sums of the set."""

    def read_erasures(
        self, parts: list[int], done: Callable[[StoredErasures], object], failed: Callable[[str], object]
    ) -> None: ...

    def write_erasures(
        self, write: ErasureWrite, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        """Add the erasures and replace the sums, in one step, if the store still has the old sums."""
