"""A request's `user` is a second name by which it can be erased."""

import asyncio
import gc
from contextlib import suppress

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_forgetting import ASK, assert_gone
from gateway.test_gateway import CHAT, serving
from gateway.test_sharing import gateway
from heap import holders, outside_the_package
from real_fleet import real_fleet

from draftcell.gateway.app import Gateway
from draftcell.gateway.responses import memory
from draftcell.protocol import phone as wire
from draftcell.sessions.erasures import owner

ADA = owner("ada")


@pytest.mark.parametrize(
    ("fields", "one_rider", "user"),
    [
        ({"user": "ada", "safety_identifier": "bo"}, False, ADA),
        ({"safety_identifier": "ada"}, False, ADA),
        ({"user": 17}, False, owner("17")),
        ({"user": ""}, False, None),
        ({"user": "ada"}, True, None),
    ],
    ids=str,
)
@in_loop
async def test_the_cell_is_sent_a_hash_of_it_unless_the_token_is_the_riders_own(fields, one_rider, user):
    async with serving(one_rider=one_rider) as (cell, sdk):
        await sdk.chat.completions.create(**CHAT, extra_body=fields)
        await sdk.responses.create(**ASK, extra_body=fields)
        assert [request.user for request in cell.requests] == [user, user]


@in_loop
async def test_her_erasure_takes_her_stored_responses_and_those_that_continue_them_and_no_others():
    async with serving() as (cell, sdk):
        first, bos = await sdk.responses.create(**ASK, user="ada"), await sdk.responses.create(**ASK, user="bo")
        second = await sdk.responses.create(**ASK, previous_response_id=first.id)
        assert cell.requests[-1].user == ADA
        cell.marks[ADA] = b"erased"
        later = await sdk.responses.create(**ASK, user="ada")
        for response in first, second:
            await assert_gone(sdk, response)
            with pytest.raises(openai.NotFoundError):
                await sdk.responses.retrieve(response.id)
        for response in bos, later:
            await sdk.responses.create(**ASK, previous_response_id=response.id)


@in_loop
async def test_an_erasure_that_overtakes_a_request_stops_it(monkeypatch):
    async def then_erase(conversation, phone, confirm_for=memory.Conversation.confirm_for):
        erasures = await confirm_for(conversation, phone)
        cell.marks[ADA] = b"erased"
        return erasures

    async with serving() as (cell, sdk):
        first = await sdk.responses.create(**ASK, user="ada")
        monkeypatch.setattr(memory.Conversation, "confirm_for", then_erase)
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await sdk.responses.create(**ASK, previous_response_id=first.id)


@in_loop
async def test_an_idle_gateway_lets_go_of_her_text_among_more_users_than_one_enquiry_takes(monkeypatch):
    monkeypatch.setattr(memory, "ENQUIRE_EVERY_S", 0.05)
    async with serving(reply=[5, 6]) as (cell, sdk):
        users = [f"rider {number}" for number in range(wire.MOST_USERS + 6)]
        for user in users:
            await sdk.responses.create(**ASK, user=user)
        await sdk.chat.completions.create(model="hash", messages=[{"role": "user", "content": "Lost key"}], user="ada")
        running = next(each for each in gc.get_objects() if type(each) is Gateway and not each._pool._closed)

        def held():
            return holders((running, vars(running._pool._clients[0])), "Lost key", [], beyond=outside_the_package)

        assert held() and running._memory.entries
        cell.marks = dict.fromkeys([ADA, *map(owner, users)], b"erased")
        async with asyncio.timeout(30):
            while running._memory.entries or held():
                await asyncio.sleep(0.05)


@pytest.mark.cluster
def test_the_command_erases_her_from_every_disk_and_from_the_gateway(tmp_path):
    def on_disk(text):
        for file in [file for name in "abc" for file in (tmp_path / name).rglob("*")]:
            with suppress(OSError):  # a folder, or a log that has just been replaced
                if text in file.read_bytes():
                    return True
        return False

    with real_fleet(tmp_path, secure=True) as fleet, gateway(fleet) as url:
        sdk = openai.OpenAI(base_url=url, api_key="unused", max_retries=10)
        adas, bos = (
            sdk.responses.create(model="any", input=f"The locker of {name}", user=name, max_output_tokens=5)
            for name in ("ada", "bo")
        )
        assert on_disk(b"locker of ada")
        assert fleet.run("erase", "ada", "--timeout-s", 60).returncode == 0
        assert not on_disk(b"locker of ada") and on_disk(b"locker of bo")
        assert sdk.responses.retrieve(bos.id).id == bos.id
        with sdk, pytest.raises(openai.NotFoundError):
            sdk.responses.retrieve(adas.id)
