"""How many share changes a second `draftcell enforce` puts in force, in a network namespace of its own. Needs root.

unshare --net python benchmarks/enforcer.py [PHONES]
"""

import asyncio
import random
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from itertools import count
from pathlib import Path
from statistics import median

import aiohttp

from draftcell.lab.cluster.processes import DRAFTCELL, Children
from draftcell.protocol.phone import encode
from draftcell.protocol.shaper import Shares, applied_decoder
from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet

FOR_S = 5.0
PORT = 7403


async def measure(link, phones):
    serials, names = count(1), [str(number) for number in range(phones)]

    async def send(shares, addresses=None):
        await link.send_bytes(encode(Shares(0, 1, next(serials), addresses is not None, shares, addresses or {})))
        return time.monotonic()

    async def answered(sent_at):
        if refusal := applied_decoder.decode(await link.receive_bytes()).refusal:
            sys.exit(refusal)
        return time.monotonic() - sent_at

    def changes(size):
        return {name: random.randint(500, 1000) for name in random.sample(names, size)}

    addresses = {name: f"198.18.{number // 250}.{number % 250 + 1}" for number, name in enumerate(names)}
    first_s = await answered(await send(changes(phones), addresses))
    print(f"a whole table of {phones} new phones: {1000 * first_s:.0f} ms")
    for size in sorted({1, phones // 10 or 1, phones}):
        took_s, ends = [], time.monotonic() + FOR_S
        while time.monotonic() < ends:
            took_s.append(await answered(await send(changes(size))))
        print(
            f"{size} at a time: {size * len(took_s) / sum(took_s):,.0f} changes/s, {1000 * median(took_s):.1f} ms each"
        )
    moved = {name: address.replace("198.18.", "198.19.") for name, address in list(addresses.items())[:100]}
    moved_s = await answered(await send(changes(phones), addresses | moved))
    print(f"{len(moved)} leave and as many join: {1000 * moved_s:.0f} ms")
    sent = asyncio.Queue()

    async def every_tick():
        for _ in range(250):
            sent.put_nowait(await send(changes(phones)))
            await asyncio.sleep(0.02)

    sending = asyncio.create_task(every_tick())
    took_s = [await answered(await sent.get()) for _ in range(250)]
    await sending
    print(
        f"all every 20 ms, unawaited: in force after {1000 * median(took_s):.0f} ms, at most {1000 * max(took_s):.0f}"
    )


async def main(phones=1000):
    if subprocess.check_output(["ip", "-brief", "link", "show", "up"]):
        sys.exit("run this under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "link", "add", "name", "radio", "up", "type", "bridge"], check=True)
    with tempfile.TemporaryDirectory() as folder, closing(Children(Path(folder))) as children:
        servers = ServerSettings(name="a"), ServerSettings(name="b", port=7410)
        path = Path(folder, "fleet.toml")
        save_fleet(path, Fleet(servers=servers, cells=(CellSettings(id=0, home="a", shaper=f"127.0.0.1:{PORT}"),)))
        await children.start("enforcer", *DRAFTCELL, "enforce", "--fleet", path, "--device", "radio").listening(
            ("127.0.0.1", PORT)
        )
        await asyncio.sleep(1)
        async with aiohttp.ClientSession() as http, http.ws_connect(f"ws://127.0.0.1:{PORT}") as link:
            await measure(link, int(phones))


asyncio.run(main(*sys.argv[1:]))
