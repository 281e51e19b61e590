"""Erasures in the real record stores, and in a real data folder."""

import asyncio
import random
import shutil
import time
from contextlib import asynccontextmanager

import pytest
import uvloop
from storage.test_records import store

from draftcell.disk import erasure_file
from draftcell.disk.erasure_file import ErasureLog
from draftcell.protocol.erasures import ERASURE_BYTES
from draftcell.records import sqlite_worker
from draftcell.sessions.erasures import Erasures, unpack, writes


def in_part(part, count):
    return b"".join(bytes([part]) + random.Random(n).randbytes(ERASURE_BYTES - 1) for n in range(count))


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
def test_a_store_lists_each_part_and_takes_erasures_only_on_the_sums_that_were_read(kind, tmp_path):
    async def run():
        async with store(kind, tmp_path) as (connect, _):
            client, parts = connect(), [0, 0x0F, 0x10, 0xFF]
            records, wanted = client.records, Erasures(b"".join(in_part(part, 70) for part in parts))
            before, empty = await client.look(0), await client.call(records.read_erasures, parts)
            assert (before.erasure_sums, empty) == (b"", (b"", None))

            steps = list(writes(parts, empty, wanted.packed()))
            assert [await client.call(records.write_erasures, step) for step in steps] == [True] * 3
            for stale in (next(writes([7], empty, in_part(7, 1))), steps[1]._replace(packed=in_part(7, 1))):
                assert not await client.call(records.write_erasures, stale)

            for asked in ([0], [0x0F], [0x10, 0xFF], [7]):
                assert await client.call(records.read_erasures, asked) == (wanted.packed(asked), wanted.sums)
            assert await client.swap(0, before, b"first")
            assert (after := await client.look(0)).erasure_sums == wanted.sums
            assert await client.swap(0, after, b"second")

    uvloop.run(run())


@pytest.mark.parametrize("kind", ["sqlite", "etcd", "etcd-tls", "etcd with a password"])
def test_a_reading_has_the_stores_date_and_never_a_later_one(kind, tmp_path):
    async def run():
        async with store(kind, tmp_path) as (connect, etcd):
            account = {}
            if kind == "etcd with a password":
                await etcd.call("auth/user/add", {"name": "root", "password": "open"})
                await etcd.call("auth/user/grant", {"user": "root", "role": "root"})
                await etcd.call("auth/enable", {})
                (tmp_path / "password").write_text("open")
                account = {"user": "root", "password_file": str(tmp_path / "password")}
            client = connect(**account)
            for _ in range(50):
                asked_on = time.time()
                assert int(asked_on) <= (await client.call(client.records.read, 0)).date <= time.time()

    uvloop.run(run())


def test_a_sqlite_stores_date_stays_ahead_of_any_that_its_machine_has_had(tmp_path, monkeypatch):
    def date_given_on(date):
        monkeypatch.setattr(time, "time", lambda: date)
        return sqlite_worker.answer(str(tmp_path / "records.sqlite"), time.monotonic() + 30, [], 0)["date"]

    assert [date_given_on(each) for each in (1000.5, 9000.5)] == [1000.5, 9000.5]
    assert date_given_on(1010.0) > 9060 and date_given_on(9001.0) == 9001.0


@asynccontextmanager
async def opened(folder):
    log = ErasureLog(folder)
    task = asyncio.create_task(log.run())
    yield log
    task.cancel()


def saved(log, packed):
    log.save_erasures(packed, (done := asyncio.Event()).set)
    return asyncio.create_task(asyncio.wait_for(done.wait(), 30))


def add(folder, packed):
    async def run():
        async with opened(folder) as log:
            await saved(log, packed)

    asyncio.run(run())
    return ErasureLog(folder).load_erasures()


def test_a_flipped_bit_costs_one_erasure_and_a_cut_only_those_after_it(tmp_path):
    first, later = in_part(1, 3), in_part(2, 1)
    assert add(tmp_path, first) == first
    sound = (file := tmp_path / "erasures").read_bytes()
    assert file.stat().st_mode & 0o777 == 0o600
    for at in range(len(sound)):
        flipped = sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :]
        for damaged, count in ((flipped, 2), (sound[:at], sound[:at].count(b"\xc1") // 2)):
            file.write_bytes(damaged)
            left = ErasureLog(tmp_path).load_erasures()
            assert len(unpack(left)) == count and set(unpack(left)) < set(unpack(first))
            if at % 10 == 0:
                assert add(tmp_path, later) == left + later


@pytest.mark.parametrize("fate", ["deleted", "cut", "replaced"])
def test_a_file_that_is_changed_under_a_running_server_is_written_again(fate, tmp_path, monkeypatch):
    async def run():
        async with opened(tmp_path) as log:
            await saved(log, in_part(1, 2))
            shutil.copy(file := tmp_path / "erasures", old := tmp_path / "old")
            await saved(log, in_part(2, 2))
            {"deleted": file.unlink, "cut": lambda: file.write_bytes(b""), "replaced": lambda: old.replace(file)}[
                fate
            ]()
            async with asyncio.timeout(30):
                while ErasureLog(tmp_path).load_erasures() != in_part(1, 2) + in_part(2, 2):
                    await asyncio.sleep(0.01)

    monkeypatch.setattr(erasure_file, "LOOK_EVERY_S", 0.01)
    asyncio.run(run())


def test_a_write_that_fails_is_not_done_until_another_try_succeeds(tmp_path, monkeypatch):
    async def run():
        async with opened(folder := tmp_path / "gone") as log:
            saving = saved(log, in_part(1, 1))
            assert not (await asyncio.wait([saving], timeout=0.1))[0]
            folder.mkdir()
            await saving
            assert ErasureLog(folder).load_erasures() == in_part(1, 1)

    monkeypatch.setattr(erasure_file, "LOOK_EVERY_S", 0.01)
    asyncio.run(run())
