"""Rewrites a data folder of format 1, in which one table held every entry of every cell."""

import os
import struct
import zlib
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.log_format import Entry, entries
from draftcell.replication.session_log import SessionLog
from draftcell.storage import segments
from draftcell.storage.contents import Contents
from draftcell.storage.damaged import scratch
from draftcell.storage.entries import FILE_NAME, CorruptError, check_structure, checking, connect
from draftcell.storage.waiting_disk import WaitingDisk

HEAD = struct.Struct("<qq?q")


def upgrade(folder: Path, folder_file: int, retention_s: int, intact: bool) -> None:
    """The new files are made beside the old one, which stays whole until the last step replaces it."""
    with scratch(folder, "upgrade") as draft:
        with closing(Contents(draft, folder_file)) as contents:
            contents.open()
            contents.start()
            _convert(folder / FILE_NAME, WaitingDisk(contents), retention_s, intact)
            contents.settle()  # closing would do the same, but says nothing if the disk is full
        for path in draft.glob(segments.PATTERN):
            path.replace(folder / path.name)
        os.fsync(folder_file)
        (draft / FILE_NAME).replace(folder / FILE_NAME)
        os.fsync(folder_file)


def _convert(old: Path, disk: WaitingDisk, retention_s: int, intact: bool) -> None:
    """Each entry is taken as a standby takes a write, so the sessions never have to be in memory together."""
    copies: dict[int, SessionLog] = {}
    marks: dict[int, int] = {}
    for cell, entry in _read(old):
        if cell not in copies:
            copies[cell] = SessionLog(cell, disk, RealClock(), Stored([]), retention_s)
        copy, table = copies[cell], copies[cell].table
        copy.record, copy.whole, marks[cell] = entry.record, entry.whole and intact, entry.mark
        table.clock = max([table.clock, entry.clock, *(piece.touched for piece in entry.pieces)])
        copy.save([piece for piece in entry.pieces if table.merge(piece)])
        disk.finish()
    for cell, copy in copies.items():
        copy.table.expire(marks[cell])
        copy.save([])
        disk.finish()


def _read(old: Path) -> Iterator[tuple[int, Entry]]:
    with checking(), closing(connect(old)) as db:
        check_structure(db)
        for number, cell, clock, crc, body in db.execute("SELECT id, cell, clock, crc, body FROM entries ORDER BY id"):
            if crc != zlib.crc32(body, zlib.crc32(HEAD.pack(number, cell, clock is None, clock or 0))):
                raise CorruptError(f"entry {number} fails its checksum")
            yield cell, entries.decode(body)
