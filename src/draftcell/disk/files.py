"""Making files and folders last, and keeping a folder for one server."""

import errno
import fcntl
import os
import stat
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from draftcell.errors import UserError

NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
DAMAGED = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # a bad block, a bad checksum, and a bad inode
SPARE_BYTES = 1 << 20
IN_MEMORY = "/dev/shm/draftcell-unconverted-"  # how the path of such a copy begins (`disk.in_memory`)
LOCK_TRIES, LOCK_AGAIN_S = 100, 0.005  # for the writer process of a server that has just been killed to end


def sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
    finally:
        os.close(file)


def sync_found(folder: Path) -> None:
    """Sync the files at the top of a folder, their names and its own, since a start takes what it reads for saved.

    The last process may have ended before its sync, and a backup is put back with none. A disk that refuses must
    still give what it holds, so this never fails.
    """
    files = (path for path in folder.iterdir() if (found := look(path)) and stat.S_ISREG(found.st_mode))
    for path in [*files, folder, folder.absolute().parent]:
        with suppress(OSError):
            sync(path)


def will_not_open(path: Path) -> bool:
    """Whether the disk is too damaged to open it. It may then refuse to move or delete it too."""
    try:
        os.close(os.open(path, os.O_RDWR))
    except OSError as error:
        return error.errno in DAMAGED
    return False


def write_durably(path: Path, content: bytes) -> None:
    """A server's workers may write the same file at once, so they take turns at its draft."""
    draft = path.with_name(f"{path.name}.new")
    while True:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            if leads_to(draft, held.fileno()):
                draft.write_bytes(content)
                sync(draft)
                draft.replace(path)
                return sync(path.parent)


def look(path: Path) -> os.stat_result | None:
    """None if the name leads nowhere."""
    try:
        return path.stat()
    except OSError:
        return None


def leads_to(path: Path, file: int) -> bool:
    """Whether opening that name would give this open file."""
    return (found := look(path)) is not None and os.path.samestat(found, os.fstat(file))


def reopen(file: int, other: int) -> None:
    """Make `file` stand for what `other` does, in one step for every thread that uses it. This closes `other`."""
    os.dup2(other, file, inheritable=False)
    os.close(other)


def lock(path: Path, shared: bool = False) -> int:
    """Make the folder durably and lock it. The lock goes when the process does, however it ends."""
    try:
        if not path.exists():
            path.mkdir(0o700, parents=True, exist_ok=True)
            sync(path.absolute().parent)
        folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise unusable(path, error) from None
    for _ in range(LOCK_TRIES):
        with suppress(OSError):
            fcntl.flock(folder, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
            return folder
        time.sleep(LOCK_AGAIN_S)
    os.close(folder)
    raise UserError(f"{path}: another server is using this data folder")


def unusable(path: Path, error: Exception) -> UserError:
    file = f" ({name})" if (name := getattr(error, "filename", None)) and str(name) != str(path) else ""
    return UserError(f"{path}: cannot use the data folder: {getattr(error, 'strerror', error)}{file}")


def is_full(folder: Path) -> bool:
    """Whether its disk lacks `SPARE_BYTES`. Only a write meets a quota too."""
    if str(folder).startswith(IN_MEMORY):
        return True
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            file.write(os.urandom(SPARE_BYTES))
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        return error.errno in NO_ROOM
    return False
