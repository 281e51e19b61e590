"""The index changes under a running server. A session that it hides is never called missing."""

import asyncio
import os
import re
import sqlite3
from contextlib import closing

import pytest
from folders import fill, opened, piece, swept, take
from fuzz.rogues import Wire
from msgspec.structs import replace
from simulated import running

from draftcell.protocol.phone import VERSION, Hello, Resume, encode
from draftcell.sessions.archive import Archive
from draftcell.sessions.table import owner
from draftcell.storage.contents import Contents
from draftcell.storage.entries import FILE_NAME, CorruptError
from draftcell.storage.files import lock
from draftcell.storage.segments import Segment

PIECES = [piece(number, touched=number // 100 * 60, prompt=f"<{number}>".ljust(3000)) for number in range(300)]


@pytest.fixture
def path(tmp_path):
    fill(tmp_path / "data", PIECES)
    return tmp_path / "data"


def flip(path, session, bit):
    """In place, and with the time put back, as a disk would."""
    was = (file := path / FILE_NAME).stat()
    data = bytearray(file.read_bytes())
    for found in re.finditer(b"(?<!\xc4\x0c)" + re.escape(session), bytes(data)):  # in the index, and not in a log
        data[found.start() + bit // 8] ^= 1 << bit % 8
    with file.open("r+b") as stream:
        stream.write(data)
    os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))


def archived(path):
    with closing(sqlite3.connect(path / FILE_NAME)) as db:
        sessions = [session for (session,) in db.execute("SELECT id FROM sessions")]
    assert len(sessions) > 150
    return sessions


def found(reader, session):
    """True also if the search itself meets the damage."""
    try:
        return reader.find(session) is not None
    except CorruptError:
        return True


def test_a_file_that_was_changed_is_checked_whole_before_another_write_is_confirmed(path):
    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (_, copy):
            flip(path, session, 88)
            os.utime(path / FILE_NAME, (1, 1))
            write_number = take(copy, piece(1000, stop=1, touched=120))
            while not restarted.is_set():
                assert copy.synced < write_number
                await asyncio.sleep(0.01)
            copy.synced = copy.written

    session = archived(path)[50]
    asyncio.run(run())


@pytest.mark.parametrize("bit", [7, 0, 40, 95])
def test_a_search_that_silent_damage_misleads_reports_it(path, bit):
    sessions, sound = archived(path), (path / FILE_NAME).read_bytes()
    for hidden in sessions[::7]:
        (path / FILE_NAME).write_bytes(sound)
        with closing(Contents(path, held := lock(path))) as contents:
            contents.open()
            contents.start()
            flip(path, hidden, bit)
            reader = contents.reader(0, lambda error: None)
            assert all(found(reader, each) for each in sessions)
            for search in (reader.find, reader.confirm_absent):
                with pytest.raises(CorruptError):
                    search(hidden)
        os.close(held)


@pytest.mark.parametrize("search", ["confirm_absent", "find"])
@pytest.mark.parametrize("change", ["DELETE FROM sessions", "UPDATE sessions SET segment = 77"])
def test_a_row_that_the_disk_silently_drops_is_missed(path, change, search):
    session = archived(path)[50]
    with closing(Contents(path, held := lock(path))) as contents, closing(sqlite3.connect(path / FILE_NAME)) as db:
        contents.open()
        contents.start()
        os.close(held)
        with db:
            db.execute(f"{change} WHERE id = ?", (session,))
        with pytest.raises(CorruptError):
            getattr(contents.reader(0, lambda error: None), search)(session)


@pytest.mark.parametrize("read", ["listing", "touched_in"])
@pytest.mark.parametrize(
    "change", ["DELETE FROM sessions", "UPDATE sessions SET segment = 77", "UPDATE sessions SET touched = touched + 7"]
)
def test_a_row_that_is_hidden_from_a_catch_up_is_missed(path, change, read):
    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (_, copy):
            table = copy.table
            assert len(getattr(table, read)(table.sums())) == len(PIECES)
            hidden = next(session for session in sessions if session not in table.sessions)
            with closing(sqlite3.connect(path / FILE_NAME)) as db, db:
                db.execute(f"{change} WHERE id = ?", (hidden,))
            with pytest.raises(CorruptError):
                getattr(table, read)(table.sums())
            assert restarted.is_set()

    sessions = archived(path)
    asyncio.run(run())


def test_listings_during_writes_erasures_and_expiry_show_no_damage(path):
    async def run():
        async with opened(path) as (_, copy):
            table = copy.table
            for number, each in enumerate(PIECES):
                take(copy, replace(each, touched=180 + number))
                table.expire(number // 2)
                if number % 50 == 49:
                    copy.erase({owner(PIECES[-number].head.phone): 130 + number})
                    copy.save([])
                while copy.synced < copy.written:
                    assert len(table.listing(table.sums())) >= len(table)
                    await asyncio.sleep(0)

    asyncio.run(run())


def test_an_id_that_was_damaged_before_the_start_is_found_before_the_check_reaches_it(path, monkeypatch):
    monkeypatch.setattr("draftcell.storage.contents.CHECKED_AT_START_BYTES", 0)
    flip(path, session := archived(path)[50], 88)
    with closing(Contents(path, held := lock(path))) as contents:
        contents.open()
        contents.start()
        os.close(held)
        with pytest.raises(CorruptError):
            contents.reader(0, lambda error: None).confirm_absent(session)


def test_calling_a_session_unknown_reads_no_other_sessions_text(path, monkeypatch):
    async def run():
        async with opened(path) as (folder, _):
            monkeypatch.setattr(Segment, "read", lambda *_: pytest.fail("any phone can ask for this at will"))
            folder.archive(0).confirm_absent(bytes(12))

    asyncio.run(run())


def test_searches_during_writes_show_no_damage(path):
    async def run():
        async with opened(path) as (folder, copy):
            for number, each in enumerate(PIECES):  # each moves to a newer segment, and the old ones expire
                take(copy, replace(each, touched=180 + number))
                copy.table.expire(number // 2)
                while copy.synced < copy.written:
                    for other in PIECES[max(number - 5, 0) : number + 1]:
                        folder.archive(0).confirm_absent(other.session)
                    await asyncio.sleep(0)

    asyncio.run(run())


def test_a_sound_index_shows_no_damage(path):
    async def run():
        async with opened(path) as (folder, _):
            for session in [*archived(path), *(piece(number).session for number in range(1000, 1100))]:
                folder.archive(0).confirm_absent(session)

    asyncio.run(run())


def test_a_file_or_link_beside_the_folders_that_were_set_aside_goes_with_them(path, tmp_path):
    async def run():
        async with opened(path) as (folder, _):
            (path / "corrupt-1").mkdir()
            (path / "corrupt-1.tgz").write_text("packed evidence")
            (path / "corrupt-2").symlink_to(tmp_path / "elsewhere")
            (path / "corrupt-3").symlink_to(tmp_path / "nowhere")
            await asyncio.wait_for(swept(folder, older_than_s=0), 20)

    (tmp_path / "elsewhere/kept").mkdir(parents=True)
    asyncio.run(run())
    assert not [name for name in os.listdir(path) if name.startswith("corrupt-")]  # noqa: PTH208
    assert (tmp_path / "elsewhere/kept").exists()


@pytest.mark.parametrize("moved", [False, True])
def test_no_phone_is_told_that_its_session_is_unknown_until_the_archive_has_confirmed_it(monkeypatch, moved):
    asked = []
    monkeypatch.setattr(Archive, "confirm_absent", lambda _, session: asked.append(session))
    sim = running(1, 1, for_s=1)
    server = sim.primary(1)
    link = Wire(server, server.node.accept_phone)
    link.tell(encode(Hello(VERSION, 1, "ann")))
    link.tell(encode(Resume(1, bytes(12), 0, from_cell=0 if moved else None)))
    sim.run_for(2)
    assert any(b"unknown_session" in said for said in link.said)
    assert asked == [bytes(12)] * (1 + moved)
