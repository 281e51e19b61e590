"""The library, `chat` and `gateway` as a user runs them, against real servers."""

import asyncio
import signal
import ssl
from functools import partial
from itertools import count

import openai
import pytest
from client.real_cell import cell_in, primary, target, target_text
from client.stub_cell import in_loop

from draftcell.admin.client import AdminClient
from draftcell.client import Client, DeniedError, Request, phone_tls
from draftcell.lab.cluster.fleet import FLEET_FILE
from draftcell.lab.cluster.processes import running
from draftcell.net.credentials import Credentials
from draftcell.settings import cell_urls

pytestmark = pytest.mark.cluster
PROMPT = "user: Next train?\nassistant:"


def running_on(cluster, *command):
    return running(*command, "--fleet", cluster.folder / FLEET_FILE)


async def url_of(gateway):
    return next(word for word in (await gateway.stdout.readline()).decode().split() if "://" in word).rstrip(",")


@in_loop
async def test_the_sdk_streams_exact_replies_through_a_failover_with_credentials_and_tls(tmp_path):
    async with cell_in(tmp_path, secure=True) as cluster, running_on(cluster, "gateway", "--port", "0") as gateway:
        url, begun = await url_of(gateway), asyncio.Barrier(9)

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
            (await primary(cluster)).kill()
            assert await streams == [target_text(Request(PROMPT, seed, 150)) for seed in range(8)]

        urls, tls = cell_urls(cluster.fleet, 0), phone_tls(cluster.fleet.tls.ca)
        async with Client(urls, "not a token", tls=tls) as stranger:
            with pytest.raises(DeniedError):
                await stranger.ask(Request(PROMPT, 1, 5)).admission()


@pytest.mark.filterwarnings("ignore:deprecated")
@in_loop
async def test_a_stop_string_spans_a_failover_and_a_cell_that_is_gone_is_an_error(tmp_path):
    options = "--port", "0", "--drafter", "none", "--patience-s", "4"
    before = target_text(Request(PROMPT, 1, 20))
    stop = target_text(Request(PROMPT, 1, 40)).removeprefix(before)[:64]
    async with (
        cell_in(tmp_path) as cluster,
        running_on(cluster, "gateway", *options) as gateway,
        openai.AsyncOpenAI(base_url=await url_of(gateway), api_key="unused", max_retries=0) as sdk,
    ):
        ask = partial(sdk.completions.create, model="hash", prompt=PROMPT, max_tokens=500, stream=True)
        doomed, text = await primary(cluster), ""
        async for chunk in await ask(seed=1, stop=stop):
            text += chunk.choices[0].text
            if text == before and doomed.wanted:
                await asyncio.sleep(0.1)  # about three of the stop string's eleven tokens
                doomed.kill()
        assert (text, chunk.choices[0].finish_reason, doomed.wanted) == (before, "stop", False)

        text = ""
        with pytest.raises(openai.APIError, match="no token for 4 s"):
            async for chunk in await ask(seed=2):
                text += chunk.choices[0].text
                for server in cluster.servers.values():
                    server.kill()
        assert text and target_text(Request(PROMPT, 2, 500)).startswith(text)
        with pytest.raises(openai.InternalServerError) as gone:
            await ask(seed=3)
        assert (gone.value.status_code, gone.value.response.headers["Retry-After"]) == (503, "2")


@in_loop
async def test_chat_prints_the_exact_reply_through_a_failover(tmp_path):
    command = "chat", "Next train?", "--seed", "4", "--max-tokens", "150"
    async with cell_in(tmp_path) as cluster, running_on(cluster, *command) as chat:
        beginning = await chat.stdout.readexactly(20)
        (await primary(cluster)).kill()
        assert (beginning + await chat.stdout.read()).decode() == target_text(Request(PROMPT, 4, 150)) + "\n"
        assert await chat.wait() == 0


async def pieces_of(sdk, seed, tokens):
    messages = [{"role": "user", "content": "Next train?"}]
    stream = await sdk.chat.completions.create(
        model="hash", messages=messages, seed=seed, max_tokens=tokens, stream=True
    )
    async for chunk in stream:
        yield chunk.choices[0].delta.content


@in_loop
async def test_sigterm_lets_a_stream_finish_and_refuses_new_ones(tmp_path):
    async with (
        cell_in(tmp_path) as cluster,
        running_on(cluster, "gateway", "--port", "0", "--drafter", "none") as gateway,
        openai.AsyncOpenAI(base_url=await url_of(gateway), api_key="unused", max_retries=0) as sdk,
    ):
        stream = pieces_of(sdk, 1, 100)
        text = await anext(stream)
        gateway.terminate()
        for _ in range(5):
            text += await anext(stream)
        with pytest.raises(openai.InternalServerError, match="stopping"):
            await anext(pieces_of(sdk, 2, 5))
        assert text + "".join([piece async for piece in stream]) == target_text(Request(PROMPT, 1, 100))
        assert await gateway.wait() == 0


@pytest.mark.filterwarnings("ignore:deprecated")
@in_loop
async def test_a_gateway_that_was_suspended_for_longer_than_its_patience_resumes_its_stream_and_its_queue(tmp_path):
    options = "--port", "0", "--drafter", "none", "--patience-s", "6", "--phones", "1"
    async with (
        cell_in(tmp_path) as cluster,
        running_on(cluster, "gateway", *options) as gateway,
        openai.AsyncOpenAI(base_url=await url_of(gateway), api_key="unused", max_retries=0) as sdk,
    ):
        stream = pieces_of(sdk, 1, 60)
        text = await anext(stream)
        queued = asyncio.create_task(sdk.completions.create(model="hash", prompt=PROMPT, seed=2, max_tokens=5))
        await asyncio.sleep(0.3)
        gateway.send_signal(signal.SIGSTOP)
        await asyncio.sleep(7)
        gateway.send_signal(signal.SIGCONT)
        assert text + "".join([piece async for piece in stream]) == target_text(Request(PROMPT, 1, 60))
        assert (await queued).choices[0].text == target_text(Request(PROMPT, 2, 5))


@in_loop
async def test_the_gateway_moves_mid_stream_over_https_with_a_token_that_was_renewed_in_its_file(tmp_path):
    async with cell_in(tmp_path, secure=True, cells=(0, 1)) as cluster:
        issue, tls, tokens = Credentials(cluster.fleet.secret_file).issue, cluster.fleet.tls, tmp_path / "tokens"
        tokens.write_text(issue("phone", "ann", -1))
        options = "--port", "0", "--token-file", tokens, "--cert", tls.cert, "--key", tls.key, "--drafter", "none"
        async with running_on(cluster, "gateway", *options) as gateway:
            url, trust = await url_of(gateway), ssl.create_default_context(cafile=tls.ca)
            http, station = openai.DefaultAsyncHttpxClient(verify=trust), url.replace("/v1", "/station")
            async with openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=0, http_client=http) as sdk:
                with pytest.raises(openai.InternalServerError, match="has expired"):
                    await anext(pieces_of(sdk, 1, 100))
                tokens.write_text(f"{issue('phone', 'bob')}\n{issue('phone', 'ann')}\n")
                stream = pieces_of(sdk, 1, 100)
                text = await anext(stream)
                assert (await http.put(station, json={"cell": 9})).status_code == 400
                assert (await http.put(station, json={"cell": 1})).json() == {"cell": 1, "cells": [0, 1]}
                assert text + "".join([piece async for piece in stream]) == target_text(Request(PROMPT, 1, 100))
        async with AdminClient(cluster.fleet) as admin:
            (moved,) = await admin.sessions(cluster.fleet.servers[1], 1)
        assert moved.tokens == target(Request(PROMPT, 1, 100))


@in_loop
async def test_the_stand_in_obeys_what_it_can_and_refuses_the_rest_by_name(tmp_path):
    messages, tool = [{"role": "user", "content": "Next train?"}], {"type": "function", "function": {"name": "status"}}
    seed = next(seed for seed in count() if len(target(Request(PROMPT, seed, 10))) < 10)
    async with (
        cell_in(tmp_path) as cluster,
        running_on(cluster, "gateway", "--port", "0") as gateway,
        openai.AsyncOpenAI(base_url=await url_of(gateway), api_key="unused", max_retries=0) as sdk,
    ):
        ask = partial(sdk.chat.completions.create, model="hash", messages=messages, seed=seed, max_tokens=10)
        assert (await ask(top_p=0.5, temperature=1)).choices[0].message.content == target_text(
            Request(PROMPT, seed, 10)
        )
        endless = await ask(extra_body={"ignore_eos": True})
        assert (endless.usage.completion_tokens, endless.choices[0].finish_reason) == (10, "length")
        for name, value in [("tools", [tool]), ("response_format", {"type": "json_object"}), ("min_tokens", 5)]:
            with pytest.raises(openai.BadRequestError, match=f"{name} is not supported by this cell's model"):
                await ask(extra_body={name: value})


@in_loop
async def test_a_gateway_forgets_the_responses_of_a_rider_who_was_erased(tmp_path):
    (tokens := tmp_path / "tokens").write_text("ada\n")
    async with (
        cell_in(tmp_path) as cluster,
        running_on(cluster, "gateway", "--port", "0", "--token-file", tokens) as gateway,
        openai.AsyncOpenAI(base_url=await url_of(gateway), api_key="unused", max_retries=0) as sdk,
    ):
        ask = partial(sdk.responses.create, model="hash", input="Next train?", max_output_tokens=16)
        first = await ask()
        async with running_on(cluster, "erase", "ada") as erase:
            assert b"sessions erased: 1" in await erase.stdout.read()
        with pytest.raises(openai.BadRequestError, match="does not hold"):
            await ask(previous_response_id=first.id)
        later = await ask()
        assert (await ask(previous_response_id=later.id)).usage.input_tokens > later.usage.input_tokens
