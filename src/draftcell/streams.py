"""The standard streams of a process that must never wait for them. This imports little, since it is used first."""

import atexit
import io
import os
import select
import signal
import sys
import threading
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, Literal

NAMES = ("stdin", "stdout", "stderr")
MOST_WAITING = 10_000  # writes, which are usually lines
RELAYED_BYTES = 4096  # in one write
LAST_WORDS_S = 2.0  # that a process which is ending waits for its log


def open_closed_streams() -> None:
    """Or the first sockets and files to be opened would take their numbers, and be given the log."""
    while (file := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(file, True)
        setattr(sys, NAMES[file], open(file, "w" if file else "r", errors="backslashreplace", closefd=False))  # noqa: SIM115
    os.close(file)


class _Backlog(io.RawIOBase):
    """Owns what is yet to be written to one stream, and the thread that waits for it. What does not fit is dropped."""

    def __init__(self, file: int) -> None:
        self._file = self.target = file
        self._waiting: SimpleQueue[bytes | threading.Event] = SimpleQueue()
        self._dropped = 0
        threading.Thread(target=self._pass_on, name="log", daemon=True).start()

    def fileno(self) -> int:
        return self._file

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        if self._waiting.qsize() < MOST_WAITING:
            self._waiting.put(bytes(data))
        else:
            self._dropped += 1
        return len(data)

    def finish(self) -> None:
        self._waiting.put(done := threading.Event())
        done.wait(LAST_WORDS_S)

    def _pass_on(self) -> None:
        told = 0
        while True:
            item = self._waiting.get()
            if isinstance(item, bytes):
                self._write_all(item)
            if (dropped := self._dropped) > told and self._waiting.empty():
                self._write_all(b"%d lines were dropped, since this log was not read in time\n" % (dropped - told))
                told = dropped
            if isinstance(item, threading.Event):
                item.set()

    def _write_all(self, data: bytes) -> None:
        with suppress(OSError):  # nobody reads it any more, or its disk is full
            while data:
                select.select([], [self.target], [])  # another process may have made the stream non-blocking
                data = data[os.write(self.target, data) :]


_backlogs: dict[int, _Backlog] = {}


def never_wait_for(name: Literal["stdout", "stderr"]) -> None:
    """From now on a thread writes all that Python sends to this stream, such as the log, warnings and tracebacks."""
    if (file := NAMES.index(name)) not in _backlogs:
        backlog = _backlogs[file] = _Backlog(file)
        setattr(sys, name, io.TextIOWrapper(backlog, errors="backslashreplace", line_buffering=True))
        atexit.register(backlog.finish)


def relay_native_writes() -> None:
    """From now on a process takes all that native code and children write to the streams that are not waited for.

    A thread would not do: it dies with the last words of an abort, and native code may hold the GIL as it writes.
    """
    import subprocess

    for file, backlog in _backlogs.items():
        if backlog.target == file:
            reading, writing = os.pipe()
            command = sys.executable, "-I", "-S", __file__
            subprocess.run(command, stdin=reading, stdout=file, stderr=file, start_new_session=True, check=True)
            backlog.target = os.dup(file)
            os.dup2(writing, file)
            os.close(reading)
            os.close(writing)


def finish_log() -> None:
    """Call before ending or replacing the process without Python's usual exit."""
    for file, backlog in _backlogs.items():
        backlog.finish()
        os.dup2(backlog.target, file)


def _relay() -> None:
    """It is nobody's child, and ends once every writer has."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if not os.fork():
        backlog = _Backlog(1)
        while data := os.read(0, RELAYED_BYTES):
            backlog.write(data)
        backlog.finish()


if __name__ == "__main__":
    _relay()
