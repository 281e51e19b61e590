"""The example assistant, and tools and JSON through the `openai` SDK, on a small chat model whose primary is killed."""

import asyncio
import json
import os
import re
import signal
import sys
from asyncio.subprocess import PIPE
from pathlib import Path
from typing import Literal

import openai
import pytest
from model_tools import SMOL
from models.test_real_cell import printed
from pydantic import BaseModel
from real_fleet import free_ports

from draftcell.admin.client import AdminClient
from draftcell.lab.cluster.leads import find_leads
from draftcell.lab.cluster.processes import running
from draftcell.settings import load_fleet

pytestmark = [pytest.mark.models, pytest.mark.cluster]
EXAMPLE = Path(__file__).parents[2] / "examples" / "trip_help"


class Trip(BaseModel):
    to: Literal["Watford", "Uxbridge"]
    step_free: bool


async def through_the_sdk(url):
    messages = [{"role": "user", "content": "A train to Watford, please."}]
    async with openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
        ask = {"model": SMOL, "messages": messages, "max_tokens": 100, "seed": 1}
        answer = await sdk.chat.completions.parse(**ask, response_format=Trip, temperature=1, top_p=0.9)
        assert isinstance(answer.choices[0].message.parsed, Trip)

        ask |= {"tools": [openai.pydantic_function_tool(Trip)], "parallel_tool_calls": False}
        async with sdk.chat.completions.stream(**ask, tool_choice="required") as stream:
            (choice,) = (await stream.get_final_completion()).choices
        (call,) = choice.message.tool_calls
        assert (choice.finish_reason, type(call.function.parsed_arguments)) == ("tool_calls", Trip)
        messages += [choice.message, {"role": "tool", "tool_call_id": call.id, "content": "08:15"}]
        answer = await sdk.chat.completions.create(**ask | {"max_tokens": 5}, tool_choice="none")
        assert answer.choices[0].message.tool_calls is None and answer.usage.completion_tokens

        unique = {"name": "x", "schema": {"type": "array", "uniqueItems": True}}
        with pytest.raises(openai.BadRequestError, match=r"response_format is not supported.*uniqueItems"):
            await sdk.chat.completions.create(
                model=SMOL, messages=messages[:1], response_format={"type": "json_schema", "json_schema": unique}
            )


async def through_the_example(port, primary_pid):
    command = sys.executable, EXAMPLE / "assistant.py", "--model", SMOL, "--port", str(port)
    assistant = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    try:
        assistant.stdin.write(b"When is the next train to Watford?\nAnd to Uxbridge?\n")
        assistant.stdin.close()
        shown = await assistant.stdout.readuntil(b"]\nThe")
        os.kill(primary_pid, signal.SIGKILL)
        shown = (shown + await assistant.stdout.read()).decode()
        assert await assistant.wait() == 0
    finally:
        if assistant.returncode is None:
            assistant.kill()
    turns = re.findall(r"\[departures\((.*)\): .*\]\nThe next train.*\(from ws://.*:(\d+)\)", shown)
    assert [list(json.loads(arguments)) for arguments, _ in turns] == [["to"], ["to"]], shown
    assert turns[0][1] != str(port)


async def from_a_notice(port):
    command = sys.executable, EXAMPLE / "assistant.py", "--model", SMOL, "--port", str(port)
    assistant = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    typed = b"/notice Trains to Watford are replaced by bus 258 from stop K.\nWhich bus goes to Watford?\n"
    shown = (await assistant.communicate(typed))[0].decode()
    assert "[published]" in shown and "258" in shown and "[departures" not in shown, shown


def test_tools_and_json_work_on_a_real_cell_and_through_a_failover(runner, tmp_path):
    async def run():
        port, prefix = free_ports(), f"trip-help={EXAMPLE / 'system.txt'}"
        command = "up", "--model", SMOL, "--data", tmp_path, "--port", port, "--prefix", prefix
        async with running(*command) as up, asyncio.timeout(800):
            primary_pid = int(await printed(up, r"s0 .* pid (\d+)"))  # the home, which soon leads if it is late
            async with running("gateway", "--fleet", tmp_path / "fleet.toml", "--port", 0) as gateway:
                await through_the_sdk(await printed(gateway, r"(http://\S+/v1)"))
            async with AdminClient(fleet := load_fleet(tmp_path / "fleet.toml")) as admin:
                while (await find_leads(admin, fleet.servers, 10))[0].server != "s0":
                    await asyncio.sleep(0.2)
            await through_the_example(port, primary_pid)
            await from_a_notice(port + 3)

    runner.run(run())
