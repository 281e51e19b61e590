"""Files that the disk failed to read at a start. Their bytes may be sound, so they are kept as they were.

The server goes on with a copy of what it could read. Frames never move within a file, so once the original can be
read, writing it over that copy brings back all that it had. The start then treats the folder as damaged.
"""

import os
from contextlib import suppress
from pathlib import Path

from draftcell.disk.aside import UNREAD
from draftcell.disk.files import sync
from draftcell.disk.open_file import STEP_BYTES, OpenFile


def place_of(file: OpenFile) -> Path:
    """Where the original is kept."""
    return file.path.parents[1] / UNREAD / file.path.name


def keep(file: OpenFile) -> None:
    """Call before anything is written to it."""
    (folder := place_of(file).parent).mkdir(0o700, exist_ok=True)
    with suppress(FileExistsError):
        os.link(file.path, place_of(file))
    sync(folder)
    sync(folder.parent)
    file.put_back()
    file.unread = False


def readable(cell_folder: Path) -> list[Path]:
    """Those that were kept for this cell, and that the disk now reads."""
    found = []
    for path in (cell_folder.parent / UNREAD).glob(f"*.{cell_folder.name}"):
        with suppress(OSError):
            file = OpenFile(path)
            for place in range(0, file.size, STEP_BYTES):
                os.pread(file.descriptor, STEP_BYTES, place)
            found.append(path)
    return found


def take_back(cell_folder: Path) -> list[Path]:
    """Returns those that are in place again, to be deleted after the next manifest."""
    taken = []
    for path in readable(cell_folder):
        with suppress(OSError):
            OpenFile(cell_folder / path.name, os.O_CREAT).write([(0, path.read_bytes())])
            taken.append(path)
    return taken
