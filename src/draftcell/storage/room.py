"""Whether a data folder's disk is full."""

import os
import tempfile
from pathlib import Path

from draftcell.storage.files import NO_ROOM, look
from draftcell.storage.watch import WAL

SPARE_BYTES = 1 << 20


def is_full(folder: Path) -> bool:
    """Whether it lacks the room to copy SQLite's log into the main file. Only a write meets a quota too."""
    needed_bytes = SPARE_BYTES + (found.st_size if (found := look(folder / WAL)) else 0)
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            for _ in range(0, needed_bytes, SPARE_BYTES):
                file.write(os.urandom(SPARE_BYTES))
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        return error.errno in NO_ROOM
    return False
