"""A request for another model asks for another reply."""

import openai
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, serving


@in_loop
async def test_another_model_is_refused_by_name():
    async with serving(aliases=["trips"]) as (cell, sdk):
        with pytest.raises(openai.NotFoundError, match="the only model here is hash") as refused:
            await sdk.chat.completions.create(**CHAT | {"model": "gpt-4o"})
        assert (refused.value.code, refused.value.param, cell.heard) == ("model_not_found", "model", [])
        for name in "hash", "any", "trips":
            assert (await sdk.chat.completions.create(**CHAT | {"model": name})).model == "hash"
            assert (await sdk.models.retrieve(name)).id == "hash"


@in_loop
async def test_a_star_lets_every_name_through():
    async with serving(aliases=["*"]) as (_, sdk):
        assert (await sdk.chat.completions.create(**CHAT | {"model": "gpt-4o"})).model == "hash"
