"""Files that are in doubt. They are set aside for the operator, and deleted when their text would expire."""

import os
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from draftcell.storage.files import sync

PREFIX = "corrupt-"
UNSALVAGED = "not-yet-taken-back"


def set_aside(folder: Path, files: Iterable[Path], kind: str = "") -> Path:
    """`kind` begins the new folder's name, unless the files failed their checks."""
    files = list(files)
    # A crash may have cut the last move short, and an index must stay with its sessions.
    begun = (each for each in unsalvaged(folder)[:1] if not kind and not any((each / f.name).exists() for f in files))
    aside = next(begun, None) or _new(folder, kind)
    if not kind:
        (aside / UNSALVAGED).touch(0o600)
    for file in files:
        file.rename(aside / file.name)
    sync(aside)
    sync(folder)
    return aside


def copy_aside(folder: Path, files: Iterable[Path], kind: str) -> None:
    aside = _new(folder, kind)
    for file in files:
        sync(Path(shutil.copy(file, aside)))
    sync(aside)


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


def last_set_aside(folder: Path) -> Path | None:
    """Of those that failed their checks."""
    return max(folder.glob(f"{PREFIX}[0-9]*"), default=None)


def unsalvaged(folder: Path) -> list[Path]:
    """Those whose sound sessions have yet to be taken back, the latest first."""
    return sorted((note.parent for note in folder.glob(f"{PREFIX}*/{UNSALVAGED}")), reverse=True)


def delete_set_aside(folder: Path, older_than_s: float) -> None:
    for aside in folder.glob(f"{PREFIX}*"):
        age_s = time.time() - aside.lstat().st_mtime
        if max(age_s, 0) >= older_than_s:
            delete(aside)
        elif age_s < 0:  # the date has been put back, so its age is unknown and is counted from now
            os.utime(aside, follow_symlinks=False)


def delete(path: Path) -> None:
    """An operator may have put a file or a link there, such as an archive of what was set aside."""
    (shutil.rmtree if path.is_dir() and not path.is_symlink() else Path.unlink)(path)


def _new(folder: Path, kind: str) -> Path:
    name = f"{PREFIX}{kind}{'-' * bool(kind)}{time.strftime('%Y%m%d-%H%M%S-')}"
    return Path(tempfile.mkdtemp(prefix=name, dir=folder))
