"""A start on a full disk. A limit on the size of files stands in for one."""

import asyncio
import os
import resource
import shutil
from contextlib import ExitStack, closing, contextmanager, suppress

import psutil
import pytest
from folders import (
    RECORD,
    everything,
    expire,
    file_of,
    files_bytes,
    fill,
    no_restart,
    opened,
    piece,
    reopened,
    synced,
    take,
)
from real_fleet import contents, first_tokens, real_fleet, resumed, until

from draftcell.client import Request
from draftcell.disk.folder import DataFolder
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.lab.check.target import target_reply
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog

PIECES = [piece(n, stop=20 - n % 2, prompt=f"<prompt {n}>".ljust(10_000)) for n in range(120)]
WHOLE = {each.session: each for each in PIECES}
NO_ROOM_AT_ALL, LITTLE_ROOM = 0, 1 << 15


@contextmanager
def full(most_bytes=NO_ROOM_AT_ALL):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (most_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.fixture
def crashed(tmp_path):
    """A folder as a kill leaves it."""

    async def write():
        async with opened(tmp_path / "running") as (_, copy):
            copy.record, copy.whole = RECORD, True
            for first in range(0, len(PIECES), 10):
                take(copy, *PIECES[first : first + 10])
                await synced(copy)
            return shutil.copytree(tmp_path / "running", tmp_path / "crashed")

    return asyncio.run(write())


def given(path, most_bytes=NO_ROOM_AT_ALL):
    async def load():
        with full(most_bytes), closing(DataFolder(path, 900, no_restart)) as folder:
            assert folder.full
            copy = SessionLog(0, folder, RealClock(), folder.load().get(0, Stored([])), 900)
            return everything(copy), copy.whole

    return asyncio.run(load())


@pytest.mark.parametrize("most_bytes", [NO_ROOM_AT_ALL, LITTLE_ROOM])
def test_the_whole_copy_is_given_and_is_still_there_afterwards(crashed, most_bytes):
    before = contents(crashed)
    assert given(crashed, most_bytes) == given(crashed, most_bytes) == (WHOLE, True)
    assert contents(crashed) == before and file_of(crashed, "sessions")
    assert reopened(crashed) == WHOLE


def test_so_is_that_of_a_server_that_was_stopped(tmp_path):
    fill(tmp_path, PIECES)
    before = contents(tmp_path)
    assert given(tmp_path) == (WHOLE, True) and contents(tmp_path) == before


def test_a_new_folder_gives_a_copy_that_is_not_whole(tmp_path):
    assert given(tmp_path) == ({}, False)
    assert reopened(tmp_path) == {}


@pytest.mark.parametrize(("kind", "kept_bytes"), [("log", 0), ("log", 300_000), ("sessions", 0)])
def test_a_copy_with_a_cut_file_does_not_pass_for_whole(crashed, kind, kept_bytes):
    os.truncate(file_of(crashed, kind), kept_bytes)
    before = contents(crashed)
    sessions, whole = given(crashed)
    assert sessions and sessions.items() < WHOLE.items() and not whole
    assert contents(crashed) == before and reopened(crashed) == sessions


def test_the_sound_sessions_of_a_corrupt_folder_are_given(crashed):
    segment = file_of(crashed, "sessions")
    segment.write_bytes(segment.read_bytes().replace(b"<prompt 2>", b"<prompt 3>"))
    sessions, whole = given(crashed)
    assert len(sessions) == len(WHOLE) - 1 and not whole


def test_the_copy_is_stalled_until_there_is_room_and_then_goes_on(crashed, monkeypatch):
    monkeypatch.setattr("draftcell.disk.folder.LOOK_FOR_ROOM_EVERY_S", 0.01)

    async def run():
        with ExitStack() as lack_of_room:
            lack_of_room.enter_context(full(1 << 19))
            async with opened(crashed) as (_, copy):
                copy.stall()
                take(copy, piece(999))
                await asyncio.sleep(0.2)
                assert not copy.synced and copy.stalled_s(RealClock().time()) > 5
                lack_of_room.close()
        assert not copy.stalled_s(RealClock().time())

    asyncio.run(run())
    assert reopened(crashed) == WHOLE | {piece(999).session: piece(999)}


LATER = [piece(999, touched=700, prompt="later")]


@pytest.mark.parametrize(
    ("most_bytes", "live"),
    [(resource.RLIM_INFINITY, []), (NO_ROOM_AT_ALL, []), (NO_ROOM_AT_ALL, LATER)],
)
def test_expired_text_leaves_the_files(crashed, most_bytes, live):
    async def run():
        async with opened(crashed) as (folder, copy):
            if live:
                take(copy, *live)
                await synced(copy)
            with full(most_bytes):
                expire(copy, 600)
                copy.save([])
                while copy.synced < copy.written and not folder.problem:
                    await asyncio.sleep(0.01)
                return b"<prompt " in files_bytes(crashed)

    assert not asyncio.run(run())


@pytest.mark.parametrize("used_again", [False, True])
def test_a_disk_that_has_long_been_full_deletes_each_span_that_expires_and_no_live_session(tmp_path, used_again):
    old, older = piece(1, touched=100, prompt="<old>"), piece(2, prompt="<older>")

    async def run():
        async with opened(tmp_path) as (_, copy):
            for each in older, old, *LATER:
                take(copy, each)
                await synced(copy)
            with full():
                copy.stall()
                copy.save([copy.table.touch(copy.table.get(old.session))] if used_again else [])
                expire(copy, 600)
                copy.save([])
                async with asyncio.timeout(30):
                    while list(tmp_path.glob("cell-0/*-0-60-*")):
                        await asyncio.sleep(0.01)
                on_disk = SessionLog(0, disk := WaitingDisk(tmp_path), RealClock(), disk.load()[0], 900)
                assert everything(on_disk).keys() >= everything(copy).keys()
            return everything(copy)

    assert len(live := asyncio.run(run())) == 1 + used_again
    assert reopened(tmp_path) == live


def test_a_copy_that_was_deleted_for_lack_of_room_is_not_whole_and_fills_again(crashed):
    async def run():
        async with opened(crashed) as (_, copy):
            with full():
                take(copy, piece(500, prompt="<prompt that waits>"))
                copy.discard()
                async with asyncio.timeout(30):
                    while list(crashed.glob("cell-0/*.cell-0")):
                        await asyncio.sleep(0.01)
                assert not WaitingDisk(crashed).load()[0].intact
            take(copy, *LATER)

    asyncio.run(run())
    assert list(reopened(crashed).values()) == LATER and b"<prompt " not in files_bytes(crashed)


@pytest.mark.cluster
def test_a_server_whose_disk_stays_full_deletes_its_copy_once_that_has_expired(tmp_path):
    def gone():
        with suppress(FileNotFoundError):
            return b"<private>" not in files_bytes(tmp_path / "c")

    with real_fleet(tmp_path, retention_s=15) as fleet:
        asyncio.run(first_tokens(fleet, Request("<private>", 2, 20)))
        until(lambda: not gone())
        psutil.Process(fleet.servers["c"].process.pid).rlimit(resource.RLIMIT_FSIZE, (0, 0))
        until(gone, 90)


@pytest.mark.cluster
def test_erased_text_leaves_a_full_disk_although_live_text_shares_its_log(tmp_path):
    async def ask(fleet, name, prompt):
        async with fleet.client(name) as client:
            async for _ in client.ask(Request(prompt, 2, 5)):
                pass

    def holds(name, text):
        with suppress(FileNotFoundError):
            return text in files_bytes(tmp_path / name)
        return True

    with real_fleet(tmp_path) as fleet:
        asyncio.run(ask(fleet, "bob", "<live>"))
        asyncio.run(ask(fleet, "ada", "<private>"))
        until(lambda: holds("c", b"<private>"))
        psutil.Process(fleet.servers["c"].process.pid).rlimit(resource.RLIMIT_FSIZE, (0, 0))
        fleet.run("erase", "ada", "--timeout-s", "1")
        until(lambda: not holds("c", b"<private>"), 60)
        assert holds("a", b"<live>") and holds("b", b"<live>")


@pytest.mark.cluster
def test_a_recovery_takes_the_only_copy_from_a_full_disk_whose_server_carries_on_later(tmp_path):
    request = Request("Next train to Harrow?", 2, 200)

    with real_fleet(tmp_path) as fleet:
        seen = asyncio.run(first_tokens(fleet, request))
        for name in "abc":
            fleet.kill(name)
        for name in "bc":
            shutil.rmtree(tmp_path / name)
            fleet.start(name)
        (tmp_path / "logs" / "a.log").write_text("")  # so that it stays under the limit
        with full(LITTLE_ROOM):
            fleet.start("a")
        primary = until(lambda: next((name for name in "bc" if fleet.cell(name).get("serving")), None))
        until(lambda: "listening for phones" in fleet.log(primary).partition("listening for phones")[2])
        assert seen + asyncio.run(resumed(fleet, primary, "rider", request, len(seen))) == target_reply(1, request)
        assert "a" not in fleet.cell(primary)["standbys"] and "primary in epoch" not in fleet.log("a")
        until(lambda: fleet.cell("a"))
        assert "the disk has stalled" in fleet.http("a", "/status")[1]
        psutil.Process(fleet.servers["a"].process.pid).rlimit(
            resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE)
        )
        fleet.settled("a")
