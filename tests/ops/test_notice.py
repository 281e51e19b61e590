"""Publishing notices on real processes, by the command and over HTTP."""

import asyncio
import json
from contextlib import nullcontext
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from real_fleet import real_fleet

from draftcell.admin.client import AdminRefusedError
from draftcell.cli import notice as command
from draftcell.client import Request
from draftcell.errors import UserError
from draftcell.lab.check.target import target_reply
from draftcell.models.notices import Notice
from draftcell.settings import CellSettings, ModelSettings

pytestmark = pytest.mark.cluster
TEXT = "Der Aufzug an Gleis 4 ist außer Betrieb. 🚆\nNo trains to Watford."
TOOLS = [{"type": "function", "function": {"name": "departures", "parameters": {"type": "object"}}}]


async def call(fleet, name, method, body=None, audience="notices", cell=0):
    url = f"{fleet.settings.admin_url(fleet.settings.server(name))}/cells/{cell}/notice"
    options = {"json": body, "headers": fleet.credentials.headers(audience, "feed"), "ssl": fleet.tls or True}
    async with aiohttp.ClientSession() as http, http.request(method, url, **options) as response:
        return response.status, await response.text()


async def answered_from(fleet, text, cell=0):
    async with fleet.client("ada", cell=cell) as client:
        notice = await client.notice()
        tokens = [token async for token in client.ask(Request(notice.spelled + "?", 1, 5))]
        shown = (await client.notice(text=True)).text
    return (notice.text, shown, tokens) == (text and None, text, target_reply(1, Request(text + "?", 1, 5)))


def test_any_server_takes_a_notice_from_a_token_that_can_do_nothing_else(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        status, said = asyncio.run(call(fleet, "c", "PUT", {"text": TEXT, "tools": TOOLS}))
        assert (status, json.loads(said)["text"]) == (200, TEXT)
        assert asyncio.run(call(fleet, "a", "PUT", {"text": "x"}, "metrics"))[0] == 401
        assert fleet.http("a", "/cells/0/sessions", audience="notices")[0] == 401
        assert fleet.http("a", "/cells/0/sessions") == (200, "")
        assert asyncio.run(call(fleet, "b", "GET", cell=9)) == (409, "the fleet has no cell 9\n")
        status, reason = asyncio.run(call(fleet, "b", "PUT", {"text": "x" * 40_000}))
        assert status == 409 and "40000 bytes, and may have 32768" in reason
        fleet.kill("a")
        assert asyncio.run(answered_from(fleet, TEXT))
        assert asyncio.run(call(fleet, "b", "GET")) == (200, said)
        assert asyncio.run(call(fleet, "b", "DELETE"))[0] == 200
        assert asyncio.run(answered_from(fleet, ""))


def test_the_command_reaches_every_cell_of_a_hub_and_its_notice_outlasts_a_power_cut(tmp_path):
    cells = tuple(CellSettings(id=cell, home="a", station="harrow") for cell in (0, 1))
    (file := tmp_path / "notice.txt").write_bytes(f"\ufeff{TEXT}\n".replace("\n", "\r\n").encode())
    with real_fleet(tmp_path, workers={"a": 2}, cells=cells, model=ModelSettings(prefill_token_ms=0.1)) as fleet:
        assert fleet.run("notice", "harrow", "--file", file).returncode == 0
        for name in "abc":
            fleet.kill(name)
        unserved = fleet.run("notice", 1, "Lost", "--timeout-s", 0.1)
        assert unserved.returncode == 1 and unserved.stderr.startswith("cell 1: ")
        for name in "abc":
            fleet.start(name)
        assert fleet.run("notice", "harrow", "--timeout-s", 60).stdout.count(TEXT) == 2
        assert asyncio.run(answered_from(fleet, TEXT, cell=1))
        file.write_text("\n")
        assert "the old notice stays" in fleet.run("notice", "harrow", "--file", file).stderr
        assert fleet.run("notice", "watford", "x").returncode == 2


def test_one_command_publishes_at_many_stations_or_all(tmp_path):
    def notices():
        return [json.loads(asyncio.run(call(fleet, "a", "GET", cell=cell.id))[1])["text"] for cell in cells]

    cells = tuple(CellSettings(id=cell, home=home, station=f"stop-{home}") for cell, home in enumerate("abc"))
    with real_fleet(tmp_path, cells=cells) as fleet:
        assert fleet.run("notice", "all", "Strike", "--timeout-s", 60).returncode == 0
        assert fleet.run("notice", "stop-a, 2", "Flood", "--timeout-s", 60).returncode == 0
        mistyped = fleet.run("notice", "stop-b,stop-x", "Fire")
        assert mistyped.returncode == 2 and "stop-x: no station" in mistyped.stderr
        assert notices() == ["Flood", "Strike", "Flood"]


def test_a_stations_own_name_is_never_taken_for_a_list():
    fleet = SimpleNamespace(cells=[CellSettings(id=at, home="a", station=name) for at, name in enumerate(["all", "x"])])
    assert (command.chosen_cells(fleet, "all"), command.chosen_cells(fleet, "x,all,1")) == ([0], [1, 0])


def test_a_station_is_found_as_any_keyboard_types_it_and_a_refusal_lists_the_names():
    fleet = SimpleNamespace(cells=[CellSettings(id=4, home="a", station="St John\u2019s Wood")])
    assert command.chosen_cells(fleet, "st  john's WOOD") == [4]
    with pytest.raises(UserError, match="the stations are St John"):
        command.chosen_cells(fleet, "harrow")


def test_a_cell_that_refuses_a_notice_keeps_it_from_no_other(monkeypatch, capsys):
    async def call_board(admin, fleet, cell, body):
        if cell == 0:
            raise AdminRefusedError("a: it is too long")
        await asyncio.sleep(0)
        return msgspec.json.encode(Notice("1", "Strike"))

    monkeypatch.setattr(command, "call_board", call_board)
    monkeypatch.setattr(command, "AdminClient", nullcontext)
    with pytest.raises(UserError, match="cell 0: a: it is too long"):
        asyncio.run(command._call(None, [0, 1], b"{}", 0))
    assert "cell 1: version 1" in capsys.readouterr().out
