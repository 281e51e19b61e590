"""A reload judges only credentials that have changed, and by what etcd says of them."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from aiohttp import web
from client.stub_cell import in_loop
from storage.test_reaching_etcd import EMPTY
from storage.test_records import closing_store, member

from draftcell.errors import UserError
from draftcell.net.security import Security
from draftcell.records.store import TRY_FOR_S
from draftcell.server.preflight import check_credentials
from draftcell.settings import Fleet, RecordSettings, ServerSettings


@asynccontextmanager
async def with_password(tmp_path):
    etcd = SimpleNamespace(
        password="old", login_s=0.0, denied="", slow_for_new=False, warm=set(), file=tmp_path / "password"
    )

    async def handle(request):
        if request.path.endswith("txn"):
            if not etcd.slow_for_new:
                etcd.warm.add(request.transport)
            elif request.transport not in etcd.warm:
                await asyncio.sleep(2 * TRY_FOR_S)
        if request.path.endswith("authenticate"):
            given = (await request.json())["password"]
            await asyncio.sleep(etcd.login_s)
            if given != etcd.password:
                return web.json_response({"error": "etcdserver: authentication failed"}, status=400)
        elif request.path.endswith("txn") and request.headers["Authorization"] != etcd.password:
            return web.json_response({"error": "etcdserver: invalid auth token"}, status=401)
        elif etcd.denied and etcd.denied in await request.text():
            return web.json_response({"error": "etcdserver: permission denied"}, status=403)
        return web.json_response(EMPTY | {"token": etcd.password})

    etcd.file.write_text("old")
    async with member(handle) as port:
        etcd.settings = RecordSettings(etcd=(f"http://127.0.0.1:{port}",), user="root", password_file=str(etcd.file))
        async with closing_store(etcd.settings) as store:
            await store.read(0)
            yield etcd, store


@in_loop
async def test_unchanged_credentials_are_not_refused_because_a_new_connection_is_slow(tmp_path):
    async with with_password(tmp_path) as (etcd, store):
        etcd.slow_for_new = True
        await store.reload(etcd.settings)
        etcd.slow_for_new = False
        assert await store.read(0) is None


@in_loop
async def test_a_wrong_password_is_refused_although_the_old_one_no_longer_works(tmp_path):
    async with with_password(tmp_path) as (etcd, store):
        etcd.password = "new"
        etcd.file.write_text("new ")
        with pytest.raises(UserError, match=r"does not accept records\.user"):
            await store.reload(etcd.settings)
        etcd.file.write_text("new")
        await store.reload(etcd.settings)
        assert await store.read(0) is None


@pytest.mark.parametrize("denied", ["request_range", "request_put"])
@in_loop
async def test_so_is_a_user_who_may_not_read_or_write(tmp_path, denied):
    async with with_password(tmp_path) as (etcd, store):
        etcd.password, etcd.denied = "new", denied
        etcd.file.write_text("new")
        with pytest.raises(UserError, match="needs a role that can read and write"):
            await store.reload(etcd.settings)


@in_loop
async def test_a_server_does_not_restart_as_a_user_who_may_not_write(tmp_path):
    async with with_password(tmp_path) as (etcd, _):
        servers = ServerSettings(name="a"), ServerSettings(name="b")
        fleet = Fleet(servers=servers, cells=(), records=etcd.settings)
        config = SimpleNamespace(security=Security(fleet), server=servers[0])
        await check_credentials(config, fleet)
        etcd.denied = "request_put"
        with pytest.raises(UserError, match="could not write to etcd"):
            await check_credentials(config, fleet)


@in_loop
async def test_a_new_password_is_taken_although_its_login_outlasts_a_call(tmp_path):
    async with with_password(tmp_path) as (etcd, store):

        async def change():
            await asyncio.sleep(TRY_FOR_S / 2)
            etcd.password = "new"

        etcd.login_s = 1.5 * TRY_FOR_S
        etcd.file.write_text("new")
        await asyncio.gather(store.reload(etcd.settings), change())
        assert await store.read(0) is None
