"""Penalties, biases and `n`, from the gateway and the library to the cell."""

import hashlib
import math
from contextlib import nullcontext

import msgspec
import openai
import pytest
from client.stub_cell import StubCell, in_loop
from gateway.test_gateway import CHAT, REPLY, asked, raw, serving, text_of

from draftcell.client import Client, Decoding, Request, RequestError
from draftcell.protocol import phone as wire
from draftcell.sessions.erasures import owner

RULES = {"presence_penalty": 1.0, "frequency_penalty": -0.5, "repetition_penalty": 1.2, "min_p": 0.1}


@pytest.mark.parametrize(
    ("route", "body"), [("chat/completions", CHAT), ("completions", {"prompt": "Hi"}), ("responses", {"input": "Hi"})]
)
@in_loop
async def test_penalties_and_biases_reach_the_cell_from_every_route(route, body):
    fields = RULES | {"logit_bias": {"300": 2, "7": -1000}}
    async with serving() as (cell, sdk), raw(sdk, route, json=body | fields) as response:
        assert response.status == 200
        assert asked(cell)[0].decoding == Decoding(**RULES, logit_bias={7: -100.0, 300: 2.0})


@pytest.mark.parametrize("stream", [False, True])
@in_loop
async def test_n_replies_have_successive_seeds_and_survive_a_failover(stream):
    fields = CHAT | {"n": 3, "temperature": 1, "seed": 2**64 - 2}
    async with serving([*REPLY, 0]) as (cell, sdk):
        if stream:
            async with sdk.chat.completions.stream(**fields, stream_options={"include_usage": True}) as events:
                async for event in events:
                    if event.type == "chunk" and len(event.snapshot.choices) == 2 and cell.primary == 0:
                        cell.crash()
                answer = events.current_completion_snapshot
        else:
            answer = await sdk.chat.completions.create(**fields)
        assert [request.seed for request in cell.requests] == [2**64 - 2, 2**64 - 1, 0]
    said = [(choice.index, choice.message.content, choice.finish_reason) for choice in answer.choices]
    assert said == [(index, text_of(REPLY), "stop") for index in range(3)]
    assert (answer.usage.prompt_tokens, answer.usage.completion_tokens) == (7, 3 * (len(REPLY) + 1))


@in_loop
async def test_a_choice_that_fails_fails_the_stream():
    async with serving() as (cell, sdk):
        cell.stall_at = 2
        with pytest.raises(openai.APIError, match="it is gone"):
            async for _ in await sdk.chat.completions.create(**CHAT, n=2, temperature=1, stream=True):
                cell.answer, cell.stall_at = lambda ticket: wire.Error(ticket, "unknown_session", "it is gone"), None
        assert len(cell.requests) == 2


@pytest.mark.parametrize("erased", ["nobody", "the phone", "the user"])
@in_loop
async def test_a_later_choice_does_not_bring_back_a_prompt_that_was_erased(erased):
    async with serving() as (cell, sdk):
        cell.stall_at, indexes = 2, set()
        with nullcontext() if erased == "nobody" else pytest.raises(openai.APIError):
            async for chunk in await sdk.chat.completions.create(**CHAT, n=2, temperature=1, stream=True, user="ada"):
                if erased == "the phone":
                    cell.erasures["phone 0"] = (b"an erasure",)
                if erased == "the user":
                    cell.marks[owner("ada")] = b"erased"
                cell.stall_at = None
                indexes.add(chunk.choices[0].index)
        assert (len(cell.requests), indexes) == (2, {0, 1} if erased == "nobody" else {0})


@in_loop
async def test_a_phones_choices_run_in_turn_and_one_that_is_skipped_is_cancelled():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        replies = client.choices(Request("Hi", 5, 20, 1.0), 3)
        first, skipped = [token async for token in next(replies)], next(replies)
        assert first == [token async for token in next(replies)] == REPLY
        assert (skipped.tokens, asked(cell)[0].seed, asked(cell)[-1].seed) == ([], 5, 7)
        with pytest.raises(RequestError, match="n must be 1 at a temperature of 0"):
            next(client.choices(Request("Hi", 5, 20), 2))
        for bad in [*({name: math.nan} for name in RULES), {"logit_bias": {7: math.nan}}]:
            with pytest.raises(RequestError, match="must"):
                client.ask(Request("Hi", 5, 20, decoding=Decoding(**bad)))


def test_a_session_keeps_the_id_that_0_6_0_gave_it_and_each_new_rule_makes_another():
    def id_with(**rules):
        return wire.session_id("ada", Request("Hi", 1, 9, decoding=Decoding(top_k=3, **rules)))

    released = msgspec.msgpack.encode(("ada", "Hi", 1, 9, 0.0, (), (1.0, 3, 0, False, "")))
    assert id_with() == id_with(min_p=0, logit_bias={}) == hashlib.sha256(released).digest()[:12]
    assert len({id_with(), id_with(logit_bias={7: 1.0}), *(id_with(**{name: 0.5}) for name in RULES)}) == 6
