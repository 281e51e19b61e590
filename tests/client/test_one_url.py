"""Phones that are given one URL, a station's name and a token."""

import asyncio
import os
import re
import socket
import subprocess
import time
from collections import Counter
from contextlib import closing

import aiohttp
import pytest
from msgspec.structs import replace
from proxies import UPGRADE, nginx
from real_fleet import real_fleet

from draftcell.client import Client, DeniedError, Request, UnavailableError, find_station, phone_tls
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.processes import DRAFTCELL, Ports, running
from draftcell.protocol.strangers import Strangers
from draftcell.server.directory import Directory
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings

CELLS = (CellSettings(id=0, home="a"), CellSettings(id=7, home="b", station="King's Cross"))
REQUEST, REPLY = Request("Next train to Harrow?", 2, 3), [1102, 31688, 21140]
TABLE = os.urandom(1_000_000)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleet")
    (folder / "table").write_bytes(TABLE)
    (folder / "rules").write_text("[" + "1," * 9999 + "1]")
    publish = {"drafter.onnx": "table", "drafter.json": "rules", "ngrams": "table"}
    with real_fleet(folder, secure=True, cells=CELLS, publish=publish, download_mbit_s=40) as fleet:
        fleet.url = f"https://127.0.0.1:{fleet.settings.server('c').port}"
        yield fleet


@pytest.fixture(autouse=True)
def empty_cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))


def find(fleet, station="", token=None, **options):
    token = token or fleet.credentials.issue("phone", "ada")
    return find_station(fleet.url, station, token, **{"tls": fleet.tls} | options)


async def reply_at(station, token, tls=None):
    async with Client(station.servers, token, cell=station.cell, text=await station.text(), tls=tls) as client:
        return [token async for token in client.ask(REQUEST)]


@pytest.mark.cluster
def test_any_server_names_any_station_however_it_is_typed(fleet):
    station = asyncio.run(find(fleet, " king\u2019s\u00a0CROSS"))
    assert (station.name, station.cell) == ("King's Cross", 7)
    assert station.servers[0] == fleet.settings.phone_url(fleet.settings.server("b"))
    assert asyncio.run(reply_at(station, fleet.credentials.issue("phone", "ada"), fleet.tls)) == REPLY
    assert asyncio.run(find(fleet, "A")).cell == 0


@pytest.mark.cluster
def test_a_client_connects_although_the_published_table_is_no_table(fleet, caplog):
    async def run():
        token = fleet.credentials.issue("phone", "bo")
        async with await Client.connect(fleet.url, "King's Cross", lambda: token, tls=fleet.tls) as client:
            return [token async for token in client.ask(REQUEST)]

    assert asyncio.run(run()) == REPLY
    assert "going without the published n-grams" in caplog.text


@pytest.mark.cluster
def test_chat_and_the_gateway_start_from_a_url(fleet, tmp_path):
    (tmp_path / "token").write_text(fleet.credentials.issue("phone", "cy"))
    options = "--url", fleet.url, "--token-file", tmp_path / "token", "--ca", fleet.settings.tls.ca, "--station"

    def chat(*options):
        command = [*DRAFTCELL, "chat", "Hi", "--seed", "1", "--max-tokens", "5", *options]
        return subprocess.run(command, capture_output=True, text=True)

    async def move():
        async with running("gateway", "--port", "0", *options, "a", "--station", "King's Cross") as gateway:
            url = re.search(r"http://\S+(?=/v1)", (await gateway.stdout.readline()).decode())[0]
            async with aiohttp.ClientSession(url) as http:
                assert (await http.put("/station", json={"cell": "Kenton"})).status == 400
                assert (await (await http.put("/station", json={"cell": "King's Cross"})).json())["cell"] == 7
                return (
                    await http.post("/v1/completions", json={"model": "any", "prompt": "Hi", "max_tokens": 2})
                ).status

    assert chat(*options, "King's Cross").stdout == chat("--fleet", fleet.file).stdout != ""
    assert chat(*options, "Kenton").stderr == "draftcell: there is no station named Kenton\n"
    assert asyncio.run(move()) == 200


@pytest.mark.cluster
def test_a_wrong_station_token_or_url_is_named(fleet):
    with pytest.raises(DeniedError, match="no station named Kenton"):
        asyncio.run(find(fleet, "Kenton"))
    with pytest.raises(DeniedError, match="the token"):
        asyncio.run(find(fleet, "Kenton", token="ada"))
    with pytest.raises(ValueError, match="must be a URL"):
        asyncio.run(find_station("help.example", "", "ada"))
    with pytest.raises(UnavailableError, match="did not name the station"):
        asyncio.run(find_station(f"http://127.0.0.1:{next(fleet.ports)}", "", "ada", patience_s=0.2))


@pytest.mark.cluster
def test_downloads_share_one_rate_and_a_damaged_cache_is_mended(fleet, tmp_path):
    async def run():
        station, began = await find(fleet, cache=tmp_path), time.monotonic()
        assert await asyncio.gather(*(station.file("drafter.onnx") for _ in range(5))) == [TABLE] * 5
        assert time.monotonic() - began > 0.9 * 5 * len(TABLE) * 8 / 40e6
        (kept,) = tmp_path.iterdir()
        kept.write_bytes(TABLE[:-1])
        assert await station.file("drafter.onnx") == kept.read_bytes() == TABLE

    asyncio.run(run())


@pytest.mark.cluster
def test_a_page_may_fetch_a_file_by_its_hash_alone_until_a_reload_replaces_it(fleet):
    async def get(name):
        async with aiohttp.ClientSession() as http, http.get(f"{fleet.url}/any?file={name}", ssl=fleet.tls) as answer:
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
            return answer.status, answer.content_length, await answer.read()

    file, before = asyncio.run(find(fleet)).files["drafter.json"], (fleet.folder / "rules").read_bytes()
    (fleet.folder / "rules").unlink()
    refused = fleet.run("reload")
    assert "rules must be a file" in refused.stdout + refused.stderr
    status, sent, body = asyncio.run(get(file.sha256))
    assert (status, body) == (200, before) and sent < file.size / 10
    assert asyncio.run(get("drafter.json"))[0] == 404
    (fleet.folder / "rules").write_text("[]")
    assert fleet.run("reload").returncode == 0
    assert asyncio.run(get(file.sha256))[0] == 404
    assert asyncio.run(get(asyncio.run(find(fleet)).files["drafter.json"].sha256))[2] == b"[]"


@pytest.mark.cluster
def test_behind_nginx_a_phone_uses_only_public_addresses_through_a_failover(tmp_path):
    async def ride():
        station = await find_station(f"https://127.0.0.1:{port}/help", "a", "ada", tls=trust, cache=tmp_path / "cache")
        assert await station.file("drafter.onnx") == TABLE
        async with Client(station.servers, "ada", tls=trust) as client:
            reply, used = client.ask(replace(REQUEST, max_tokens=60)), set()
            async for _ in reply:
                used.add(client.primary)
                fleet.kill("a")
        assert reply.tokens[:3] == REPLY and len(reply.tokens) == 60
        return used - {None}

    (tmp_path / "table").write_bytes(TABLE)
    tls = local_tls(tmp_path / "front")
    with real_fleet(tmp_path, publish={"drafter.onnx": "table"}) as fleet:
        port, trust, servers = next(fleet.ports), phone_tls(tls.ca), fleet.settings.servers
        paths = {server.name: server.port for server in servers} | {"help": servers[1].port}
        rules = (f"location /{path} {{ {UPGRADE} proxy_pass http://127.0.0.1:{to}; }}" for path, to in paths.items())
        with nginx(tmp_path, port, " ".join(rules), tls):
            with pytest.raises(DeniedError, match="give each server a url"):
                asyncio.run(ride())
            public = tuple(replace(server, url=f"wss://127.0.0.1:{port}/{server.name}") for server in servers)
            fleet.write(replace(fleet.settings, servers=public))
            assert fleet.run("reload").returncode == 0
            assert {public[0].url} < asyncio.run(ride()) <= {server.url for server in public}


def has_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.cluster
@pytest.mark.skipif(not has_ipv6(), reason="this machine has no IPv6")
def test_a_fleet_on_ipv6_serves_phones_and_operators(tmp_path):
    with closing(Ports()) as ports:
        keys = "port", "peer_port", "admin_port"
        servers = tuple(ServerSettings(name=name, host="::1", **{key: next(ports) for key in keys}) for name in "ab")
        with real_fleet(tmp_path, "ab", secure=True, servers=servers, tls=local_tls(tmp_path / "six", "::1")) as fleet:
            fleet.url = f"https://[::1]:{servers[1].port}"
            station = asyncio.run(find(fleet))
            assert station.servers == [f"wss://[::1]:{server.port}" for server in servers]
            assert asyncio.run(reply_at(station, fleet.credentials.issue("phone", "ada"), fleet.tls)) == REPLY
            assert fleet.run("status").returncode == 0


def test_an_ipv6_network_counts_as_one_stranger_and_ipv4_addresses_stay_apart():
    strangers = Strangers()
    for address in ("::ffff:10.0.0.1", "::ffff:10.0.0.2", "::ffff:10.0.0.3", "2001:db8::1", "2001:db8::2"):
        strangers.add(address, address, 9)
    assert strangers.least_wanted == "2001:db8::1"


def test_a_hubs_riders_are_spread_over_its_cells_and_keep_theirs_when_one_is_added():
    def placed(count):
        cells = tuple(CellSettings(id=number, home="a", station="Waterloo") for number in range(count))
        fleet = Fleet(servers=(ServerSettings(name="a"), ServerSettings(name="b")), cells=cells)
        directory = Directory(fleet, "b", fleet.model, 1, {})
        return [directory("waterloo", f"rider{number}").cell for number in range(2000)]

    assert all(450 < riders < 550 for riders in Counter(placed(4)).values())
    assert all(after in (before, 4) for before, after in zip(placed(4), placed(5), strict=True))


@pytest.mark.parametrize(("model", "shown"), [("plugin:mine:key=7", "plugin:mine"), ("/srv/models/help", "help")])
def test_phones_are_told_no_folder_and_no_plug_ins_argument(model, shown):
    fleet = Fleet(
        servers=tuple(ServerSettings(name=name) for name in "ab"), cells=CELLS, model=ModelSettings(name=model)
    )
    assert Directory(fleet, "b", fleet.model, 1, {})("", "ada").model == shown


@pytest.mark.cluster
def test_a_file_comes_from_another_server_if_the_one_that_named_it_has_gone(fleet):
    async def run():
        station = await find(fleet)
        with socket.socket() as gone:
            gone.bind(("127.0.0.1", 0))
            station._url = f"wss://127.0.0.1:{gone.getsockname()[1]}"
            assert await station.file("drafter.onnx") == TABLE

    asyncio.run(run())
