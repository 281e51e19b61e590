"""The process that makes a server's appends, with a socket and a thread for each cell.

It needs the standard library alone. It keeps nothing between writes, and opens each file by the name that a restart
would use.
"""

import ctypes
import marshal
import os
import signal
import socket
import threading
from contextlib import suppress

PR_SET_PDEATHSIG = 1

Version = tuple[int, int, int, int]  # of a file: its device, inode, time of change and size


def version(found: os.stat_result) -> Version:
    return found.st_dev, found.st_ino, found.st_mtime_ns, found.st_size


def write_all(file: int, place: int, data: bytes) -> None:
    written = 0
    while written < len(data):
        written += os.pwrite(file, memoryview(data)[written:], place + written)


def leave_note(path: str, note: bytes) -> None:
    """If this fails, the note that is there is still true."""
    with suppress(OSError):
        file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(file, note)
        finally:
            os.close(file)


def append(path: str, seen: Version, place: int, data: bytes, others: list[tuple[str, Version]]) -> Version | None:
    """The log's new version. None if anything else has changed it or one of the cell's other files."""
    file = os.open(path, os.O_WRONLY)
    try:
        if version(os.fstat(file)) != seen:
            return None
        write_all(file, place, data)
        seen = version(os.fstat(file))
        os.fdatasync(file)
    finally:
        os.close(file)
    return seen if all(version(os.stat(name)) == it for name, it in [(path, seen), *others]) else None  # noqa: PTH116


def serve(link: socket.socket) -> None:
    with link, link.makefile("rb") as requests, suppress(EOFError, OSError):
        while True:
            write, note = marshal.loads(requests.read(int.from_bytes(requests.read(4))))
            seen = None
            with suppress(OSError):
                seen = append(*write)
            if seen is not None:
                leave_note(*note)
            link.sendall(marshal.dumps(seen))


def main() -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # these are for the server
        signal.signal(number, signal.SIG_IGN)
    # A paused writer would not see its server end, and would hold the folder.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    with socket.socket(fileno=0) as server, suppress(OSError):
        server.sendall(b"!")
        while links := socket.recv_fds(server, 1, 1)[1]:
            threading.Thread(target=serve, args=[socket.socket(fileno=links[0])]).start()
    os._exit(0)


if __name__ == "__main__":
    main()
