"""The process that commits a server's appends: one SQL script in, and how long it took out.

A line begins with what to put in the `last-write` file once its script is committed, in hex.

It needs the standard library alone. It never closes the file, since that could change files that were set aside.
"""

import ctypes
import os
import signal
import sqlite3
import sys
import time
from contextlib import suppress
from itertools import chain

PR_SET_PDEATHSIG = 1


def main(last_write: str, uri: str) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # these are for the server
        signal.signal(number, signal.SIG_IGN)
    if sys.platform == "linux":  # a paused writer would not see its server end, and would hold the folder
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    with suppress(OSError, sqlite3.Error):
        first = sys.stdin.readline()  # until then the server may replace the file
        db = sqlite3.connect(uri, uri=True, isolation_level=None)
        noted = os.open(last_write, os.O_WRONLY)
        for line in chain([first] if first else [], sys.stdin):
            began, (note, _, script) = time.monotonic(), line.partition(" ")
            try:
                db.executescript(script)
                with suppress(OSError):
                    os.pwrite(noted, bytes.fromhex(note), 0)
                os.write(1, b"%f" % (time.monotonic() - began))
            except sqlite3.Error:
                db.rollback()
                os.write(1, b"-1")
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
