"""Erasures in the real record stores, and in a real data folder."""

import asyncio
import random
import shutil
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
import uvloop
from storage.test_records import store

from draftcell.disk import erasure_file
from draftcell.disk.erasure_file import ErasureLog
from draftcell.protocol.erasures import ERASURE_BYTES
from draftcell.records import client as record_client
from draftcell.records.client import AGES_AT_ONCE, CellRecords, opened_for_command
from draftcell.records.etcd_member import EtcdMember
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


def test_etcd_tells_an_erasures_age_and_never_overstates_it(tmp_path):
    async def run():
        async with store("etcd", tmp_path) as (_, etcd), opened_for_command(etcd.settings) as records:
            (dated, other), began = unpack(in_part(7, 2)), time.monotonic()
            await records.start_age(dated)
            await asyncio.sleep(2.1)
            await records.start_age(dated)  # as when the command is run again
            assert 1 <= await records.age_s(dated) <= time.monotonic() - began
            assert await records.age_s(other) == 0

    uvloop.run(run())


def ages_from(records, erasures):
    records.read_ages(erasures, (answer := asyncio.get_running_loop().create_future()).set_result)
    return answer


def test_etcd_counts_on_from_the_age_that_a_server_gives_with_an_erasure(tmp_path):
    async def run():
        async with store("etcd", tmp_path) as (connect, etcd), opened_for_command(etcd.settings) as records:
            recent, ancient, ageless = unpack(packed := in_part(7, 3))
            (write,), began = writes([7], await records.read_erasures([7]), packed), time.monotonic()
            client, landed = connect().records, asyncio.get_running_loop().create_future()
            client.read_erasures([7], landed.set_result, landed.set_result)  # as a server does before it writes
            await landed
            landed = asyncio.get_running_loop().create_future()
            write = write._replace(ages_s=((recent, 500.9), (ancient, 1e9)))
            client.write_erasures(write, landed.set_result, landed.set_result)
            assert await landed is True
            assert 499 <= await records.age_s(recent) <= 500.9 + time.monotonic() - began
            assert 86_400 <= await records.age_s(ancient) <= 1e9
            assert await records.age_s(ageless) == 0

    uvloop.run(run())


def test_etcd_tells_the_ages_of_several_batches_of_erasures(tmp_path, monkeypatch):
    async def run():
        async with store("etcd", tmp_path) as (connect, etcd), opened_for_command(etcd.settings) as records:
            for erasure in (erasures := unpack(in_part(7, 2 * AGES_AT_ONCE + 1))):
                await records.start_age(erasure)
            await asyncio.sleep(2.1)
            ages_s = await ages_from(connect().records, erasures)
            assert set(ages_s) == set(erasures) and min(ages_s.values()) >= 1

    monkeypatch.setattr(record_client, "AGES_READ_FOR_S", 60.0)
    uvloop.run(run())


def test_a_failed_call_for_an_age_is_told_from_an_erasure_that_has_none(tmp_path, monkeypatch):
    post, failures = EtcdMember._post, [ConnectionResetError()]

    async def failing_once(member, path, *arguments):
        if path == "lease/timetolive" and failures:
            raise failures.pop()
        return await post(member, path, *arguments)

    async def run():
        async with store("etcd", tmp_path) as (connect, etcd), opened_for_command(etcd.settings) as records:
            await records.start_age(erasure := in_part(7, 1))
            await asyncio.sleep(2.1)
            monkeypatch.setattr(EtcdMember, "_post", failing_once)
            client, ageless = connect().records, in_part(8, 1)
            assert await ages_from(client, [erasure]) == {}
            ages_s = await ages_from(client, [erasure, ageless])
            assert ages_s[erasure] >= 1 and ages_s[ageless] == 0

    uvloop.run(run())


def test_a_slow_store_is_asked_for_one_batch_of_ages_and_holds_the_erasures_up_no_longer(monkeypatch):
    async def slow_age_s(erasure):
        return await asyncio.sleep(0.1, 7.0)

    async def run():
        return await ages_from(CellRecords(SimpleNamespace(age_s=slow_age_s)), erasures)

    erasures = unpack(in_part(7, 3 * AGES_AT_ONCE))
    monkeypatch.setattr(record_client, "AGES_READ_FOR_S", 0.05)
    assert asyncio.run(run()) == dict.fromkeys(erasures[:AGES_AT_ONCE], 7.0)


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
