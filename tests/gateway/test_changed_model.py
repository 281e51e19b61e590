"""A reply is labelled by the model that made it, and judged by the limits of the model that the cell gives now."""

import asyncio
import json
from types import SimpleNamespace

import aiohttp
import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_as_asked import Foreign
from gateway.test_gateway import CHAT, serving
from gateway.test_sharing import gateway
from model_tools import need_models, save_tiny_model
from ops.test_outgoing_model import NEW, apply
from real_fleet import real_fleet, until

from draftcell.cli import connection
from draftcell.client import Client, DeniedError, OtherModelError, Request
from draftcell.gateway.stations import CellModel, Stations
from draftcell.models.names import wording_of
from draftcell.models.standin.words import Words
from draftcell.protocol.phone import OTHER_MODEL, Ask, Hello, OtherModel, session_id
from draftcell.protocol.wording import Wording
from draftcell.settings import CellSettings, Fleet, ModelSettings, PilotSettings, ServerSettings, save_fleet

ANY = CHAT | {"model": "any"}


class Giving:
    """As a stub cell's `answer`, it turns down what was written for another model."""

    def __init__(self, cell, wording):
        self.cell, self.wording = cell, wording

    def __bool__(self):
        return not self.wording.fits([each for each in self.cell.heard if isinstance(each, Ask)][-1].wording)

    def __call__(self, ticket):
        return OtherModel(ticket, OTHER_MODEL, "", self.wording, [])


@in_loop
async def test_a_seeded_request_is_one_session_for_each_model():
    models = {0: CellModel("usual", Words(), None, Wording(1, 1)), 1: CellModel("pilot", Words(), None, Wording(1, 2))}
    stations = Stations({}, 0, models=models)
    async with serving(stations=stations) as (cell, sdk), aiohttp.ClientSession() as http:
        stations.servers = dict.fromkeys(models, cell.urls)
        for number in 0, 1, 0:
            await http.put(str(sdk.base_url).replace("v1/", "station"), json={"cell": number})
            await sdk.chat.completions.create(**ANY, seed=42)
        usual, pilots, again = (session_id("phone 0", request) for request in cell.requests)
        assert usual == again != pilots


@in_loop
async def test_a_name_that_was_given_by_hand_is_only_the_first_models(monkeypatch):
    async def find_model(other, *_):
        return SimpleNamespace(model="newer", context_tokens=None)

    (text := Words()).template_sum = 1
    monkeypatch.setattr(connection, "load_text", lambda name: text)
    monkeypatch.setattr(connection, "find_model", find_model)
    stations = connection.Phones(connection.ConnectionOptions(server=["ws://127.0.0.1:1"], model="by hand")).stations
    async with serving(stations=stations) as (cell, sdk):
        for name, label in (3, "by hand"), (2, "newer"), (3, "by hand"):
            cell.answer = Giving(cell, Wording(1, name))
            assert (await sdk.chat.completions.create(**ANY)).model == label


def followed(text):
    old = CellModel("old", Words(), 100, Wording(2, 2, 100))

    async def load(other):
        if other.wording == old.wording:
            return old
        if text is None:
            raise DeniedError("it is a plug-in")
        return CellModel("new", text, other.wording.context_tokens, other.wording)

    return Stations({}, 0, models={0: old}, load=load)


@in_loop
async def test_a_prompt_is_too_long_only_for_the_model_that_the_cell_gives_now():
    async with serving(stations=followed(Words())) as (cell, sdk):
        cell.answer = Giving(cell, Wording(2, 2, 100))
        with pytest.raises(openai.BadRequestError, match="must fit in 100"):
            await sdk.completions.create(model="any", prompt="Trains? " * 200)
        cell.answer = Giving(cell, Wording(2, 2, 1000))
        assert (await sdk.completions.create(model="any", prompt="Trains? " * 200)).model == "new"


@in_loop
async def test_a_gateway_follows_its_cell_to_another_tokenizer_and_back():
    async with serving(stations=followed(Foreign())) as (cell, sdk):
        for number, name, tokenizer in (3, "new", 0), (2, "old", Words().tokenizer):
            cell.answer = Giving(cell, Wording(number, number, 100))
            assert (await sdk.chat.completions.create(**ANY)).model == name
            assert [each for each in cell.heard if isinstance(each, Hello)][-1].tokenizer == tokenizer


@in_loop
async def test_a_gateway_is_not_healthy_while_it_cannot_read_its_cells_model():
    async with serving(stations=followed(None)) as (cell, sdk), aiohttp.ClientSession() as http:
        health, cell.answer = str(sdk.base_url).replace("v1/", "health"), Giving(cell, Wording(3, 3, 100))
        with pytest.raises(openai.InternalServerError):
            await sdk.chat.completions.create(**ANY)
        assert (await http.get(health)).status == 503
        cell.answer = Giving(cell, Wording(2, 2, 100))
        assert (await http.get(health)).status == 200


@pytest.mark.models
@pytest.mark.cluster
def test_clients_follow_a_pilot_with_another_tokenizer_as_it_loses_a_server_and_gets_it_back(tmp_path, monkeypatch):
    def text_by(model, url):
        with openai.OpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
            answer = sdk.completions.create(model="any", prompt="Trains?", max_tokens=9)
            return answer.model == model.name and answer.choices[0].text

    async def app(url):
        async with await Client.connect(url, "a", "ada") as client:
            with pytest.raises(OtherModelError):
                await client.ask(Request("Trains?", 1, 9)).admission()
            return "".join([piece async for piece in client.ask(Request("Trains?", 1, 9)).text()])

    need_models()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    usual, pilot = (ModelSettings(name=save_tiny_model(tmp_path / name), threads=1) for name in ("usual", "pilot"))
    rules = json.loads((file := tmp_path / "pilot" / "tokenizer.json").read_text())
    words = sorted(vocab := rules["model"]["vocab"], key=vocab.get)
    rules["model"]["vocab"] = {word: number for number, word in enumerate(words[:2] + words[:1:-1])}
    file.write_text(json.dumps(rules))
    piloted = PilotSettings(stations=("a",), model=pilot)
    with real_fleet(tmp_path, "abcd", start_s=300, model=usual, pilot=piloted) as fleet, gateway(fleet) as running:
        pilots = until(lambda: text_by(pilot, running), 60)
        fleet.kill("b")
        usuals = until(lambda: text_by(usual, running), 60)
        assert asyncio.run(app(f"http://127.0.0.1:{fleet.settings.server('a').port}")) == usuals != pilots
        fleet.start("b")
        assert until(lambda: text_by(pilot, running), 300) == pilots


@pytest.mark.cluster
def test_a_repeat_that_comes_first_after_new_weights_of_the_same_name_gets_their_text(tmp_path):
    def text_at(url):
        with openai.OpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
            return sdk.completions.create(model="any", prompt="Trains?", max_tokens=9, seed=42).choices[0].text

    with real_fleet(tmp_path) as fleet:
        with gateway(fleet) as running:
            old = text_at(running)
            apply(fleet, model=NEW)
            assert fleet.run("switch-model", within_s=240).returncode == 0
            repeated = text_at(running)
        with gateway(fleet) as fresh:
            assert text_at(fresh) == repeated != old


@pytest.mark.parametrize("idle", [False, True], ids=["after a request", "idle until then"])
@in_loop
async def test_new_weights_are_named_afresh_although_phones_are_shown_the_same_name(tmp_path, monkeypatch, idle):
    def file_names(folder):
        servers = tuple(ServerSettings(name=name, host=f"127.0.0.{at}") for at, name in enumerate("abc", 1))
        model = ModelSettings(name=str(tmp_path / folder / "model"))
        save_fleet(file, Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),), model=model))
        return model

    file = tmp_path / "fleet.toml"
    monkeypatch.setattr(connection, "load_text", lambda name: Words())
    monkeypatch.setattr(connection, "for_many_users", lambda name, text: Words())
    file_names("v1")
    async with serving(stations=connection.Phones(connection.ConnectionOptions(fleet=file)).stations) as (cell, sdk):
        for folder, engine in [("v1", 1), ("v2", 2)][idle:]:
            model = file_names(folder)
            cell.answer = Giving(cell, wording_of(model.name, Words(), model.context_tokens, engine))
            assert (await sdk.chat.completions.create(**ANY)).model == model.name
