"""Ending all that a plug-in's process has started. A worker may leave its group, but it inherits the environment."""

import sys
import time
from contextlib import suppress

import psutil

MARK = "DRAFTCELL_ENGINE_RUN"  # its value is random, and new for each start
TRACKER = "from multiprocessing.resource_tracker import main"  # in its command line
TRACKER_WITHIN_S = 2.0
STEP_S = 0.005


def kill_marked(mark: str) -> set[int]:
    """Returns their ids.

    Python's resource tracker goes last. Once the others have ended it deletes their shared memory, which would
    otherwise outlast them, with any riders' text in it.
    """
    marked, trackers = [], []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (process := psutil.Process(pid)).environ().get(MARK) == mark:
                marked.append(process)
                if any(TRACKER in word for word in process.cmdline()):
                    trackers.append(process)
                else:
                    process.kill()
    until = time.monotonic() + TRACKER_WITHIN_S
    for tracker in trackers:
        with suppress(OSError, psutil.Error):
            while tracker.status() != psutil.STATUS_ZOMBIE and time.monotonic() < until:
                time.sleep(STEP_S)
            tracker.kill()
    return {process.pid for process in marked}


if __name__ == "__main__":
    kill_marked(sys.argv[1])
