"""The real `draftcell`, whose disk, verifier and clock can fail: `python -m draftcell.lab.cluster.rigged serve …`

Each line on standard input lists the faults now in force. They are planted beneath the server's own code, at the
write to SQLite, the verifier's wait and the system's time, so the product carries no switch for them.
"""

import asyncio
import json
import sqlite3
import sys
import threading
import time
from collections.abc import Callable
from functools import partial

from draftcell.cli.main import main
from draftcell.models.standin.hashed import HashVerifier
from draftcell.storage.entries import EntryFile, Place
from draftcell.storage.writer import Done, Writer

SLOW_WRITE_S = 1.0
JUMP_S = 3600
POLL_S = 0.01

_in_force: set[str] = set()
_write, _write_apart, _time, _time_ns = EntryFile.write, Writer.write, time.time, time.time_ns


def _failing_write(file: EntryFile, values: list[str]) -> None:
    if "full_disk" in _in_force:
        raise sqlite3.OperationalError("database or disk is full")
    if "slow_disk" in _in_force:
        time.sleep(SLOW_WRITE_S)
    _write(file, values)


def _failing_write_apart(writer: Writer, statements: list[str], last: Place, done: Done) -> bool:
    """On a full disk the writer process fails, and on a slow one it answers late."""

    def late(took_s: float | None) -> None:
        asyncio.get_running_loop().call_later(SLOW_WRITE_S, done, took_s and took_s + SLOW_WRITE_S)

    if "full_disk" in _in_force:
        return _write_apart(writer, [*statements, "SELECT a_full_disk"], last, done)
    return _write_apart(writer, statements, last, late if "slow_disk" in _in_force else done)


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


def _obey() -> None:
    global _in_force
    with open(sys.stdin.fileno(), "rb", buffering=0, closefd=False) as lines:
        for line in lines:
            _in_force = set(json.loads(line))


if __name__ == "__main__":
    setattr(EntryFile, "write", _failing_write)  # noqa: B010
    setattr(Writer, "write", _failing_write_apart)  # noqa: B010
    for name in ("submit", "forget"):
        setattr(HashVerifier, name, _hanging(getattr(HashVerifier, name)))
    time.time = lambda: _time() + _jump_s()
    time.time_ns = lambda: _time_ns() + _jump_s() * 10**9
    threading.Thread(target=_obey, daemon=True).start()
    main()
