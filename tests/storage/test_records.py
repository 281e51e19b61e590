import asyncio
import os
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, closing, suppress

import psutil
import pytest
import uvloop
from aiohttp import ClientSession, web
from certificates import local_tls
from msgspec.structs import replace
from tools import need

from draftcell.errors import UserError
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.records import sqlite_worker
from draftcell.records.client import CellRecords, open_store
from draftcell.records.store import LINEAGE, StoreError
from draftcell.settings import RecordSettings, TlsSettings


class FailedError(Exception):
    pass


class Client:
    def __init__(self, settings):
        self.records = CellRecords(open_store(settings))
        self.aclose = self.records.close

    async def call(self, method, *arguments):
        answer = asyncio.get_running_loop().create_future()
        method(*arguments, answer.set_result, lambda reason: answer.set_exception(FailedError(reason)))
        assert not answer.done()
        return await asyncio.wait_for(answer, 5)

    async def look(self, cell):
        return (await self.call(self.records.read, cell))._replace(date=None)

    async def read(self, cell):
        return (await self.look(cell)).value

    async def probe(self):
        self.records.probe((answer := asyncio.get_running_loop().create_future()).set_result)
        return await answer

    def swap(self, cell, old, new):
        return self.call(self.records.swap, cell, old, new)


@asynccontextmanager
async def store(kind, folder, members=1):
    """Yields a function that opens clients, and the etcd cluster if there is one."""
    async with AsyncExitStack() as stack:
        settings, etcd = RecordSettings(sqlite=str(folder / "records.sqlite")), None
        if kind != "sqlite":
            need("etcd")
            tls = local_tls(folder / "tls") if kind == "etcd-tls" else None
            etcd = await stack.enter_async_context(LocalEtcd(folder, members, tls))
            settings = etcd.settings

        def connect(**changes):
            client = Client(replace(settings, **changes))
            stack.push_async_callback(client.aclose)
            return client

        yield connect, etcd


@pytest.mark.parametrize("kind", ["sqlite", "etcd", "etcd-tls"])
def test_compare_and_swap(kind, tmp_path):
    async def count_up(client, name):
        won = []
        while len(won) < 8:
            try:
                old = await client.read(5)
                number = int(old.split()[0]) + 1 if old else 0
                if await client.swap(5, old, b"%d %d" % (number, name)):
                    won.append(number)
            except FailedError:
                unsure.append(name)
        return won

    async def run():
        async with store(kind, tmp_path) as (connect, _):
            one, other, value = connect(), connect(), bytes(range(256))
            assert await one.read(0) is None
            assert await one.swap(0, b"", b"a") is False
            assert await one.swap(0, None, value) is True
            assert await other.swap(0, None, b"b") is False
            assert await other.swap(0, value[:-1], b"b") is False
            assert (await other.read(0), await other.read(1)) == (value, None)
            assert await other.swap(0, value, b"") is True
            assert await one.read(0) == b""
            assert await one.swap(0, None, b"c") is False

            wins = await asyncio.gather(*(count_up(connect(), name) for name in range(4)))
            assert len({number for won in wins for number in won}) == 32
            assert 32 <= int((await one.read(5)).split()[0]) + 1 <= 32 + len(unsure)

    unsure = []
    uvloop.run(run())


def test_a_deleted_replaced_or_garbled_file_is_noticed(tmp_path):
    async def run():
        file = tmp_path / "records.sqlite"
        async with store("sqlite", tmp_path) as (connect, _):
            client = connect()
            await client.swap(0, None, b"first")
            assert file.stat().st_mode & 0o777 == 0o600
            shutil.copy(file, tmp_path / "backup")
            await client.swap(0, b"first", b"second")
            (tmp_path / "backup").replace(file)
            assert await client.swap(0, b"second", b"third") is False
            assert await client.read(0) == b"first"
            file.unlink()
            assert await client.swap(0, b"first", b"third") is False
            assert await client.read(0) is None
            file.write_bytes(b"garbage" * 100)
            with pytest.raises(FailedError, match="not a database"):
                await client.read(0)
            with pytest.raises(UserError, match="a folder that exists"):
                connect(sqlite=str(tmp_path / "missing/records.sqlite"))

    uvloop.run(run())


def test_a_locked_file_fails_in_time_and_a_killed_worker_is_replaced(tmp_path):
    async def run():
        async with store("sqlite", tmp_path) as (connect, _):
            client = connect()
            await client.swap(0, None, b"a")
            with closing(sqlite3.connect(tmp_path / "records.sqlite", isolation_level=None)) as db:
                db.execute("BEGIN IMMEDIATE")
                assert await client.read(0) == b"a"
                with pytest.raises(FailedError):
                    await client.swap(0, b"a", b"b")
                swap = asyncio.ensure_future(client.swap(0, b"a", b"b"))
                await asyncio.sleep(0.1)
                (worker,) = [child for child in psutil.Process().children() if str(tmp_path) in str(child.cmdline())]
                worker.kill()
                with pytest.raises(FailedError, match="worker"):
                    await swap
            await asyncio.sleep(0.2)
            assert await client.swap(0, b"a", b"c") is True

    uvloop.run(run())


SWAPPER = """
import asyncio, os, sys
from draftcell.settings import RecordSettings
from draftcell.records import sqlite_worker
from draftcell.records.client import CellRecords, open_store
async def main():
    records = CellRecords(open_store(RecordSettings(sqlite=sys.argv[1])))
    def again(_):
        records.read(9, lambda old: records.swap(9, old, os.urandom(8), again, again), again)
    records.read(9, lambda _: (print(flush=True), again(None)), print)
    await asyncio.sleep(60)
asyncio.run(main())
"""


def test_a_stopped_server_blocks_nobody_and_a_killed_one_leaves_no_worker(tmp_path):
    async def run(swapper):
        async with store("sqlite", tmp_path) as (connect, _):
            client, old = connect(), None
            for number in range(40):
                await asyncio.sleep(0.01)
                os.killpg(swapper.pid, signal.SIGSTOP)
                assert await client.swap(0, old, old := b"%d" % number) is True
                os.killpg(swapper.pid, signal.SIGCONT)
            assert await client.read(9) is not None

    command = [sys.executable, "-c", SWAPPER, tmp_path / "records.sqlite"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as swapper:
        try:
            swapper.stdout.readline()
            (worker,) = psutil.Process(swapper.pid).children()
            uvloop.run(run(swapper))
        finally:
            swapper.kill()
    until = time.monotonic() + 10
    with suppress(psutil.NoSuchProcess):
        while worker.status() != psutil.STATUS_ZOMBIE:
            assert time.monotonic() < until
            time.sleep(0.02)


@pytest.mark.cluster
def test_etcd_members_may_be_silent_dead_or_without_a_leader(tmp_path):
    async def run():
        async with store("etcd", tmp_path, members=3) as (connect, etcd):
            leader = await etcd.leader()
            follower = (leader + 1) % 3
            client = connect(etcd=etcd.settings.etcd[follower:] + etcd.settings.etcd[:follower])
            etcd.processes[follower].send_signal(signal.SIGSTOP)
            assert await client.swap(0, None, b"a") is True
            etcd.processes[follower].send_signal(signal.SIGCONT)

            etcd.kill(await etcd.leader())
            await etcd.ready()
            assert await client.swap(0, b"a", b"b") is True

            etcd.kill(await etcd.leader())
            for call in (lambda: client.read(0), lambda: client.swap(0, b"b", b"c")):
                with pytest.raises(FailedError, match=r"^etcd: http://127\.0\.0\.1"):
                    await call()
            for member in {0, 1, 2} - set(etcd.processes):
                etcd.start(member)
            await etcd.ready()
            assert await client.read(0) == b"b"

    uvloop.run(run())


def test_etcd_over_tls_checks_both_ends(tmp_path):
    async def run():
        async with store("etcd-tls", tmp_path) as (connect, etcd):
            ours, foreign = etcd.settings.tls, local_tls(tmp_path / "foreign")
            bad = [TlsSettings(ca=ours.ca), replace(foreign, ca=ours.ca), replace(ours, ca=foreign.ca)]
            answers = await asyncio.gather(*(connect(tls=tls).read(0) for tls in bad), return_exceptions=True)
            assert [type(answer) for answer in answers] == [FailedError] * 3
            assert await connect().swap(0, None, b"a") is True
            assert await connect(prefix="another fleet/").read(0) is None

    uvloop.run(run())


@pytest.mark.cluster
@pytest.mark.parametrize(("members", "reloaded"), [(1, False), (1, True), (3, False)])
def test_a_token_from_before_a_restore_is_replaced(members, reloaded, tmp_path):
    async def run():
        async with store("etcd", tmp_path / "etcd", members) as (_, etcd):
            await etcd.call("auth/user/add", {"name": "root", "password": "open"})
            await etcd.call("auth/user/grant", {"user": "root", "role": "root"})
            await etcd.call("auth/enable", {})
            (tmp_path / "password").write_text("open")
            settings = replace(etcd.settings, user="root", password_file=str(tmp_path / "password"))

            async def restart(meanwhile):
                for member in range(members):
                    etcd.kill(member)
                meanwhile()
                for member in range(members):
                    etcd.start(member)
                for _ in range(50):  # each with a new login
                    async with closing_store(settings) as fresh:
                        if not any(isinstance(found, str) for found in (await fresh.survey(patient=True)).values()):
                            return
                    await asyncio.sleep(0.2)
                raise AssertionError("etcd did not start again")

            def put_back():
                shutil.rmtree(tmp_path / "etcd")
                (tmp_path / "backup").rename(tmp_path / "etcd")

            await restart(lambda: shutil.copytree(tmp_path / "etcd", tmp_path / "backup"))
            async with closing_store(settings) as writer, closing_store(settings) as held:
                for cell in range(100):
                    assert await writer.swap(cell, None, b"later")
                await held.survey(patient=True)
                await restart(put_back)
                if reloaded:
                    await held.reload(settings)
                else:
                    with pytest.raises(StoreError, match="no answer in time"):
                        await held.read(0)
                assert await held.swap(0, None, b"failed over")

    uvloop.run(run())


@asynccontextmanager
async def closing_store(settings):
    opened = open_store(settings)
    try:
        yield opened
    finally:
        await opened.close()


def test_a_store_that_is_over_its_quota_says_so(tmp_path):
    async def run():
        async with store("etcd", tmp_path) as (connect, etcd):
            member = (await etcd.call("maintenance/status", {}))["header"]["member_id"]
            await etcd.call("maintenance/alarm", {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"})
            assert await connect().read(0) is None
            with pytest.raises(FailedError, match="over its quota: compact"):
                await connect().swap(0, None, b"new")
            assert "over its quota: compact" in await connect().probe()

    uvloop.run(run())


def test_a_probe_fails_where_sqlite_can_be_read_but_not_written(tmp_path):
    async def run():
        async with store("sqlite", tmp_path) as (connect, _):
            client = connect()
            assert await client.swap(0, None, b"first") and await client.probe() == ""
            resource.prlimit(client.records._store._worker.process.pid, resource.RLIMIT_FSIZE, (0, 0))
            assert await client.read(0) == b"first"
            assert "disk" in await client.probe()

    uvloop.run(run())


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
def test_a_probe_changes_nothing(kind, tmp_path):
    async def run():
        async with store(kind, tmp_path) as (connect, _):
            client = connect()
            for value in (None, b"a lineage"):
                assert value is None or await client.swap(LINEAGE, None, value)
                before = await client.look(LINEAGE)
                assert await client.probe() == ""
                assert await client.look(LINEAGE) == before

    uvloop.run(run())


@asynccontextmanager
async def member(handle):
    """Stands in for an etcd member, and refuses what that does before it looks at a call."""

    async def serve(request):
        if "Grpc-Timeout" in request.headers:
            return web.Response(status=400, text="invalid grpc-timeout")
        if "Expect" in request.headers:
            (refusal := web.Response(status=417)).force_close()
            return refusal
        return await handle(request)

    runner = web.ServerRunner(web.Server(serve))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    try:
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


@asynccontextmanager
async def meddler(url, meddle):
    """A way to etcd on which `meddle(forward)` decides what becomes of each write."""

    async def handle(request):
        body = await request.read()

        async def forward():
            async with ClientSession() as http, http.post(url + request.path, data=body) as response:
                return web.Response(body=await response.read())

        return await (meddle(forward) if b"request_put" in body else forward())

    async with member(handle) as port:
        yield f"http://127.0.0.1:{port}"


def test_a_retried_swap_is_never_a_clean_false_and_never_lands_twice(tmp_path):
    async def run():
        async with store("etcd", tmp_path) as (connect, etcd):
            url, other, held = etcd.settings.etcd[0], connect(), []

            async def swap_through(meddle, cell):
                await other.swap(cell, None, b"old")
                async with meddler(url, meddle) as first, aclosing(connect(etcd=(first, url))) as client:
                    return await client.swap(cell, b"old", b"new")

            async def lose_the_reply(forward):
                await forward()
                return web.Response(status=503)

            async def lose_the_reply_and_move_on(forward):
                await forward()
                await other.swap(1, b"new", b"newer")
                return web.Response(status=503)

            async def hold(forward):
                held.append(forward)
                return web.Response(status=503)

            assert await swap_through(lose_the_reply, 0) is True
            with pytest.raises(FailedError, match="perhaps after this swap landed"):
                await swap_through(lose_the_reply_and_move_on, 1)
            assert await swap_through(hold, 2) is True
            assert await other.swap(2, b"new", b"old") is True
            await held[0]()
            assert await other.read(2) == b"old"

    uvloop.run(run())


@pytest.mark.parametrize("existing", [False, True])
def test_what_root_makes_for_a_sqlite_store_belongs_to_the_servers_user(tmp_path, monkeypatch, existing):
    path, given = tmp_path / "records", {}
    if existing:
        path.touch()
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "fchown", lambda file, *owner: given.update({os.fstat(file).st_ino: owner}))
    assert sqlite_worker.answer(str(path), float("inf"), [], 0, None, "00") == {"value": True}
    made = {each for each in tmp_path.iterdir() if not (existing and each == path)}
    assert len(made) == 3 - existing
    assert given == {each.stat().st_ino: (path.stat().st_uid, path.stat().st_gid) for each in made}
