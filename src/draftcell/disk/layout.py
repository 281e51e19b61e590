"""What lies at the top of a data folder, and which format it has."""

import re
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from draftcell.disk.files import look, sync, write_durably
from draftcell.errors import UserError

FORMAT = 4
ERASURES = "erasures"
MARKER = f"format-{FORMAT}"  # an empty file, so that no flipped bit changes the format
EARLIER_MARKER = "format-3"  # its files are read as they are, but its releases cannot read all that is written now
SQLITE = "entries.sqlite"  # formats 1 and 2 kept their number here, and now it holds nothing else
NOTICE_BYTES = 512  # no file of those formats was so short
NUMBER = "(0|[1-9][0-9]*)"
OLD_FILES = (f"{SQLITE}-*", "sessions-*", "last-write")


def cell_folder(folder: Path, cell: int) -> Path:
    return folder / f"cell-{cell}"


def is_cell_folder(path: Path) -> bool:
    return re.fullmatch(f"cell-{NUMBER}", path.name) is not None


def cells_in(folder: Path) -> list[int]:
    return _numbered(folder, "cell")


def old_files(folder: Path) -> list[Path]:
    """Those of formats 1 and 2."""
    main = [folder / SQLITE] if (found := look(folder / SQLITE)) and found.st_size not in (0, NOTICE_BYTES) else []
    return main + sorted(path for pattern in OLD_FILES for path in folder.glob(pattern))


def session_files(folder: Path) -> list[Path]:
    """The files and folders that hold sessions, in any format."""
    return old_files(folder) + [cell_folder(folder, cell) for cell in cells_in(folder)]


def is_converted(folder: Path) -> bool:
    """Whether any old files are only leftovers."""
    return any((folder / name).exists() for name in (MARKER, EARLIER_MARKER)) and bool(cells_in(folder))


def refuse_later_formats(folder: Path) -> None:
    if (found := max(_numbered(folder, "format"), default=0)) > FORMAT:
        raise UserError(
            f"{folder}: the data folder has format {found}, and this draftcell reads up to {FORMAT}: "
            "upgrade draftcell, and keep the folder"
        )


def mark_format(folder: Path) -> None:
    if not (folder / MARKER).exists():
        (folder / MARKER).touch(0o600)
        sync(folder)


def raise_format(folder: Path) -> None:
    """A rename takes no room on most file systems. Where it fails, `mark_format` comes before the first write."""
    with suppress(OSError):
        (folder / EARLIER_MARKER).rename(folder / MARKER)
        sync(folder)


def shut_out_older_releases(folder: Path) -> None:
    """Otherwise they would take the folder for an empty one, and never delete its text."""
    with closing(sqlite3.connect(":memory:")) as db:
        db.executescript(f"PRAGMA page_size = {NOTICE_BYTES}; PRAGMA user_version = {FORMAT}")
        notice = db.serialize()
    with suppress(OSError):
        if (folder / SQLITE).read_bytes() == notice:
            return
    write_durably(folder / SQLITE, notice)


def _numbered(folder: Path, kind: str) -> list[int]:
    names = (re.fullmatch(f"{kind}-{NUMBER}", path.name) for path in folder.glob(f"{kind}-*"))
    return sorted(int(name[1]) for name in names if name)
