"""What a phone is sent just after a planned handover, which it may not have asked for."""

import asyncio

import aiohttp

from ..calls import Call, call
from ..record import HELLO
from ..target import reply


async def app_restarts_in_a_drain(case):
    """Its old link is still open, and it counts its tickets from 1 again. Its first request goes to the successor."""

    async def new_app(url, epoch):
        await (link := Call(await http.ws_connect(url))).send(HELLO, 1, 0, "ada")
        while not (link.status and link.status[1] and link.status[0] > epoch):
            if (message := await link.next())[0] is None:
                raise ConnectionError(message[1])
        return await link.ask(["Where is the lift?", 1, 20])

    async with case.fleet() as fleet, aiohttp.ClientSession() as http, call(fleet, "ada") as old:
        first = asyncio.create_task(old.ask(["Next train to Harrow?", 2, 8000], leave=False))
        await asyncio.sleep(2)
        links = [asyncio.create_task(new_app(url, old.status[0])) for url in fleet.urls[1:]]
        drain = asyncio.create_task(fleet.command("drain", "s0"))
        done, _ = await asyncio.wait(links, return_when=asyncio.FIRST_COMPLETED)
        case.expect("the new request's reply", done.pop().result().tokens[:5], reply(1, "Where is the lift?", 1, 5))
        for task in first, *links:
            task.cancel()
        await drain


CASES = (app_restarts_in_a_drain,)
