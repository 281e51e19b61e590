"""A cell whose addresses have all changed since a client learnt them."""

import asyncio
import socket

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet

from draftcell.cli import connection
from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.client import Client, Request, api, find_station
from draftcell.lab.check.target import target_reply
from draftcell.settings import CellSettings, load_fleet

pytestmark = pytest.mark.cluster
REQUEST = Request("Next train to Harrow?", 2, 60)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    cells = CellSettings(id=0, home="a"), CellSettings(id=7, home="b")
    with real_fleet(tmp_path_factory.mktemp("fleet"), cells=cells) as fleet, socket.socket() as gone:
        gone.bind(("127.0.0.1", 0))
        fleet.settled("b", 7)
        fleet.url = f"http://127.0.0.1:{fleet.settings.server('c').port}"
        fleet.old = [f"ws://127.0.0.1:{gone.getsockname()[1]}"]
        yield fleet


def test_a_client_finds_its_station_again(fleet, monkeypatch):
    async def find_before_the_edit(*arguments, **options):
        station = await find_station(*arguments, **options)
        station.servers = answers.pop() if answers else station.servers
        return station

    async def run():
        async with await Client.connect(fleet.url, "a", "ada", patience_s=15) as client:
            assert [token async for token in client.ask(REQUEST)] == target_reply(1, REQUEST)

    answers = [fleet.old]
    monkeypatch.setattr(api, "find_station", find_before_the_edit)
    asyncio.run(run())


def test_a_client_whose_cell_is_gone_goes_to_its_stations_other_cell(fleet, monkeypatch):
    async def find_before_the_edit(*arguments, **options):
        station = await find_station(*arguments, **options)
        station.cell = removed.pop() if removed else station.cell
        return station

    async def run():
        async with await Client.connect(fleet.url, "a", "ada", patience_s=10) as client:
            assert [token async for token in client.ask(REQUEST)] == target_reply(1, REQUEST)

    removed = [1]
    monkeypatch.setattr(api, "find_station", find_before_the_edit)
    asyncio.run(run())


@pytest.mark.parametrize("source", ["url", "fleet file"])
def test_a_gateways_phones_find_each_station_again(fleet, source):
    async def run():
        async with phones.client() as client:
            reply = client.ask(request := replace(REQUEST, max_tokens=100))
            await reply.admission()
            client.move(phones.stations.servers[7], 7)
            assert [token async for token in reply] == target_reply(1, request)

    phones = (
        Phones(ConnectionOptions(url=fleet.url), ["a", "b"])
        if source == "url"
        else Phones(ConnectionOptions(fleet=fleet.file))
    )
    present, phones.stations.servers = phones.stations.servers, {0: fleet.old, 7: fleet.old}
    asyncio.run(run())
    assert phones.stations.servers == present


@pytest.mark.parametrize("source", ["url", "fleet file"])
def test_a_gateway_whose_cell_is_gone_goes_to_its_stations_other_cell(fleet, monkeypatch, source):
    async def find_before_the_edit(*arguments, **options):
        station = await find_station(*arguments, **options)
        station.cell = 1
        return station

    async def run():
        async with phones.client() as first, phones.client(1) as second:
            for client in first, second:
                assert [token async for token in client.ask(REQUEST)] == target_reply(1, REQUEST)

    with monkeypatch.context() as before:
        settings = replace(load_fleet(fleet.file), cells=(CellSettings(id=1, home="b"),))
        before.setattr(connection, "load_fleet", lambda file: settings)
        before.setattr(connection, "find_station", find_before_the_edit)
        by_url = source == "url"
        phones = (
            Phones(ConnectionOptions(url=fleet.url), ["b"])
            if by_url
            else Phones(ConnectionOptions(fleet=fleet.file, cell=1))
        )
    asyncio.run(run())
    assert (phones.stations.cell, phones.stations.names) == (7, {"b": 7} if by_url else {})
