"""The slower the record store is, the less a server asks of it."""

import asyncio
from collections import Counter
from contextlib import aclosing, asynccontextmanager, suppress

import pytest
from aiohttp import web
from client.stub_cell import in_loop
from storage.test_reaching_etcd import EMPTY
from storage.test_records import Client, FailedError, member, store

from draftcell.settings import RecordSettings


@asynccontextmanager
async def etcd_that(delays_s, members=1, status=200, **settings):
    """Yields a client, and the count of each call that reaches the members."""
    calls = Counter()

    async def handle(request):
        calls[call := request.path.rpartition("/")[2]] += 1
        steps = (await request.json())["success"] if call == "txn" else []
        await asyncio.sleep(delays_s.get(call, 0))
        return web.json_response(EMPTY | {"token": "good", "responses": [{}] * len(steps)}, status=status)

    async with member(handle) as a, member(handle) as b, member(handle) as c:
        urls = tuple(f"http://127.0.0.1:{port}" for port in (a, b, c))[:members]
        async with aclosing(Client(RecordSettings(etcd=urls, **settings))) as client:
            yield client, calls


@pytest.fixture
def account(tmp_path):
    (tmp_path / "password").write_text("open")
    return {"user": "root", "password_file": str(tmp_path / "password")}


@in_loop
async def test_the_cells_of_a_server_share_one_call_to_a_slow_store():
    async with etcd_that({"txn": 0.25}) as (client, calls):
        for _ in range(2):
            await client.look(0)
        calls.clear()
        for _ in range(3):
            await asyncio.gather(*map(client.look, range(8)))
    assert calls["txn"] < 6


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
@in_loop
async def test_reads_that_share_a_call_each_get_their_own_record(kind, tmp_path):
    async with store(kind, tmp_path) as (connect, _):
        client, values = connect(), {cell: b"%d" % cell for cell in (0, 7, 99, 100, 139)}
        assert all(await asyncio.gather(*(client.swap(cell, None, value) for cell, value in values.items())))
        assert await asyncio.gather(*map(client.read, range(140))) == list(map(values.get, range(140)))


@in_loop
async def test_a_store_that_refuses_is_asked_less_and_less():
    async def insist(cell):
        while True:
            with suppress(FailedError):
                await client.look(cell)

    async with etcd_that({}, status=503) as (client, calls):
        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*map(insist, range(8))), 4)
    assert 0 < calls["txn"] < 12


@in_loop
async def test_a_slow_login_is_waited_for_and_serves_for_every_member(account):
    async with etcd_that({"authenticate": 2.5}, members=3, **account) as (client, calls), asyncio.timeout(30):
        while str in map(type, (await client.records._store.survey(patient=True)).values()):
            pass
    assert calls["authenticate"] == 1


@pytest.mark.parametrize("status_s", [2.5, 0], ids=["at every call", "only at calls that go through its log"])
@in_loop
async def test_a_store_that_is_only_slow_is_not_logged_in_to_again(account, status_s):
    async with etcd_that(delays_s := {}, **account) as (client, calls):
        await client.look(0)
        delays_s.update(txn=2.5, status=status_s)
        with pytest.raises(FailedError):
            await client.look(0)
        await asyncio.sleep(2.5)  # for its last try to end
        delays_s.clear()
        await client.look(0)
    assert calls["authenticate"] == 1


@in_loop
async def test_naming_etcds_peer_port_is_told_as_that(tmp_path):
    async with store("etcd", tmp_path) as (connect, etcd):
        with pytest.raises(FailedError, match="not its peer port"):
            await connect(etcd=tuple(etcd._peer_urls)).read(0)
