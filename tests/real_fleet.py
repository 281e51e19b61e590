"""Real servers on loopback, driven as an operator drives them."""

import asyncio
import json
import secrets
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import aiohttp
import psutil
from msgspec.structs import replace

from draftcell.client import Client, Request
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.local_cell import PORTS
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.credentials import Credentials
from draftcell.net.tls import client_context
from draftcell.protocol import phone as wire
from draftcell.server.front import MODULE
from draftcell.settings import CellSettings, Fleet, OwnVerifier, ServerSettings, save_fleet

OPEN = "listening for phones"  # the last line of a start
BANNED_PORT = 10_080  # the highest that browsers refuse
LOG_LINES = 12  # of each server, in the report of a failure
CELL_KEYS = "cell", "role", "epoch", "serving", "primary", "standbys", "missing", "waiting_for"


def until(probe, within_s=30):
    deadline = time.monotonic() + within_s
    while not (found := probe()):
        assert time.monotonic() < deadline, f"it never happened in {within_s} s, and the probe last gave {found!r}"
        time.sleep(0.05)
    return found


def free_ports():
    """The first of a row that no other test has claimed. `up` claims them itself."""
    with closing(Ports()) as ports:
        firsts = (port + 1 for port in ports if port > BANNED_PORT)
        return next(first for first in firsts if all(ports.claim(first + n) for n in range(PORTS)))


class RealFleet:
    def __init__(self, folder, children, ports):
        self.folder, self.children, self.ports = folder, children, ports
        self.file = folder / "fleet.toml"
        self.servers, self._earlier_starts = {}, {}
        self.workers = {}  # by server, where the number is not left to it

    def new_server(self, name):
        ports = self.ports
        return ServerSettings(name=name, port=next(ports), peer_port=next(ports), admin_port=next(ports))

    def write(self, settings):
        self.settings = settings
        self.credentials, self.tls = Credentials(settings.secret_file), client_context(settings.tls)
        save_fleet(self.file, settings)

    def start(self, name):
        options = "--fleet", self.file, "--name", name, "--data", self.folder / name
        options += ("--workers", self.workers[name]) if name in self.workers else ()
        self._earlier_starts[name] = self.log(name).count(OPEN) if name in self._earlier_starts else 0
        self.servers[name] = self.children.start(name, *DRAFTCELL, "serve", *options)

    def opened(self, within_s=30):
        """Waits for the ports of every server that is starting. It may be a standby before they are open."""
        starts = self._earlier_starts.items()
        until(
            lambda: all(self.log(name).count(OPEN) > n or not self.servers[name].running for name, n in starts),
            within_s,
        )

    def kill(self, name):
        self.servers[name].process.kill()
        self.servers[name].process.wait()

    def client(self, phone, **options):
        urls = [self.settings.phone_url(server) for server in self.settings.servers]
        return Client(urls, self.credentials.issue("phone", phone), tls=self.tls, **options)

    def run(self, *arguments, file=None, within_s=90):
        command = [*DRAFTCELL, *map(str, arguments), "--fleet", file or self.file]
        return subprocess.run(command, capture_output=True, text=True, timeout=within_s)

    def http(self, name, path, method="GET", audience="admin", headers=None, within_s=5):
        """The status code and the text."""
        headers = (self.credentials.headers(audience, "tester") if audience else {}) | (headers or {})
        url = self.settings.admin_url(self.settings.server(name)) + path
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )
        try:
            with opener.open(urllib.request.Request(url, headers=headers, method=method), timeout=within_s) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read().decode()

    def cell(self, name, cell=0):
        """What a server says of a cell; empty if it says nothing."""
        try:
            code, body = self.http(name, "/status")
        except OSError:
            return {}
        cells = [] if code == 503 else json.loads(body)["cells"]  # as when all of a hub's workers are starting
        return next((status for status in cells if status["cell"] == cell), {})

    def settled(self, name, cell=0):
        self.opened()
        wanted = min(self.settings.standbys, len(self.settings.servers) - 1)
        until(lambda: (seen := self.cell(name, cell)).get("serving") and len(seen["standbys"]) == wanted)
        until(lambda: not self.cell(name, cell).get("missing"))

    def log(self, name):
        return (self.folder / "logs" / f"{name}.log").read_text()

    @contextmanager
    def described_on_failure(self):
        """Adds to an error what each server says of itself, and the end of its log, which CI does not keep."""
        try:
            yield
        except BaseException as error:  # pytest's own failures and timeouts are no `Exception`
            for name, server in self.servers.items():
                error.add_note(f"--- {name}: {self._self_report(name) if server.running else 'not running'}")
                error.add_note("\n".join(self._last_lines(name)))
            raise

    def _last_lines(self, name):
        try:
            return self.log(name).splitlines()[-LOG_LINES:]
        except (OSError, UnicodeError) as error:
            return [f"no log: {error}"]

    def _self_report(self, name):
        try:
            status = json.loads(self.http(name, "/status", within_s=2)[1])
            cells = [{key: cell[key] for key in CELL_KEYS if cell.get(key)} for cell in status["cells"]]
            return f"{cells}, with the concerns {[each['text'] for each in status['concerns']]}"
        except Exception as error:  # it must not hide the failure that is being described
            return f"no status: {error!r}"


@contextmanager
def real_fleet(folder, names="abc", secure=False, start_s=30, workers=(), without_verifier="", **changes):
    """One cell, at home on the first server, and served by the time that this yields."""
    with closing(Ports()) as ports, closing(Children(folder / "logs")) as children:
        fleet = RealFleet(folder, children, ports)
        fleet.workers.update(workers)
        servers = {name: fleet.new_server(name) for name in names}
        for name in without_verifier:
            servers[name] = replace(servers[name], verifier=OwnVerifier(absent=True))
        settings = Fleet(servers=tuple(servers.values()), cells=(CellSettings(id=0, home=names[0]),))
        if secure:
            (folder / "secret").write_text(secrets.token_urlsafe(32))
            settings = replace(settings, secret_file=str(folder / "secret"), tls=local_tls(folder / "tls"))
        fleet.write(replace(settings, **changes))
        for name in names:
            fleet.start(name)
        with fleet.described_on_failure():
            fleet.opened(start_s)
            fleet.settled(names[0])
            yield fleet


@contextmanager
def riders(fleet, names):
    """Phones that keep asking, on a thread of their own. Yields the times of their tokens, and raises their errors."""
    stop, times = threading.Event(), []

    async def ride(number, name):
        async with fleet.client(name, drafter=HashDrafter(RealClock(), 1, number, 60.0, 0.8)) as client:
            while True:
                async for _ in client.ask(Request("Next train?", secrets.randbits(32), 2000)):
                    times.append(time.monotonic())
                    if stop.is_set():
                        return

    async def all_ride():
        await asyncio.gather(*(ride(*rider) for rider in enumerate(names)))

    with ThreadPoolExecutor() as pool:
        riding = pool.submit(asyncio.run, all_ride())
        try:
            until(lambda: times or riding.done())
            yield times
        finally:
            stop.set()
        riding.result()


async def first_tokens(fleet, request):
    """Twenty or more, of a reply that "rider" then leaves."""
    async with fleet.client("rider") as client:
        reply = client.ask(request)
        async for _ in reply:
            if len(reply.tokens) >= 20:
                break
        return reply.tokens


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def refusal(fleet, name):
    """The one line with which a server refuses to start."""
    done = fleet.run("serve", "--name", name, "--data", fleet.folder / name)
    assert done.returncode == 2, done.stderr
    return done.stderr.splitlines()[-1]


async def resumed(fleet, name, phone, request, position):
    """The rest of a reply, or the code of the error that resuming it got."""
    url, tokens = fleet.settings.phone_url(fleet.settings.server(name)), []
    async with aiohttp.ClientSession() as http, http.ws_connect(url) as link:
        await link.send_bytes(wire.encode(wire.Hello(wire.VERSION, 0, phone)))
        await link.send_bytes(wire.encode(wire.Resume(1, wire.session_id(phone, request), position)))
        while True:
            message = wire.to_phone.decode(await link.receive_bytes(timeout=30))
            if isinstance(message, wire.Error):
                return message.code
            if isinstance(message, wire.Ack):
                at = message.position - position
                assert 0 <= at <= len(tokens) or not message.tokens
                again = tokens[at:][: len(message.tokens)]  # an ack may repeat tokens, but never change them
                assert message.tokens[: len(again)] == again
                tokens += message.tokens[len(again) :]
                if message.finish:
                    return tokens
                if len(tokens) % 20 == 0:
                    await link.send_bytes(wire.encode(wire.Alive()))


def front_of(fleet, name):
    children = psutil.Process(fleet.servers[name].process.pid).children()
    (front,) = [child for child in children if MODULE in child.cmdline()]
    return front
