import asyncio
import logging
import random
import resource
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from draftcell.errors import BrokenPromiseError, UserError
from draftcell.storage import folder as folder_module
from draftcell.storage.folder import FILE_NAME, DataFolder


async def synced(write, *arguments):
    done = asyncio.Event()
    write(*arguments, done.set)
    await asyncio.wait_for(done.wait(), 20)


def reopened(path):
    async def load():
        with closing(DataFolder(path)) as folder:
            return folder.load()

    return asyncio.run(load())


def filled(path, entries):
    async def fill():
        with closing(DataFolder(path)) as folder:
            for entry in entries:
                folder.append(0, entry, lambda: None)

    asyncio.run(fill())


@pytest.mark.parametrize("seed", range(5))
def test_appends_and_folds_finish_in_order_and_load_as_the_port_says(tmp_path, seed):
    rng, model, finished = random.Random(seed), {}, []

    async def write(numbers):
        with closing(DataFolder(tmp_path)) as folder:
            for number in numbers:
                cell, body = rng.randrange(3), rng.randbytes(rng.choice([0, 1, 50, 9000]))
                entries = model.setdefault(cell, [])
                if rng.random() < 0.8:
                    entries.append((None, body))
                    folder.append(cell, body, lambda number=number: finished.append(number))
                else:
                    cold, mark = rng.randbytes(rng.choice([0, 20])), number + rng.randrange(-80, 3)
                    entries[:] = [entry for entry in entries if entry[0] is not None and entry[0] >= mark]
                    entries += [(number, cold)] * bool(cold) + [(None, body)]
                    folder.fold(cell, cold, body, number, mark, lambda number=number: finished.append(number))
                if rng.random() < 0.2:
                    await asyncio.sleep(0.001)
            while len(finished) <= numbers[-1]:
                await asyncio.sleep(0.01)

    for numbers in (range(150), range(150, 300)):
        asyncio.run(write(numbers))
        assert reopened(tmp_path) == {cell: [body for _, body in entries] for cell, entries in model.items()}
    assert finished == list(range(300))


WRITER = """
import asyncio, pathlib, sys
from draftcell.storage.folder import DataFolder
async def main():
    folder = DataFolder(pathlib.Path(sys.argv[1]))
    for number in range(10**9):
        folder.append(0, b"%d" % number, lambda number=number: print(number, flush=True))
        await asyncio.sleep(0.0005)
asyncio.run(main())
"""


def test_a_second_server_is_refused_and_a_killed_one_loses_nothing_it_finished(tmp_path):
    with subprocess.Popen([sys.executable, "-c", WRITER, tmp_path], stdout=subprocess.PIPE) as writer:
        try:
            finished = [writer.stdout.readline().strip() for _ in range(200)]
            with pytest.raises(UserError, match="another server is using"):
                reopened(tmp_path)
        finally:
            writer.kill()
        finished += writer.stdout.read().split()
    assert reopened(tmp_path)[0][: len(finished)] == finished


def test_only_the_owner_can_read_the_folder(tmp_path):
    async def modes():
        with closing(DataFolder(tmp_path / "new/data")) as folder:
            await synced(folder.append, 0, b"a prompt")
            return {path.stat().st_mode & 0o777 for path in [folder.path, *folder.path.iterdir()]}

    assert asyncio.run(modes()) == {0o700, 0o600}


def test_a_newer_format_is_refused_and_left_alone(tmp_path):
    filled(tmp_path, [b"kept"])
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as db:
        db.execute("PRAGMA user_version = 2")
    before = (tmp_path / FILE_NAME).read_bytes()
    for _ in range(2):
        with pytest.raises(UserError, match="has format 2, and this draftcell reads up to 1"):
            reopened(tmp_path)
    assert (tmp_path / FILE_NAME).read_bytes() == before


def test_a_file_in_the_folders_place_gets_one_line(tmp_path):
    (tmp_path / "data").write_text("")
    with pytest.raises(UserError, match="cannot use the data folder: Not a directory"):
        reopened(tmp_path / "data")


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: data.replace(b"entry 7", b"entry 8"),
        lambda data: data[: len(data) // 2],
        lambda data: b"not a database" * 100,
        lambda data: data[:4096] + bytes(4096) + data[8192:],
    ],
    ids=["one byte", "cut short", "garbage", "a zeroed page"],
)
def test_a_corrupt_folder_is_moved_aside_and_loads_empty(tmp_path, damage):
    filled(tmp_path, [b"entry %d" % number + bytes(500) for number in range(100)])
    damaged = damage((tmp_path / FILE_NAME).read_bytes())
    (tmp_path / FILE_NAME).write_bytes(damaged)
    assert reopened(tmp_path) == {}
    assert [path.read_bytes() for path in tmp_path.glob(f"corrupt-*/{FILE_NAME}")] == [damaged]
    filled(tmp_path, [b"new"])
    assert reopened(tmp_path) == {0: [b"new"]}


def test_no_flipped_byte_changes_what_is_loaded(tmp_path):
    rng = random.Random(1)
    entries = [rng.randbytes(rng.choice([20, 300, 5000])) for _ in range(8)]
    filled(tmp_path, entries)
    good = (tmp_path / FILE_NAME).read_bytes()
    schema = good.index(b"CREATE TRIGGER")
    places = [*range(60), *range(64, 130), *range(schema - 20, 4096 + 30, 7), *rng.sample(range(len(good)), 60)]
    for place in places:
        path = tmp_path / f"{place}-{rng.random()}"
        path.mkdir()
        (path / FILE_NAME).write_bytes(good[:place] + bytes([good[place] ^ 1 << rng.randrange(8)]) + good[place + 1 :])
        loaded = reopened(path).get(0, [])
        assert loaded in (entries, []), place
        filled(path, [b"more"])
        assert reopened(path) == {0: [*loaded, b"more"]}, place


def test_a_full_disk_is_retried_in_order_and_logged_once(tmp_path, caplog):
    entries, finished = [bytes([number]) * 200_000 for number in range(20)], []

    async def write():
        with closing(DataFolder(tmp_path)) as folder:
            limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
            try:
                for number, entry in enumerate(entries):
                    folder.append(0, entry, lambda number=number: finished.append(number))
                    await asyncio.sleep(0.04)
                assert "cannot write" in folder.problem
                assert len(finished) < 10
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)
                signal.signal(signal.SIGXFSZ, handler)
            await synced(folder.append, 0, b"last")
            assert not folder.problem

    asyncio.run(write())
    assert finished == list(range(20))
    assert reopened(tmp_path) == {0: [*entries, b"last"]}
    assert [record.levelno for record in caplog.records] == [logging.ERROR, logging.WARNING]


def test_the_queue_has_a_bound(tmp_path, monkeypatch):
    monkeypatch.setattr(folder_module, "MOST_QUEUED_BYTES", 10_000)

    async def write():
        with closing(DataFolder(tmp_path)) as folder:
            for _ in range(5):
                await synced(folder.append, 0, bytes(6000))
            folder.append(0, bytes(6000), lambda: None)
            with pytest.raises(BrokenPromiseError):
                folder.append(0, bytes(6000), lambda: None)

    asyncio.run(write())


def test_the_size_levels_off(tmp_path):
    async def sizes():
        with closing(DataFolder(tmp_path)) as folder:
            for clock in range(150):
                for _ in range(10):
                    folder.append(0, bytes(10_000), lambda: None)
                await synced(folder.fold, 0, bytes(50_000), bytes(100_000), clock, clock - 10)
                yield sum(path.stat().st_size for path in tmp_path.iterdir())

    async def collect():
        return [size async for size in sizes()]

    seen = asyncio.run(collect())
    assert seen[-1] < 1.1 * seen[50]
