"""The model is sent what was asked, in its own template, and nothing more."""

import asyncio
import json

import aiohttp
import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, REPLY, raw, serving, text_of
from gateway.test_sharing import gateway
from model_tools import need_models, save_tiny_model
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.cli import connection
from draftcell.client import ChatMessage, Client, Notice, OtherModelError, Request, Tool, tool_grammar
from draftcell.gateway.bodies import ChatBody, ReplyLimits, Shared
from draftcell.gateway.stations import CellModel, Stations
from draftcell.models.standin.words import Words
from draftcell.protocol.nesting import MAX_DEPTH
from draftcell.protocol.phone import OTHER_MODEL, OtherModel
from draftcell.protocol.wording import Wording
from draftcell.settings import ModelSettings, PilotSettings


class Shouted(Words):
    def chat_prompt(self, messages, tools=()):
        return super().chat_prompt(messages, tools).upper()


class Foreign(Words):
    tokenizer = 2


@in_loop
async def test_a_gateway_that_moves_takes_the_new_stations_template_or_stays():
    models = [
        CellModel("usual", Words(), None),
        CellModel("pilot", Shouted(), None),
        CellModel("foreign", Foreign(), None),
    ]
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


@in_loop
async def test_a_reply_is_read_with_the_stop_strings_of_the_model_that_gives_it():
    curt, words = Words(), text_of(REPLY).split()
    curt.stop_strings = (words[1],)
    async with serving(stations=Stations({}, 0, models={0: CellModel("curt", curt, None)})) as (_, sdk):
        answer = await sdk.chat.completions.create(**CHAT | {"model": "any"})
        assert answer.choices[0].message.content.split() == words[:1]


@pytest.mark.parametrize("first", ["names it", "lists the models"])
@in_loop
async def test_an_idle_gateway_learns_of_a_new_model_when_a_caller(first):
    async def load(other):
        cell.answer = None
        return CellModel("new", Shouted(), None, other.wording)

    stations = Stations({}, 0, models={0: CellModel("old", Words(), None, Wording(1, 1))}, load=load)
    async with serving(stations=stations) as (cell, sdk):
        cell.answer = lambda ticket: OtherModel(ticket, OTHER_MODEL, "", Wording(2, 2), [])
        name = "new" if first == "names it" else (await sdk.models.list()).data[0].id
        answer = await sdk.chat.completions.create(**CHAT | {"model": name})
        assert (answer.model, cell.requests[-1].text[:4]) == ("new", "USER")


def test_a_fleet_file_gives_each_cell_its_own_model(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "load_text", {"hash": Words(), "tuned": Shouted()}.get)
    servers = (f'[[servers]]\nname = "{name}"\nhost = "127.0.0.{at}"\n' for at, name in enumerate("abc", 1))
    cells = (f'[[cells]]\nid = {at}\nhome = "{name}"\n' for at, name in enumerate("ab"))
    pilot = '[pilot]\nstations = ["b"]\nmodel = {name = "tuned"}\n'
    (file := tmp_path / "fleet.toml").write_text("".join(['[records]\nsqlite = "r.db"\n', *servers, *cells, pilot]))
    source = connection.Phones(connection.ConnectionOptions(fleet=file, cell=1))
    assert (source.model, type(source.text), source.stations.models[0].name) == ("tuned", Shouted, "hash")


@pytest.mark.parametrize(("fields", "offered"), [({}, True), ({"tools": []}, False)])
def test_a_notices_tools_are_not_offered_to_a_chat_that_asks_for_none(fields, offered):
    body = ChatBody.parse(json.dumps(CHAT | {"notice": True} | fields).encode())
    body.begin_with(Shared({}, Notice("1", "Delays.", (Tool("departures"),))))
    assert ("departures" in body.choices(Words(), ReplyLimits(9, 9))[0].request.text) == offered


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


@pytest.mark.models
@pytest.mark.cluster
def test_clients_follow_a_pilot_as_it_loses_a_server_and_gets_it_back(tmp_path, monkeypatch):
    def ask(url, model="any"):
        with openai.OpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
            answer = sdk.chat.completions.create(**CHAT | {"model": model}, max_tokens=1)
            return answer.model, answer.usage.prompt_tokens

    async def chat(client, text):
        prompt = text.chat_prompt([ChatMessage("user", "Hi")])
        return [token async for token in client.ask(Request(prompt, 1, 1))] and "Answer" in prompt

    async def app(url):
        async with await Client.connect(url, "a", "ada") as client:
            kept = client.text
            assert [token async for token in client.ask(Request("A plain prompt", 1, 1))]
            for _ in range(2):
                with pytest.raises(OtherModelError):
                    await chat(client, kept)
            assert await chat(client, client.text) is False

    def pilots(url):
        try:
            return ask(url, "pilot")
        except openai.NotFoundError:
            return None

    need_models()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    templates = {"usual": "{{ messages[0].content }}", "pilot": "Answer a rider: {{ messages[0].content }}"}
    usual, pilot = (
        ModelSettings(name=save_tiny_model(tmp_path / n, len(t), template=t), threads=1) for n, t in templates.items()
    )
    piloted = PilotSettings(stations=("a",), model=pilot)
    with real_fleet(tmp_path, "abcd", start_s=300, model=usual, pilot=piloted) as fleet, gateway(fleet) as running:
        first = until(lambda: pilots(running), 60)
        fleet.kill("b")
        until(lambda: not pilots(running), 60)
        with gateway(fleet) as fresh:
            name, tokens = ask(fresh)
        assert ask(running) == (name, tokens) and name == usual.name and tokens < first[1]
        asyncio.run(app(f"http://127.0.0.1:{fleet.settings.server('a').port}"))
        fleet.start("b")
        assert until(lambda: pilots(running), 300) == first
