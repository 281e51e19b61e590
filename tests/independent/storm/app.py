"""Riders on the library of whichever release runs this. Each prints what it was shown, as a line of JSON."""

import asyncio
import json
import random
import sys
import time
from inspect import signature

from draftcell.client import Client, ClientError, Request
from draftcell.protocol.phone import session_id

NEW = {"new": True} if "new" in signature(Client.ask).parameters else {}
KIND = "vouching" if NEW else "older"


async def ride(owner, cells, urls):
    async with Client(urls, owner, cell=(cell := 0), patience_s=200) as client:
        while True:
            request = Request(f"<{owner}/{random.random()}>~", 1, random.choice([100, 400]))
            reply, error, served_at = client.ask(request, **NEW), "", 0.0
            try:
                async for _ in reply:
                    served_at = time.monotonic() - 3
                    if random.random() < 0.004 and len(reply.tokens) < request.max_tokens - 50 and not reply.finish:
                        client.move(urls, cell := random.randrange(cells))
            except ClientError as failure:
                error = repr(failure)
            fields = [request.prompt, request.seed, request.max_tokens, 0, [], []]
            name = session_id(owner, request).hex()
            print(json.dumps([owner, fields, cell, name, served_at, reply.tokens, error]), flush=True)


async def main(cells, *urls):
    await asyncio.gather(*(ride(f"app {n} {KIND}", int(cells), list(urls)) for n in range(20)))


asyncio.run(main(*sys.argv[1:]))
