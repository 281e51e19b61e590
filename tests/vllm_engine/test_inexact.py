"""In bf16 on a CPU, vLLM's replies depend on the batch."""

import asyncio
import json
import re

import openai
import pytest
from model_tools import SMOL
from vllm_tools import START_S, primary_of, through_a_failover, vllm_fleet, vllm_settings

from draftcell.errors import UserError
from draftcell.lab.cluster.processes import running
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Decoding, Request
from draftcell.server.trial import TrialRecord

pytestmark = [pytest.mark.models, pytest.mark.vllm]
BF16 = "--dtype", "bfloat16"
LINES = ["Bakerloo", "Central"]
ARGUMENTS = {"type": "object", "properties": {"line": {"enum": LINES}}, "required": ["line"]}
TOOL = {"type": "function", "function": {"name": "delay", "parameters": ARGUMENTS | {"additionalProperties": False}}}


def test_it_is_refused_by_default(tmp_path):
    async def start():
        await TrialRecord(tmp_path).load_verifier(vllm_settings(SMOL, *BF16), RealClock(), "a")

    with pytest.raises(UserError, match=r"fails its trial for exact replies.*set model\.exact = false"):
        asyncio.run(start())


async def listed_by_a_gateway(fleet):
    """It has only a URL, so it writes chats by the published template."""
    url = fleet.settings.phone_url(fleet.settings.server(primary_of(fleet)))
    async with running("gateway", "--url", url, "--port", 0, "--patience-s", START_S) as gateway:
        while not (found := re.search(r"http://\S+/v1", line := (await gateway.stdout.readline()).decode())):
            assert line, "the gateway has ended"
        async with openai.AsyncOpenAI(base_url=found[0], api_key="unused", max_retries=10) as sdk:
            chat = [{"role": "user", "content": "Is the train late?"}]
            answer = await sdk.chat.completions.create(
                model=SMOL, messages=chat, tools=[TOOL], tool_choice="required", parallel_tool_calls=False
            )
            [call] = answer.choices[0].message.tool_calls
            assert call.function.name == "delay" and json.loads(call.function.arguments)["line"] in LINES
            return (await sdk.models.list()).data


def test_with_exact_false_it_serves_says_so_and_changes_no_token_that_was_shown(tmp_path):
    text, endless = load_text(SMOL), Decoding(ignore_eos=True)
    prompt = text.chat_prompt([ChatMessage("user", "Tell me a story about a late train.")])
    requests = [Request(prompt, seed, 100, 0.7, decoding=endless) for seed in range(2)]
    guesses = [text.encode(", the. and a to of was")] * len(requests)

    async def saved(number):
        async with fleet.client(f"rider {number}", text=text, patience_s=START_S) as client:
            return [token async for token in client.ask(requests[number])]

    with vllm_fleet(tmp_path, model=vllm_settings(SMOL, *BF16, exact=False)) as fleet:
        assert "exact = false on " in fleet.run("status", "--timeout-s", 30).stdout
        shown, _ = asyncio.run(through_a_failover(fleet, text, requests, guesses))
        assert [len(tokens) for tokens in shown] == [100, 100]
        assert [asyncio.run(saved(number)) for number in range(2)] == shown
        [model] = asyncio.run(listed_by_a_gateway(fleet))
    assert (model.id, model.exact) == (SMOL, False)
