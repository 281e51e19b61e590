"""One real phone that wants more than its share, for `binding.py`.

    python benchmarks/one_phone.py drafts|prompts|flood SECONDS NAME URL...

It prints the bytes that the servers' TCP has acknowledged, the tokens that it got and its longest wait.
"""

import asyncio
import json
import secrets
import socket
import struct
import sys
import time
from itertools import pairwise

from draftcell.client import Client, Request
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol import phone as wire

BYTES_ACKED_AT = 120  # in Linux's tcp_info
PROMPT_BYTES = 16_000
FLOOD_BYTES, FLOODS_S = 4000, 200
WARM_UP_S = 5.0


class Counter:
    def __init__(self):
        self.sockets = []

    async def open(self, host, port):
        made = socket.socket()
        made.setblocking(False)
        await asyncio.get_running_loop().sock_connect(made, (host, port))
        self.sockets.append(made.dup())
        return made

    def sent(self):
        infos = [each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256) for each in self.sockets]
        return sum(struct.unpack_from("Q", info, BYTES_ACKED_AT)[0] for info in infos)


class Deaf:
    def received(self, data):
        pass

    def closed(self, reason):
        print("the server closed the link:", reason, file=sys.stderr)


async def flood(network, name, url):
    link = network.dial(url, Deaf())
    link.send(wire.encode(wire.Hello(wire.VERSION, 0, name)))
    link.send(wire.encode(wire.Ask(1, Request("Hello", secrets.randbits(32), 8000))))
    while True:
        await asyncio.sleep(1 / FLOODS_S)
        link.send(wire.encode(wire.Draft(0, [1], False, 0, 0, 0, bytes(FLOOD_BYTES))))


async def converse(client, kind, replies):
    while True:
        prompt, length = (secrets.token_hex(PROMPT_BYTES // 2), 20) if kind == "prompts" else ("Hello", 1000)
        reply = client.ask(Request(prompt, secrets.randbits(32), length))
        await reply.admission()
        replies.append([time.monotonic()])
        async for _ in reply:
            replies[-1].append(time.monotonic())


async def main(kind, seconds, name, *urls):
    counter, replies, seconds = Counter(), [], float(seconds)
    network, drafter = WebSocketNetwork(opener=counter.open), HashDrafter(RealClock(), 1, 1, 60.0, 0.9)
    client = Client(urls, name, drafter=drafter, network=network, patience_s=1000)
    work = asyncio.create_task(flood(network, name, urls[0]) if kind == "flood" else converse(client, kind, replies))
    await asyncio.sleep(WARM_UP_S)
    before, began = counter.sent(), time.monotonic()
    await asyncio.sleep(seconds)
    if work.done():
        work.result()
    figures = {
        "mbit_s": (counter.sent() - before) * 8 / seconds / 1e6,
        "first_5_s_mbit_s": before * 8 / WARM_UP_S / 1e6,
        "tokens_s": sum(at > began for reply in replies for at in reply[1:]) / seconds,
        "longest_wait_s": max((late - early for reply in replies for early, late in pairwise(reply)), default=0),
    }
    print(json.dumps({key: round(value, 3) for key, value in figures.items()}))


asyncio.run(main(*sys.argv[1:]))
