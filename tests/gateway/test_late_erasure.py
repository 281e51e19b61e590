"""A gateway keeps a stored response that its cell spares from a late erasure, and the conversation goes on."""

import time

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_forgetting import ASK, assert_gone
from gateway.test_gateway import serving
from gateway.test_sharing import gateway
from real_fleet import contents, real_fleet

from draftcell.protocol import phone as wire
from draftcell.sessions.births import new_birth, new_id

NOON = 1_800_000_000.0
LATER_BY_S = 3


@in_loop
async def test_an_erasure_of_its_phone_takes_only_the_responses_that_have_earlier_text():
    async with serving() as (cell, sdk):
        cell.born = new_birth(NOON - 10)
        earlier = await sdk.responses.create(**ASK)
        cell.born = new_birth(NOON + 10)
        going_on = await sdk.responses.create(**ASK, previous_response_id=earlier.id)
        assert cell.requests[-1].circle.born == new_birth(NOON - 10)
        later = await sdk.responses.create(**ASK)
        phones = {each.credential for each in cell.heard if isinstance(each, wire.Hello)}
        cell.erasures = dict.fromkeys(phones, (new_id(NOON, 0),))
        for response in earlier, going_on:
            await assert_gone(sdk, response)
        assert (await sdk.responses.retrieve(later.id)).id == later.id
        await sdk.responses.create(**ASK, previous_response_id=later.id)


@pytest.mark.cluster
def test_on_real_servers_a_users_later_conversation_outlives_her_late_erasure(tmp_path):
    def ask(text, **more):
        return sdk.responses.create(model="any", input=text, user="ada", max_output_tokens=5, **more).id

    def on_disk(text):
        return any(text.encode() in data for data in contents(tmp_path / "a").values())

    with real_fleet(tmp_path) as fleet, gateway(fleet) as url, openai.OpenAI(base_url=url, api_key="unused") as sdk:
        earlier, unheard = ask("EARLIER"), new_id(time.time(), 0).hex()
        time.sleep(LATER_BY_S)
        mixed, later = ask("MIXED", previous_response_id=earlier), ask("LATER")
        second = ask("SECOND", previous_response_id=later)
        assert fleet.run("erase", "ada", "--id", unheard, "--timeout-s", 60).returncode == 0
        assert not on_disk("EARLIER") and not on_disk("MIXED") and on_disk("SECOND")
        for gone in earlier, mixed:
            with pytest.raises(openai.NotFoundError):
                sdk.responses.retrieve(gone)
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            ask("Again", previous_response_id=earlier)
        assert sdk.responses.retrieve(later).id == later
        assert sdk.responses.retrieve(ask("THIRD", previous_response_id=second))
