"""Callers of a gateway that knows only one URL. It puts the product's own client under the same faults."""

import asyncio
import contextlib
import json
import random
import time

import aiohttp

from .credentials import DRAFTCELL
from .fleet import Process
from .target import END, reply
from .texts import spellings

PROMPT = "Next train to Harrow?"
RETRY = (429, 503)


class Gateway:
    def __init__(self, fleet, record, origin):
        self._fleet, self._record, self._origin = fleet, record, origin
        host, port = fleet.address().split(":")
        self._url = f"http://{host}:{port}"
        command = [DRAFTCELL, "gateway", "--url", fleet.urls[-1], "--station", "s0", "--host", host, "--port", port]
        self._process = Process("gateway", [*command, "--patience-s", 40], fleet.folder)

    async def __aenter__(self):
        self._spellings, self._http = await asyncio.to_thread(spellings), aiohttp.ClientSession(self._url)
        self._process.start()
        self._tasks = [asyncio.create_task(self._keep_calling(n)) for n in range(self._fleet.layout.callers)]
        await asyncio.sleep(3)

    async def __aexit__(self, *error):
        running = self._process.running
        self._record("expect", check="gateway", what="asking whether it still runs", got=running, due=True)
        failed = [task for task in self._tasks if not task.cancel()]
        self._process.kill()
        await self._http.close()
        for task in failed:
            task.result()

    async def _keep_calling(self, number):
        rng = random.Random(f"{self._fleet.seed} caller {number}")
        while True:
            with contextlib.suppress(aiohttp.ClientConnectorError):  # it is still starting
                await (self._respond if number % 2 else self._complete)(rng, rng.randint(5, 200))
            await asyncio.sleep(0.3)

    async def _complete(self, rng, count):
        seed = rng.getrandbits(60)
        tokens = reply(self._fleet.seed, PROMPT, seed, count)
        due = b"".join(self._spellings[token] for token in tokens if token != END).decode(errors="replace")

        def fault(events):
            text = "".join(event["choices"][0]["text"] for event in events)
            return text != due and f"{text!r} is not {due!r}"

        await self._call("/v1/completions", {"prompt": PROMPT, "seed": seed, "max_tokens": count}, fault)

    async def _respond(self, rng, count):
        """The gateway draws the seed, so the stream can be compared only with its own end."""

        def fault(events):
            text = "".join(event["delta"] for event in events if event["type"] == "response.output_text.delta")
            last = events[-1]["response"]
            whole = "".join(part["text"] for item in last["output"] for part in item["content"])
            in_order = [event["sequence_number"] for event in events] == list(range(len(events)))
            status = "incomplete" if last["usage"]["output_tokens"] == count else "completed"
            return (text, in_order, last["status"]) != (whole, True, status) and f"{text!r} ended with {last}"

        await self._call("/v1/responses", {"input": PROMPT, "max_output_tokens": count}, fault)

    async def _call(self, route, body, fault):
        events, times = [], []
        async with self._http.post(route, json=body | {"model": "draftcell", "stream": True}) as response:
            if response.status != 200:
                outcome, wrong = response.status, response.status not in RETRY and await response.text()
            else:
                try:
                    async for line in response.content:
                        if line.startswith(b"data: {"):
                            events.append(json.loads(line[6:]))
                            times.append(round(time.time() - self._origin, 3))
                    outcome, wrong = "replies", fault(events)
                except aiohttp.ClientPayloadError:
                    outcome, wrong = "cut", f"the stream broke after {events[-1:]}"
        self._record("call", route=route, cell=0, outcome=outcome, wrong=wrong, times=times)
