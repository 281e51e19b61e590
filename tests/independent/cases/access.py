"""Who may reach what: ports, web pages, kinds of token, other fleets' folders, and greedy phones."""

import asyncio
import contextlib
import shutil
import time
from statistics import median

import aiohttp

from ..calls import call
from ..credentials import trust
from ..record import ACK, ASK, DRAFT, RESUME
from .case import status_of

SERVE = "serve", "--fleet=fleet.toml", "--name=s0", "--data=s0"
APP, OTHER = ({"Origin": f"https://{name}.example"} for name in ("app", "other"))


async def ports(case):
    async with (
        case.fleet(secure=True, settings={"origins": [APP["Origin"]]}) as fleet,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http,
    ):
        admin, phone = fleet.admin_url(0), fleet.urls[0]
        for port in range(first := int(phone.rpartition(":")[2]), first + 3):
            case.expect(f"plain text on port {port}", await status_of(http.get(f"http://{fleet.host}:{port}/")), None)
        kinds = "phone", "staff", "metrics", "notices", "admin"
        tokens = {kind: {"Authorization": f"Bearer {await fleet.credential('eve', kind)}"} for kind in kinds}
        for kind, token in tokens.items():
            for method, path, allowed in (
                ("PUT", "/cells/0/notice", ("notices", "admin")),
                ("GET", "/status", ("metrics", "admin")),
                ("GET", "/cells/0/sessions", ("admin",)),
            ):
                body = {"text": "No trains."} if method == "PUT" else None
                got = await status_of(http.request(method, admin + path, headers=token, json=body))
                case.expect(f"{method} {path} as {kind}", got, *((200, 204) if kind in allowed else (401, 403)))
        for method, path in ("GET", "/status"), ("DELETE", "/cells/0/notice"):
            got = await status_of(http.request(method, admin + path, headers=tokens["admin"] | APP))
            case.expect(f"a page's {method} {path}", got, 403)
        for origin, due in (APP, "open"), (OTHER, "closed"):
            try:
                await (await http.ws_connect(phone, headers=origin)).close()
                got = "open"
            except aiohttp.WSServerHandshakeError:
                got = "closed"
            case.expect(f"the phone port from {origin}", got, due)
        async with case.gateway(fleet, f"--allow-origin={APP['Origin']}") as gateway:
            for origin, due in (APP, 200), (OTHER, 403):
                case.expect(
                    f"the gateway from {origin}", await status_of(gateway.get("/v1/models", headers=origin)), due
                )
        anywhere = "gateway", "--fleet=fleet.toml", "--host=0.0.0.0", f"--port={case.port + 90}"
        await case.refuses_to_start("an open gateway with no key", fleet.folder, *anywhere, "--plaintext", saying="key")
        await case.refuses_to_start("the same with no TLS", fleet.folder, *anywhere, "--api-key=k", saying="plaintext")
    async with case.fleet() as fleet:
        fleet.servers[0].kill()
        anywhere = *SERVE, "--listen=0.0.0.0"
        await case.refuses_to_start("an open server with no secret", fleet.folder, *anywhere, saying="secret")
        shutil.copy(case.folder / "1" / "secret", fleet.folder)
        fleet.change(secret_file="secret")
        await case.refuses_to_start("the same with no TLS", fleet.folder, *anywhere, saying="plaintext")


async def strangers(case):
    """Another fleet's folder or store, and an engine whose replies depend on the batch."""
    async with case.fleet(wavers=True, cache_tokens=50_000) as first:
        pass
    async with case.fleet(wavers=True, cache_tokens=50_000) as fleet:
        fleet.servers[0].kill()
        words = *SERVE[:3], f"--data={first.servers[0].data}"
        await case.refuses_to_start("another fleet's folder", fleet.folder, *words, saying="is of fleet")
        fleet.change(records={"sqlite": str(first.folder / "records.sqlite")})
        await case.refuses_to_start("another fleet's store", fleet.folder, *SERVE, saying="is of fleet")
        fleet.change(records=None, model={"name": "plugin:wavering:sociable", "cache_tokens": 50_000})
        await case.refuses_to_start(
            "an engine that depends on the batch", fleet.folder, *SERVE, saying="fails its trial"
        )


async def greed(case):
    """In a crowded cell with no shaper, one phone floods its link and another claims to have waited long."""
    for_s, capacity_bytes_s = 15, 500_000
    settings = {"cells": [{"id": 0, "home": "s0", "capacity_mbit_s": 4.0}], "model": {"max_batch": 4}}

    async def ride(fleet, habit):
        async with call(fleet) as link:
            while not (answer := await link.ask(["Hi", 1, 8000], most=1, leave=False)).tokens:
                await asyncio.sleep(1)
            await asyncio.sleep(began - time.monotonic())
            counts, sending = [0, 0], asyncio.create_task(habit(link, answer.session, sent := [0]))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(for_s):
                    while (message := await link.next(for_s))[0] is not None:
                        if message[0] == ACK:
                            counts[time.monotonic() > began + 1] = max(*counts, message[2] + len(message[3]))
            sending.cancel()
            return counts[1] - counts[0], sent[0]

    async def honest(link, session, sent):
        while True:
            await link.send(DRAFT, 0, [1], False, 0, 0, 0)
            await asyncio.sleep(1)

    async def flood(link, session, sent):
        while True:
            await link.send(DRAFT, 0, [1] * 64, False, 0, 0, 0, bytes(100_000))
            sent[0] += 100_000
            await asyncio.sleep(0.01)

    async def lie(link, session, sent):
        while True:
            await link.send(RESUME, link.ticket, session, 0, 1_900)
            await asyncio.sleep(0.05)

    async def ask_again(link, session, sent):
        while True:
            await link.send(ASK, link.ticket, ["Hi", 1, 8000])
            await asyncio.sleep(0.05)

    async with case.fleet(settings=settings) as fleet:
        began, habits = time.monotonic() + 8, [flood, lie, ask_again]
        results = await asyncio.gather(*(ride(fleet, habit) for habit in [*habits, *[honest] * 30]))
    usual = median(tokens for tokens, _ in results[3:])
    for habit, (tokens, _) in zip(habits, results, strict=False):
        case.expect(f"whether {habit.__name__} gained, with {tokens} tokens to {usual}", tokens > 1.25 * usual, False)
    most = capacity_bytes_s * for_s + 2**23  # the kernel's buffers take the rest
    case.expect(f"whether the flood's {results[0][1]} bytes passed the whole uplink", results[0][1] > most, False)


CASES = ports, strangers, greed
