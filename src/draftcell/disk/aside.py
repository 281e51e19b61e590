"""Files that are in doubt. They are set aside for the operator, and deleted when their text would expire."""

import os
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from math import inf
from pathlib import Path

from draftcell.disk.files import look, sync
from draftcell.disk.layout import ERASURES, SQLITE, is_cell_folder

PREFIX = "corrupt-"
UNREAD = f"{PREFIX}unread"  # see `disk.unread`


def set_aside(folder: Path, files: Iterable[Path], kind: str) -> Path:
    aside = Path(tempfile.mkdtemp(prefix=f"{PREFIX}{kind}-{time.strftime('%Y%m%d-%H%M%S-')}", dir=folder))
    for file in files:
        file.rename(aside / file.name)
    sync(aside)
    sync(folder)
    return aside


@contextmanager
def scratch(folder: Path, purpose: str) -> Iterator[Path]:
    """An empty folder for copies. Should a crash leave it behind, it is deleted like any that was set aside."""
    path = folder / f"{PREFIX}{purpose}"
    shutil.rmtree(path, ignore_errors=True)
    try:
        path.mkdir(0o700)
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


def delete_set_aside(folder: Path, older_than_s: float, unread_s: float = inf, erased: bool = False) -> None:
    """Each of a server's workers does this after it has set its own files aside, so another may get there first.

    Files from elsewhere may hold text that was erased before they came, so after any erasure they are not kept.
    `erased` tells of one that the folder may have had no room to save.
    """
    erased |= (erasures := look(folder / ERASURES)) is not None and erasures.st_size > 0
    for aside in folder.glob(f"{PREFIX}*"):
        while os.path.lexists(aside):
            with suppress(FileNotFoundError):
                if (age_s := time.time() - aside.lstat().st_mtime) < 0:  # the date has been put back, so count from now
                    os.utime(aside, follow_symlinks=False)
                if max(age_s, 0) < (unread_s if aside.name == UNREAD else 0 if erased else older_than_s):
                    break
                delete(aside)


def strays_in(folder: Path) -> list[str]:
    """The names at its top that hold copies of sessions, such as a backup one level down, or `cell-0.bak`.

    One may be the last copy of something, and no server has put it there. So they are reported, and not deleted.
    """
    strays = []
    for entry in sorted(folder.iterdir()):
        if entry.name.startswith(PREFIX) or is_cell_folder(entry):
            continue
        below = (name for _, folders, files in os.walk(entry) for name in (*folders, *files))
        if entry.name.startswith("cell-") or any(name.startswith(("cell-", "sessions-", SQLITE)) for name in below):
            strays.append(entry.name)
    return strays


def delete(path: Path) -> None:
    """An operator may have put a file or a link there, such as an archive of what was set aside."""
    (shutil.rmtree if path.is_dir() and not path.is_symlink() else Path.unlink)(path)
