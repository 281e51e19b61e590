"""Reading a data folder, without changing it, before it is known to be this server's."""

import shutil
from collections.abc import Callable, Iterable
from itertools import chain, islice
from pathlib import Path

from draftcell.disk.aside import scratch
from draftcell.disk.conversion import convert
from draftcell.disk.layout import is_converted, old_files
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import session_id
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table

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
    if not old_files(folder) or is_converted(folder):
        return _read(folder, choose)
    with scratch(folder, "trial") as trial:
        for path in old_files(folder):
            shutil.copy(path, trial)
        convert(trial, ANY_RETENTION_S)
        return _read(trial, choose)


def _read(folder: Path, choose: Callable[[Table], Iterable[Session]]) -> list[Session]:
    disk = WaitingDisk(folder)
    copies = [SessionLog(cell, disk, RealClock(), log, ANY_RETENTION_S) for cell, log in disk.load().items()]
    return [session for copy in copies for session in choose(copy.table)]
