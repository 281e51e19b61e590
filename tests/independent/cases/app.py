"""An app on the library of whichever release runs this: NAME PHONES URL...

It prints all that its riders are shown. Each line of its input is a cell, to which they move.
"""

import asyncio
import itertools
import json
import sys
import time
from inspect import signature

from draftcell.client import Client, ClientError, Request

NEW = {"new": True} if "new" in signature(Client.ask).parameters else {}


async def ride(client, name):
    for seed in itertools.count():
        try:
            async for update in client.ask(Request(f"<{name}>", seed, 3000), **NEW).updates(drafts=False):
                print(json.dumps([name, seed, time.time(), update.final]), flush=True)
        except ClientError as error:
            print(json.dumps([name, seed, time.time(), getattr(error, "code", repr(error))]), flush=True)
            return


async def main(app, phones, *urls):
    clients = {(name := f"{app}-{n}"): Client(list(urls), name, patience_s=200) for n in range(int(phones))}
    async with asyncio.TaskGroup() as group:
        for name, client in clients.items():
            group.create_task(ride(client, name))
        while line := await asyncio.to_thread(sys.stdin.readline):
            for client in clients.values():
                client.move(list(urls), int(line))
        sys.exit()


asyncio.run(main(*sys.argv[1:]))
