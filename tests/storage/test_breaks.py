"""A reading's era changes whenever the store may have been restored, and otherwise seldom."""

import asyncio
import shutil
import signal
import sqlite3
from contextlib import closing, suppress

import pytest
import uvloop
from storage.test_records import FailedError, store

from draftcell.ports import Reading


async def look(client):
    async with asyncio.timeout(60):
        while True:
            with suppress(FailedError):
                return await client.look(0)
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("notes", [(), ("-era",), ("-rows",), ("-era", "-rows")])
@pytest.mark.parametrize("put_back", [shutil.copyfile, shutil.copy2, shutil.move])
def test_a_sqlite_file_that_is_put_back_begins_an_era_and_other_servers_writes_do_not(put_back, notes, tmp_path):
    async def run():
        async with store("sqlite", tmp_path) as (connect, _):
            client, other, file = connect(), connect(), tmp_path / "records.sqlite"
            await client.swap(0, None, b"first")
            before = await client.look(0)
            for path in (file, *(f"{file}{note}" for note in notes)):
                shutil.copy2(path, f"{path}.backup")
            assert await other.swap(0, await other.look(0), b"second")
            assert (await client.look(0)).era == before.era
            await asyncio.sleep(0.02)  # a file's times are only as fine as the kernel's tick
            for path in (file, *(f"{file}{note}" for note in notes)):
                put_back(f"{path}.backup", path)
            assert await client.swap(0, before, b"decided before") is False
            after = await client.look(0)
            assert (after.value, after.era != before.era) == (b"first", True)

    uvloop.run(run())


def test_a_write_by_the_last_release_begins_an_era_for_its_own_cell_alone(tmp_path):
    async def run():
        async with store("sqlite", tmp_path) as (connect, _):
            client = connect()
            assert await client.swap(0, None, b"ours") and await client.swap(1, None, b"theirs")
            ours, theirs = await client.look(0), await client.look(1)
            await asyncio.sleep(0.02)
            with closing(sqlite3.connect(tmp_path / "records.sqlite")) as db, db:
                db.execute("UPDATE records SET value = ? WHERE cell = 1", (b"changed",))
            assert await client.look(0) == ours
            assert (await client.look(1)).era != theirs.era

    uvloop.run(run())


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ["etcd", "etcd-tls"])
def test_an_etcd_that_is_put_back_begins_an_era(kind, tmp_path):
    async def run():
        async with store(kind, tmp_path) as (connect, etcd):
            client = connect()
            await client.swap(0, None, b"first")
            before, data = await client.look(0), tmp_path / "e0"
            etcd.processes[0].send_signal(signal.SIGSTOP)
            shutil.copytree(data, tmp_path / "backup")
            etcd.processes[0].send_signal(signal.SIGCONT)
            assert await look(client) == before
            assert await connect().swap(0, b"first", b"second")
            etcd.kill(0)
            shutil.rmtree(data)
            (tmp_path / "backup").rename(data)
            etcd.start(0)
            await etcd.ready()
            after = await look(client)
            assert after == before._replace(era=after.era) != before
            assert await client.swap(0, before, b"decided before") is False
            assert await client.swap(0, after, b"decided after") is True

    uvloop.run(run())


async def anchored(client):
    """Writes a record, and returns its first reading once a connection is held to each of three members."""
    await client.swap(0, None, b"first")
    before = await client.look(0)
    async with asyncio.timeout(30):
        while len(client.records._store._connections._anchors) < 3:
            await look(client)
    return before


@pytest.mark.cluster
def test_the_loss_of_etcds_leader_is_no_break(tmp_path):
    async def run():
        async with store("etcd", tmp_path, members=3) as (connect, etcd):
            client = connect()
            before = await anchored(client)
            etcd.kill(await etcd.leader())
            await etcd.ready()
            assert await look(client) == before

    uvloop.run(run())


@pytest.mark.cluster
def test_a_member_that_restarts_during_a_quota_alarm_is_no_break(tmp_path):
    async def run():
        async with store("etcd", tmp_path, members=3) as (connect, etcd):
            client = connect()
            before = await anchored(client)
            member = (await etcd.call("maintenance/status", {}))["header"]["member_id"]
            await etcd.call("maintenance/alarm", {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"})
            etcd.kill(0)
            etcd.start(0)
            await etcd.ready()
            async with asyncio.timeout(60):
                while str in map(type, (await client.records._store.survey(patient=True)).values()):
                    pass
            assert await look(client) == before

    uvloop.run(run())


@pytest.mark.cluster
@pytest.mark.parametrize("paused", [1, 2])
def test_calls_that_pile_up_while_etcd_has_no_leader_are_no_break(paused, tmp_path):
    async def run():
        async with store("etcd", tmp_path, members=3) as (connect, etcd):
            client = connect()
            before = await anchored(client)
            leader = await etcd.leader()
            members = [etcd.processes[(leader + each) % 3] for each in range(paused)]
            for member in members:
                member.send_signal(signal.SIGSTOP)
            looks = asyncio.gather(*(look(client) for _ in range(4)))
            await asyncio.sleep(4)
            for member in members:
                member.send_signal(signal.SIGCONT)
            assert {*await looks, await look(client)} == {before}

    uvloop.run(run())


def test_every_call_is_answered_when_a_break_ends_a_connection_with_questions_queued(tmp_path):
    async def run():
        async with store("etcd", tmp_path) as (connect, etcd):
            port, old, links = int(etcd.settings.etcd[0].rsplit(":", 1)[1]), set(), set()

            async def pump(reader, writer, link):
                with closing(writer), suppress(OSError):
                    while data := await reader.read(65536):
                        if link not in old:
                            writer.write(data)

            async def relay(reader, writer):
                links.add(writer)
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(pump(reader, far_writer, writer), pump(far_reader, writer, writer))

            async with await asyncio.start_server(relay, "127.0.0.1", 0) as server:
                client = connect(etcd=(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",))
                before = await look(client)
                old |= links  # they fall silent, and new ones work
                answers = await asyncio.gather(*(client.look(0) for _ in range(6)), return_exceptions=True)
                assert {type(answer) for answer in answers} <= {Reading, FailedError}
                assert (await look(client)).era != before.era
                await client.aclose()

    uvloop.run(run())
