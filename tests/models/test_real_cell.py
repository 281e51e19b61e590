"""`up`, `gateway` and `chat` as a user runs them, with a real model on three servers."""

import asyncio
import os
import re
import signal
import subprocess

import openai
import pytest
from model_tools import generate
from msgspec.structs import replace
from real_fleet import free_ports

from draftcell.admin.client import AdminClient
from draftcell.lab.cluster.processes import DRAFTCELL, running
from draftcell.models.text import ChatMessage, ReplyText
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import Fleet, load_fleet, save_fleet
from draftcell.tomlfile import read_toml

pytestmark = [pytest.mark.models, pytest.mark.cluster]
QUESTIONS = ["Next train?", "I change at Baker Street. " * 6, "Late? 🚆"]
TOKENS = 300


async def printed(process, pattern):
    async for line in process.stdout:
        if found := re.search(pattern, line.decode()):
            return found[1]
    pytest.fail(f"it ended before it printed {pattern}")


async def engines_of(admin, servers):
    statuses = await admin.statuses(servers)
    return {name: status.engine for name, status in statuses.items() if isinstance(status, ServerStatus)}


def test_replies_stay_exact_through_a_failover_and_strangers_are_refused(runner, tiny, tmp_path):
    def spelled(tokens):
        text = ReplyText(tiny.text)
        return text.feed(tokens) + text.flush()

    prompts = [tiny.text.chat_prompt([ChatMessage("user", question)]) for question in QUESTIONS]
    cases = [({"temperature": 0}, question) for question in QUESTIONS] + [({"temperature": 0.7}, QUESTIONS[0])]
    bare = [prompt.removeprefix("<s>") for prompt in prompts]  # the library's tokenizer adds its own
    replies = [*generate(tiny.name, bare, TOKENS), tiny.alone(Request(prompts[0], 5, TOKENS, 0.7)).tokens]
    assert min(map(len, replies)) > 100, "a reply this short might end before the failover"
    expected = [spelled(reply) for reply in replies]
    stop = re.findall("[a-z]{2} [a-z]", expected[0])[-1]
    rules = {"presence_penalty": 1.0, "frequency_penalty": 0.5, "repetition_penalty": 1.3, "min_p": 0.05}
    penalised = Request(prompts[0], 5, TOKENS, 0.7, decoding=Decoding(**rules, logit_bias={1: -100}))
    cases.append(({"temperature": 0.7, "logit_bias": {"1": -100}, "extra_body": rules}, QUESTIONS[0]))
    expected.append(spelled(tiny.alone(penalised).tokens))
    cases.append(({"temperature": 0, "stop": stop}, QUESTIONS[0]))
    expected.append(expected[0][: expected[0].index(stop)])
    fleet_file = tmp_path / "cell" / "fleet.toml"

    async def stream(sdk, options, question, pieces):
        messages = [{"role": "user", "content": question}]
        request = {"model": tiny.name, "messages": messages, "seed": 5, "max_tokens": TOKENS, **options}
        async for chunk in await sdk.chat.completions.create(**request, stream=True):
            pieces.append(chunk.choices[0].delta.content or "")

    async def check(up):
        primary, pid = (await printed(up, r"(\w+ +primary .* pid \d+)")).split()[::4]
        cores = os.sched_getaffinity(0)
        assert len(os.sched_getaffinity(int(pid))) == (len(cores) // 3 or len(cores))
        options = "--fleet", fleet_file, "--port", 0, "--drafter", tiny.name, "--phones", len(cases)
        async with running("gateway", *options) as gateway:
            url, shown = await printed(gateway, r"(http://\S+/v1)"), [[] for _ in cases]
            fleet = read_toml(fleet_file, Fleet)  # the primary will come back with another setting
            save_fleet(fleet_file, replace(fleet, model=replace(fleet.model, context_tokens=999)))
            async with openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=10) as sdk:
                streams = asyncio.gather(
                    *(stream(sdk, *case, pieces) for case, pieces in zip(cases, shown, strict=True))
                )
                while not any(map(any, shown)) and not streams.done():
                    await asyncio.sleep(0.005)
                os.kill(int(pid), signal.SIGKILL)
                assert any(0 < len("".join(pieces)) < len(whole) for pieces, whole in zip(shown, expected, strict=True))
                await streams
            assert ["".join(pieces) for pieces in shown] == expected

        command = *DRAFTCELL, "chat", "Hi", "--fleet", fleet_file, "--model", "hash", "--drafter", "none"
        stranger = subprocess.run(command, capture_output=True, text=True)
        assert (stranger.returncode, stranger.stdout.strip()) == (1, "")
        assert re.fullmatch(r"draftcell: .*tokenizer.*\n", stranger.stderr)

        async with AdminClient(load_fleet(fleet_file)) as admin:
            while len(engines := await engines_of(admin, fleet.servers)) < len(fleet.servers):
                await asyncio.sleep(0.2)
        returned = engines.pop(primary)  # it counts as another engine, which may check none of the others' replies
        assert len(set(engines.values())) == 1 and returned not in engines.values()

    async def run():
        command = "up", "--model", tiny.name, "--data", fleet_file.parent, "--port", free_ports()
        async with running(*command) as up, asyncio.timeout(800):
            await check(up)

    runner.run(run())
