"""A folder on the device, in which a phone's places outlast the app."""

import logging
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from draftcell.client.places import LONGEST_RETENTION_S

SUFFIX = ".places"

log = logging.getLogger(__name__)

# No token waits for a write. One thread keeps the writes in order, and finishes them before the process exits.
_disk = ThreadPoolExecutor(1, "draftcell places")


def _usual_folder() -> Path:
    with suppress(RuntimeError):  # a service's user may have no home
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "draftcell")
    return Path(os.devnull)  # in which nothing can be written


class FolderStorage:
    """Has one file for each rider, which only its owner can read. The default is ~/.local/state/draftcell."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder or _usual_folder()
        self._swept = False
        self._warned = False

    def read(self, rider: str) -> bytes:
        """It waits for this process's earlier writes."""
        return _disk.submit(self._read, rider).result()

    def update(self, rider: str, change: Callable[[bytes], bytes]) -> None:
        with suppress(RuntimeError):  # the interpreter is exiting, and starts no more work
            _disk.submit(self._update, rider, change)

    def _path(self, rider: str) -> Path:
        return self._folder / (sha256(rider.encode(errors="replace")).hexdigest()[:32] + SUFFIX)

    def _read(self, rider: str) -> bytes:
        try:
            return self._path(rider).read_bytes()
        except OSError:
            return b""

    def _update(self, rider: str, change: Callable[[bytes], bytes]) -> None:
        try:
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            self._sweep()
            with tempfile.NamedTemporaryFile(dir=self._folder, suffix=SUFFIX, delete=False) as draft:
                try:
                    draft.write(change(self._read(rider)))
                    draft.close()
                    Path(draft.name).replace(self._path(rider))
                except OSError:
                    Path(draft.name).unlink()
                    raise
        except OSError as error:
            if not self._warned:
                log.warning("a later run of this app will not know where its replies are: %s", error)
            self._warned = True

    def _sweep(self) -> None:
        """Delete the files of riders who have not come back, once all of their replies have expired."""
        if self._swept:
            return
        self._swept = True
        for path in self._folder.glob(f"*{SUFFIX}"):
            with suppress(OSError):
                if path.stat().st_mtime < time.time() - LONGEST_RETENTION_S:
                    path.unlink()
