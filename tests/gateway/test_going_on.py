"""A rider at a station's gateway can go on after a tunnel, a change of address, a failover or a new notice."""

import asyncio
import json
import socket
import sys
from contextlib import closing
from math import inf

import openai
import pytest
from client.stub_cell import Peer, in_loop
from gateway.test_fair_shares import station
from gateway.test_gateway import CHAT, REPLY, raw, serving, text_of
from gateway.test_riders import deltas
from gateway.test_tools import CALLS
from identity import Signer
from openai.types.responses import Response

from draftcell.client import Client
from draftcell.gateway import checks, events, liveness
from draftcell.gateway.checks import Lane, lane_of
from draftcell.gateway.responses import memory
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.gateway.stations import CellModel, Stations
from draftcell.models.notices import Notice
from draftcell.models.standin.words import Words
from draftcell.models.text import Tool
from draftcell.models.tools import call_text
from draftcell.protocol import phone as wire
from draftcell.protocol.marks import ONLY_SAVED
from draftcell.protocol.wording import Wording

ASK = {"model": "any", "input": "Hi"}


def heard(cell, kind):
    return [each for each in cell.heard if isinstance(each, kind)]


async def break_off(cell, sdk, tokens=4):
    """The events of a response whose rider hangs up after that many tokens."""
    cell.stall_at, seen, leaves = tokens, [], len(heard(cell, wire.Leave))
    async with await sdk.responses.create(**ASK, stream=True) as stream:
        while deltas(seen) != text_of(REPLY[:tokens]):
            seen.append(await anext(stream))
    await cell.hears(wire.Leave, leaves + 1)
    cell.stall_at = None
    return seen


@pytest.mark.parametrize(
    ("probed_s", "silent_s", "gone"), [(0, 100, False), (100, 1, False), (2.9, 2.9, False), (3, 3, True)]
)
def test_a_connection_gives_way_only_if_it_is_silent_while_it_is_probed(probed_s, silent_s, gone):
    assert liveness.gives_way(probed_s, silent_s) == gone


@pytest.mark.skipif(sys.platform != "linux", reason="it asks Linux for a connection's state")
@pytest.mark.parametrize("asked", ["here", "elsewhere"])
@in_loop
async def test_a_connection_that_takes_no_bytes_gives_way_to_her_next_request(asked):
    body = json.dumps(CHAT | {"stream": True})
    head = "POST /v1/chat/completions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer ada\r\n"
    async with station(reply=REPLY * 10, patience_s=60) as (cell, sdk_for):
        cell.stall_at, url = 150, sdk_for("ada").base_url
        with closing(socket.socket()) as dead:
            dead.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            dead.connect((url.host, url.port))
            dead.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            await cell.hears(wire.Ask)
            (peer,) = (each for each in cell.peers if each.task)
            if asked == "here":
                second = asyncio.create_task(sdk_for("ada").chat.completions.create(**CHAT))
            while not heard(cell, wire.Leave):
                peer.status()
                peer.send(wire.Ack(1, 0, [], wire.Finish.NOT_YET, 0, wire.NO_DRAFT))
                if asked == "elsewhere":
                    peer.send(wire.Wanted())
                await asyncio.sleep(0.2)
            cell.stall_at = None
            assert asked == "elsewhere" or (await second).choices[0].message.content == text_of(REPLY * 10)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """The stub cell may stall a reply for as long as a test needs."""
    monkeypatch.setattr("draftcell.client.api.Reply._give_up", lambda reply: None)


@in_loop
async def test_a_request_waits_for_her_seat_while_another_gateway_has_it():
    async with station() as (cell, sdk_for):
        cell.answer = lambda ticket: wire.Refuse(ticket, 600, wire.SEAT_IN_USE)
        waiting = asyncio.create_task(sdk_for("ada").chat.completions.create(**CHAT))
        await cell.hears(wire.Ask, 3)
        cell.answer = None
        assert (await waiting).choices[0].message.content == text_of(REPLY)
    assert [each.streaming for each in heard(cell, wire.Proxy)][-2:] == [False, True]


@in_loop
async def test_no_link_is_dialled_for_a_rider_who_has_left_and_she_still_has_her_response(monkeypatch):
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0.02)
    async with station(phones := []) as (cell, sdk_for):
        hers = await sdk_for("ada").responses.create(**ASK)
        await sdk_for("bo").responses.create(**ASK)
        enquiries = len(heard(cell, wire.Enquire))
        await cell.hears(wire.Enquire, enquiries + 1)
        while phones[0].has_key or phones[0].primary:
            for peer in cell.peers:
                if getattr(peer, "phone", None) == "ada":
                    peer.link.close()
            await asyncio.sleep(0.01)
        hellos = len(heard(cell, wire.Hello))
        await cell.hears(wire.Enquire, len(heard(cell, wire.Enquire)) + 5)
        assert [each for each in heard(cell, wire.Hello)[hellos:] if each.credential == "ada"] == []
        assert not phones[0].holds_text
        assert (await sdk_for("ada").responses.retrieve(hers.id)).output_text == hers.output_text


@pytest.mark.parametrize(
    ("taken_before", "expires", "lane"),
    [(True, inf, Lane.KNOWN), (False, inf, Lane.NEW), (False, 11, Lane.NEW), (True, 10, Lane.EXPIRED)],
)
def test_the_lane_of_a_token(taken_before, expires, lane):
    assert lane_of(taken_before, expires, today=10) is lane


@in_loop
async def test_expired_tokens_that_the_cell_is_slow_to_deny_keep_no_other_waiting(monkeypatch):
    received, signer = Peer.received, Signer("key")
    expired = [signer.token(f"late{number}", exp=1) for number in range(checks.AT_ONCE[Lane.NEW] + 1)]

    def receive(peer, data):
        if isinstance(hello := wire.from_phone.decode(data), wire.Hello) and hello.credential in expired:
            peer.cell.heard.append(hello)
        else:
            received(peer, data)

    monkeypatch.setattr(Peer, "received", receive)
    async with station(patience_s=100) as (cell, sdk_for):
        calls = [asyncio.create_task(sdk_for(token).chat.completions.create(**CHAT)) for token in expired]
        await cell.hears(wire.Hello, checks.AT_ONCE[Lane.EXPIRED])
        await sdk_for("ada").chat.completions.create(**CHAT)
        assert len({each.credential for each in heard(cell, wire.Hello)} - {"ada"}) == checks.AT_ONCE[Lane.EXPIRED]
        for call in calls:
            call.cancel()


@in_loop
async def test_requests_with_one_new_token_share_its_check():
    async with station(phones := []) as (_, sdk_for):
        await asyncio.gather(*(sdk_for("ada").models.list() for _ in range(10)))
        assert len(phones) == 1


@pytest.mark.parametrize("held", [True, False])
@in_loop
async def test_a_continued_response_has_every_field_that_the_schema_requires(held):
    async with station() as (_, sdk_for):
        first = await sdk_for("ada").responses.create(**ASK, instructions="Be brief.", store=held)
        *_, last = [each async for each in await sdk_for("ada").responses.retrieve(first.id, stream=True)]
    whole = Response.model_validate(last.response.to_dict())
    assert whole == first if held else (whole.instructions, whole.output) == (None, first.output)


@pytest.mark.parametrize(("further", "vouches"), [(0, True), (-2, True), (1, False)])
@in_loop
async def test_the_gateway_that_streamed_a_response_vouches_unless_she_has_seen_more(monkeypatch, further, vouches):
    monkeypatch.setattr(Peer, "status", lambda peer: peer.send(wire.Status(1, not peer.server, [], 0, doubt=7)))
    async with station() as (cell, sdk_for):
        seen = await break_off(cell, ada := sdk_for("ada"))
        after = seen[-1].sequence_number + further
        async with await ada.responses.retrieve(seen[0].response.id, stream=True, starting_after=after):
            resume = heard(cell, wire.Resume)[0]
    assert (resume.position, resume.vouch) == ((4, 7) if vouches else (0, 0))


@in_loop
async def test_a_stopped_response_is_kept_until_the_cell_says_that_it_has_gone_further():
    async with station() as (cell, sdk_for):
        cell.length = 5  # one more token was on its way
        name = (await break_off(cell, ada := sdk_for("ada")))[0].response.id
        stopped = await ada.responses.retrieve(name)
        assert (stopped.status, stopped.output_text) == ("cancelled", text_of(REPLY[:4]))
        await ada.responses.create(**ASK, previous_response_id=name)
        assert f"assistant: {text_of(REPLY[:4])}\n" in text_of_last_ask(cell)
        for cell.length in 6, None:
            with pytest.raises(openai.BadRequestError, match="does not hold"):
                await ada.responses.create(**ASK, previous_response_id=name)


def text_of_last_ask(cell):
    ask = heard(cell, wire.Ask)[-1]
    return "".join(each for each in getattr(ask, "passages", ()) if isinstance(each, str)) + ask.request.text


@in_loop
async def test_a_reading_that_breaks_off_does_not_replace_the_whole_response():
    async with station() as (cell, sdk_for):
        first = await (ada := sdk_for("ada")).responses.create(**ASK)
        cell.stall_at = 2
        async with await ada.responses.retrieve(first.id, stream=True, starting_after=1000):
            leaves = len(heard(cell, wire.Leave))
        await cell.hears(wire.Leave, leaves + 1)
        assert await ada.responses.retrieve(first.id) == first


@pytest.mark.parametrize("tool_choice", ["auto", "required", {"type": "function", "function": {"name": "fares"}}])
@in_loop
async def test_a_repeat_gets_its_saved_call_though_the_notice_has_lost_its_tools(monkeypatch, tool_choice):
    async def notice(client, text):
        return notices[-1]

    async def chat(rider):
        fields = {"tool_choice": tool_choice, "extra_body": {"notice": True}}
        answer = await sdk_for(rider).chat.completions.create(**CHAT, **fields, extra_headers={"Idempotency-Key": "1"})
        return answer.choices[0].message

    notices = [Notice("old", "Buses run instead.", (Tool("fares"),))]
    monkeypatch.setattr(Client, "notice", notice)
    monkeypatch.setattr(Words, "piece", lambda self, token: bytes([token]) if token else b"")
    async with station(reply=[*call_text(CALLS[1]).encode(), 0]) as (cell, sdk_for):
        first = await chat("ada")
        notices.append(Notice("new", "Trains run again."))
        assert first.tool_calls and await chat("ada") == first
        if tool_choice != "auto":
            assert heard(cell, wire.Ask)[-1].request.text == ONLY_SAVED
            cell.answer = lambda ticket: wire.Error(ticket, "bad_request", "no saved request has that key")
            with pytest.raises(openai.BadRequestError, match="tool_choice"):
                await chat("bo")


@in_loop
async def test_a_stream_with_no_events_is_kept_alive_in_a_way_that_the_sdk_ignores(monkeypatch):
    monkeypatch.setattr(events, "QUIET_S", 0.001)
    async with serving() as (cell, sdk), asyncio.timeout(30):
        chunks = [each async for each in await sdk.chat.completions.create(**CHAT, stream=True)]
        assert "".join(each.choices[0].delta.content for each in chunks) == text_of(REPLY)
        cell.stall_at = 0
        async with raw(sdk, json=CHAT | {"stream": True}) as response:
            assert await response.content.readuntil(b"\n\n") == b": keep-alive\n\n"


@pytest.mark.parametrize(("retry_ms", "header"), [(5000, None), (3_000_000, "false")])
@in_loop
async def test_an_sdk_is_told_not_to_sleep_through_a_long_refusal(retry_ms, header):
    async with serving() as (cell, sdk):
        cell.answer = lambda ticket: wire.Refuse(ticket, retry_ms, "hourly_requests: no more")
        with pytest.raises(openai.RateLimitError) as refused:
            await sdk.chat.completions.create(**CHAT)
    assert refused.value.response.headers.get("X-Should-Retry") == header


@in_loop
async def test_a_rules_refusal_has_the_requests_id():
    async with serving() as (cell, sdk):
        cell.answer = lambda ticket: (20, ticket, "content_flagged", "it was flagged", b"twelve bytes")
        with pytest.raises(openai.BadRequestError) as refused:
            await sdk.chat.completions.create(**CHAT)
    assert refused.value.request_id == b"twelve bytes".hex()


@pytest.mark.parametrize("scheme", ["bearer", "BEARER"])
@in_loop
async def test_the_scheme_of_a_key_or_a_token_may_have_any_case(scheme):
    async with station(api_key="right") as (_, sdk_for):
        for key in "right", "ada":
            async with raw(sdk_for(key), json=CHAT, headers={"Authorization": f"{scheme} {key}"}) as response:
                assert response.status == 200


@in_loop
async def test_litellm_may_send_a_thinking_models_message_back():
    said = {"role": "assistant", "content": "Soon.", "provider_specific_fields": {"reasoning": "Hm.", "refusal": None}}
    async with serving() as (cell, sdk):
        await sdk.chat.completions.create(model="any", messages=[*CHAT["messages"], said, *CHAT["messages"]])
        assert "assistant: Soon.\n" in cell.requests[-1].text


def one_station(wording):
    return Stations({}, 0, models={0: CellModel("hash", Words(), None, wording)})


@in_loop
async def test_a_key_finds_no_reply_that_another_model_gave():
    wordings = Wording(1, 1, engine=1), Wording(1, 1, engine=2), Wording(1, 2), Wording(2, 1)
    async with station(stations=(stations := one_station(wordings[0]))) as (cell, sdk_for):
        for wording in wordings:
            stations.models = one_station(wording).models
            await sdk_for("ada").chat.completions.create(**CHAT, extra_headers={"Idempotency-Key": "1"})
    first, restarted, *others = (each.request.key_name for each in heard(cell, wire.Ask))
    assert first == restarted and len({first, *others}) == 3


@in_loop
async def test_a_response_with_no_token_goes_on_only_with_the_model_that_began_it():
    async with station(stations=one_station(Wording(1, 2))) as (cell, sdk_for):
        name = (await break_off_at_once(cell, ada := sdk_for("ada"))).response.id
        cell.answer = lambda ticket: wire.OtherModel(ticket, wire.OTHER_MODEL, "", Wording(3, 4), [])
        with pytest.raises(openai.InternalServerError, match="does not give the model"):
            await ada.responses.retrieve(name, stream=True)
    assert heard(cell, wire.Resume)[-1].wording == Wording(1, 2)


async def break_off_at_once(cell, sdk):
    cell.stall_at = 0
    async with await sdk.responses.create(**ASK, stream=True) as stream:
        return await anext(stream)


@in_loop
async def test_the_cell_is_told_how_many_choices_the_first_stands_for():
    async with station() as (cell, sdk_for):
        await sdk_for("ada").chat.completions.create(**CHAT, n=3, temperature=1)
    assert [each.choices for each in heard(cell, wire.Proxy) if not each.streaming] == [3, 1, 1]


@in_loop
async def test_a_request_outlasts_a_move_to_a_station_that_has_the_same_model():
    def move(ticket):
        stations.models, cell.answer = one_station(Wording(name=1, engine=2)).models, None
        return wire.Refuse(ticket, 1, "not yet")

    async with serving(stations=(stations := one_station(Wording(name=1)))) as (cell, sdk):
        cell.answer = move
        assert (await sdk.chat.completions.create(**CHAT)).choices[0].message.content == text_of(REPLY)


@in_loop
async def test_a_reply_that_is_made_anew_for_a_key_has_an_id_of_its_own():
    async with station() as (cell, sdk_for):
        for _ in range(2):
            await sdk_for("ada").chat.completions.create(**CHAT, extra_headers={"Idempotency-Key": "1"})
    first, again = (each.request for each in heard(cell, wire.Ask))
    assert first.key_name == again.key_name and wire.session_id("ada", first) != wire.session_id("ada", again)


@in_loop
async def test_the_note_of_one_response_does_not_vouch_for_a_later_one_of_the_same_session():
    async with station() as (cell, sdk_for):
        first = await (ada := sdk_for("ada")).responses.create(**ASK, store=False)
        later = Bookmark.read(first.id)._replace(created=int(first.created_at) + 1000)
        async with await ada.responses.retrieve(later.id, stream=True):
            assert heard(cell, wire.Resume)[0].position == 0


@in_loop
async def test_a_stream_that_moves_with_its_gateway_renews_its_first_cell():
    async with station(phones := []) as (cell, sdk_for):
        cell.stall_at = 2
        async with await sdk_for("ada").responses.create(**ASK, stream=True):
            phones[0].move(cell.urls, 1)
            await cell.hears(wire.Renew)
    assert heard(cell, wire.Renew)[0].cell == 0


@in_loop
async def test_a_later_choice_outwaits_her_request_at_another_gateway():
    async with station() as (cell, sdk_for):
        cell.stall_at = 2
        stream = await sdk_for("ada").chat.completions.create(**CHAT, n=2, temperature=1, stream=True)
        cell.answer, cell.stall_at = lambda ticket: wire.Refuse(ticket, 5100, wire.SEAT_IN_USE), None
        await cell.hears(wire.Ask, 2)
        cell.answer = None
        assert sum([bool(chunk.choices[0].finish_reason) async for chunk in stream]) == 2


@pytest.mark.xfail(strict=True, raises=openai.APIError, reason="journal/bugs/stream-of-several-choices-is-cut.md")
@in_loop
async def test_a_stream_of_several_choices_outlasts_a_change_of_model():
    async with station(stations=one_station(Wording(1, 1))) as (cell, sdk_for):
        cell.stall_at = 2
        stream = await sdk_for("ada").chat.completions.create(**CHAT, n=2, temperature=1, stream=True)
        cell.answer = lambda ticket: wire.OtherModel(ticket, wire.OTHER_MODEL, "", Wording(2, 2), [])
        cell.stall_at = None
        assert sum([bool(chunk.choices[0].finish_reason) async for chunk in stream]) == 2
