"""vLLM's workers get riders' text through files in /dev/shm, which would outlast a process that is killed."""

from contextlib import suppress
from pathlib import Path

import psutil

FOLDER = Path("/dev/shm")


def shared_files() -> set[Path]:
    return set(FOLDER.glob("*"))


def unlink_own(new: set[Path]) -> None:
    """Unlink those that this process or its workers have mapped, so that the kernel frees each with its last user.

    Call it once every worker has opened them, and before any text is sent. Only `new` files are touched, since the
    model's own may be kept there.
    """
    me = psutil.Process()
    for process in me, *me.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            for path in new.intersection(Path(each.path) for each in process.memory_maps()):
                path.unlink(missing_ok=True)
