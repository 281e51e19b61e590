"""Which data folders and record stores a server takes for its own."""

import asyncio
import errno
import os
import subprocess
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
import pytest
import trustme
import uvloop
from certificates import local_tls
from msgspec.structs import replace
from real_fleet import contents
from tools import need

from draftcell.errors import UserError
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.peer import Member, Record
from draftcell.records.binding import Binding
from draftcell.records.client import CellRecords, open_store, opened_for_command
from draftcell.records.lineage import read_stamp
from draftcell.records.registry import Registry
from draftcell.records.store import StoreError
from draftcell.server.adoption import Adoption
from draftcell.settings import CellSettings, Fleet, RecordSettings, ServerSettings


def fleet_on(records, host="one"):
    servers = tuple(ServerSettings(name=name, host=f"{host}-{name}") for name in "ab")
    return Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),), records=records)


def in_file(path):
    return RecordSettings(sqlite=str(path))


class Server:
    def __init__(self, fleet, folder):
        store = open_store(fleet.records)
        self.binding = Binding(store, fleet, folder, folder.name)
        self.records = CellRecords(store, self.binding)

    async def call(self, method, *arguments):
        answer = asyncio.get_running_loop().create_future()
        getattr(self.records, method)(*arguments, answer.set_result, lambda why: answer.set_exception(StoreError(why)))
        return (await answer).value if method == "read" else await answer


@asynccontextmanager
async def starter():
    async with AsyncExitStack() as stack:

        async def start(fleet, folder):
            server = Server(fleet, folder)
            stack.push_async_callback(server.records.close)
            await server.binding.start(Adoption(folder, 900, fleet.model, HashVerifier(fleet.model, None)))
            return server

        yield start


def run(script):
    async def main():
        async with starter() as start:
            await script(start)

    uvloop.run(main())


def test_another_fleets_folder_and_records_are_refused(tmp_path):
    async def script(start):
        ours, theirs = fleet_on(in_file(tmp_path / "ours")), fleet_on(in_file(tmp_path / "theirs"), "two")
        ids = [(await start(f, tmp_path / n)).binding.lineage.fleet for f, n in [(ours, "a"), (theirs, "x")]]
        before = contents(tmp_path)
        with pytest.raises(UserError, match=f"folder is of fleet {ids[1]}.*holds fleet {ids[0]}"):
            await start(ours, tmp_path / "x")
        with pytest.raises(UserError, match=f"of fleet {ids[0]}, which has the server one-a.*such as two-a"):
            await start(replace(theirs, records=ours.records), tmp_path / "empty")
        assert contents(tmp_path) == before

        (tmp_path / "ours").unlink()
        successor = await start(ours, tmp_path / "b")
        assert await successor.call("swap", 0, None, b"a cell")
        with pytest.raises(
            UserError, match=f"{ids[0]}, and the records are of fleet {successor.binding.lineage.fleet}"
        ):
            await start(ours, tmp_path / "a")

    run(script)


@pytest.mark.parametrize("doubted", ["a", "c"])
def test_a_fleet_that_empty_folders_founded_gives_way_if_it_waits_for_that_server_or_is_adopted(tmp_path, doubted):
    async def script(start):
        fleet = fleet_on(in_file(tmp_path / "records"))
        old = (await start(fleet, tmp_path / "a")).binding.lineage
        (tmp_path / "records").unlink()
        founder = await start(fleet, tmp_path / "b")
        record = msgspec.json.encode(Record(1, 1, Member("b", 1), (), unmerged=(doubted,)))
        new = founder.binding.lineage
        assert await founder.call("swap", 0, None, record) and new.fleet != old.fleet
        if doubted != "a":
            with pytest.raises(UserError, match=r"Keep the folder.*adopt-store"):
                await start(fleet, tmp_path / "a")
            async with opened_for_command(fleet.records) as store:
                for lineage in (old, new):
                    assert (await Registry(store, fleet).adopt(lineage)).fleet == old.fleet
        survivor = await start(fleet, tmp_path / "a")
        assert await founder.call("read", 0) == await survivor.call("read", 0) == record
        assert founder.binding.lineage.fleet == survivor.binding.lineage.fleet == old.fleet

    run(script)


def test_a_moved_file_and_a_silent_store_do_not_stop_a_restart(tmp_path):
    async def script(start):
        first = await start(fleet_on(in_file(tmp_path / "here")), tmp_path / "a")
        await first.call("swap", 0, None, b"a cell")
        fleet = fleet_on(in_file(tmp_path / "there"))
        (tmp_path / "there").write_bytes(b"garbage" * 100)
        again = await start(fleet, tmp_path / "a")
        (tmp_path / "here").replace(tmp_path / "there")
        assert await again.call("read", 0) == b"a cell"

    run(script)


def test_an_endpoint_of_another_cluster_is_never_used(tmp_path):
    async def script(start):
        async with LocalEtcd(tmp_path / "one") as one, LocalEtcd(tmp_path / "two") as two:
            fleet = fleet_on(RecordSettings(etcd=two.settings.etcd + one.settings.etcd))
            two.kill(0)
            a, b = await start(fleet, tmp_path / "a"), await start(fleet, tmp_path / "b")
            assert await a.call("swap", 0, None, b"a") is True
            two.start(0)
            await two.ready()
            one.kill(0)
            for call in [("swap", 0, None, b"b"), ("read", 0)]:
                with pytest.raises(StoreError):
                    await b.call(*call)
            assert "kvs" not in await two.call("kv/range", {"key": "AA==", "range_end": "AA=="})

    need("etcd")
    run(script)


async def trouble(settings):
    store = open_store(settings)
    try:
        return (await store.survey(patient=True))[settings.etcd[0]]
    finally:
        await store.close()


def test_etcd_with_authentication(tmp_path):
    async def script(start):
        async with LocalEtcd(tmp_path / "etcd") as etcd:
            for call, body in [
                ("user/add", {"name": "root", "password": "other"}),
                ("user/grant", {"user": "root", "role": "root"}),
                ("user/add", {"name": "cells", "password": "sesame"}),
                ("role/add", {"name": "cells"}),
                ("role/grant", {"name": "cells", "perm": {"permType": 2, "key": "ZA==", "range_end": "ZQ=="}}),
                ("user/grant", {"user": "cells", "role": "cells"}),
                ("enable", {}),
            ]:
                await etcd.call(f"auth/{call}", body)
            assert "set records.user" in await trouble(etcd.settings)
            settings = replace(etcd.settings, user="cells", password_file=str(tmp_path / "password"))
            (tmp_path / "password").write_text("wrong\n")
            assert "does not accept records.user" in await trouble(settings)
            (tmp_path / "password").write_text("sesame\n")
            assert "needs a role" in await trouble(replace(settings, prefix="x/"))
            server = await start(fleet_on(settings), tmp_path / "a")
            assert await server.call("swap", 0, None, b"a") is True
            for member in server.records._store._members:
                member._token = "expired.1"
            assert await server.call("read", 0) == b"a"

    need("etcd")
    run(script)


async def eventually(settings, cause):
    async with asyncio.timeout(30):
        while cause not in await trouble(settings):
            await asyncio.sleep(0.1)


def test_an_etcd_without_its_gateway_is_named(tmp_path):
    need("etcd")
    etcd = LocalEtcd(tmp_path)
    url, peer = etcd.settings.etcd[0], etcd._peer_urls[0]
    keys = {"data-dir": tmp_path / "data", "enable-grpc-gateway": "false", "initial-cluster": f"default={peer}"}
    keys |= {"listen-client-urls": url, "advertise-client-urls": url}
    keys |= {"listen-peer-urls": peer, "initial-advertise-peer-urls": peer}
    (tmp_path / "etcd.yaml").write_text("".join(f"{key}: {value}\n" for key, value in keys.items()))
    with subprocess.Popen(["etcd", "--config-file", tmp_path / "etcd.yaml"], stderr=subprocess.DEVNULL) as process:
        try:
            uvloop.run(eventually(etcd.settings, "set enable-grpc-gateway: true"))
        finally:
            process.kill()
            etcd.close()


@pytest.mark.parametrize("side", ["etcd's certificate needs clientAuth", "records.tls.cert"])
def test_a_certificate_for_servers_only_is_named(side, tmp_path):
    need("etcd")
    openssl, both = need("openssl"), local_tls(tmp_path)
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "second.pem")
    authority.private_key_pem.write_to_path(tmp_path / "second.key")
    authority.cert_pem.write_to_path(both.ca, append=True)
    only = replace(both, cert=str(tmp_path / "only.pem"))
    (tmp_path / "usage").write_text("extendedKeyUsage=serverAuth\nsubjectAltName=IP:127.0.0.1\n")
    signing = ["-CA", "second.pem", "-CAkey", "second.key", "-extfile", "usage", "-out", only.cert]
    for command in (
        ["req", "-new", "-key", both.key, "-subj", "/O=a", "-out", "csr"],
        ["x509", "-req", "-in", "csr", *signing],
    ):
        subprocess.run([openssl, *command], cwd=tmp_path, check=True, capture_output=True)
    theirs, ours = (both, only) if side == "records.tls.cert" else (only, both)
    etcd = LocalEtcd(tmp_path / "etcd", tls=theirs)
    try:
        etcd.start(0)
        uvloop.run(eventually(replace(etcd.settings, tls=ours), side))
    finally:
        etcd.close()


def test_a_running_server_follows_a_new_etcd_only_once_it_is_adopted(tmp_path):
    async def script(start):
        async with LocalEtcd(tmp_path / "old") as etcd, LocalEtcd(tmp_path / "other") as other:
            fleet = fleet_on(etcd.settings)
            server = await start(fleet, tmp_path / "a")
            etcd.kill(0)
            other.kill(0)
            etcd._folder, etcd._peer_urls = tmp_path / "new", other._peer_urls  # which give it another cluster id
            etcd.start(0)
            await etcd.ready()
            with pytest.raises(StoreError, match="adopt-store"):
                await server.call("read", 0)
            async with opened_for_command(fleet.records) as store:
                await Registry(store, fleet).adopt(server.binding.lineage)
            assert await server.call("read", 0) is None
            assert await server.call("swap", 0, None, b"a") is True

    need("etcd")
    run(script)


def test_a_full_disk_only_delays_the_stamp(tmp_path, monkeypatch):
    def no_room(file):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run():
        (tmp_path / "a").mkdir()
        async with starter() as start:
            fleet = fleet_on(in_file(tmp_path / "records"))
            with monkeypatch.context() as patched:
                patched.setattr(os, "fsync", no_room)
                server = await start(fleet, tmp_path / "a")
            assert read_stamp(tmp_path / "a") is None
            server.binding.keep_stamp()
            assert read_stamp(tmp_path / "a").lineage == server.binding.lineage

    uvloop.run(run())
