"""No way to etcd is used if its connections could outlive a restore."""

import asyncio
from contextlib import closing, suppress

import pytest
from client.stub_cell import in_loop
from proxies import nginx
from real_fleet import free_ports
from storage.test_records import FailedError, store

from draftcell.records.etcd_proxies import judged


def port_of(etcd):
    return int(etcd.settings.etcd[0].rpartition(":")[2])


async def pump(reader, writer):
    with closing(writer), suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)


@pytest.mark.parametrize("location", ["/", "/v3/"])
@in_loop
async def test_etcd_behind_nginx_is_refused_and_other_members_are_still_used(location, tmp_path):
    async with store("etcd", tmp_path) as (connect, etcd):
        route = f"location {location} {{ proxy_pass {(direct := etcd.settings.etcd[0])}; }}"
        with nginx(tmp_path, port := free_ports(), route):
            with pytest.raises(FailedError, match="an HTTP proxy answers"):
                await connect(etcd=(proxied := f"http://127.0.0.1:{port}",)).look(0)
            assert await connect(etcd=(proxied, direct)).swap(0, None, b"first")


@in_loop
async def test_so_is_a_proxy_that_changes_no_byte_but_dials_again_for_each_request(tmp_path):
    async def relay(reader, writer):
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            while request := await message(reader):
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port_of(etcd))
                with closing(far_writer):
                    far_writer.write(request)
                    writer.write(await message(far_reader))

    async def message(reader):
        head = await reader.readuntil(b"\r\n\r\n")
        return head + await reader.readexactly(int(head.partition(b"Content-Length:")[2].partition(b"\r")[0] or 0))

    async with store("etcd", tmp_path) as (connect, etcd), await asyncio.start_server(relay, "127.0.0.1", 0) as server:
        with pytest.raises(FailedError, match="an HTTP proxy answers"):
            await connect(etcd=(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",)).look(0)


@in_loop
async def test_a_tcp_proxy_is_taken(tmp_path):
    async def relay(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port_of(etcd))
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    async with store("etcd", tmp_path) as (connect, etcd), await asyncio.start_server(relay, "127.0.0.1", 0) as server:
        assert await connect(etcd=(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",)).swap(0, None, b"first")


@pytest.mark.parametrize("statuses", [(), (400,), (502, 417), (502, 502, 502), (400, 417)])
def test_a_proxy_whose_etcd_is_down_or_wants_a_login_does_not_pass(statuses):
    assert judged("".join(f"HTTP/1.1 {status} No\r\n\r\nuser name is empty" for status in statuses))


@in_loop
async def test_an_etcd_that_does_not_know_its_host_name_is_not_called_a_proxy(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_HOST_WHITELIST", "127.0.0.1")
    async with store("etcd", tmp_path) as (connect, etcd):
        with pytest.raises(FailedError, match="Add the name to its --host-whitelist"):
            await connect(etcd=(f"http://localhost:{port_of(etcd)}",)).look(0)
