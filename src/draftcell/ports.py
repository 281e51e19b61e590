"""What the core needs from the world. Real processes and the simulator each fill these.

Everything runs on one thread. No port calls back from inside the call that was made to it.
"""

from collections.abc import Callable
from typing import Protocol


class Timer(Protocol):
    def cancel(self) -> None: ...


class Clock(Protocol):
    def time(self) -> float:
        """Seconds on a clock that never jumps."""

    def call_at(self, when: float, callback: Callable[[], object]) -> Timer:
        """Call back once, no earlier than `when`."""


class Link(Protocol):
    """One end of a connection that carries whole messages in order."""

    def send(self, data: bytes) -> None:
        """Send, or queue while the link is opening. A link whose other end stops reading closes itself."""

    def ping(self, answered: Callable[[], object]) -> None:
        """Call back once the other end has answered. What arrives after that was sent after the ping reached it."""

    def close(self, reason: str = "") -> None:
        """Close, telling the other end why. This end's receiver hears nothing more, not even `closed`."""


class Receiver(Protocol):
    def received(self, data: bytes) -> None: ...

    def closed(self, reason: str) -> None:
        """The link broke, was closed from the other end, or never opened."""


Acceptor = Callable[[Link], Receiver]


class Network(Protocol):
    def dial(self, url: str, receiver: Receiver) -> Link: ...


class Disk(Protocol):
    """A server's data folder: for each cell, a list of opaque entries.

    Writes finish in the order made, and `done` means synced. A write that fails is retried, so it only looks slow.
    """

    def load(self) -> dict[int, list[bytes]]:
        """Each cell's entries, oldest first. A folder that fails its checksums loads as empty."""

    def append(self, cell: int, entry: bytes, done: Callable[[], object]) -> None: ...

    def fold(self, cell: int, cold: bytes, hot: bytes, clock: int, mark: int, done: Callable[[], object]) -> None:
        """In one step, delete all of the cell's entries but the cold ones folded at a clock of `mark` or later,
        then add `cold` (unless it is empty) and `hot`. If the mark has risen, no file keeps a trace of what went."""

    def sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        """Delete the files that were set aside as corrupt at least that long ago."""


class Records(Protocol):
    """The cell records: one small value for each cell, which changes only by compare-and-swap.

    Every call is answered within about two seconds, by `done` or by `failed` with the reason.
    """

    def read(self, cell: int, done: Callable[[bytes | None], object], failed: Callable[[str], object]) -> None:
        """A linearizable read. None means that the cell has no record."""

    def swap(
        self,
        cell: int,
        old: bytes | None,
        new: bytes,
        done: Callable[[bool], object],
        failed: Callable[[str], object],
    ) -> None:
        """Write `new` if the value is `old`. After `failed`, the swap may have landed or may land at any time."""
