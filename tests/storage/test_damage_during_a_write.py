"""A file's time cannot show a change that is made while the server writes to it too."""

import asyncio
import os
import shutil
import signal
import sqlite3
from contextlib import closing

import pytest
from folders import RECORD, opened, piece, reopened, synced, take

from draftcell.storage.contents import Contents
from draftcell.storage.entries import FILE_NAME, EntryFile
from draftcell.storage.files import lock
from draftcell.storage.watch import WAL

RUNNING = [piece(number, stop=5, prompt=f"<{number}>".ljust(3000)) for number in range(10)]


def overwrite(file, place, data):
    with file.open("r+b") as stream:
        stream.seek(place)
        stream.write(data)


DAMAGE = {
    "emptied": lambda file: os.truncate(file, 0),
    "halved": lambda file: os.truncate(file, file.stat().st_size // 2),
    "zeroed": lambda file: overwrite(file, 0, bytes(file.stat().st_size)),
    "its front": lambda file: overwrite(file, 0, b"?" * 8),
    "its middle": lambda file: overwrite(file, file.stat().st_size // 2, b"?"),
    "its end": lambda file: overwrite(file, file.stat().st_size - 1, b"?"),
}


@pytest.mark.parametrize("damage", DAMAGE.values(), ids=DAMAGE)
@pytest.mark.parametrize("name", [WAL, FILE_NAME, "sessions-*"])
def test_a_write_is_confirmed_only_into_sound_files(tmp_path, name, damage):
    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda: {0: copy.remnant()}
            for each in RUNNING:
                take(copy, each)
                await synced(copy)
            os.kill(writer := folder._writer._process.pid, signal.SIGSTOP)
            take(copy, piece(50, stop=1))
            damage(next(path.glob(name)))
            os.kill(writer, signal.SIGCONT)
            async with asyncio.timeout(20):
                while not restarted.is_set() and copy.synced < copy.written:
                    await asyncio.sleep(0.001)
            copy.synced = copy.written
            shutil.copytree(path, tmp_path / "killed")

    async def begin():
        async with opened(path) as (_, copy):
            copy.record = RECORD
            take(copy, piece(99, prompt="x" * 600_000))
            await synced(copy)
            take(copy, piece(98, stop=1))

    path, confirmed = tmp_path / "data", {each.session: each for each in [*RUNNING, piece(50, stop=1)]}
    asyncio.run(begin())
    asyncio.run(run())
    assert reopened(tmp_path / "killed").items() >= confirmed.items()


@pytest.fixture
def contents(tmp_path):
    with closing(Contents(tmp_path, held := lock(tmp_path))) as contents:
        contents.open()
        contents.start()
        contents.commit([contents.appending(0, b"entry" * 5000)])
        yield contents
    os.close(held)


def test_the_frames_of_the_write_itself_are_read_back(tmp_path, contents):
    change = contents.appending(0, b"last")
    contents._file.write([change.statement])
    DAMAGE["its end"](tmp_path / WAL)
    assert not contents.committed_elsewhere(change.place)


def test_damage_that_a_checkpoint_copies_is_found_though_the_log_is_then_gone(tmp_path, contents, monkeypatch):
    checkpoint = EntryFile.checkpoint
    monkeypatch.setattr(EntryFile, "checkpoint", lambda file: DAMAGE["its end"](tmp_path / WAL) or checkpoint(file))
    contents.scrub()
    assert contents.watch.disturbed


def test_sqlites_own_checkpoints_disturb_nothing(tmp_path, contents):
    with closing(sqlite3.connect(tmp_path / FILE_NAME, isolation_level=None)) as reader:
        for number in range(150):
            if number in (20, 120):  # meanwhile a checkpoint can copy only a part of the log
                reader.execute("BEGIN" if number == 20 else "COMMIT")
                reader.execute("SELECT * FROM segments").fetchall()
            contents.commit([contents.appending(0, os.urandom(number * 3000))])
            assert number % 70 or contents.scrub() == (number != 70)
            assert not contents.watch.disturbed


@pytest.mark.parametrize("code", [sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_IOERR_SHORT_READ])
def test_a_write_that_meets_damage_is_not_tried_for_ever(tmp_path, code):
    def fail(statements):
        error = sqlite3.DatabaseError("as SQLite words it")
        error.sqlite_errorcode = code
        raise error

    async def run():
        restarted = asyncio.Event()
        async with opened(tmp_path, restart=restarted.set) as (folder, _):
            folder._contents._file.write = fail
            folder.append(0, bytes(100_000), lambda: None)
            await asyncio.wait_for(restarted.wait(), 5)

    asyncio.run(run())
