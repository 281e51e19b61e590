"""The trial that blackouts.sh runs, inside the phones' network namespace."""

import asyncio
import fcntl
import mmap
import os
import random
import select
import socket
import struct
import subprocess
import sys
from collections import Counter, defaultdict, deque
from pathlib import Path
from time import monotonic as now
from time import process_time

import uvloop
from playwright.async_api import async_playwright

from draftcell.client import Client, ClientError, Request, phone_tls
from draftcell.models.standin.drafter import HashDrafter
from draftcell.models.standin.hashed import first_state, next_state, next_token
from draftcell.net.clock import RealClock
from draftcell.net.websocket import WebSocketNetwork

env = os.environ.get
PHONES, RUN_S, SEED = min(int(env("PHONES", 120)), 250), float(env("RUN_S", 60)), int(env("SEED", 1))
ONE_WAY_S, LOSS = float(env("RTT_MS", 40)) / 2000, float(env("LOSS", 0)) / 100
DARK_S = [float(word) for word in env("DARK_S", "0.5 1 2 4 8").split()]
TRIAL, CELL, HOST, PORTS = env("TRIAL"), env("CELL"), "10.91.0.1", (17400, 17403, 17406)
TLS = phone_tls("cert.pem") if env("TLS", "1") == "1" else None
URLS = [f"{'wss' if TLS else 'ws'}://{HOST}:{port}" for port in PORTS]
dark_until = memoryview(mmap.mmap(-1, 8 << 16)).cast("d")  # by the last two bytes of a phone's address
carried = memoryview(mmap.mmap(-1, 16)).cast("d")  # bytes up and down
samples, counts = defaultdict(list), Counter()


def ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def tun(name):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1001))  # TUNSETIFF, bare IP packets
    return device


def radio(phones, cell):
    """The air is next to the phone, so a blackout takes what it sends and what would reach it meanwhile."""
    flying, luck = deque(), random.Random(SEED).random
    while True:
        for device in select.select([phones, cell], [], [], max(flying[0][0] - now(), 0.0005) if flying else 1)[0]:
            try:
                for _ in range(200):
                    packet, up = os.read(device, 2048), device == phones
                    if luck() >= LOSS and not (up and now() < dark_until[packet[14] << 8 | packet[15]]):
                        flying.append((now() + ONE_WAY_S, up, packet))
            except BlockingIOError:
                pass
        while flying and flying[0][0] <= now():
            _, up, packet = flying.popleft()
            if up or now() >= dark_until[packet[18] << 8 | packet[19]]:
                carried[not up] += os.write(cell if up else phones, packet)


class Rider:
    def __init__(self, number):
        self.luck = luck = random.Random(SEED * 1000 + number)
        self.address, self.news = 128 << 8 | number + 1, [asyncio.Event()]
        drafter = HashDrafter(RealClock(), 1, number, luck.uniform(5, 60), luck.uniform(0.4, 0.9))
        network = WebSocketNetwork(TLS, opener=self.open)
        self.client = Client(URLS, tokens[number], drafter=drafter, network=network)

    @property
    def source(self):
        return f"10.91.{self.address >> 8}.{self.address & 255}", 0

    def readdress(self):
        self.address += 256

    async def open(self, host, port):
        counts["dials"] += 1
        connection = socket.socket()
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.bind(self.source)
            await asyncio.get_running_loop().sock_connect(connection, (host, port))
        except BaseException:
            connection.close()
            raise
        return connection

    async def ask(self):
        await asyncio.sleep(self.luck.uniform(0, 2))
        while True:
            request = Request("Next train to Harrow? " * 5, self.luck.getrandbits(60), self.luck.randint(50, 250))
            state, last, kind = first_state(1, request), now(), "time to first token"
            try:
                reply = self.client.ask(request)
                async for update in reply.updates(drafts=False):
                    for token in update.final:
                        counts["wrong tokens"] += token != next_token(state)
                        state = next_state(state, token)
                    counts["tokens"] += len(update.final)
                    samples[kind].append(now() - last)
                    last, kind = now(), "wait between tokens"
                    self.news[0].set()
            except ClientError:
                counts["failed replies"] += 1
                await asyncio.sleep(0.5)

    async def suffer(self, until):
        await asyncio.sleep(self.luck.uniform(0, 8))
        while True:
            seconds = self.luck.choice(DARK_S)
            if now() + max(DARK_S) * (TRIAL == "blackout") > until:
                return
            if TRIAL == "address":  # and nobody tells the app
                dark_until[self.address], end, kind = float("inf"), now(), "after an address change"
                self.readdress()
            else:
                end = dark_until[self.address] = now() + seconds * self.luck.uniform(0.8, 1.2)
                kind = f"after a blackout of {seconds:g} s"
                await asyncio.sleep(end - now())
            await asyncio.gather(*(time_return(news, kind, end) for news in self.news))
            await asyncio.sleep(min(self.luck.uniform(4, 6), until - now() + 0.01))  # time to open spare links again


class Browser(Rider):
    """Chromium, with a phone in each page. They have one address, so each fault hits them all."""

    RIDE = """async ([servers, credential, number]) => {
      const { HashDrafter, hashTarget, Phone } = await import("/src/index.js");
      class Counted extends WebSocket { constructor(url) { super(url); dialled(); } }
      const phone = new Phone({ servers, credential, drafter: new HashDrafter(), WebSocket: Counted });
      (async () => { for (let seed = 1; ; seed++) {
        const request = { prompt: "Next train to Harrow?", seed, maxTokens: 50 + (seed * 37 + number * 11) % 200 };
        const expected = await hashTarget(request, 1);
        for await (const token of phone.ask(request)) got(number, token !== expected.shift());
      } })();
    }"""
    PAGE = '<script type="importmap">{"imports": {"@msgpack/msgpack": "/%s"}}</script>'

    def __init__(self):
        self.luck, self.address = random.Random(SEED), 128 << 8
        self.news = [asyncio.Event() for _ in range(PHONES)]
        self.readdress()

    def readdress(self):
        self.address += 1
        ip(f"route replace {HOST} dev air congctl cubic src {self.source[0]}")

    def got(self, number, wrong):
        counts.update({"tokens": 1, "wrong tokens": int(wrong)})
        self.news[number].set()

    async def start(self):
        folder = Path(__file__).parents[1] / "clients/js"
        serve = sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", folder, "8000"
        subprocess.Popen(serve, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        chromium = (await async_playwright().start()).chromium
        browser = await chromium.launch(executable_path=env("BROWSER"), args=["--ignore-certificate-errors"])
        for number in range(PHONES):
            page = await browser.new_page()
            await page.expose_function("got", lambda number, wrong: self.got(number, wrong))
            await page.expose_function("dialled", lambda: counts.update(["dials"]))
            await page.goto("http://127.0.0.1:8000/src/")
            await page.set_content(self.PAGE % "node_modules/@msgpack/msgpack/dist.esm/index.mjs")
            await page.evaluate(self.RIDE, [URLS, tokens[number], number])
        return self

    async def ask(self):
        """The pages do."""


async def time_return(news, kind, since):
    news.clear()
    try:
        await asyncio.wait_for(news.wait(), 20)
    except TimeoutError:
        counts["not back in 20 s"] += 1
    samples[kind].append(now() - since)


def spread(values, *parts):
    values = sorted(values)
    return "  ".join(
        f"p{part:g} {1000 * values[min(int(len(values) * part / 100), len(values) - 1)]:.0f} ms" for part in parts
    )


async def main():
    async with Client(URLS, tokens[-1], tls=TLS) as first:
        [token async for token in first.ask(Request("Up?", 1, 20))]
    riders = [await Browser().start()] if env("BROWSER") else [Rider(number) for number in range(PHONES)]
    asking = [asyncio.create_task(rider.ask()) for rider in riders]
    await asyncio.sleep(6)
    samples.clear(), counts.clear()
    start, cpu, bytes_before = now(), process_time(), list(carried)
    faults = asyncio.gather(*(rider.suffer(start + RUN_S) for rider in riders if TRIAL != "loss"))
    while (before := now()) < start + RUN_S:
        await asyncio.sleep(0.02)
        samples["lateness of this harness"].append(now() - before - 0.02)
    took = now() - start
    up, down = ((total - before) * 8e-6 / took for total, before in zip(carried, bytes_before, strict=True))
    print(f"goodput {counts['tokens'] / took:.0f} tokens/s, up {up:.2f} and down {down:.2f} Mbit/s")
    print(f"this process's CPU {(process_time() - cpu) / took:.0%}, the machine's load {os.getloadavg()[0]:.0f}")
    await faults
    assert not any(task.done() and task.result() for task in asking)
    waits = samples.get("wait between tokens", [])
    print(
        {
            **counts,
            "waits over 0.5 s": sum(wait > 0.5 for wait in waits),
            "waits over 2 s": sum(wait > 2 for wait in waits),
        }
    )
    for kind, values in sorted(samples.items()):
        print(f"{kind:<28}n {len(values):<7}{spread(values, 50, 90, 99, 100)}")
    if delays := [delay for kind, values in samples.items() if kind.startswith("after") for delay in values]:
        print(
            "delay after", "an address change:" if TRIAL == "address" else "a blackout's end:", spread(delays, 50, 99)
        )
    sys.stdout.flush()
    os._exit(bool(counts["wrong tokens"]))


devices = tun("air"), tun("tower")
ip(
    f"link set tower netns {CELL}",
    f"-n {CELL} address add {HOST} dev tower",
    f"-n {CELL} link set tower up txqueuelen 5000",
    f"-n {CELL} route add 10.91.128.0/17 dev tower congctl cubic",
    "address add 10.91.255.254 dev air",
    "link set air up txqueuelen 5000",
    "route add local 10.91.128.0/17 dev lo",
    f"route add {HOST} dev air congctl cubic",
)
if not os.fork():
    radio(*devices)
with Path("fleet.toml").open("w") as fleet:
    security = '[tls]\nca = "cert.pem"\ncert = "cert.pem"\nkey = "key.pem"' if TLS else "plaintext = true"
    print(f'secret_file = "secret"\n{security}\n[[cells]]\nid = 0\nhome = "s17400"', file=fleet)
    for port in PORTS:
        print(f'[[servers]]\nname = "s{port}"\nhost = "{HOST}"', file=fleet)
        print(f"port = {port}\npeer_port = {port + 1}\nadmin_port = {port + 2}", file=fleet)
names = [f"rider{number}" for number in range(PHONES + 1)]
tokens = subprocess.check_output(
    [f"{env('BIN')}/draftcell", "token", "phone", *names, "--fleet", "fleet.toml"], text=True
).split()
for port in PORTS:
    serve = [f"{env('BIN')}/draftcell", "serve", "--fleet", "fleet.toml", "--name", f"s{port}", "--data", f"data{port}"]
    with Path(f"{port}.log").open("w") as log:
        subprocess.Popen(["ip", "netns", "exec", CELL, *serve], stdout=log, stderr=log)
uvloop.run(main())
