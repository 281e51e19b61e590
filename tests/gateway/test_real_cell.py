"""The library, `chat` and `gateway` as a user runs them, against real servers."""

import asyncio
import subprocess
from contextlib import asynccontextmanager

import openai
import pytest
from client.stub_cell import in_loop

from draftcell.client import Client, DeniedError, Request
from draftcell.lab.cluster import FLEET_FILE, cluster_for
from draftcell.lab.processes import DRAFTCELL
from draftcell.lab.rider import cell_urls
from draftcell.lab.scenario import load_scenario
from draftcell.models.hashed import advance, first_state, next_token
from draftcell.models.text import ReplyText
from draftcell.models.words import Words
from draftcell.net.tls import client_context
from draftcell.settings import ControlSettings

pytestmark = pytest.mark.cluster
SCENARIO = load_scenario("quiet")
PROMPT = "user: Next train?\nassistant:"


def target_text(seed, length):
    state, tokens = first_state(SCENARIO.seed, Request(PROMPT, seed, length)), []
    while len(tokens) < length and 0 not in tokens:
        tokens.append(next_token(state))
        state = advance(state, tokens[-1:])
    text = ReplyText(Words())
    return text.feed(tokens) + text.flush()


def cell_in(folder, secure=False):
    return cluster_for(SCENARIO, ControlSettings(), folder, folder / "logs", etcd=False, secure=secure)


@asynccontextmanager
async def running(cluster, *command):
    command = *DRAFTCELL, *command, "--fleet", cluster.folder / FLEET_FILE
    process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.terminate()
        await process.communicate()


async def kill_primary(cluster):
    cluster.servers[(await cluster.look())[0].server].kill()


@in_loop
async def test_the_sdk_streams_exact_replies_through_a_failover_with_credentials_and_tls(tmp_path):
    async with cell_in(tmp_path, secure=True) as cluster, running(cluster, "gateway", "--port", "0") as gateway:
        url = next(word for word in (await gateway.stdout.readline()).decode().split() if "://" in word).rstrip(",")
        begun = asyncio.Barrier(9)

        async def stream(seed):
            messages, pieces = [{"role": "user", "content": "Next train?"}], []
            options = {"model": "hash", "messages": messages, "seed": seed, "max_tokens": 150, "stream": True}
            async for chunk in await sdk.chat.completions.create(**options):
                pieces.append(chunk.choices[0].delta.content)
                if len(pieces) == 3:
                    await begun.wait()
            return "".join(pieces)

        async with openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=0) as sdk, asyncio.timeout(60):
            streams = asyncio.gather(*map(stream, range(8)))
            await begun.wait()
            await kill_primary(cluster)
            assert await streams == [target_text(seed, 150) for seed in range(8)]

        urls, tls = cell_urls(cluster.fleet, 0), client_context(cluster.fleet.tls)
        async with Client(urls, "not a token", tls=tls) as stranger:
            with pytest.raises(DeniedError):
                await stranger.ask(Request(PROMPT, 1, 5)).admission()


@in_loop
async def test_chat_prints_the_exact_reply_through_a_failover(tmp_path):
    command = "chat", "Next train?", "--seed", "4", "--max-tokens", "150"
    async with cell_in(tmp_path) as cluster, running(cluster, *command) as chat:
        beginning = await chat.stdout.readexactly(20)
        await kill_primary(cluster)
        assert (beginning + await chat.stdout.read()).decode() == target_text(4, 150) + "\n"
        assert await chat.wait() == 0
