"""Files that are cut or overwritten in place must not end a server before it has saved its memory."""

import asyncio
import faulthandler
import multiprocessing
import os
import signal

import pytest
from folders import RECORD, opened, piece, reopened, synced, take

from draftcell.storage import folder as data_folder
from draftcell.storage.entries import FILE_NAME, CorruptError

RUNNING = [piece(1, 0, 5), piece(2, 0, 5, prefix=("<block>",)), piece(3, 0, 5, prompt="?" * 500, prefix=("<block>",))]
ARCHIVED = piece(9, prompt="x" * 600_000)


def cut_all(folder):
    for file in sorted(folder.path.glob(f"{FILE_NAME}*")):
        os.truncate(file, 0)


def before_a_write(folder, copy):
    cut_all(folder)
    take(copy, piece(50, stop=1))


def during_a_write(folder, copy):
    os.kill(folder._writer._process.pid, signal.SIGSTOP)
    take(copy, piece(50, stop=1))
    cut_all(folder)
    folder._writer._process.kill()  # as the kernel does, when it next touches the index


def before_a_read(folder, copy):
    cut_all(folder)
    with pytest.raises(CorruptError):
        copy.table.archive.reader.find(ARCHIVED.session)


def inside_a_read(folder, copy):
    faulthandler.disable()
    reader = copy.table.archive.reader
    reader._db().set_trace_callback(lambda statement: cut_all(folder))  # which SQLite calls as a statement begins
    with pytest.raises(CorruptError):
        reader.find(ARCHIVED.session)


def while_a_backup_is_copied_in(folder, copy):
    set_aside = data_folder.set_aside

    def and_another_file_arrives(path, files):
        data_folder.set_aside = set_aside
        aside = set_aside(path, files)
        (path / f"{FILE_NAME}-wal").write_bytes(b"of the backup")
        return aside

    data_folder.set_aside = and_another_file_arrives
    os.truncate(folder.path / FILE_NAME, 0)
    take(copy, piece(50, stop=1))


def live(path, disturb):
    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda: {0: copy.remnant()}
            copy.record = RECORD
            for each in (ARCHIVED, *RUNNING):
                take(copy, each)
                await synced(copy)
            disturb(folder, copy)
            await asyncio.wait_for(restarted.wait(), 20)
            copy.synced = copy.written

    asyncio.run(run())


KILLED = pytest.mark.xfail(strict=True, raises=ChildProcessError, reason="SQLite touches the index that it has mapped")


@pytest.mark.parametrize(
    "disturb",
    [
        before_a_write,
        during_a_write,
        before_a_read,
        while_a_backup_is_copied_in,
        pytest.param(inside_a_read, marks=KILLED),
    ],
)
def test_the_running_sessions_are_saved(tmp_path, disturb):
    server = multiprocessing.get_context("fork").Process(target=live, args=(tmp_path, disturb))
    server.start()
    server.join()
    if server.exitcode == -signal.SIGBUS:
        raise ChildProcessError("the server died of SIGBUS")
    assert server.exitcode == 0
    assert reopened(tmp_path).items() >= {each.session: each for each in RUNNING}.items()
