"""A server's end of its writer process. A thread would have to win the GIL from the loop twice for every write."""

import asyncio
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from draftcell.storage import last_write
from draftcell.storage.entries import FILE_NAME, OPEN_LOG, WRITING, Place, transaction

PROGRAM = Path(__file__).with_name("writer_process.py")
MOST_SCRIPT_BYTES = 100_000  # the socket holds this much, so sending never waits
ANSWER_BYTES = 64
WAIT_S = 5.0  # for it to start, or to end

Done = Callable[[float | None], object]  # with the seconds taken, or None if nothing was written


class Writer:
    """Owns the process, which makes one write at a time. It shares the folder's lock, so no new server overlaps it."""

    def __init__(self, folder: Path, lock: int, died: Callable[[], object]) -> None:
        """`died` is called if the process ends during a write, which may or may not be saved."""
        self._died = died
        self._loop = asyncio.get_running_loop()
        self._socket, theirs = socket.socketpair()
        self._socket.settimeout(WAIT_S)
        with theirs:
            uri = f"{(folder / FILE_NAME).absolute().as_uri()}?mode=rw"
            command = [sys.executable, "-I", "-S", str(PROGRAM), str(folder / last_write.FILE_NAME), uri]
            end = theirs.fileno()
            self._process = subprocess.Popen(command, stdin=end, stdout=end, pass_fds=[lock])
        self._running = False
        self._done: Done | None = None

    def start(self) -> None:
        """Wait until it has opened the file. If it cannot, it takes no writes."""
        self._running = self._send(f" {WRITING} {OPEN_LOG}") and self._receive()[:1].isdigit()
        if self._running:
            self._socket.setblocking(True)
            self._loop.add_reader(self._socket.fileno(), self._answered)

    def write(self, statements: list[str], last: Place, done: Done) -> bool:
        """Commit and sync. False if it cannot take this write."""
        script = f"{last_write.sealed(last).hex()} {transaction(statements)}"
        if taken := self._running and len(script) < MOST_SCRIPT_BYTES and self._send(script):
            self._done = done
        return taken

    def close(self) -> None:
        """A write that is under way gets its callback first, if it ends in time."""
        if self._done is not None:
            self._socket.settimeout(WAIT_S)
            self._finish(self._receive())
        if self._running:
            self._running = False
            self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        self._process.kill()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(WAIT_S)

    def _send(self, script: str) -> bool:
        try:
            self._socket.sendall(f"{script}\n".encode())
        except OSError:
            return False
        return True

    def _receive(self) -> bytes:
        """Nothing if the process has ended, or is late."""
        try:
            return self._socket.recv(ANSWER_BYTES)
        except OSError:
            return b""

    def _answered(self) -> None:
        writing, answer = self._done is not None, self._receive()
        self._finish(answer)
        if not answer:
            self.close()
            if writing:
                self._died()

    def _finish(self, answer: bytes) -> None:
        done, self._done = self._done, None
        if done is not None and answer:
            done(took_s if (took_s := float(answer)) >= 0 else None)
