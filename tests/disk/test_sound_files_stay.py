"""A start deletes no text that it has not read, whether the files are another folder's or the disk has failed."""

import asyncio
import errno
import os
import shutil
import tarfile
from pathlib import Path

import pytest
from folders import by_id, files_bytes, fill, opened, piece, started, swept, synced, take
from real_fleet import contents

from draftcell.errors import UserError
from draftcell.sessions.erasures import owner

PIECES = [piece(number, touched=number) for number in range(30)]


class RestartError(Exception):
    """Leaves a folder whose writes will never be confirmed."""


def assert_refused_and_unchanged(path):
    before = contents(path)
    with pytest.raises(UserError, match="files of two data folders"):
        started(path)
    assert contents(path) == before


def test_a_folder_that_is_copied_over_another_is_refused(tmp_path):
    fill(tmp_path / "old", PIECES)
    fill(tmp_path / "new", [piece(99)])
    assert_refused_and_unchanged(shutil.copytree(tmp_path / "old", tmp_path / "new", dirs_exist_ok=True))


def test_an_old_releases_files_are_not_taken_for_leftovers_once_their_conversion_is_over(tmp_path):
    for check in started, assert_refused_and_unchanged:
        with tarfile.open(Path(__file__).parents[1] / "released" / "format2.tar.gz") as archive:
            archive.extractall(tmp_path, filter="data")
        check(tmp_path / "a")


def fail_reads(monkeypatch, path, kind):
    inodes, read = {file.stat().st_ino for file in path.glob(f"cell-0/{kind}*")}, os.pread

    def failing(descriptor, size, place):
        if os.fstat(descriptor).st_ino in inodes:
            raise OSError(errno.EIO, "Input/output error")
        return read(descriptor, size, place)

    monkeypatch.setattr(os, "pread", failing)


@pytest.mark.parametrize("kind", ["sessions", "log", ""])
def test_text_comes_back_when_read_errors_end(tmp_path, monkeypatch, kind):
    async def save():
        async with opened(tmp_path) as (_, copy):
            take(copy, *PIECES)
            copy.erase([])  # which moves them to a segment
            await synced(copy)
            take(copy, running)

    async def run_on():
        restarted = asyncio.Event()
        async with opened(tmp_path, restart=restarted.set) as (folder, copy):
            assert len(copy.table) <= len(PIECES)
            take(copy, later)
            await synced(copy)
            await swept(folder)
            monkeypatch.undo()
            folder.sweep(3600, lambda: None)
            await asyncio.wait_for(restarted.wait(), 30)

    running, later = piece(50, stop=5, touched=30), piece(51, touched=31)
    asyncio.run(save())
    fail_reads(monkeypatch, tmp_path, kind)
    asyncio.run(run_on())
    for _ in range(2):
        assert started(tmp_path)[:2] == (by_id(PIECES, [running, later]), False)
    assert not list(tmp_path.glob("corrupt-*/*"))


def test_a_folder_is_refused_over_its_own_backup_only_once_that_has_been_started_on(tmp_path):
    async def add(path, number):
        async with opened(path) as (_, copy):
            take(copy, piece(number))
            copy.erase([])  # which begins a new log

    fill(path := tmp_path / "data", PIECES)
    backup = shutil.copytree(path, tmp_path / "backup")
    asyncio.run(add(path, 40))
    overlaid = shutil.copytree(backup, shutil.copytree(path, tmp_path / "overlaid"), dirs_exist_ok=True)
    assert piece(40).session in started(overlaid)[0]
    for number in 41, 42, 43:
        asyncio.run(add(backup, number))
    assert_refused_and_unchanged(shutil.copytree(path, backup, dirs_exist_ok=True))


def test_an_erasure_spares_other_riders_text_that_cannot_be_read_yet(tmp_path, monkeypatch):
    async def erase():
        async with opened(tmp_path) as (folder, copy):
            await synced(copy)
            await swept(folder, older_than_s=0)

    fill(tmp_path, PIECES)
    fail_reads(monkeypatch, tmp_path, "")
    asyncio.run(erase())
    monkeypatch.undo()
    assert started(tmp_path)[0] == by_id(PIECES)


def test_an_erasure_leaves_no_text_in_an_unread_file_that_the_cell_can_do_without(tmp_path, monkeypatch):
    async def erase():
        async with opened(tmp_path) as (folder, copy):
            assert copy.unread
            copy.give_up_unread()
            copy.table.erasures.add(owner("phone") + bytes(8))
            copy.erase([owner("phone")])
            await synced(copy)
            await swept(folder, older_than_s=0)

    fill(tmp_path, [piece(1)])
    fail_reads(monkeypatch, tmp_path, "")
    asyncio.run(erase())
    monkeypatch.undo()
    assert b"<prompt 1>" not in files_bytes(tmp_path)


def test_a_file_that_an_earlier_start_could_not_read_is_never_given_up(tmp_path, monkeypatch):
    """That start may have taken part in a recovery, which then went on without the file."""

    async def start(give_up):
        async with opened(tmp_path) as (folder, copy):
            if give_up:
                copy.give_up_unread()
            await synced(copy)
            await swept(folder, older_than_s=0)

    fill(tmp_path, [piece(1)])
    for give_up in False, True:
        fail_reads(monkeypatch, tmp_path, "")  # the second time, of the copies that took their places too
        asyncio.run(start(give_up))
    monkeypatch.undo()
    assert started(tmp_path)[0] == by_id([piece(1)])


def test_a_quiet_cells_log_comes_back_although_its_note_was_lost_too(tmp_path, monkeypatch):
    async def add(number, new_logs):
        async with opened(tmp_path) as (_, copy):
            for _ in range(new_logs):
                copy.erase([])
                await synced(copy)
            take(copy, piece(number, stop=5))

    asyncio.run(add(1, new_logs=4))
    (tmp_path / "cell-0" / "last-write").unlink()
    fail_reads(monkeypatch, tmp_path, "log")
    asyncio.run(add(2, new_logs=0))
    monkeypatch.undo()
    for _ in range(2):
        assert started(tmp_path)[0] == by_id([piece(1, stop=5), piece(2, stop=5)])


def spoil_inodes(monkeypatch, path, kind, number=errno.EIO):
    """Their names are still listed, but nothing can open, examine, move or delete them."""
    bad = {str(file) for file in path.glob(f"cell-0/{kind}*")}
    assert bad

    def failing(call):
        def run(name, *rest, **keys):
            if str(name) in bad:
                raise OSError(number, os.strerror(number), str(name))
            return call(name, *rest, **keys)

        return run

    for name in "open", "stat", "unlink", "rename", "link":
        monkeypatch.setattr(os, name, failing(getattr(os, name)))


def archive_and_log(path, running):
    async def save():
        async with opened(path) as (_, copy):
            copy.whole = True
            take(copy, *PIECES)
            copy.erase([])  # which moves them to a segment
            await synced(copy)
            take(copy, running)

    asyncio.run(save())


@pytest.mark.parametrize("number", [errno.EIO, errno.EUCLEAN])
@pytest.mark.parametrize("kind", ["index", "sessions", "log", ""])
def test_a_server_runs_beside_files_that_will_not_open_and_has_their_text_once_they_do(
    tmp_path, monkeypatch, kind, number
):
    async def run_on(later):
        async with opened(tmp_path) as (folder, copy):
            assert copy.whole == (kind == "index")
            take(copy, later)
            copy.erase([])
            await synced(copy)
            await swept(folder)
            assert folder.unread == (kind != "index")  # so `erase` fails while a file may hold the text

    running, later = piece(50, stop=5, touched=30), [piece(51, touched=31), piece(52, touched=32)]
    archive_and_log(tmp_path, running)
    spoil_inodes(monkeypatch, tmp_path, kind, number)
    for each in later:
        asyncio.run(run_on(each))
    monkeypatch.undo()
    for _ in range(2):
        assert started(tmp_path)[0] == by_id(PIECES, [running], later)


@pytest.mark.parametrize("why", ["given up", "expired"])
def test_a_file_that_will_not_open_is_deleted_as_an_unread_one_is(tmp_path, monkeypatch, why):
    def failing(name, *rest, open_file=os.open, **keys):
        if Path(name) == segment:
            raise OSError(errno.EIO, "Input/output error")
        return open_file(name, *rest, **keys)

    async def run():
        async with opened(tmp_path) as (folder, copy):
            await swept(folder)
            assert copy.unread and segment.exists()
            if why == "given up":
                copy.give_up_unread()
            folder.sweep(3600, (done := asyncio.Event()).set, unread_s=0 if why == "expired" else 3600)
            await asyncio.wait_for(done.wait(), 60)
            assert not (folder.unread or segment.exists())

    archive_and_log(tmp_path, piece(50, stop=5, touched=30))
    (segment,) = tmp_path.glob("cell-0/sessions-*")
    monkeypatch.setattr(os, "open", failing)
    asyncio.run(run())


@pytest.mark.parametrize("number", [errno.EBADMSG, errno.EUCLEAN])
def test_a_file_systems_own_word_for_damage_counts_as_a_read_error(tmp_path, monkeypatch, number):
    def failing(descriptor, size, place):
        raise OSError(number, os.strerror(number))

    fill(tmp_path, PIECES)
    monkeypatch.setattr(os, "pread", failing)
    assert not started(tmp_path)[1]
    monkeypatch.undo()
    assert started(tmp_path)[0] == by_id(PIECES)


@pytest.mark.parametrize("kind", ["sessions", "log"])
def test_a_deleted_file_that_cannot_be_read_as_it_is_put_back_counts_as_damage_at_once(tmp_path, monkeypatch, kind):
    """Its copy has zeros for good, so other servers must supply that text while they still have it."""

    async def run_on():
        restarted = asyncio.Event()
        async with opened(tmp_path, restart=restarted.set) as (_, copy):
            await synced(copy)
            fail_reads(monkeypatch, tmp_path, kind)
            shutil.rmtree(tmp_path / "cell-0")
            take(copy, piece(51, touched=31))
            async with asyncio.timeout(60):
                while not (restarted.is_set() or copy.synced == copy.written):
                    await asyncio.sleep(0.001)
            assert restarted.is_set() and copy.synced < copy.written
            raise RestartError

    running = piece(50, stop=5, touched=30)
    archive_and_log(tmp_path, running)
    with pytest.raises(RestartError):
        asyncio.run(run_on())
    monkeypatch.undo()
    found, whole, _ = started(tmp_path)
    assert not whole and found.items() <= by_id(PIECES, [running, piece(51, touched=31)]).items()
