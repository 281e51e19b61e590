"""Rewrites a data folder of an earlier format.

The cells' folders are made beside the old files, and count for nothing until the format's marker is there. Only then
are the old files deleted. So a conversion that is cut short is either begun again or finished by the next start.
"""

import logging
import sqlite3
from contextlib import closing
from pathlib import Path

from draftcell.disk import layout
from draftcell.disk.aside import delete, set_aside
from draftcell.disk.files import sync, write_durably
from draftcell.disk.frames import seal_all
from draftcell.disk.old_copy import OldCopy
from draftcell.disk.old_formats import OldFolder
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.errors import UserError
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.protocol.engines import NOBODY
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.erasures import unpack

log = logging.getLogger(__name__)

CONVERTING = "converting"  # an empty file, while the old files are still those that were converted


def convert(folder: Path, retention_s: int, engine: int = NOBODY) -> None:
    """`engine` is the one that made its sessions."""
    layout.refuse_later_formats(folder)
    layout.raise_format(folder)
    under_way = folder / CONVERTING
    if not (old := layout.old_files(folder)):
        if under_way.exists():
            under_way.unlink()
        return
    if layout.is_converted(folder):
        if not under_way.exists() and any(map(_may_hold_text, old)):
            raise UserError(
                f"{folder} has the files of two data folders, so move one's away. One has format-* and cell-*; "
                f"the other has {layout.SQLITE}* and sessions-*"
            )
    else:
        log.info("%s: upgrading the data folder to format %d", folder, layout.FORMAT)
        try:
            under_way.touch(0o600)
            intact = _rewrite(folder, retention_s, engine)
        except (OSError, sqlite3.Error) as error:
            _delete_drafts(folder)
            raise UserError(f"{folder}: cannot upgrade the data folder, which is left as it was: {error}") from None
        layout.mark_format(folder)
        if not intact:
            aside = set_aside(folder, layout.old_files(folder), "upgrade")
            log.error("%s was damaged: kept what is sound, and moved the old files to %s", folder, aside.name)
    for path in folder.glob(f"{layout.SQLITE}-*"):  # SQLite would read its old log in place of the new file
        path.unlink()
    layout.shut_out_older_releases(folder)
    for path in layout.old_files(folder):
        path.unlink()
    sync(folder)
    under_way.unlink(missing_ok=True)


def _may_hold_text(path: Path) -> bool:
    return path.match("sessions-*") or (path.match(layout.SQLITE) and path.stat().st_size > layout.NOTICE_BYTES)


def _rewrite(folder: Path, retention_s: int, engine: int) -> bool:
    """False if anything was damaged."""
    _delete_drafts(folder)
    disk, wholes = WaitingDisk(folder), {}
    with closing(OldFolder(folder)) as old:
        for cell, entries in (logs := old.logs()).items():
            old_copy = OldCopy(cell, entries, engine)
            copy = SessionLog(cell, disk, RealClock(), Stored([]), retention_s)
            wholes[copy] = old_copy.write(copy, old.archived(cell), disk.finish)
            _add_erasures(folder / layout.ERASURES, old_copy.erasures)
    for copy, whole in wholes.items():
        copy.whole = whole and old.intact
        copy.save([])
    disk.finish()
    return old.intact and bool(logs or not any(folder.glob("sessions-*")))


def _add_erasures(path: Path, packed: bytes) -> None:
    if packed:
        held = path.read_bytes() if path.exists() else b""
        write_durably(path, held + seal_all(unpack(packed), len(held)))


def _delete_drafts(folder: Path) -> None:
    for name in layout.MARKER, layout.EARLIER_MARKER:
        (folder / name).unlink(missing_ok=True)
    for cell in layout.cells_in(folder):
        delete(layout.cell_folder(folder, cell))
