"""Ending all that a plug-in's process has started. A worker may leave its group, but it inherits the environment."""

import sys
from contextlib import suppress

import psutil

MARK = "DRAFTCELL_ENGINE_RUN"  # its value is random, and new for each start


def kill_marked(mark: str) -> set[int]:
    """Returns their ids."""
    found = set()
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (process := psutil.Process(pid)).environ().get(MARK) == mark:
                process.kill()
                found.add(pid)
    return found


if __name__ == "__main__":
    kill_marked(sys.argv[1])
