import asyncio
import fcntl
import itertools
import logging
import queue
import random
import resource
import signal
import subprocess
import sys
import threading
from contextlib import ExitStack, closing, suppress
from functools import partial

import pytest
from folders import by_id, expire, files_bytes, fill, no_restart, opened, piece, reopened, swept, synced, take
from msgspec.structs import replace

from draftcell.disk import cell_files, cell_queue, index
from draftcell.disk.folder import DataFolder
from draftcell.disk.open_file import CorruptError, OpenFile
from draftcell.errors import BrokenPromiseError, UserError
from draftcell.ports import Stored

MIXED = [piece(n, stop=20 - n % 2, prompt=f"<prompt {n}>".ljust(10_000), prefix=("<system>",)) for n in range(120)]


def folder_at(path):
    return closing(DataFolder(path, 900, no_restart))


async def appended(folder, entry, cell=0):
    done = asyncio.Event()
    folder.append(cell, [entry], done.set)
    await asyncio.wait_for(done.wait(), 20)


def logs(path):
    async def load():
        with folder_at(path) as folder:
            return folder.load()

    return asyncio.run(load())


def test_the_writes_of_each_cell_finish_and_load_in_order(tmp_path):
    rng, model, finished = random.Random(1), {}, []

    async def write(numbers):
        with folder_at(tmp_path) as folder:
            for number in numbers:
                cell, body = rng.randrange(3), rng.randbytes(rng.choice([0, 1, 50, 9000]))
                model.setdefault(cell, []).append(body)
                folder.append(cell, [body], partial(finished.append, (cell, number)))
                if rng.random() < 0.2:
                    await asyncio.sleep(0.001)
            while len(finished) <= numbers[-1]:
                await asyncio.sleep(0.01)

    for numbers in (range(150), range(150, 300)):
        asyncio.run(write(numbers))
        assert logs(tmp_path) == {cell: Stored(entries, True) for cell, entries in model.items()}
    assert len(finished) == 300 and sorted(finished, key=lambda each: each[0]) == sorted(finished)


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
            assert list(folder.path.glob("*/sessions-*"))
            return {path.stat().st_mode & 0o777 for path in [folder.path, *folder.path.rglob("*")]}

    assert asyncio.run(modes()) == {0o700, 0o600}


def test_a_newer_format_is_refused_and_left_alone(tmp_path):
    fill(tmp_path, MIXED)
    (tmp_path / "format-5").touch()
    before = files_bytes(tmp_path)
    for _ in range(2):
        with pytest.raises(UserError, match="has format 5, and this draftcell reads up to 4"):
            reopened(tmp_path)
    assert files_bytes(tmp_path) == before


def test_a_file_in_the_folders_place_gets_one_line(tmp_path):
    (tmp_path / "data").write_text("")
    with pytest.raises(UserError, match="cannot use the data folder: Not a directory"):
        reopened(tmp_path / "data")


def test_sessions_and_blocks_with_the_same_key_are_told_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "key", lambda name: name[0] % 3 - 1)
    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 500)
    first, again = ([piece(n, touched=at, prefix=(f"<block {n % 7}>",)) for n in range(60)] for at in (0, 70))
    fill(tmp_path, first + again[::2])
    assert reopened(tmp_path) == by_id(first, again[::2])


def test_a_span_goes_on_in_another_file_once_one_is_full(tmp_path, monkeypatch):
    monkeypatch.setattr(cell_files, "FULL_SEGMENT_BYTES", 100_000)
    fill(tmp_path, pieces := [piece(number, prompt=f"{number:10000}") for number in range(200)])
    assert len(list(tmp_path.glob("cell-0/sessions-0-60-*"))) > 1
    assert reopened(tmp_path) == by_id(pieces)


def test_a_search_for_an_unknown_session_reads_nothing(tmp_path, monkeypatch):
    fill(tmp_path, MIXED)

    async def search():
        async with opened(tmp_path) as (folder, _):
            monkeypatch.delattr(OpenFile, "read")
            assert not any(folder.archive(0).find(piece(number).session) for number in range(200, 400))

    asyncio.run(search())


@pytest.mark.parametrize("reads_a_write", [0, 3])
def test_reads_that_meet_writes_and_expiry_report_no_damage(tmp_path, monkeypatch, reads_a_write):
    """The reader stops before each read of a file, with its rows chosen, and goes on only when it is given a turn."""
    turns, found, read, write = queue.Queue(), [], OpenFile.read, OpenFile.write_unsynced

    def await_turn():
        turns.task_done()
        if not turns.get():
            raise EOFError

    def give_turns(count):
        for _ in range(count):
            turns.put(True)
            turns.join()

    def held_read(*arguments):
        if threading.current_thread().name == "reader":
            await_turn()
        return read(*arguments)

    def keep_reading(reader):
        turns.get()
        with suppress(EOFError):
            for number in itertools.count():
                try:
                    found.extend([*reader.touched_in(range(60)), reader.find(piece(number % 90).session)])
                except (CorruptError, OSError) as error:
                    found.append(error)
                await_turn()

    async def run():
        async with opened(tmp_path, retention_s=15) as (folder, copy):
            threading.Thread(target=keep_reading, args=[folder.archive(0)], name="reader", daemon=True).start()
            for second in range(60):
                expire(copy, second - 5)
                take(copy, *(piece((second * 7 + n) % 90, touched=second, prefix=("<block>",)) for n in range(20)))
                await synced(copy)
                await swept(folder)
                give_turns(1)
                assert not [each for each in found if isinstance(each, Exception)]
        turns.put(False)

    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 500)
    monkeypatch.setattr(DataFolder, "_damaged", lambda _: found.append(CorruptError()))
    monkeypatch.setattr(OpenFile, "read", held_read)
    monkeypatch.setattr(OpenFile, "write_unsynced", lambda *arguments: write(*arguments) or give_turns(reads_a_write))
    asyncio.run(run())
    true = by_id(piece(number, prefix=("<block>",)) for number in range(90))
    assert any(found) and all(replace(each, touched=0) == true[each.session] for each in found if each)


def test_expired_text_leaves_the_files_that_another_program_has_open(tmp_path):
    fill(tmp_path, MIXED)

    async def run():
        async with opened(tmp_path) as (folder, copy):
            expire(copy, 60)
            copy.save([])
            await synced(copy)
            await swept(folder)

    with ExitStack() as stack:
        held = [stack.enter_context(path.open("rb")) for path in tmp_path.rglob("*") if path.is_file()]
        for file in held:
            fcntl.flock(file, fcntl.LOCK_SH)
        asyncio.run(run())
        assert b"<prompt" not in files_bytes(tmp_path) + b"".join(file.read() for file in held)


def test_a_file_or_link_among_what_was_set_aside_goes_with_it(tmp_path):
    path, outside = tmp_path / "data", tmp_path / "outside"

    async def run():
        async with opened(path) as (folder, _):
            (outside / "kept").mkdir(parents=True)
            (path / "corrupt-1.tar").touch()
            (path / "corrupt-2").symlink_to(outside)
            (path / "corrupt-3").mkdir()
            (path / "corrupt-4").symlink_to(tmp_path / "nowhere")
            await swept(folder, 0)

    asyncio.run(run())
    assert not list(path.glob("corrupt-*")) and (outside / "kept").exists()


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
    monkeypatch.setattr(cell_queue, "MOST_QUEUED_BYTES", 10_000)

    async def write():
        with folder_at(tmp_path) as folder:
            for _ in range(5):
                await appended(folder, bytes(6000))
            folder.append(0, [bytes(6000)], lambda: None)
            with pytest.raises(BrokenPromiseError):
                folder.append(0, [bytes(6000)], lambda: None)

    asyncio.run(write())


def test_the_size_levels_off(tmp_path):
    async def sizes():
        async with opened(tmp_path, retention_s=15) as (folder, copy):
            for clock in range(100):
                expire(copy, clock - 15)
                take(copy, *(piece(10 * clock + n, touched=clock, prompt=f"{n:16000}") for n in range(10)))
                await synced(copy)
                await swept(folder)
                yield sum(path.stat().st_size for path in tmp_path.rglob("*"))

    async def collect():
        return [size async for size in sizes()]

    seen = asyncio.run(collect())
    assert max(seen[60:]) < 1.1 * max(seen[:30])
