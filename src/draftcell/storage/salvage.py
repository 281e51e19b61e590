"""Takes back all that passes its checksum from files that were set aside.

Damage is often found just when another copy is missing, since a catch-up reads everything. So one bad byte must not
cost the sessions beside it. A copy that results is never whole, and counts for no more than an old disk.
"""

import logging
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from itertools import chain, islice
from pathlib import Path

from msgspec.structs import replace

from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.protocol.peer import Piece
from draftcell.replication.claims import EPOCH_LEAP
from draftcell.replication.session_log import SessionLog
from draftcell.sessions import lines
from draftcell.sessions.moves import Moves
from draftcell.storage.archive_reader import read_rows
from draftcell.storage.contents import Contents
from draftcell.storage.damaged import UNSALVAGED, scratch
from draftcell.storage.entries import FILE_NAME, CorruptError, checking, connect, sound_entries
from draftcell.storage.files import NO_ROOM, sync
from draftcell.storage.segments import Segment, Segments, Span
from draftcell.storage.waiting_disk import WaitingDisk
from draftcell.storage.watch import WAL

log = logging.getLogger(__name__)

SAVED_AT_ONCE = 500


def salvage(aside: Path, folder_file: int, retention_s: int) -> None:
    """After a crash or an error it is done again. Until it has ended, the folder must not be given as a copy."""
    with scratch(aside.parent, "salvage") as drafts, closing(Contents(aside.parent, folder_file)) as contents:
        for name in (FILE_NAME, WAL):  # reading them would change the evidence
            try:
                shutil.copy(aside / name, drafts)
            except OSError as error:
                if error.errno in NO_ROOM:
                    raise
        contents.open()
        loaded, disk = contents.start(), WaitingDisk(contents)
        with closing(connect(drafts / FILE_NAME)) as db, closing(Segments(aside, folder_file)) as segments:
            for cell, bodies in sound_entries(db).items():
                old = SessionLog(cell, disk, RealClock(), Stored(bodies), retention_s)
                copy = SessionLog(cell, disk, RealClock(), loaded.get(cell, Stored([])), retention_s)
                if cell not in loaded:
                    _take_standing(copy, old)
                then = lines.remembered(old.table.lines, now := copy.table.lines)
                if copy.in_step_epoch < old.in_step_epoch or not (lines.within(then, now) or lines.earlier(then, now)):
                    log.warning("cell %d: %s holds another copy, or one that was emptied since", cell, aside.name)
                    continue
                logged = [session.piece(0) for session in old.table.sessions.values()]
                pieces = chain(logged, _archived(db, segments, aside, cell, old.table.archive.moves))
                count = _take(copy, disk, (replace(p, touched=lines.carried(p.touched, then, now)) for p in pieces))
                log.warning("cell %d: took %d sound sessions back from %s", cell, count, aside.name)
    (aside / UNSALVAGED).unlink()
    sync(aside)


def _take_standing(copy: SessionLog, old: SessionLog) -> None:
    copy.record, copy.removed, (copy.in_step_epoch, copy.in_step_seq) = old.record, old.removed, old.progress
    copy.table.clock, copy.table.lines = old.table.clock, old.table.lines
    if old.record is not None:  # an entry that named a line may be lost, and this copy must not seem to have run on
        lines.followed_unnamed(copy.table, old.record.epoch)
    copy.table.expire(old.table.mark)
    copy.erase(old.table.erasures)


def _take(copy: SessionLog, disk: WaitingDisk, pieces: Iterator[Piece]) -> int:
    table, count = copy.table, 0
    live = (each for each in pieces if each.touched >= table.mark)
    while True:
        page = list(islice(live, SAVED_AT_ONCE))
        if (latest := max((each.touched for each in page), default=0)) > table.clock:  # the log's end is lost
            table.clock = latest
            # It may have followed later epochs, but a line that gave this copy up must still move past it.
            lines.followed_unnamed(table, (copy.record.epoch if copy.record else 0) + EPOCH_LEAP // 2)
        taken = [each for each in page if table.merge(each) and each.session in table.sessions]
        copy.save(taken)
        disk.finish()
        count += len(taken)
        if not page:
            return count


def _archived(db: sqlite3.Connection, segments: Segments, aside: Path, cell: int, moves: Moves) -> Iterator[Piece]:
    """A file's name says as much as its row in the index, and is less often damaged."""
    for path in aside.glob(f"sessions-{cell}-*"):
        with suppress(ValueError), _unreadable():
            since, until, number = map(int, path.name.split("-")[2:])
            segments.open = {number: Segment(Span(number, cell, since, until), path, 0)}
            for row in db.execute("SELECT * FROM sessions WHERE segment = ?", (number,)):
                with _unreadable():
                    for piece in read_rows(db, segments, [row]):
                        yield replace(piece, touched=moves.get(piece.touched, piece.touched))


@contextmanager
def _unreadable() -> Iterator[None]:
    with suppress(CorruptError), checking():
        yield
