"""Tokens that have ended, and what must never be in a log, a metric, the live page or the record store."""

import asyncio
import base64
import secrets
import signal
import time

import aiohttp
import jwt

from ..calls import call
from ..credentials import trust
from ..record import ASK, COMPOSE, FIND, FOUND, HELLO, RESUME, STATUS
from ..texts import spellings
from ..visitors import first_answer
from .case import holders, post

PAGES = "/health", "/status", "/metrics", "/fleet", "/live", "/live?cell=1"


async def ended_tokens(case):
    """A token expires, a name is revoked, and a secret is removed, each under an open link."""

    async def taken(token):
        greetings = [HELLO, 1, 0, token], [FIND, 1, "s0", token]
        answers = [await first_answer(fleet, number, each) for number in range(3) for each in greetings]
        return sum(answer[0] in (STATUS, FOUND) for answer in answers)

    for hub in False, True:
        async with case.fleet(cells=1 + hub, secure=True, hub=hub) as fleet:
            secret = (fleet.folder / "secret").read_text().strip()
            for request in (ASK, ["Hi", 2, 5]), (COMPOSE, ["Hi", 3, 5], 0, ["Well? "]):
                token = jwt.encode({"aud": "phone", "sub": "ada", "exp": int(time.time()) + 4}, secret)
                async with call(fleet, token=token) as link:
                    answer = await link.ask([secrets.token_hex(), 1, 180, 0, [], [], [1, 0, 0, True]])
                    case.expect("a reply that outlasts its token", (answer.end, answer.times[-1] > 4), ("finished", 1))
                    answer = await link.request(*request)
                    case.expect("the next", (answer.end[:17], answer.tokens), ("denied: the token", []))
            case.expect("the greetings that take it", await taken(token), 0)
            bob, kept = await fleet.credential("bob"), await fleet.credential("cy")
            case.expect("those that take a good one", await taken(bob), 6)
            await fleet.command("apply")
            fleet.servers[2].kill()
            async with call(fleet, token=bob) as link:
                running = asyncio.create_task(link.ask(["Hi", 1, 8000], leave=False))
                fleet.change(revoked=["bob"])
                case.expect("apply beside a dead server", (await fleet.command("apply"))[0], 0, 3)
                case.expect("a revoked name's reply", (await running).end[:6], "denied")
            fleet.servers[2].start()
            await fleet.settle(40)
            for token in bob, await fleet.credential("bob"), await fleet.credential("bob", "staff"):
                case.expect("the greetings that take its tokens", await taken(token), 0)
            case.expect(
                "its admin token", await fleet.admin_answer(2, await fleet.credential("bob", "admin")), 401, 403
            )
            for step, due in zip(fleet.rotation(), (6, 6, 0), strict=True):
                await step
                code, said = await fleet.command("reload")
                case.expect(f"a step of a rotation ({said!r:.80})", (code, await taken(kept)), (0, due))
            case.expect("the new secret's token", await taken(await fleet.credential("cy")), 6)


async def secrecy(case):
    """Marked prompts go through a hub and a gateway, in good and bad requests, and then through faults."""
    mark, pieces, seen = secrets.token_hex(9), spellings(), {}
    async with (
        case.fleet(4, 2, etcd=True, secure=True, hub=True, lend=True, cache_tokens=400_000) as fleet,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http,
        case.gateway(fleet, f"--api-key={(key := secrets.token_hex())}") as gateway,
    ):
        await fleet.command("apply")
        token, watcher = await fleet.credential("ada"), await fleet.credential("eve", "metrics")
        request = [f"{mark}?" * 3, 1, 300, 0, [mark], [f"{mark} " * 30]]
        async with call(fleet, token=token) as link:
            answer = await link.ask(request, most=20)
        for bad in (
            (ASK, [mark, 1, 0]),
            (ASK, [mark, 1, 5, 99]),
            (ASK, [mark, mark]),
            (COMPOSE, request, 0, [[0, mark]]),
        ):
            async with call(fleet, token=token) as link:
                await link.request(*bad, leave=False)
        await first_answer(fleet, 0, [HELLO, 1, 0, token + "x"])
        for body in {}, {"n": mark}, {"key": key + "x"}:
            await post(gateway, "completions", **{"key": key, "prompt": mark, "max_tokens": 5} | body)
        case.expect("whether the search finds it in the folders", len(holders(fleet, mark)) >= 3, True)
        fleet.servers[1].kill()
        for path in filter(lambda path: path.is_file(), fleet.servers[1].data.rglob("*")):
            path.write_bytes(path.read_bytes().replace(f"{mark}?".encode(), f"{mark}!".encode(), 1))
        fleet.servers[1].start()
        await asyncio.sleep(8)
        fleet.servers[0].signal(signal.SIGKILL)
        async with call(fleet, token=token, cell=1) as link:
            while (moved := await link.request(RESUME, answer.session, 0, 0, 0, most=40, leave=False)).end == "refused":
                await asyncio.sleep(0.5)
            case.expect("its reply at the next station", moved.end, "enough")
            for url in (fleet.admin_url(number) + path for number in (1, 2, 3) for path in PAGES):
                async with http.get(url, headers={"Authorization": f"Bearer {watcher}"}) as response:
                    seen[url] = await response.read()
                    case.expect(url, response.status, 200)
        async with gateway.get("/metrics", headers={"Authorization": f"Bearer {key}"}) as response:
            seen["the gateway's metrics"] = await response.read()
        seen["status"] = (await fleet.command("status", "--json"))[1].encode()
    files = [*fleet.folder.glob("*.log"), *(path for member in fleet.etcd for path in member.data.rglob("*"))]
    seen |= {str(path): path.read_bytes() for path in files if path.is_file()}
    hidden = {
        "the prompt": mark.encode(),
        "the prompt in base 64": base64.b64encode(mark.encode()),
        "the reply": b"".join(pieces[each] for each in answer.tokens[:4]),
        "its ids": ",".join(map(str, answer.tokens[:3])).encode(),
        "its ids as a list": str(answer.tokens[:3])[1:-1].encode(),
        "a phone's token": token[-30:].encode(),
        "a watcher's token": watcher[-30:].encode(),
        "the gateway's key": key.encode(),
        "the secret": (fleet.folder / "secret").read_bytes().strip(),
    }
    for what, text in hidden.items():
        case.expect(f"which of {len(seen)} places have {what}", [name for name in seen if text in seen[name]], [])
    case.expect(
        "the folders that others may enter", [s.name for s in fleet.servers if s.data.stat().st_mode & 0o77], []
    )


CASES = ended_tokens, secrecy
