"""Reading a data folder before it is known to be this server's. A copy is read, since opening a folder changes it."""

import shutil
from collections.abc import Callable, Iterable
from contextlib import closing
from itertools import chain, islice
from pathlib import Path

from draftcell.net.clock import RealClock
from draftcell.protocol.phone import session_id
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.table import Session, Table
from draftcell.storage.contents import session_files
from draftcell.storage.damaged import scratch
from draftcell.storage.entries import CorruptError
from draftcell.storage.folder import DataFolder

ANY_RETENTION_S = 900


def unfinished(folder: Path) -> list[Session]:
    return _sessions(folder, lambda table: (each for step in table.walk() for each in step if not each.finish))


def has_sessions(folder: Path) -> bool:
    return bool(_sessions(folder, lambda table: islice(chain.from_iterable(table.walk()), 1)))


def has_generation(folder: Path, generation: int) -> bool:
    """Whether it has been used since that switch of the model. A session's id is a hash that covers the generation."""
    latest = _sessions(folder, lambda table: table.recent(0))
    return any(session.id == session_id(session.head.phone, session.head.request, generation) for session in latest)


def _sessions(folder: Path, choose: Callable[[Table], Iterable[Session]]) -> list[Session]:
    with scratch(folder, "trial") as trial:
        for path in session_files(folder):
            shutil.copy(path, trial)
        try:
            with closing(DataFolder(trial, ANY_RETENTION_S, lambda: None)) as disk:
                logs = disk.load().items()
                copies = [SessionLog(cell, disk, RealClock(), log, ANY_RETENTION_S) for cell, log in logs]
                return [session for copy in copies for session in choose(copy.table)]
        except CorruptError:
            return []  # the files are set aside, once the server finds the same
