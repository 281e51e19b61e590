"""Files that failed their checks. They are set aside for the operator, and deleted when their text would expire."""

import shutil
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

PREFIX = "corrupt-"


def set_aside(folder: Path, files: Iterable[Path]) -> Path:
    aside = Path(tempfile.mkdtemp(prefix=time.strftime(f"{PREFIX}%Y%m%d-%H%M%S-"), dir=folder))
    for file in files:
        file.rename(aside / file.name)
    return aside


def last_set_aside(folder: Path) -> Path | None:
    return max(folder.glob(f"{PREFIX}[0-9]*"), default=None)


def delete_set_aside(folder: Path, older_than_s: float) -> None:
    for aside in folder.glob(f"{PREFIX}*"):
        if not 0 <= time.time() - aside.stat().st_mtime < older_than_s:
            shutil.rmtree(aside)
