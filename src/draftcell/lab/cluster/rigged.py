"""The real `draftcell`, whose disk, verifier, clock and SQLite store can fail:
 `python -m draftcell.lab.cluster.rigged serve …`

Each line on standard input lists the faults now in force. They are planted beneath the server's own code, at the
write to a file, the verifier's wait and the system's time, so the product carries no switch for them.
A hub's workers run this module too, and follow a file in which their parent keeps those lines.
"""

import asyncio
import errno
import json
import os
import runpy
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from draftcell.cli.main import main
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.open_file import OpenFile
from draftcell.lab.cluster.processes import MODULE
from draftcell.models.standin.hashed import HashVerifier
from draftcell.ports import Compaction
from draftcell.records.sqlite import SqliteWorker
from draftcell.records.store import TRY_FOR_S, StoreError
from draftcell.server.hub import WORKER, life

SLOW_WRITE_S = 1.0
JUMP_S = 3600
POLL_S = 0.01
RIGGED = "draftcell.lab.cluster.rigged"

_in_force: set[str] = set()
_write, _commit, _for_writer = OpenFile.write, CellFiles.commit, CellFiles.for_writer
_ask = SqliteWorker.ask
_time, _time_ns = time.time, time.time_ns


def _failing_write(file: OpenFile, parts: list[tuple[int, bytes]], size: int | None = None) -> None:
    if "full_disk" in _in_force:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    _write(file, parts, size)


def _slow_commit(files: CellFiles, entries: list[bytes], compaction: Compaction | None = None) -> None:
    if "slow_disk" in _in_force:
        time.sleep(SLOW_WRITE_S)
    _commit(files, entries, compaction)


def _kept_from_writer(files: CellFiles, entries: list[bytes]) -> tuple[bytes, bytes] | None:
    """The writer process has no faults planted in it."""
    return None if _in_force & {"full_disk", "slow_disk"} else _for_writer(files, entries)


async def _ask_unless_cut_off(worker: SqliteWorker, question: dict[str, object]) -> object:
    if "backhaul_cut" in _in_force:
        await asyncio.sleep(TRY_FOR_S)
        raise StoreError("no answer in time")
    return await _ask(worker, question)


_stuck: list[Callable[[], object]] = []


def _hanging(call: Callable[..., None]) -> Callable[..., None]:
    """The verifier's calls wait while it hangs, and keep their order."""

    def held(*arguments: object) -> None:
        _stuck.append(partial(call, *arguments))
        if len(_stuck) == 1:
            _release()

    return held


def _release() -> None:
    if "hang_verifier" in _in_force:
        asyncio.get_running_loop().call_later(POLL_S, _release)
    else:
        while _stuck:
            _stuck.pop(0)()


def _jump_s() -> int:
    return JUMP_S if "clock_jump" in _in_force else 0


def _obey(for_workers: int) -> None:
    global _in_force
    with open(sys.stdin.fileno(), "rb", buffering=0, closefd=False) as lines:
        for line in lines:
            _in_force = set(json.loads(line))
            os.write(for_workers, line)


def _follow(lines: Path) -> None:
    global _in_force
    while True:
        for line in lines.read_bytes().split(b"\n")[-2:-1]:  # the last that is whole
            _in_force = set(json.loads(line))
        time.sleep(POLL_S)


if __name__ == "__main__":
    setattr(OpenFile, "write", _failing_write)  # noqa: B010
    setattr(CellFiles, "commit", _slow_commit)  # noqa: B010
    setattr(CellFiles, "for_writer", _kept_from_writer)  # noqa: B010
    setattr(SqliteWorker, "ask", _ask_unless_cut_off)  # noqa: B010
    for name in ("submit", "forget"):
        setattr(HashVerifier, name, _hanging(getattr(HashVerifier, name)))
    time.time = lambda: _time() + _jump_s()
    time.time_ns = lambda: _time_ns() + _jump_s() * 10**9
    if WORKER in sys.argv:
        threading.Thread(target=_follow, args=[Path(sys.argv.pop(1))], daemon=True).start()
        runpy.run_module(sys.argv.pop(1), run_name="__main__")
    else:
        told, path = tempfile.mkstemp()
        Path(path).unlink()
        life.PROGRAM = *MODULE, RIGGED, f"/proc/{os.getpid()}/fd/{told}", WORKER
        threading.Thread(target=_obey, args=[told], daemon=True).start()
        main()
