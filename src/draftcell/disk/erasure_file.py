"""The file of the fleet's erasures, at the top of the data folder: one frame for each, so damage costs few.

Whatever it loses, the record store or another server brings back.
"""

import asyncio
import logging
import os
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from draftcell.disk.files import look, write_durably
from draftcell.disk.frames import scan, seal_all
from draftcell.disk.layout import ERASURES
from draftcell.disk.writer_process import version
from draftcell.protocol.erasures import ERASURE_BYTES
from draftcell.sessions.erasures import unpack

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
UNREAD = f"{ERASURES}-unread-"  # each start tries these again. They hold no text.


class ErasureLog:
    """Fills `ports.ErasureFile`. A file that anything else has deleted or changed is written again from memory."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / ERASURES
        self._unsynced: list[tuple[bytes, Callable[[], object]]] = []
        self._news = asyncio.Event()
        self._left: tuple[int, ...] | None = self._version()  # as this process last left it, or None if it is damaged
        try:
            bodies = [body or b"" for _, _, body in scan(self._path.read_bytes() if self._left else b"")]
        except OSError:
            bodies = [b""]
            with suppress(OSError):  # it may be sound, and the only one to have some erasure
                self._path.rename(folder / f"{UNREAD}{secrets.token_hex(4)}")
        for path in folder.glob(f"{UNREAD}*"):
            with suppress(OSError):
                bodies += {body for _, _, body in scan(path.read_bytes()) if body}.difference(bodies)
        self._synced = b"".join(body for body in bodies if len(body) == ERASURE_BYTES)
        if len(self._synced) < len(bodies) * ERASURE_BYTES:
            log.warning(
                "%s is damaged or unreadable; the record store and the other servers will fill it in", self._path
            )
            self._left = None

    def load_erasures(self) -> bytes:
        return self._synced

    def save_erasures(self, packed: bytes, done: Callable[[], object]) -> None:
        self._unsynced.append((packed, done))
        self._news.set()

    async def run(self) -> None:
        """Makes every write, and tries one that fails again."""
        while True:
            self._news.clear()
            group = list(self._unsynced)
            with suppress(OSError):
                await asyncio.to_thread(self._write, b"".join(packed for packed, _ in group))
                del self._unsynced[: len(group)]
                for _, done in group:
                    done()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._news.wait(), LOOK_EVERY_S)

    def _write(self, new: bytes) -> None:
        """After a write that failed part of the way, the file is not as it was left either."""
        if self._version() != self._left or (new and not self._left):
            write_durably(self._path, seal_all(unpack(self._synced + new)))
        elif new:
            with self._path.open("r+b") as file:
                file.write(seal_all(unpack(new), file.seek(0, os.SEEK_END)))
                file.flush()
                os.fsync(file.fileno())
        else:
            return
        self._synced, self._left = self._synced + new, self._version() or None

    def _version(self) -> tuple[int, ...]:
        """Empty if there is no file."""
        return version(found) if (found := look(self._path)) else ()
