"""A store goes on reaching etcd when its token is outdated, other names hang, or its URLs change."""

import asyncio
import json
import socket
import threading
from contextlib import suppress

import pytest
from aiohttp import web
from client.stub_cell import in_loop
from msgspec.structs import replace
from storage.test_records import closing_store, member
from tools import need

from draftcell.errors import UserError
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.records import etcd_pool
from draftcell.records.client import open_store
from draftcell.records.etcd_connections import Connections
from draftcell.records.store import StoreError
from draftcell.settings import RecordSettings

EMPTY = {"header": {"cluster_id": "1"}, "responses": [{}, {}]}


@pytest.mark.parametrize(
    ("status", "words", "logins"),
    [
        (500, "auth: revision in header is old", 2),  # 3.4.16
        (400, "etcdserver: revision of auth store is old", 2),
        (401, "etcdserver: invalid auth token", 2),
        (503, "etcdserver: no leader", 1),
        (429, "etcdserver: mvcc: database space exceeded", 1),
        (429, "etcdserver: too many requests", 1),
    ],
)
@in_loop
async def test_a_refusal_that_may_be_the_tokens_fault_leads_to_a_new_login(tmp_path, status, words, logins):
    calls = []

    async def handle(request):
        calls.append(call := request.path.rpartition("/")[2])
        if call == "txn" and calls.count(call) == 1:
            return web.Response(status=status, text=json.dumps({"error": words}))
        return web.json_response(EMPTY | {"token": "good"})

    (password := tmp_path / "password").write_text("open")
    async with member(handle) as port:
        settings = RecordSettings(etcd=(f"http://127.0.0.1:{port}",), user="root", password_file=str(password))
        async with closing_store(settings) as store:
            assert await store.read(0) is None
    assert calls.count("authenticate") == logins


@in_loop
async def test_etcd_is_reached_by_name_while_the_loops_threads_are_all_stuck(monkeypatch):
    async def handle(request):
        return web.json_response(EMPTY)

    look_up, released = socket.getaddrinfo, threading.Event()
    async with member(handle) as port, closing_store(RecordSettings(etcd=(f"http://etcd.test:{port}",))) as store:
        monkeypatch.setattr(socket, "getaddrinfo", lambda _, *more, **named: look_up("127.0.0.1", *more, **named))
        for _ in range(40):
            asyncio.get_running_loop().run_in_executor(None, released.wait)
        try:
            assert await store.read(0) is None
        finally:
            released.set()


@pytest.mark.cluster
@in_loop
async def test_other_urls_are_a_break_and_must_lead_to_the_same_store_while_it_answers(tmp_path):
    need("etcd")
    async with LocalEtcd(tmp_path / "one") as one, LocalEtcd(tmp_path / "two") as two:
        renamed = replace(one.settings, etcd=(one.settings.etcd[0].replace("127.0.0.1", "localhost"),))
        async with closing_store(one.settings) as store:
            assert await store.swap(0, None, b"old")
            decided = await store.look(0)
            with pytest.raises(UserError, match="another cluster, and the old one still answers"):
                await store.reload(two.settings)
            two.kill(0)
            with pytest.raises(UserError, match="takes the old URLs, but not the new"):
                await store.reload(two.settings)
            assert await store.look(0) == decided

            moving = asyncio.create_task(store.reload(renamed))
            while not moving.done():
                assert await store.read(0) == b"old"
            await moving
            assert not await store.swap(0, decided, b"new")
            assert await store.swap(0, await store.look(0), b"new")


@in_loop
async def test_a_reload_logs_in_only_with_a_new_password_and_then_only_once(tmp_path):
    passwords = []

    async def handle(request):
        if request.path.endswith("authenticate"):
            passwords.append((await request.json())["password"])
        return web.json_response(EMPTY | {"token": "good"})

    (password := tmp_path / "password").write_text("old")
    async with member(handle) as port:
        settings = RecordSettings(etcd=(f"http://127.0.0.1:{port}",), user="root", password_file=str(password))
        async with closing_store(settings) as store:
            for word in ("old", "old", "new"):
                await store.read(0)
                password.write_text(word)
                await store.reload(settings)
            await store.read(0)
    assert passwords == ["old", "new"]


@in_loop
async def test_a_member_that_is_added_or_removed_is_no_break():
    async def handle(request):
        return web.json_response(EMPTY)

    async with member(handle) as first, member(handle) as second:
        one, two = (f"http://127.0.0.1:{port}" for port in (first, second))
        async with closing_store(RecordSettings(etcd=(one,))) as store:
            before = await store.look(0)
            for urls in ((two, one), (two,)):
                await store.reload(RecordSettings(etcd=urls))
                assert await store.look(0) == before


@pytest.mark.parametrize("answer_s", [0.2, 0.5])
@in_loop
async def test_a_distant_etcd_is_reached_by_many_cells_at_once(answer_s):
    async def handle(request):
        await asyncio.sleep(answer_s)
        return web.json_response(EMPTY)

    async def look(cell):
        while True:
            with suppress(StoreError):
                return await store.look(cell)

    async with member(handle) as a, member(handle) as b, member(handle) as c:
        settings = RecordSettings(etcd=tuple(f"http://127.0.0.1:{port}" for port in (a, b, c)))
        async with closing_store(settings) as store, asyncio.timeout(30):
            readings = [reading for _ in range(3) for reading in await asyncio.gather(*map(look, range(8)))]
    assert len({reading.era for reading in readings}) == 1


@in_loop
async def test_a_reload_logs_in_again_if_the_token_that_it_kept_has_expired(tmp_path):
    expired = set()

    async def handle(request):
        if request.headers.get("Authorization") in expired:
            return web.Response(status=401, text="etcdserver: invalid auth token")
        return web.json_response(EMPTY | {"token": f"{request.url.port}-{len(expired)}"})

    (password := tmp_path / "password").write_text("open")
    async with member(handle) as first, member(handle) as second:
        urls = tuple(f"http://127.0.0.1:{port}" for port in (first, second))
        settings = RecordSettings(etcd=urls, user="root", password_file=str(password))
        async with closing_store(settings) as store:
            await store.survey(patient=True)
            expired.add(f"{second}-0")
            await store.reload(replace(settings, etcd=urls[1:]))
            assert list(await store.survey(patient=True)) == [urls[1]]


@in_loop
async def test_dials_to_a_silent_member_do_not_pile_up():
    writers = []
    async with await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with closing_store(RecordSettings(etcd=(url,))) as store:
            await asyncio.gather(*map(store.look, range(40)), return_exceptions=True)
        for writer in writers:
            writer.close()
    assert 0 < len(writers) < 10  # a stalled member has work to do even for dials that were given up


@in_loop
async def test_dials_that_are_never_answered_do_not_keep_a_member_from_being_reached(monkeypatch):
    async def handle(request):
        return web.json_response(EMPTY)

    async def lost(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr(etcd_pool, "CONNECT_WITHIN_S", 600)
    async with member(handle) as port, closing_store(RecordSettings(etcd=(f"http://127.0.0.1:{port}",))) as store:
        with monkeypatch.context() as patch:
            patch.setattr(Connections, "_connect", lost)
            await asyncio.gather(*map(store.look, range(8)), return_exceptions=True)
        assert await store.read(0) is None


@in_loop
async def test_a_fleets_calls_are_spread_over_the_members(monkeypatch):
    monkeypatch.setattr("draftcell.records.etcd.ASK_ANOTHER_AFTER_S", 60)
    asked = []

    async def handle(request):
        if request.path.endswith("txn"):
            asked.append(request.url.port)
        return web.json_response(EMPTY)

    async with member(handle) as first, member(handle) as second:
        settings = RecordSettings(etcd=(f"http://127.0.0.1:{first}", f"http://127.0.0.1:{second}"))
        for number in range(4):
            await (store := open_store(settings, number)).read(0)
            await store.close()
    assert asked == [first, second] * 2
