"""A gateway at the station, which takes riders' own tokens, and whose streams go on after a tunnel."""

import asyncio
import re
import subprocess
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from itertools import islice

import openai
import pytest
from client.stub_cell import Peer, StubCell, in_loop
from gateway.test_gateway import CHAT, REPLY, serving, text_of
from gateway.test_responses import FLAT
from gateway.test_thinking import THINKING
from gateway.test_tools import REPLY as CALLING
from identity import Signer, provider
from real_fleet import real_fleet

from draftcell.client import Client, DeniedError
from draftcell.gateway import riders
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.protocol import phone as wire
from draftcell.settings import ModelSettings

SIGNER = Signer("key")
ASK = {"model": "any", "input": "Next train?", "max_output_tokens": 120, "extra_body": {"seed": 5}}
LONG = ASK | {"max_output_tokens": 8000}


def true_text(prompt="Next train?", max_tokens=120):
    return reply_text(Words(), target_reply(1, wire.Request(f"user: {prompt}\nassistant:", 5, max_tokens)))


def deltas(events):
    return "".join(event.delta for event in events if event.type == "response.output_text.delta")


@contextmanager
def station_gateway(fleet, *options):
    """Gives its process, and a function from a token to an SDK."""
    command = [*DRAFTCELL, "gateway", "--fleet", fleet.file, "--port", "0", "--riders", "--api-key", "operator"]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process, ExitStack() as sdks:
        try:
            url = re.search(r"http://\S+/v1", process.stdout.readline())[0]
            yield process, lambda token: sdks.enter_context(openai.OpenAI(base_url=url, api_key=token, max_retries=8))
        finally:
            process.kill()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with (
        provider(SIGNER) as identity,
        real_fleet(tmp_path_factory.mktemp("fleet"), secure=True, riders=identity.settings, revoked=("eve",)) as fleet,
    ):
        yield fleet


@pytest.fixture(scope="module")
def sdk_for(fleet):
    with station_gateway(fleet) as (_, sdk_for):
        yield sdk_for


@pytest.mark.cluster
def test_a_stream_outlasts_a_cut_a_gateway_and_a_primary_and_is_then_erased(tmp_path):
    with real_fleet(tmp_path, secure=True, model=ModelSettings(fixed_ms=30)) as fleet:
        token, events = fleet.credentials.issue("phone", "ada"), []

        def go_on(sdk):
            after = events[-1].sequence_number
            return sdk.responses.retrieve(events[0].response.id, stream=True, starting_after=after)

        with station_gateway(fleet) as (process, sdk_for), station_gateway(fleet) as (_, other_sdk_for):
            with sdk_for(token).responses.create(**ASK, stream=True) as stream:
                events += islice(stream, 10)
            with go_on(sdk_for(token)) as stream:
                events += islice(stream, 10)
                process.kill()
            with go_on(sdk := other_sdk_for(token)) as stream:
                events += islice(stream, 10)
                fleet.kill("a")
                events += stream
            assert [event.sequence_number for event in events] == list(range(len(events)))
            assert deltas(events) == events[-1].response.output_text == true_text()
            assert len({event.item_id for event in events if hasattr(event, "item_id")}) == 1
            fleet.start("a")
            assert fleet.run("erase", "ada", "--timeout-s", 60).returncode == 0
            with pytest.raises(openai.NotFoundError, match="erased"):
                go_on(sdk)


@pytest.mark.cluster
def test_only_a_token_that_the_cell_takes_is_let_in(fleet, sdk_for):
    for token in SIGNER.token("ada"), fleet.credentials.issue("phone", "ada"), "operator":
        assert sdk_for(token).responses.create(**ASK | {"max_output_tokens": 3}).output_text == true_text(max_tokens=3)
    bad = Signer("key").token("ada"), SIGNER.token("eve"), SIGNER.token("ada", exp=1), "ada"
    for token in (*bad, fleet.credentials.issue("admin", "ada")):
        with pytest.raises(openai.AuthenticationError):
            sdk_for(token).models.list()


@pytest.mark.cluster
@pytest.mark.parametrize("path", ["metrics", "station"])
def test_a_rider_cannot_use_the_operators_routes(sdk_for, path):
    url = str(sdk_for("operator").base_url).replace("v1/", path)
    assert sdk_for("operator").get(url, cast_to=str)
    with pytest.raises(openai.AuthenticationError, match="the operator's"):
        sdk_for(SIGNER.token("ada")).get(url, cast_to=str)


@pytest.mark.cluster
def test_a_response_is_its_riders_under_any_of_her_tokens_and_nobody_elses(sdk_for):
    first = sdk_for(SIGNER.token("cy")).responses.create(**ASK | {"max_output_tokens": 3}, user="di")
    renewed, other = sdk_for(SIGNER.token("cy", jti="renewed")), sdk_for(SIGNER.token("di"))
    assert renewed.responses.retrieve(first.id).output_text == first.output_text
    assert deltas(renewed.responses.retrieve(first.id, stream=True)) == first.output_text
    for stream in False, True:
        with pytest.raises(openai.NotFoundError):
            other.responses.retrieve(first.id, stream=stream)
    with pytest.raises(openai.BadRequestError, match="does not hold"):
        other.responses.create(**ASK, previous_response_id=first.id)


@pytest.mark.cluster
def test_a_continuation_takes_the_seat_from_a_connection_that_has_died_unnoticed(sdk_for):
    with sdk_for(SIGNER.token("fay")).responses.create(**LONG, stream=True) as silent:
        events = list(islice(silent, 8))
        renewed = sdk_for(SIGNER.token("fay", jti="renewed")).with_options(max_retries=0)
        with renewed.responses.stream(response_id=events[0].response.id, starting_after=7) as stream:
            events += islice(stream, 8)
    assert [event.sequence_number for event in events] == list(range(16))
    assert true_text(max_tokens=8000).startswith(deltas(events))


@pytest.mark.cluster
def test_checking_her_next_token_does_not_disturb_her_reply(sdk_for):
    with sdk_for(SIGNER.token("gil")).responses.create(**ASK, stream=True) as stream:
        events = list(islice(stream, 6))
        sdk_for(SIGNER.token("gil", jti="renewed")).models.list()
        assert deltas([*events, *stream]) == true_text()


@pytest.mark.cluster
def test_a_conversation_goes_on_from_the_whole_response_and_never_from_a_part(fleet, sdk_for):
    sdk = sdk_for(SIGNER.token("hal"))
    with sdk.responses.create(**ASK, metadata={"note": "mine"}, stream=True) as stream:
        name = next(iter(stream)).response.id
    with station_gateway(fleet) as (_, other_sdk_for):
        assert deltas(other_sdk_for(SIGNER.token("hal")).responses.retrieve(name, stream=True)) == true_text()
    with pytest.raises(openai.BadRequestError, match="does not hold"):
        sdk.responses.create(**ASK, previous_response_id=name)
    *_, last = sdk.responses.retrieve(name, stream=True, starting_after=0)
    assert (last.response.output_text, last.response.metadata) == (true_text(), {"note": "mine"})
    later = sdk.responses.create(**ASK | {"max_output_tokens": 3}, previous_response_id=name)
    assert later.output_text == true_text(f"Next train?\nassistant: {true_text()}\nuser: Next train?", 3)


@pytest.mark.cluster
def test_the_same_key_gives_the_saved_chat_at_another_gateway_after_the_notice_has_changed(fleet, sdk_for):
    def chat(sdk_for, key, question="Lifts?"):
        fields = {"extra_body": {"notice": True}, "extra_headers": {"Idempotency-Key": key}, "max_tokens": 8}
        messages = [{"role": "user", "content": question}]
        answer = sdk_for(SIGNER.token("ivy")).chat.completions.create(model="any", messages=messages, **fields)
        return answer.choices[0].message.content

    assert fleet.run("notice", 0, "The lift is closed.").returncode == 0
    first = chat(sdk_for, "one")
    assert fleet.run("notice", 0, "The lift is open.").returncode == 0
    with station_gateway(fleet) as (_, other_sdk_for):
        assert chat(other_sdk_for, "one") == first
    assert first not in (chat(sdk_for, "two"), chat(sdk_for, "one", "Trains?"))


def for_riders(clients, **options):
    """On a stub cell, where a token is a name."""

    def make(credential):
        clients.append(Client(cells[0].urls, credential, text=Words(), patience_s=options.get("patience_s", 5)))
        return clients[-1]

    cells = []
    return cells, serving(riders=partial(riders.Riders, make, options.get("patience_s", 5)), **options)


@in_loop
async def test_a_label_is_ignored_and_a_failure_takes_no_number_from_the_events_to_come():
    cells, served = for_riders([])
    async with served as (cell, sdk):
        cells.append(cell)
        await sdk.chat.completions.create(**CHAT, user="bo")
        assert [each.request.user for each in cell.heard if isinstance(each, wire.Ask)] == [None]
        cell.stall_at, events = 2, []
        with pytest.raises(openai.APIError, match="replaced"):
            async for event in await sdk.responses.create(model="any", input="Hi", stream=True):
                events.append(event)
                if len(events) == 5:
                    cell.peers[-2 if cell.peers[-1].server else -1].send(wire.Error(2, "replaced", "it was replaced"))
        cell.stall_at = None
        after = events[-1].sequence_number
        events += [
            each
            async for each in await sdk.responses.retrieve(events[0].response.id, stream=True, starting_after=after)
        ]
        assert deltas(events) == text_of(REPLY)


@in_loop
async def test_an_id_or_a_query_that_makes_no_sense_is_refused():
    cells, served = for_riders([])
    async with served as (cell, sdk):
        cells.append(cell)
        good = await sdk.responses.create(model="any", input="Hi")
        stopped = await sdk.responses.create(model="any", input="Hi", extra_body={"stop": "x"})
        bent = [Bookmark.read(good.id)._replace(**field).id for field in ({"thinking": 9}, {"cell": 2**31})]
        for name in "resp_", "resp_" + "ab" * 12, good.id[:-1], good.id + "AAAA", "é", *bent:
            with pytest.raises(openai.NotFoundError):
                await sdk.responses.retrieve(name, stream=True)
        with pytest.raises(openai.BadRequestError, match="starting_after"):
            await sdk.responses.retrieve(good.id, stream=True, starting_after="soon")
        with pytest.raises(openai.BadRequestError, match="stop strings"):
            await sdk.responses.retrieve(stopped.id, stream=True)


@in_loop
async def test_idle_riders_are_let_go_unless_a_response_is_stored_and_then_only_for_room(monkeypatch):
    for name, value in {"IDLE_S": 0, "SWEEP_EVERY_S": 0.01, "MOST_RIDERS": 2}.items():
        monkeypatch.setattr(riders, name, value)
    cells, served = for_riders(clients := [])
    async with served as (cell, sdk):
        cells.append(cell)
        ada, bo, cy, di = (sdk.with_options(api_key=name) for name in ("ada", "bo", "cy", "di"))
        adas = await ada.responses.create(model="any", input="Hi")
        await bo.chat.completions.create(**CHAT)
        async with asyncio.timeout(10):
            while sum(not client._closed for client in clients) > 1:
                await asyncio.sleep(0.01)
        cys = await cy.responses.create(model="any", input="Hi")
        await ada.responses.retrieve(adas.id)
        await di.responses.create(model="any", input="Hi")
        await ada.responses.retrieve(adas.id)
        with pytest.raises(openai.NotFoundError):
            await cy.responses.retrieve(cys.id)


@in_loop
async def test_a_rider_who_has_come_back_is_not_let_go_while_any_request_of_hers_is_under_way(monkeypatch):
    monkeypatch.setattr(riders, "MOST_RIDERS", 1)
    cells, served = for_riders([])
    async with served as (cell, sdk):
        cells.append(cell)
        ada, bo = (sdk.with_options(api_key=name) for name in ("ada", "bo"))
        await ada.chat.completions.create(**CHAT)
        cell.stall_at = 2
        async with await ada.chat.completions.create(**CHAT, stream=True):
            await ada.models.list()
            with pytest.raises(openai.RateLimitError, match="serving 1 riders"):
                await bo.chat.completions.create(**CHAT)


@pytest.mark.parametrize(("path", "status"), [("/health", 200), ("/v1/models", 401)])
@in_loop
async def test_a_stranger_keeps_no_connection(path, status):
    cells, served = for_riders([])
    async with served as (cell, sdk):
        cells.append(cell)
        cell.revoked.add("eve")
        reader, writer = await asyncio.open_connection(sdk.base_url.host, sdk.base_url.port)
        writer.write(f"GET {path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer eve\r\n\r\n".encode())
        async with asyncio.timeout(30):
            assert (await reader.read()).startswith(f"HTTP/1.1 {status}".encode())
        writer.close()


@in_loop
async def test_thinking_and_calls_have_the_same_events_however_the_acks_are_cut(monkeypatch):
    async def data_of(stream):
        return [event.to_dict() async for event in await stream]

    monkeypatch.setattr(Words, "piece", lambda self, token: bytes([token]) if token else b"")
    monkeypatch.setattr(Words, "thinks", True, raising=False)
    cells, served = for_riders([], reply=[*(THINKING + "Déjà vu. " + CALLING).encode(), 0])
    async with served as (cell, sdk):
        cells.append(cell)
        cell.run = 7
        first = await data_of(sdk.responses.create(model="any", input="Hi", tools=FLAT, stream=True))
        cell.run = 1000
        again = await data_of(sdk.responses.retrieve(first[0]["response"]["id"], stream=True, starting_after=1))
    output = first[-1]["response"]["output"]
    assert [item["type"] for item in output] == ["reasoning", "message", "function_call", "function_call"]
    assert again[:-1] == first[2:-1] and again[-1]["response"]["output"] == output


@pytest.mark.parametrize("renewal_is_good", [True, False])
@in_loop
async def test_a_renewed_token_does_not_share_the_denial_of_the_old_one(monkeypatch, renewal_is_good):
    """She comes back while the last server's denial of her old token is on its way to a background enquiry."""
    received, hellos, hers = Peer.received, [], []

    async def come_back():
        async with everyone.signed_in("new") as rider:
            return await rider.client.forget_erased()

    def receive(peer, data):
        if isinstance(hello := wire.from_phone.decode(data), wire.Hello) and hello.credential == "old":
            hellos.append(hello)
            if len(hellos) == len(cell.urls):
                hers.append(asyncio.create_task(come_back()))
        received(peer, data)

    monkeypatch.setattr(Peer, "received", receive)
    async with StubCell([]) as cell:
        cell.revoked = {"old"} if renewal_is_good else {"old", "new"}
        everyone = riders.Riders(None, 5, None)
        rider = riders.GatewayRider("new", "old", partial(Client, cell.urls, text=Words(), patience_s=20), 5)
        everyone._riders["new"] = rider
        everyone._trust("new")
        with closing(rider.pool):
            await asyncio.gather(rider.client.forget_erased(), return_exceptions=True)
            (answer,) = await asyncio.gather(*hers, return_exceptions=True)
    assert isinstance(answer, wire.Kept if renewal_is_good else DeniedError)
