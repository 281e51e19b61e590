"""The product's own clients, seen from outside: how a cut reply ends, whom they dial, and how soon they are back."""

import asyncio
import json
import signal
import subprocess
import sys
import time

import aiohttp

from ..target import reply
from ..texts import spellings

PROMPT, LENGTH = "Next train to Harrow?", 8000
ROUTES = {
    "completions": {"prompt": PROMPT, "seed": 2, "max_tokens": LENGTH},
    "chat/completions": {"messages": [{"role": "user", "content": PROMPT}], "seed": 2, "max_tokens": LENGTH},
    "responses": {"input": PROMPT, "max_output_tokens": LENGTH},
}
WHOLE = "[DONE]", '"finish_reason":"', '"finish_reason": "', "response.completed", "response.incomplete"
SLOW_READER = f"""import asyncio, json, sys
from draftcell.client import Client, ClientError, Request
async def main():
    async with await Client.connect(sys.argv[1], station="", credential="ada", patience_s=4) as client:
        reply, read = client.ask(Request({PROMPT!r}, 2, {LENGTH})), []
        await reply.admission()
        print(flush=True)
        await asyncio.sleep(10)
        try:
            async for token in reply:
                read.append(token)
        except ClientError as error:
            print(json.dumps([type(error).__name__, read, len(reply.tokens)]))
asyncio.run(main())"""


class Stream:
    def __init__(self, http, route):
        self.lines, self.times, self.cut = [], [], False
        self.task = asyncio.create_task(self._read(http, route))

    async def _read(self, http, route):
        async with http.post(f"/v1/{route}", json=ROUTES[route] | {"model": "any", "stream": True}) as response:
            try:
                async for line in response.content:
                    if line.startswith(b"data: "):
                        self.lines.append(line[6:].decode())
                        self.times.append(time.monotonic())
            except aiohttp.ClientPayloadError:
                self.cut = True

    async def wait_s(self):
        """For text that was not already on its way."""
        began = time.monotonic()
        while self.times[-1:] < [began + 0.1] and time.monotonic() < began + 15:
            await asyncio.sleep(0.01)
        return time.monotonic() - began

    def is_exact(self, pieces):
        text = "".join(choice["text"] for line in self.lines for choice in json.loads(line).get("choices", []))
        return bool(text) and b"".join(pieces[each] for each in reply(1, PROMPT, 2, LENGTH)).decode(
            errors="replace"
        ).startswith(text)


async def cut_streams(case):
    """Every server dies or hangs in mid-reply. An app of the library reads nothing until after its patience."""
    pieces = spellings()
    for fault in signal.SIGKILL, signal.SIGSTOP:
        async with case.fleet() as fleet, case.gateway(fleet, "--patience-s=4") as http:
            words = sys.executable, "-c", SLOW_READER, fleet.urls[1]
            app = await asyncio.create_subprocess_exec(*words, stdout=subprocess.PIPE)
            await app.stdout.readline()
            streams = {route: Stream(http, route) for route in ROUTES}
            await asyncio.sleep(2)
            for server in fleet.servers:
                server.signal(fault)
            for route, stream in streams.items():
                await stream.task
                whole = [word for word in WHOLE if word in "".join(stream.lines)]
                got = len(stream.lines) > 5, "error" in stream.lines[-1], stream.cut, whole
                case.expect(f"{route} after {fault.name}: begun, an error, cut, ends", got, (True, True, True, []))
            case.expect("whether its text was right", streams["completions"].is_exact(pieces), True)
            error, read, final = json.loads((await app.communicate())[0])
            case.expect("the library's loop", (error, read), ("UnavailableError", reply(1, PROMPT, 2, max(final, 1))))


async def blackouts(case):
    """The radio drops out, with or without breaking the links, or the phone's address changes."""
    async with case.fleet() as fleet:
        await fleet.announce(urls := await fleet.front("radio"))
        async with case.gateway(fleet, way=f"--url={urls[0]}") as http:
            stream = Stream(http, "completions")
            for dark_s, reset, moved in (0, 0, 1), (1, 0, 1), (3, 1, 0), (4, 0, 0), (7, 0, 1), (12, 1, 0), (12, 0, 1):
                await asyncio.sleep(4)
                fleet.wires.cut([("radio", "servers"), ("servers", "radio")])
                await asyncio.sleep(dark_s)
                if moved:
                    fleet.wires.change_address("radio")
                fleet.wires.heal(reset)
                what = f"{dark_s} s dark, {reset=}, {moved=}: whether {(wait_s := await stream.wait_s()):.2f} s is soon"
                case.expect(what, wait_s < 1.5, True)
            case.expect("whether it ran on, and rightly", (stream.task.cancel(), stream.is_exact(spellings())), (1, 1))


async def unsafe_addresses(case):
    """A proxy ends TLS, but the home names a plain address. The phone must make do with the others."""
    async with case.fleet() as fleet:
        plain, safe = await fleet.front("plain"), await fleet.front("safe", tls=True)
        await fleet.announce([plain[0], *safe[1:]])
        async with case.gateway(fleet, "--ca=ca.pem", way=f"--url={safe[1]}") as http:
            stream = Stream(http, "completions")
            case.expect("whether it is served", await stream.wait_s() < 10, True)
            fleet.servers[0].kill()
            case.expect("whether it is after a failover", await stream.wait_s() < 5, True)
            fleet.servers[0].start()
            await asyncio.sleep(20)
            case.expect("whether it ran on, and rightly", (stream.task.cancel(), stream.is_exact(spellings())), (1, 1))
        case.expect("its plain dials", fleet.wires.dials["plain"], 0)
        async with case.gateway(fleet, "--ca=ca.pem", way=f"--url={fleet.urls[1]}") as http:
            await (stream := Stream(http, "completions")).wait_s()
            stream.task.cancel()
        case.expect("whether a plain app's phone dials there", fleet.wires.dials["plain"] > 0, True)


CASES = cut_streams, blackouts, unsafe_addresses
