import asyncio
import logging
import random
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from functools import partial

import pytest
from folders import everything, files_bytes, fill, no_restart, opened, piece, reopened, swept, synced, take

from draftcell.errors import BrokenPromiseError, UserError
from draftcell.storage import contents
from draftcell.storage import folder as folder_module
from draftcell.storage.entries import FILE_NAME, CorruptError
from draftcell.storage.folder import DataFolder

WAL = f"{FILE_NAME}-wal"
MIXED = [piece(n, stop=20 - n % 2, prompt=f"<prompt {n}>".ljust(10_000), prefix=("<system>",)) for n in range(120)]


def folder_at(path):
    return closing(DataFolder(path, 900, no_restart))


async def appended(folder, entry, cell=0):
    done = asyncio.Event()
    folder.append(cell, entry, done.set)
    await asyncio.wait_for(done.wait(), 20)


def logs(path):
    async def load():
        with folder_at(path) as folder:
            return folder.load()

    return asyncio.run(load())


def flip(path, place, bit=0):
    data = bytearray(path.read_bytes())
    data[place] ^= 1 << bit
    path.write_bytes(data)


def test_writes_of_several_cells_finish_and_load_in_order(tmp_path):
    rng, model, finished = random.Random(1), {}, []

    async def write(numbers):
        with folder_at(tmp_path) as folder:
            for number in numbers:
                cell, body = rng.randrange(3), rng.randbytes(rng.choice([0, 1, 50, 9000]))
                model.setdefault(cell, []).append(body)
                folder.append(cell, body, partial(finished.append, number))
                if rng.random() < 0.2:
                    await asyncio.sleep(0.001)
            while len(finished) <= numbers[-1]:
                await asyncio.sleep(0.01)

    for numbers in (range(150), range(150, 300)):
        asyncio.run(write(numbers))
        assert logs(tmp_path) == {cell: (entries, True) for cell, entries in model.items()}
    assert finished == list(range(300))


WRITER = """
import asyncio, pathlib, sys
from folders import opened, piece, synced, take
async def main():
    async with opened(pathlib.Path(sys.argv[1])) as (_, copy):
        for number in range(10**9):
            take(copy, piece(number, touched=number // 10, prompt=f"{number:16000}"))
            await synced(copy)
            print(number, flush=True)
asyncio.run(main())
"""


def test_a_second_server_is_refused_and_a_killed_one_loses_nothing_it_finished(tmp_path, request, caplog):
    command, tests = [sys.executable, "-c", WRITER, tmp_path], request.path.parent.parent
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=tests) as writer:
        try:
            finished = [writer.stdout.readline() for _ in range(200)]
            with pytest.raises(UserError, match="another server is using"):
                reopened(tmp_path)
        finally:
            writer.kill()
        finished += writer.stdout.read().split()
    assert {int(each.head.request.prompt) for each in reopened(tmp_path).values()} >= set(map(int, finished))
    assert not [record for record in caplog.records if record.levelno >= logging.ERROR]


def test_only_the_owner_can_read_the_folder(tmp_path):
    async def modes():
        async with opened(tmp_path / "new/data") as (folder, copy):
            for each in MIXED:
                take(copy, each)
            await synced(copy)
            assert list(folder.path.glob("sessions-*"))
            return {path.stat().st_mode & 0o777 for path in [folder.path, *folder.path.iterdir()]}

    assert asyncio.run(modes()) == {0o700, 0o600}


def test_a_newer_format_is_refused_and_left_alone(tmp_path):
    fill(tmp_path, MIXED)
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as db:
        db.execute("PRAGMA user_version = 3")
    before = files_bytes(tmp_path)
    for _ in range(2):
        with pytest.raises(UserError, match="has format 3, and this draftcell reads up to 2"):
            reopened(tmp_path)
    assert files_bytes(tmp_path) == before


def salvaged(path, saved):
    """The sessions that are left. Each is as it was saved, and the copy does not pass for a whole one."""

    async def load():
        async with opened(path) as (_, copy):
            assert not copy.whole
            return everything(copy), copy.table.clock

    left, clock = asyncio.run(load())
    assert clock <= max(each.touched for each in saved)
    expected = {each.session: each for each in saved}
    assert left == {session: expected[session] for session in left}
    return left


def test_a_file_in_the_folders_place_gets_one_line(tmp_path):
    (tmp_path / "data").write_text("")
    with pytest.raises(UserError, match="cannot use the data folder: Not a directory"):
        reopened(tmp_path / "data")


@pytest.mark.parametrize("name", [FILE_NAME, "sessions-*"])
@pytest.mark.parametrize(
    ("damage", "sound"),  # of 120 sessions, half are in the log. Nothing is taken back if none of its entries is left.
    [
        (lambda data: data.replace(b"<prompt", b"<Prompt"), (0, 60)),
        (lambda data: data.replace(b"<system>", b"<System>"), (60, 60)),
        (lambda data: data[: len(data) // 2], (0, 89)),
        (lambda data: b"not a database" * 100, (0, 60)),
        (lambda data: data[:4096] + bytes(4096) + data[8192:], (120, 60)),
    ],
    ids=["a prompt", "a prefix", "cut short", "garbage", "a zeroed page"],
)
def test_a_corrupt_folder_is_moved_aside_and_loads_nothing_that_is_damaged(tmp_path, name, damage, sound):
    fill(tmp_path, MIXED)
    (path,) = tmp_path.glob(name)
    path.write_bytes(damaged := damage(path.read_bytes()))
    left = salvaged(tmp_path, MIXED)
    assert len(left) == sound[name != FILE_NAME]
    assert [path.read_bytes() for path in tmp_path.glob(f"corrupt-*/{name}")] == [damaged]
    fill(tmp_path, [more := piece(9999)])
    assert reopened(tmp_path) == left | {more.session: more}


def test_a_missing_segment_is_corruption(tmp_path):
    fill(tmp_path, MIXED)
    archived = sum(
        each.head.request.prompt.encode() in next(tmp_path.glob("sessions-*")).read_bytes() for each in MIXED
    )
    next(tmp_path.glob("sessions-*")).unlink()
    assert len(salvaged(tmp_path, MIXED)) == len(MIXED) - archived


def test_no_flipped_bit_changes_what_is_loaded(tmp_path, monkeypatch):
    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 1000)
    rng, good = random.Random(1), tmp_path / "good"
    pieces = [piece(n, stop=20 - n % 2, touched=n // 4, prefix=("<system>",)) for n in range(30)]
    fill(good, pieces, at_once=3)
    expected, outcomes, kept = {each.session: each for each in pieces}, set(), []
    data = (good / FILE_NAME).read_bytes()
    used = [place for place in range(64, len(data)) if data[place]]
    for place in [
        *range(60),
        *rng.sample(used, 150),
        *(data.index(pieces[0].session[:12]) + n for n in range(-12, 24)),
    ]:
        path = tmp_path / "flipped"
        shutil.copytree(good, path)
        flip(path / FILE_NAME, place, rng.randrange(8))
        loaded = reopened(path)
        assert loaded == expected or loaded == salvaged(path, pieces), place
        outcomes.add(loaded == expected)
        kept += [len(loaded)] * bool(list(path.glob("corrupt-*")))
        fill(path, [more := piece(99, touched=9)])
        assert reopened(path) == loaded | {more.session: more}, place
        shutil.rmtree(path)
    assert outcomes == {True, False}
    assert sorted(kept)[len(kept) // 2] > len(pieces) * 0.8  # a bit in the header or the schema costs all


@pytest.mark.parametrize("number", [0, 3, 29])
def test_a_session_whose_row_names_no_segment_is_found_missing(tmp_path, monkeypatch, number):
    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 1000)
    fill(tmp_path, [piece(n) for n in range(60)], at_once=3)
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as db, db:
        assert db.execute("UPDATE sessions SET segment = 0 WHERE id = ?", (piece(number).session,)).rowcount == 1
    assert len(salvaged(tmp_path, [piece(n) for n in range(60) if n != number])) == 59
    assert list(tmp_path.glob("corrupt-*"))


@pytest.mark.parametrize("found_by", ["a read", "the check"])
def test_damage_that_the_start_did_not_reach_restarts_the_server_without_that_session(tmp_path, monkeypatch, found_by):
    monkeypatch.setattr(contents, "CHECKED_AT_START_BYTES", 0)
    monkeypatch.setattr(folder_module, "CHECK_AFTER_S", 0 if found_by == "the check" else 3600)
    fill(tmp_path, MIXED)
    (segment,) = tmp_path.glob("sessions-*")
    flip(segment, segment.read_bytes().index(b"<prompt 0>"))

    async def run():
        restarted = asyncio.Event()
        async with opened(tmp_path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda: {0: copy.remnant()}
            if found_by == "a read":
                with pytest.raises(CorruptError):
                    copy.table.get(MIXED[0].session)
            await asyncio.wait_for(restarted.wait(), 20)

    asyncio.run(run())
    assert len(salvaged(tmp_path, MIXED[1:])) == len(MIXED) - 1
    assert len(list(tmp_path.glob("corrupt-*/sessions-*"))) == 1
    assert "its files were moved to corrupt-" in started(tmp_path)[2]


def crashed(tmp_path):
    """A folder with 200 synced writes, as a kill would leave it."""

    async def write():
        async with opened(tmp_path / "live") as (_, copy):
            copy.whole = True
            for number in range(200):
                shutil.copy(tmp_path / "live/last-write", tmp_path / "before the last")
                take(copy, piece(number, stop=1))
                await synced(copy)
            shutil.copytree(tmp_path / "live", tmp_path / "crashed")

    asyncio.run(write())
    return tmp_path / "crashed"


def started(path):
    async def start():
        async with opened(path) as (folder, copy):
            return len(everything(copy)), copy.whole, folder.damage

    return asyncio.run(start())


@pytest.mark.parametrize("place", [0, 17, 21, 30, 41, 100_000, 500_000])
def test_a_flipped_bit_in_sqlites_log_is_reported_and_the_copy_no_longer_counts_as_whole(tmp_path, caplog, place):
    folder = crashed(tmp_path)
    flip(folder / WAL, place)
    sessions, whole, damage = started(folder)
    assert (sessions < 200, whole) == (True, False)
    assert "entries.sqlite-wal is damaged" in damage
    assert [record.levelno for record in caplog.records if damage in record.message] == [logging.ERROR]
    assert started(folder) == (sessions, False, "")


def test_a_kill_is_not_reported_and_a_torn_last_write_gets_only_a_warning(tmp_path, caplog):
    folder, torn = crashed(tmp_path), tmp_path / "torn"
    shutil.copytree(folder, torn)
    assert (started(folder), caplog.records) == ((200, True, ""), [])
    flip(torn / WAL, -100)
    shutil.copy(tmp_path / "before the last", torn / "last-write")  # a write that is torn was never finished
    assert started(torn) == (199, True, "")
    assert [record.levelno for record in caplog.records] == [logging.WARNING]


def test_a_full_disk_is_retried_in_order_and_logged_once(tmp_path, caplog):
    pieces = [piece(number, prompt=f"{number:200000}") for number in range(20)]

    async def write():
        async with opened(tmp_path) as (folder, copy):
            limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
            try:
                for each in pieces:
                    take(copy, each)
                    await asyncio.sleep(0.04)
                while not folder.problem:
                    await asyncio.sleep(0.01)
                assert copy.synced < 10
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)
                signal.signal(signal.SIGXFSZ, handler)
            await synced(copy)
            assert not folder.problem

    asyncio.run(write())
    assert reopened(tmp_path) == {each.session: each for each in pieces}
    told = [record.levelno for record in caplog.records if "took" not in record.message]
    assert told == [logging.ERROR, logging.WARNING]


def test_the_queue_has_a_bound(tmp_path, monkeypatch):
    monkeypatch.setattr(folder_module, "MOST_QUEUED_BYTES", 10_000)

    async def write():
        with folder_at(tmp_path) as folder:
            for _ in range(5):
                await appended(folder, bytes(6000))
            folder.append(0, bytes(6000), lambda: None)
            with pytest.raises(BrokenPromiseError):
                folder.append(0, bytes(6000), lambda: None)

    asyncio.run(write())


def test_the_size_levels_off(tmp_path):
    async def sizes():
        async with opened(tmp_path, retention_s=15) as (folder, copy):
            for clock in range(100):
                copy.table.expire(clock - 15)
                take(copy, *(piece(10 * clock + n, touched=clock, prompt=f"{n:16000}") for n in range(10)))
                await synced(copy)
                await swept(folder)
                yield sum(path.stat().st_size for path in tmp_path.iterdir())

    async def collect():
        return [size async for size in sizes()]

    seen = asyncio.run(collect())
    assert max(seen[60:]) < 1.1 * max(seen[:30])
