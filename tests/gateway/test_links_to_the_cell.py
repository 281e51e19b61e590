"""How a gateway's new phones dial, long after it has started."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path

import pytest
from client.stub_cell import Peer, StubCell, in_loop
from gateway.test_gateway import REPLY

from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.client import UnavailableError
from draftcell.gateway.responses.memory import ResponseMemory
from draftcell.gateway.riders import Riders
from draftcell.lab.cluster.certificates import local_tls
from draftcell.net.tls import handshake_problem, server_context
from draftcell.net.websocket import listen
from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet


@in_loop
async def test_each_link_trusts_the_authority_that_the_file_has_by_then(tmp_path):
    async def signs_in(url, patience_s=30):
        phones.stations.servers = {0: [url]}
        async with phones.riders_client("ada") as client:
            client._patience_s = patience_s
            with contextlib.suppress(UnavailableError):
                await client.sign_in()
            return client.primary is not None

    cell, file, urls = StubCell(REPLY), tmp_path / "ca.pem", {}
    cell.primary = 0
    with contextlib.ExitStack() as listeners:
        for name in "old", "new":
            tls = server_context(local_tls(tmp_path / name))
            listener = await listen("127.0.0.1", 0, partial(Peer, cell, server=0), tls=tls)
            listeners.callback(listener.close)
            urls[name] = f"wss://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        file.write_text((tmp_path / "old" / "ca.pem").read_text())
        phones = Phones(ConnectionOptions(server=[urls["old"]], ca=file))
        assert await signs_in(urls["old"])
        file.write_text("-----BEGIN CERT")
        assert await signs_in(urls["old"])
        file.write_text((tmp_path / "new" / "ca.pem").read_text())
        assert await signs_in(urls["new"])
        assert not await signs_in(urls["old"], patience_s=1)


@in_loop
async def test_a_new_riders_phone_dials_the_last_known_primary_first():
    async with StubCell(REPLY) as cell, asyncio.timeout(60):
        phones = Phones(ConnectionOptions(server=cell.urls))
        cell.crash()
        riders = Riders(phones.riders_client, 30, ResponseMemory(), linked=phones.follow)
        async with riders.signed_in("ada") as ada, phones.riders_client("bo") as bo:
            assert bo.known_servers == cell.urls[::-1]
            ada.pool.close()


@pytest.mark.parametrize(("url", "given", "trusted"), [(True, False, True), (False, False, False), (True, True, False)])
def test_the_systems_authorities_count_only_for_a_url_that_may_be_a_proxys(tmp_path, monkeypatch, url, given, trusted):
    own, public = local_tls(tmp_path / "own"), local_tls(tmp_path / "public")
    monkeypatch.setenv("SSL_CERT_FILE", public.ca)
    servers = ServerSettings(name="a", url="wss://localhost/a" if url else None), ServerSettings(name="b", host="b")
    save_fleet(tmp_path / "fleet.toml", Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),), tls=own))
    tls = Phones(ConnectionOptions(fleet=tmp_path / "fleet.toml", ca=Path(own.ca) if given else None))._tls
    assert not handshake_problem(server_context(own), tls, "localhost")
    assert (not handshake_problem(server_context(public), tls, "localhost")) == trusted
