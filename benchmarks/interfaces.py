"""Times the library, `chat` and the gateway, and checks every answer: `python benchmarks/interfaces.py`

The verifier takes 5 ms a batch and there is no shaper in the way, so what differs between rows is the interface.
"""

import asyncio
import itertools
import json
import statistics
import sys
import time
from contextlib import AsyncExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import aiohttp
import uvloop

from draftcell.cli.connection import ConnectionOptions, Phones
from draftcell.client import ChatMessage, Request, load_text
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.fleet import FLEET_FILE, cluster_for
from draftcell.lab.cluster.processes import running
from draftcell.lab.scenario.spec import load_scenario
from draftcell.net.process import prepare
from draftcell.settings import ControlSettings

SCENARIO = load_scenario("fast-verifier")
TEXT = load_text("hash")
QUESTION_BYTES = (30, 16_000)
REPLY_TOKENS = {8: 5, 400: 1}  # and how many such replies each client asks for in a row
CLIENTS = (1, 200)
CHAT_CLIENTS = (1, 8)  # each is a process
SEEDS = itertools.count()


def request_for(question, max_tokens):
    return Request(TEXT.chat_prompt([ChatMessage("user", question)]), next(SEEDS), max_tokens)


def expected(request):
    return b"".join(map(TEXT.piece, target_reply(SCENARIO.seed, request))).decode(errors="replace")


class Interfaces:
    """Each gives one client's reply in pieces, as they come."""

    def __init__(self, fleet, clients, http):
        self.fleet, self.clients, self.http = fleet, clients, http

    async def library(self, number, question, request):
        async for piece in self.clients[number].ask(request).text():
            yield piece.encode()

    async def chat(self, number, question, request):
        options = f"--seed={request.seed}", f"--max-tokens={request.max_tokens}"
        async with running("chat", question, *options, "--fleet", self.fleet) as chat:
            while data := await chat.stdout.read(65_536):
                yield data.removesuffix(b"\n")
            await chat.wait()

    async def streamed(self, number, question, request):
        async with self._post(question, request, stream=True) as response:
            async for line in response.content:
                if line.startswith(b"data: {"):
                    yield json.loads(line[6:])["choices"][0]["delta"]["content"].encode()

    async def whole(self, number, question, request):
        async with self._post(question, request, stream=False) as response:
            yield (await response.json())["choices"][0]["message"]["content"].encode()

    def _post(self, question, request, stream):
        options = {"seed": request.seed, "max_tokens": request.max_tokens, "stream": stream}
        body = {"messages": [{"role": "user", "content": question}], **options}
        return self.http.post("chat/completions", json=body, raise_for_status=True)


async def time_case(interface, clients, question_bytes, max_tokens):
    question, first_s, whole_s, answers, refused = ("Next train? " * 2000)[:question_bytes], [], [], [], []

    async def client(number):
        for _ in range(REPLY_TOKENS[max_tokens]):
            request, began, pieces = request_for(question, max_tokens), time.monotonic(), []
            try:
                async for piece in interface(number, question, request):
                    if not pieces:
                        first_s.append(time.monotonic() - began)
                    pieces.append(piece)
            except aiohttp.ClientResponseError as error:
                refused.append(error.status)
                continue
            whole_s.append(time.monotonic() - began)
            answers.append((request, b"".join(pieces).decode()))

    await asyncio.gather(*map(client, range(clients)))
    for request, answer in answers:
        if answer != expected(request):
            sys.exit(f"{interface.__name__} gave a wrong answer for seed {request.seed}")
    times = (statistics.median(first_s), max(first_s), statistics.median(whole_s), max(whole_s))
    row = interface.__name__, clients, question_bytes, max_tokens, *(f"{s * 1000:.0f}" for s in times), len(refused)
    print("".join(f"{cell:>11}" for cell in row), flush=True)


async def main(folder):
    async with AsyncExitStack() as stack:
        enter, fleet = stack.enter_async_context, folder / FLEET_FILE
        await enter(cluster_for(SCENARIO, ControlSettings(), folder, folder / "logs", etcd=False, secure=False))
        gateway = await enter(running("gateway", "--port=0", "--fleet", fleet))
        url = next(word for word in (await gateway.stdout.readline()).decode().split() if "://" in word).rstrip(",")
        http = await enter(aiohttp.ClientSession(url + "/", connector=aiohttp.TCPConnector(limit=0)))
        source = Phones(ConnectionOptions(fleet=fleet))
        ways = Interfaces(fleet, [await enter(source.client(number)) for number in range(max(CLIENTS))], http)
        heads = "interface", "clients", "prompt B", "tokens", "first ms", "worst", "whole ms", "worst", "refused"
        print("".join(f"{head:>11}" for head in heads))
        for many, question_bytes, max_tokens in itertools.product((0, 1), QUESTION_BYTES, REPLY_TOKENS):
            for interface in (ways.library, ways.streamed, ways.whole, ways.chat):
                clients = (CHAT_CLIENTS if interface == ways.chat else CLIENTS)[many]
                await time_case(interface, clients, question_bytes, max_tokens)


if __name__ == "__main__":
    prepare()
    with TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
