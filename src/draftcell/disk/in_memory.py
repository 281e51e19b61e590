"""A folder of an earlier format needs room to be converted. Without that, a server runs on a copy of it in memory.

The copy counts as a full disk, so the server gives what it holds and confirms nothing. The folder itself is left as it
is, and is converted by the start that follows once there is room. If the server deletes the copy's text first, as any
full disk may (`replication.surplus`), the old files go too.
"""

import asyncio
import hashlib
import logging
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from draftcell.disk import aside, layout
from draftcell.disk.files import IN_MEMORY, SPARE_BYTES, is_full, lock, sync
from draftcell.disk.log import MANIFEST, Log
from draftcell.disk.open_file import OpenFile
from draftcell.errors import UserError
from draftcell.replication.log_format import Standing, decode

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0


@contextmanager
def folder_to_open(folder: Path, restart: Callable[[], object]) -> Iterator[Path]:
    """The copy's name follows from the folder's, so a start deletes any that was left by a killed sweeper."""
    copy = Path(IN_MEMORY + hashlib.sha256(bytes(folder.absolute())).hexdigest()[:16])
    shutil.rmtree(copy, ignore_errors=True)
    if not (needed := _room_needed_bytes(folder)):
        yield folder
        return
    lack = f"{folder}: upgrading the data folder needs {needed >> 20} MiB free"
    with ExitStack() as stack:
        stack.callback(os.close, held := lock(folder))
        stack.callback(shutil.rmtree, copy, ignore_errors=True)
        try:
            stack.enter_context(_sweeper(copy, held))
            copy.mkdir(0o700)
            for path in filter(Path.is_file, folder.iterdir()):
                shutil.copy(path, copy)
        except OSError as error:
            raise UserError(f"{lack}, and {copy.parent} cannot take a copy: {error.strerror}") from None
        log.error("%s. Until then the server gives what it holds from %s, and saves nothing.", lack, copy)
        stack.callback(asyncio.create_task(_await_room(folder, copy, restart)).cancel)
        yield copy


def _sweeper(copy: Path, held: int) -> "subprocess.Popen[bytes]":
    """It deletes the copy once this process has ended, however that was. It shares the lock, so a start waits."""
    command = ["/bin/sh", "-c", 'read -r line; command -p rm -rf -- "$0"', str(copy)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[held], start_new_session=True)


def _room_needed_bytes(folder: Path) -> int:
    """0 if the disk has it, or there is nothing to convert."""
    if not (old := layout.old_files(folder)) or layout.is_converted(folder):
        return 0
    needed = sum(path.lstat().st_size for path in old) + 2 * SPARE_BYTES
    return needed if shutil.disk_usage(folder).free < needed or is_full(folder) else 0


async def _await_room(folder: Path, copy: Path, restart: Callable[[], object]) -> None:
    while await asyncio.to_thread(_room_needed_bytes, folder):
        with suppress(OSError):  # a file may go as it is read, and the next look is soon
            await asyncio.to_thread(_delete_if_given_up, folder, copy)
        await asyncio.sleep(LOOK_EVERY_S)
    restart()


def _delete_if_given_up(folder: Path, copy: Path) -> None:
    """Delete the old files once the server has deleted some cell's files from the copy, and no other has a session."""
    if not layout.is_converted(copy) or layout.old_files(copy) or any(copy.glob(f"{aside.PREFIX}*")):
        return
    cells = [layout.cell_folder(copy, cell) for cell in layout.cells_in(copy)]
    if all(any(cell.glob("log-*")) for cell in cells) or any(map(_holds_text, cells)):
        return
    log.warning("%s: deleting the old files, since the disk is too full to drop old text and none is needed", folder)
    for path in reversed(layout.old_files(folder)):
        path.unlink()
    sync(folder)


def _holds_text(cell: Path) -> bool:
    """Whether it has a segment, or a log with anything but manifests and standings."""
    return any(cell.glob("sessions-*")) or any(map(_log_holds_text, cell.glob("log-*")))


def _log_holds_text(path: Path) -> bool:
    frames, _ = Log(OpenFile(path)).read()
    entries = (frame[1:] for frame in frames if not frame.startswith(MANIFEST))
    return not all(isinstance(decode(entry), Standing) for entry in entries)
