"""A full disk on which files cannot grow, but can be overwritten, as on ext4, XFS or tmpfs."""

import asyncio
import errno
import os
import random
import resource
import shutil
from contextlib import closing, suppress

import psutil
import pytest
from folders import (
    RECORD,
    as_a_kill_leaves,
    by_id,
    everything,
    expire,
    file_of,
    files_bytes,
    no_restart,
    opened,
    piece,
    reopened,
    started,
    swept,
    synced,
    take,
)
from real_fleet import first_tokens, real_fleet, resumed, until

from draftcell.client import Request
from draftcell.disk.cell_queue import CellQueue
from draftcell.disk.folder import DataFolder
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.lab.check.target import target_reply
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.births import new_birth, new_id
from draftcell.sessions.erasures import ID_BYTES, Erasures, owner, owners


def bobs(number, **options):
    return piece(number, phone="bob", prompt=f"<live {number}>", **options)


def adas(number, **options):
    return piece(number, phone="ada", prompt=f"<private {number}>", **options)


ARCHIVED = [bobs(1, prefix=("<shared>",)), adas(2, prefix=("<shared>", "<private block>")), bobs(3), adas(4)]
RUNNING = [adas(5, stop=9, prefix=("<private logged>",)), bobs(6, stop=9, prefix=("<shared>",)), adas(7, stop=9)]
LIVE = by_id(each for each in ARCHIVED + RUNNING if each.head.phone == "bob")
ERASURE = owner("ada") + bytes(ID_BYTES)
DATED_ERASURE = owner("ada") + new_id(1000.0, 0)


class Disk:
    def __init__(self, monkeypatch):
        self.full = self.copies_on_write = self.has_a_little_room = False
        self.before_a_change = lambda: None
        self._failed_tries = 0
        pwrite, ftruncate, attempt = os.pwrite, os.ftruncate, CellQueue._try

        def write(file, data, place):
            if self.full:
                self.before_a_change()
                room = 0 if self.copies_on_write else os.fstat(file).st_size - place
                if self.has_a_little_room:
                    room = max(room, 4096 - place)
                if room <= 0:
                    raise OSError(errno.ENOSPC, "No space left on device")
                data = data[: min(room, max(len(data) // 2, 40))]  # so that a crash can come within a frame
            return pwrite(file, data, place)

        def truncate(file, size):
            if self.full:
                self.before_a_change()
            ftruncate(file, size)

        def counted(queue):
            done = attempt(queue)
            self._failed_tries += not done
            return done

        monkeypatch.setattr(os, "pwrite", write)
        monkeypatch.setattr(os, "ftruncate", truncate)
        monkeypatch.setattr(CellQueue, "_try", counted)
        monkeypatch.setattr("draftcell.disk.folder.is_full", lambda path: self.full)
        monkeypatch.setattr("draftcell.disk.cell_queue.RETRY_EVERY_S", 0.005)

    async def tried(self):
        """Wait until a try that began after this call has failed."""
        enough = self._failed_tries + 2
        async with asyncio.timeout(60):
            while self._failed_tries < enough:
                await asyncio.sleep(0.001)


@pytest.fixture
def disk(monkeypatch):
    return Disk(monkeypatch)


def erase(copy, name):
    copy.table.erasures.add(owner(name) + bytes(ID_BYTES))
    copy.erase({owner(name)})


async def prepare(copy):
    copy.record, copy.whole = RECORD, True
    take(copy, *ARCHIVED)
    await synced(copy)
    copy.stall()  # a compaction, which archives them
    take(copy, *RUNNING)
    await synced(copy)


def on_disk(path, erasures=None):
    """What a start would find. It changes no file."""
    disk = WaitingDisk(path)
    return everything(SessionLog(0, disk, RealClock(), disk.load()[0], 900, erasures))


def test_erased_text_leaves_the_log_and_the_archive_and_the_copy_is_whole_once_there_is_room(tmp_path, disk):
    async def run():
        async with opened(tmp_path) as (folder, copy):
            await prepare(copy)
            assert b"<private 2>" in next(tmp_path.glob("cell-0/sessions-*")).read_bytes()
            disk.full = True
            erase(copy, "ada")
            await disk.tried()
            assert b"<private" not in files_bytes(tmp_path)
            assert on_disk(tmp_path) == everything(copy) == LIVE
            disk.full = False
            await synced(copy)
            await swept(folder)

    asyncio.run(run())
    assert started(tmp_path) == (LIVE, True, "")


def test_a_crash_at_any_step_loses_no_live_session_and_the_next_start_finishes_the_work(tmp_path, disk):
    crashes = []

    async def run():
        async with opened(tmp_path / "running") as (_, copy):
            await prepare(copy)

            def crash():
                if not crashes or files_bytes(crashes[-1]) != files_bytes(tmp_path / "running"):
                    crashes.append(shutil.copytree(tmp_path / "running", tmp_path / f"crash-{len(crashes)}"))

            disk.full, disk.before_a_change = True, crash
            erase(copy, "ada")
            await disk.tried()
            disk.full, disk.before_a_change = False, lambda: None

    async def start_again(path):
        assert on_disk(path).items() >= LIVE.items()
        assert await start_full(path, disk) == LIVE and b"vate" not in files_bytes(path)

    asyncio.run(run())
    assert len(crashes) > 10
    for path in crashes:
        asyncio.run(start_again(path))
        assert reopened(path) == LIVE


@pytest.mark.parametrize("long_full", [False, True])
def test_expired_text_leaves_files_that_have_live_text_too(tmp_path, disk, long_full):
    live = [bobs(11, touched=40), bobs(12, stop=9, touched=40)]

    async def run():
        async with opened(tmp_path) as (_, copy):
            take(copy, adas(1), adas(2, stop=9), *live)
            copy.stall()
            await synced(copy)
            disk.full = True
            if long_full:  # the marks rise before the disk counts as stalled, and behind a compaction that waits
                erase(copy, "nobody")
                expire(copy, 30)
                copy.save([])
                copy._unsynced_since[0] -= 10
            expire(copy, 30)
            copy.save([])
            await disk.tried()
            assert b"<private" not in files_bytes(tmp_path) and on_disk(tmp_path) == by_id(live)
            disk.full = False

    asyncio.run(run())


@pytest.mark.parametrize("alone", [False, True])
def test_a_reply_that_came_after_the_erasure_stays(tmp_path, disk, alone):
    (later := adas(1)).born = new_birth(2000.0)

    async def run():
        async with opened(tmp_path) as (_, copy):
            take(copy, later, *([] if alone else [bobs(2)]))
            copy.erase(set())  # after which only the archive has them
            await synced(copy)
            disk.full = True
            copy.table.erasures.add(DATED_ERASURE)
            copy.erase({owner("ada")})
            await disk.tried()
            assert on_disk(tmp_path)[later.session] == later
            disk.full = False

    asyncio.run(run())


async def start_full(path, disk):
    """Start on a full disk, knowing of the erasure. Returns the sessions."""
    disk.full = True
    with closing(DataFolder(path, 900, no_restart)) as folder:
        copy = SessionLog(0, folder, RealClock(), folder.load()[0], 900, Erasures(ERASURE))
        await disk.tried()
        sessions = everything(copy)
    disk.full = False
    return sessions


@pytest.mark.parametrize("stop", [9, 20])
@pytest.mark.parametrize("archived", [False, True])
def test_a_spared_reply_outlasts_a_crash_just_after_the_erasures_first_write(tmp_path, stop, archived):
    async def run():
        copy = SessionLog(0, folder := WaitingDisk(tmp_path), RealClock(), Stored([]), 900)
        (later := adas(1, stop=stop)).born = new_birth(2000.0)
        take(copy, later)
        if archived:
            copy.table.follow(60)
            copy.erase(set())
        folder.finish()
        copy.table.erasures.add(DATED_ERASURE)
        copy.erase({owner("ada")})
        while len(folder._writes) > 1:
            folder._writes.pop()
        folder.finish()
        assert on_disk(tmp_path, Erasures(DATED_ERASURE)) == by_id([later])

    asyncio.run(run())


def test_text_that_a_failed_write_left_goes_and_is_not_written_again(tmp_path, disk):
    running = tmp_path / "running"

    async def run():
        async with opened(running) as (folder, copy):
            take(copy, bobs(3))
            copy.stall()
            take(copy, adas(1), bobs(2))
            await synced(copy)
            disk.full = disk.has_a_little_room = True
            copy.erase(set())
            await disk.tried()
            with folder._queue(0).changing:
                killed = as_a_kill_leaves(running)
            assert b"<private" in file_of(killed, "sessions").read_bytes()
            erase(copy, "ada")
            await disk.tried()
            with folder._queue(0).changing:
                assert b"<private" not in files_bytes(running)
            disk.full = False
        assert await start_full(killed, disk) == on_disk(running) == by_id([bobs(2), bobs(3)])
        assert b"<private" not in files_bytes(killed)

    asyncio.run(run())


def test_a_block_stays_if_a_waiting_write_uses_it(tmp_path, disk):
    newcomer = bobs(8, stop=9, prefix=("<private logged>",))

    async def run():
        async with opened(tmp_path) as (_, copy):
            await prepare(copy)
            take(copy, bobs(9))
            await synced(copy)
            disk.full = True
            copy.stall()
            take(copy, newcomer)
            erase(copy, "ada")
            await disk.tried()
            assert b"<private logged>" in files_bytes(tmp_path) and b"<private 5>" not in files_bytes(tmp_path)
            disk.full = False

    asyncio.run(run())


def test_no_write_after_an_erasure_counts_on_an_earlier_block_even_in_the_same_log(tmp_path, monkeypatch):
    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 1)

    async def run():
        copy = SessionLog(0, folder := WaitingDisk(tmp_path), RealClock(), Stored([]), 900)
        take(copy, *(bobs(number, stop=9) for number in range(5)))
        folder.finish()
        copy.erase(set())  # the new log will take five steps
        take(copy, adas(6, stop=9, prefix=("<block>",)))
        erase(copy, "ada")
        take(copy, bobs(7, stop=9, prefix=("<block>",)))
        (_, _, purge, _), (_, entries, _, _) = list(folder._writes)[-2:]
        assert not purge.rotate and b"<block>" in b"".join(entries)

    asyncio.run(run())


def test_a_start_does_not_look_for_what_was_overwritten_in_a_segment_that_it_would_not_check(
    tmp_path, disk, monkeypatch
):
    monkeypatch.setattr("draftcell.disk.cell_files.CHECKED_AT_START_BYTES", 0)
    live = [bobs(2), bobs(3, touched=100)]

    async def run():
        async with opened(tmp_path) as (_, copy):
            take(copy, adas(1), *live)
            copy.erase(set())
        await start_full(tmp_path, disk)
        os.utime(next(tmp_path.glob("cell-0/sessions-0-*")), (0, 0))  # the latest is checked first
        assert await start_full(tmp_path, disk) == by_id(live)

    asyncio.run(run())


def test_a_log_that_a_crash_left_undeleted_goes(tmp_path, disk):
    async def run():
        async with opened(tmp_path) as (_, copy):
            await prepare(copy)
            old_log = file_of(tmp_path, "log")
            data = old_log.read_bytes()
            erase(copy, "ada")
        old_log.write_bytes(data)
        assert await start_full(tmp_path, disk) == LIVE

    asyncio.run(run())
    assert b"<private" not in files_bytes(tmp_path) and started(tmp_path)[:2] == (LIVE, True)


def test_a_disk_that_copies_on_write_keeps_every_frame_until_it_has_room(tmp_path, disk):
    async def run():
        async with opened(tmp_path) as (folder, copy):
            await prepare(copy)
            disk.full = disk.copies_on_write = True
            erase(copy, "ada")
            await disk.tried()
            assert on_disk(tmp_path) == by_id(ARCHIVED, RUNNING) and copy.clogged
            disk.full = False
            await synced(copy)
            await swept(folder)

    asyncio.run(run())
    assert started(tmp_path) == (LIVE, True, "") and b"<private" not in files_bytes(tmp_path)


def test_files_that_were_set_aside_go_although_the_erasure_cannot_be_saved(tmp_path):
    async def run():
        async with opened(tmp_path) as (folder, _):
            (tmp_path / "corrupt-replaced").write_text("<private>")
            await swept(folder)
            assert b"<private>" in files_bytes(tmp_path)
            folder.knows_erasures = lambda: True
            await swept(folder)

    asyncio.run(run())
    assert b"<private>" not in files_bytes(tmp_path)


@pytest.mark.parametrize("seed", range(12))
def test_random_histories_keep_all_that_was_synced_and_nothing_that_was_dropped(tmp_path, disk, monkeypatch, seed):
    monkeypatch.setattr("draftcell.replication.session_log.COMPACT_AT_BYTES", 300)  # so that a new log takes steps
    rng, made, lengths = random.Random(seed), {}, {}

    def grow(copy, second):
        number = rng.choice([len(made), *(n for n in made if 0 < lengths[n] < 20)])
        if number not in made:
            blocks = tuple(f"<block {n}>" for n in sorted(rng.sample(range(8), rng.randrange(3))))
            made[number], lengths[number] = {"phone": f"rider {rng.randrange(4)}", "prefix": blocks}, 0
        start, stop = lengths[number], rng.choice([20, lengths[number] + 1])
        each = piece(number, start, stop, second, **made[number])
        each.named = copy.table.erasures.named(made[number]["phone"])
        if start and copy.table.get(each.session) is None:
            lengths[number] = 20
        else:
            lengths[number] = stop
            take(copy, each)

    def check(copy, saved):
        alive, found, data = everything(copy), on_disk(tmp_path), files_bytes(tmp_path)
        for session in saved.keys() & alive.keys():
            assert found[session].tokens.startswith(saved[session].tokens)
        texts = {text for each in alive.values() for text in (each.head.request.prompt, *each.head.request.prefix)}
        every = {*(f"<prompt {n}>" for n in made), *(f"<block {n}>" for n in range(8))}
        assert not [text for text in every - texts if text.encode() in data]

    async def run():
        async with opened(tmp_path) as (folder, copy):
            second = 0
            for _ in range(4):
                for _ in range(rng.randrange(5, 30)):
                    grow(copy, second := second + rng.randrange(4))
                await synced(copy)
                saved, disk.full = everything(copy), True
                copy.erase(set())  # it needs a new log, so no write after it is done
                for _ in range(3):
                    for _ in range(rng.randrange(8)):
                        grow(copy, second := second + rng.randrange(4))
                    expire(copy, max(second - rng.randrange(30, 200), 0))
                    erasure = owner(f"rider {rng.randrange(4)}") + rng.randbytes(ID_BYTES)
                    copy.erase(owners(copy.table.erasures.add(erasure)))
                    await disk.tried()
                    with folder._queue(0).changing:
                        check(copy, saved)
                disk.full = False
                await synced(copy)
                await swept(folder)
                assert on_disk(tmp_path) == everything(copy)

    asyncio.run(run())


@pytest.mark.cluster
def test_erased_text_leaves_a_stopped_cells_last_copy_whose_other_reply_is_then_resumed(tmp_path):
    request = Request("<live>", 2, 200)

    async def ask(fleet):
        async with fleet.client("ada") as client:
            async for _ in client.ask(Request("<private>", 2, 5)):
                pass

    def gone():
        with suppress(FileNotFoundError):
            return b"<private>" not in files_bytes(tmp_path / "a")

    with real_fleet(tmp_path) as fleet:
        asyncio.run(ask(fleet))
        seen = asyncio.run(first_tokens(fleet, request))
        for name in "bc":
            fleet.kill(name)
            shutil.rmtree(tmp_path / name)
        # A new log begins with more than this, and the frames of the old one lie below it.
        psutil.Process(fleet.servers["a"].process.pid).rlimit(resource.RLIMIT_FSIZE, (60_000, 60_000))
        assert not gone()
        fleet.run("erase", "ada", "--timeout-s", "1")
        until(gone, 60)
        fleet.kill("a")
        for name in "abc":
            fleet.start(name)
        fleet.opened()
        primary = until(lambda: next((name for name in "abc" if fleet.cell(name).get("serving")), None))
        assert seen + asyncio.run(resumed(fleet, primary, "rider", request, len(seen))) == target_reply(1, request)
