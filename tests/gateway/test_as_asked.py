"""The model is sent what was asked, in its own template, and nothing more."""

import json

import aiohttp
import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, raw, serving
from gateway.test_sharing import gateway
from model_tools import need_models, save_tiny_model
from msgspec.structs import replace
from real_fleet import real_fleet

from draftcell.cli import connection
from draftcell.client import Notice, Tool, tool_grammar
from draftcell.gateway.bodies import ChatBody, Shared
from draftcell.gateway.stations import Model, Stations
from draftcell.models.standin.words import Words
from draftcell.protocol.nesting import MAX_DEPTH
from draftcell.settings import ModelSettings


class Shouted(Words):
    def chat_prompt(self, messages, tools=()):
        return super().chat_prompt(messages, tools).upper()


class Foreign(Words):
    tokenizer = 2


@in_loop
async def test_a_gateway_that_moves_takes_the_new_stations_template_or_stays():
    models = [Model("usual", Words(), None), Model("pilot", Shouted(), None), Model("foreign", Foreign(), None)]
    stations = Stations({}, 0, models=dict(enumerate(models)))
    async with serving(stations=stations) as (cell, sdk), aiohttp.ClientSession() as http:
        stations.servers = dict.fromkeys(range(4), cell.urls)
        for number, status, name, start in (
            (1, 200, "pilot", "USER"),
            (0, 200, "usual", "user"),
            (2, 400, "usual", "user"),
        ):
            moved = await http.put(str(sdk.base_url).replace("v1/", "station"), json={"cell": number})
            answer = await sdk.chat.completions.create(**CHAT | {"model": "any"})
            assert (moved.status, answer.model, cell.requests[-1].text[:4]) == (status, name, start)


def test_a_fleet_file_gives_each_cell_its_own_model(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "load_text", {"hash": Words(), "tuned": Shouted()}.get)
    servers = (f'[[servers]]\nname = "{name}"\nhost = "127.0.0.{at}"\n' for at, name in enumerate("abc", 1))
    cells = (f'[[cells]]\nid = {at}\nhome = "{name}"\n' for at, name in enumerate("ab"))
    pilot = '[pilot]\nstations = ["b"]\nmodel = {name = "tuned"}\n'
    (file := tmp_path / "fleet.toml").write_text("".join(['[records]\nsqlite = "r.db"\n', *servers, *cells, pilot]))
    source = connection.Phones(connection.Connection(fleet=file, cell=1))
    assert (source.model, type(source.text), source.stations.models[0].name) == ("tuned", Shouted, "hash")


@pytest.mark.parametrize(("fields", "offered"), [({}, True), ({"tools": []}, False)])
def test_a_notices_tools_are_not_offered_to_a_chat_that_asks_for_none(fields, offered):
    body = ChatBody.parse(json.dumps(CHAT | {"notice": True} | fields).encode())
    body.begin_with(Shared({}, Notice("1", "Delays.", (Tool("departures"),))))
    assert ("departures" in body.request(Words(), 9).text) == offered


@pytest.mark.parametrize(("schema", "closed"), [({}, True), ({"properties": {}}, True), ({"type": "object"}, False)])
def test_a_tool_that_takes_any_object_may_be_given_arguments(schema, closed):
    assert ("additionalProperties" in tool_grammar([Tool("f", "", schema)])) == closed


@in_loop
async def test_deep_json_is_refused_by_its_limit():
    deep = "[" * (MAX_DEPTH + 1) + "]" * (MAX_DEPTH + 1)
    call = {"role": "assistant", "tool_calls": [{"id": "a", "function": {"name": "f", "arguments": deep}}]}
    async with serving() as (_, sdk):
        for fields in {"metadata": json.loads(deep)}, {"messages": [call]}:
            async with raw(sdk, json=CHAT | fields) as response:
                assert response.status == 400 and f"nested {MAX_DEPTH} deep" in await response.text()


@pytest.mark.models
@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="running-client-keeps-its-template.md")
def test_a_running_gateway_takes_the_template_of_its_cells_new_model(tmp_path):
    def prompt_tokens(url):
        with openai.OpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
            return sdk.chat.completions.create(**CHAT, max_tokens=1).usage.prompt_tokens

    need_models()
    templates = {"old": "{{ messages[0].content }}", "new": "Answer a rider: {{ messages[0].content }}"}
    old, new = (ModelSettings(name=save_tiny_model(tmp_path / n, template=t), threads=1) for n, t in templates.items())
    with real_fleet(tmp_path, "ab", start_s=300, model=old) as fleet, gateway(fleet) as running:
        fleet.kill("a"), fleet.kill("b")
        fleet.write(replace(fleet.settings, model=new))
        fleet.start("a"), fleet.start("b")
        fleet.opened(300)
        with gateway(fleet) as fresh:
            if prompt_tokens(fresh) != prompt_tokens(running):
                pytest.fail("the two gateways gave the model different prompts")
