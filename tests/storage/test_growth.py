"""What a fleet leaves behind as the years pass."""

import asyncio

import pytest
from client.stub_cell import in_loop
from storage.test_records import closing_store, store

from draftcell.ports import ErasureWrite
from draftcell.protocol.peer import encode
from draftcell.records import etcd as etcd_store
from draftcell.records.identity import CheckedStore
from draftcell.server import store_growth
from draftcell.sessions import lines
from draftcell.sessions.table import Table


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ["records", "erasures"])
@in_loop
async def test_old_values_do_not_pile_up_in_etcd(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(etcd_store, "REVISIONS_KEPT", 10)
    monkeypatch.setattr(etcd_store, "COMPACT_EVERY", 5)
    async with store("etcd", tmp_path) as (_, etcd), closing_store(etcd.settings) as client, asyncio.timeout(60):
        old = None
        for number in range(100):
            new = bytes([number]) * 50_000
            if kind == "records":
                assert await client.swap(0, old, new)
            else:
                assert await client.write_erasures(ErasureWrite(new[:20], old, new))
            old = new
        while int((await etcd.call("maintenance/status", {}))["dbSizeInUse"]) > 1_500_000:
            await etcd.call("kv/put", {"key": "AA=="})  # the figure follows a commit or two behind
        stored = await client.read_erasures([0])
        assert await client.read(0) == old if kind == "records" else stored == (bytes(20), old)


@pytest.mark.cluster
@in_loop
async def test_a_server_says_so_while_nobody_compacts_etcd(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_store, "MOST_REVISIONS", 10)
    monkeypatch.setattr(store_growth, "LOOK_EVERY_S", 0.05)
    async with store("etcd", tmp_path) as (_, etcd), closing_store(etcd.settings) as client, asyncio.timeout(60):
        assert await client.growth() == ""
        for _ in range(20):
            revision = (await etcd.call("kv/put", {"key": "AA=="}))["header"]["revision"]
        growth = store_growth.StoreGrowth(CheckedStore(client))
        watching = asyncio.create_task(growth.watch())
        while not (concerns := list(growth.concerns())):
            await asyncio.sleep(0.05)
        assert "--auto-compaction-retention" in concerns[0].text
        await etcd.call("kv/compaction", {"revision": revision})
        while list(growth.concerns()):
            await asyncio.sleep(0.05)
        watching.cancel()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="what-only-grows.md")
def test_the_lines_that_copies_exchange_do_not_grow_with_every_recovery():
    def bytes_after(recoveries):
        table = Table()
        table.meet({lines.draw(number): (86_400, lines.CLOSED) for number in range(recoveries)})
        return len(encode(table.lines))

    assert bytes_after(40_000) < 2 * bytes_after(10_000)
