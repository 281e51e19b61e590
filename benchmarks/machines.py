"""Run a scenario on several machines, with etcd. Each runs this with its own index and otherwise the same arguments:

    machines.py SCENARIO.toml --index 3 --hosts m0 m1 ... m12 --secret-file secret --data /var/tmp/run --out results

Every machine needs the package, and the first three need `etcd`. `--data` must be new or empty. The secret is
any 32 bytes of text. Nothing is encrypted, so use a private network. Clocks must agree within a second, and each
machine's history is corrected by its measured difference from machine 0.

A zone's servers share a machine, with their cells' shapers and phones. Each machine first measures itself, and the
heaviest zones get the strongest. etcd has its three to itself if there is another for each zone, and two for each hub.
Machine 0 says when to start, gathers the histories, and writes history.jsonl and report.json to `--out`, as
`draftcell bench` does. The others write only logs.
Faults must be kills that name `servers` of one zone. `station_round_trip_ms` is left to the network.
"""

import argparse
import asyncio
import hmac
import os
import shlex
import socket
import sys
import tarfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import aiohttp
import msgspec
import psutil
from aiohttp import web

from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.check.merge import merge_histories
from draftcell.lab.cluster.fleet import RealCluster
from draftcell.lab.cluster.leads import find_leads
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports, interruptible
from draftcell.lab.cluster.progress import describe
from draftcell.lab.cluster.readback import Readback
from draftcell.lab.cluster.site import write_site
from draftcell.lab.cluster.usage import Series, Usage
from draftcell.lab.report.report import ProcessReport, assess, write_report
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario
from draftcell.net.clock import RealClock
from draftcell.net.process import prepare
from draftcell.settings import ControlSettings

# These only even the machines out. They are from journal/storm-on-many-machines.md.
SERVER_CORES, VERIFIER_CORES, HUB_CORES, ASK_CORE_S, ETCD_CORES = 0.22, 0.25, 3.0, 0.027, 1.0
MEASURE_S, SAMPLE_EVERY_S, LOOK_WITHIN_S, AIM_S = 3.0, 5.0, 5.0, 1.0
CLOCK_READINGS = 20
USAGE_FILE = "usage.json"


class Used(msgspec.Struct):
    start: float  # of the run, by that machine's clock
    processes: list[ProcessReport]
    series: dict[str, Series]
    problems: list[str]
    idle_percent: list[float]  # of the whole machine, between one sample and the next


def say(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def count_loops(seconds):
    loops, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        {number: str(number) for number in range(10_000)}
        loops += 1
    return loops


def measure_strength():
    """Loops of Python that all cores make together. Virtual machines of one size have differed threefold."""
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores) as pool:
        return sum(pool.map(count_loops, [MEASURE_S] * cores))


def place(scenario, strengths, etcd_hosts):
    """Each server's host, and by cell the hosts of the hubs' shapers and phones.

    The heaviest zone goes first, to the strongest of the machines that are least full so far. A hub is placed apart
    from its zone, and from its riders, since a crowd may need a whole machine for each.
    """
    hubs = {station.server for station in scenario.stations if len(station.cells or ()) > 1}
    zones = {number: number for number in range(scenario.servers)}
    zones |= {each.server: each.zone for each in scenario.stations if each.zone and each.server not in hubs}
    cores, homes = Counter(), scenario.homes
    for number, zone in zones.items():
        cores[zone] += SERVER_CORES + VERIFIER_CORES * has_verifier(scenario, number) + HUB_CORES * (number in hubs)
    riders = {cell: f"the riders of hub {home}" for cell, home in homes.items() if home in hubs}
    for cell, phones in scenario.phone_counts.items():
        for zone in (zones[homes[cell]], riders[cell]) if cell in riders else (zones[homes[cell]],):
            cores[zone] += ASK_CORE_S * phones / scenario.duration_s
    cores.update(dict.fromkeys(riders.values(), HUB_CORES))
    loads, chosen = {host: ETCD_CORES * (host in etcd_hosts) for host in strengths}, {}
    for zone, needed in cores.most_common():
        chosen[zone] = min(loads, key=lambda host: (loads[host] / strengths[host], -strengths[host]))
        loads[chosen[zone]] += needed
    return [chosen[zone] for zone in zones.values()], {cell: chosen[zone] for cell, zone in riders.items()}


def has_verifier(scenario, number):
    return not any(each.server == number and each.verifier and each.verifier.absent for each in scenario.stations)


class Machine:
    """Owns this machine's processes. All machines write the same site, so none needs to be copied."""

    def __init__(self, options, children, strengths):
        self.options, self.children, self.host = options, children, options.hosts[options.index]
        self.scenario, self.histories = load_scenario(options.scenario), options.data / "histories"
        self.histories.mkdir(parents=True)
        self.etcd_hosts = options.hosts[:3] if len(options.hosts) >= 3 else options.hosts[:1]
        self.server_hosts, cell_hosts = place(self.scenario, strengths, self.etcd_hosts)
        for fault in self.scenario.faults:
            if fault.kind != "kill" or len({self.server_hosts[number] for number in fault.servers or ()}) != 1:
                raise UserError("a fault must be a kill that names `servers` of one zone")
        etcd, site = [f"http://{host}:{options.port + 1}" for host in self.etcd_hosts], options.data / "site"
        where = self.server_hosts, options.hosts, etcd, False, options.port + 3, site
        self.commands = write_site(self.scenario, ControlSettings(), *where, cell_hosts)
        (site / "secret").write_text(options.secret)
        self.cluster = RealCluster(site, children, Ports())

    def launch(self, kind, start=0.0):
        """The staged commands of that kind, each under the name of its history."""
        values = {"$STORE": self.cluster.folder, "$HISTORIES": self.histories, "$START": start}
        launched = {}
        for command in (command for host, command in self.commands if host == self.host):
            for name, value in values.items():
                command = command.replace(name, shlex.quote(str(value)))
            if (words := shlex.split(command))[1] == kind:
                name = Path(words[-1]).stem
                launched[name] = self.children.start(name, *DRAFTCELL, *words[1:])
        return launched

    def start(self):
        if self.host in self.etcd_hosts:
            self._start_etcd()
        self.launch("shaper")
        self.cluster.servers = self.launch("serve")
        say(f"{self.host} has started {len(self.cluster.servers)} servers")

    def _start_etcd(self):
        port, address = self.options.port, socket.gethostbyname(self.host)
        listen = address if self.host == address else "0.0.0.0"  # a machine's own name may resolve to loopback
        peers = {host: f"http://{host}:{port + 2}" for host in self.etcd_hosts}
        flags = {"name": self.host, "data-dir": self.options.data / "etcd"}
        flags |= {
            "listen-client-urls": f"http://{listen}:{port + 1}",
            "listen-peer-urls": f"http://{listen}:{port + 2}",
        }
        flags |= {"advertise-client-urls": f"http://{self.host}:{port + 1}"}
        flags |= {"initial-advertise-peer-urls": peers[self.host]}
        flags |= {"initial-cluster": ",".join(f"{host}={url}" for host, url in peers.items())}
        self.children.start(f"etcd{self.options.index}", "etcd", *(f"--{key}={value}" for key, value in flags.items()))

    async def play(self, start):
        """Returns once this machine's phones have ended, and its faults are repaired."""
        phones, usage = self.launch("phones", start), Usage(self.cluster, self.scenario.warmup_s)
        own = [fault for fault in self.scenario.faults if self.server_hosts[fault.servers[0]] == self.host]
        faults = asyncio.gather(*(self._kill(fault, start) for fault in own))
        await asyncio.sleep(start - time.time())
        idle_percent = []
        psutil.cpu_times_percent()  # each call covers the time since the last
        while (t := time.time() - start) < self.scenario.duration_s:
            usage.sample(t)
            await asyncio.sleep(min(SAMPLE_EVERY_S, self.scenario.duration_s - t))
            idle_percent.append(psutil.cpu_times_percent().idle)
        usage.sample(t)
        for part in phones.values():
            await part.ended()
        await faults
        ended = [child for child in self.children.all if not child.running]
        failed = [child for child in ended if child.wanted or child.process.returncode]
        problems = [f"{child.name} stopped by itself: {child.last_words()}" for child in failed]
        used = Used(start, usage.totals(), usage.series(), problems, idle_percent)
        (self.histories / USAGE_FILE).write_bytes(msgspec.json.encode(used))

    async def _kill(self, fault, start):
        names, keys = [f"s{number}" for number in fault.servers], {"kind": "kill", "servers": fault.servers}
        await asyncio.sleep(start + fault.at_s - AIM_S - time.time())
        leads = await find_leads(self.cluster.admin, map(self.cluster.fleet.server, names), AIM_S)
        await asyncio.sleep(start + fault.at_s - time.time())
        with closing(History(self.histories / f"faults-{names[0]}.jsonl")) as history:
            history.add(time.time(), "fault", **keys, leads=sorted(leads))
            for name in names:
                self.cluster.servers[name].kill()
            await asyncio.sleep(start + min(fault.at_s + fault.for_s, self.scenario.duration_s) - time.time())
            history.add(time.time(), "repair", **keys)
            for name in names:
                self.cluster.servers[name].reap()
                self.cluster.servers[name].start()

    async def pack(self):
        """Stop, and give the histories as one file. A shaper writes down how late it ran as it ends."""
        shapers = [child for child in self.children.all if child.name.startswith("shaper")]
        for shaper in shapers:
            shaper.terminate()
        for shaper in shapers:
            await shaper.ended()
        self.children.close()
        with tarfile.open(packed := self.options.data / "histories.tgz", "w:gz", compresslevel=1) as archive:
            archive.add(self.histories, ".")
        return packed


class Meeting:
    """On machine 0. Each machine says that it has reached a step, and is answered once machine 0 ends that step."""

    def __init__(self, options):
        self.options = options
        self.arrived = {step: set() for step in ("measured", "started", "played", "packed")}
        self.strengths = dict.fromkeys(options.hosts)  # in the same order for all, since that settles ties
        self.answers = {step: asyncio.get_running_loop().create_future() for step in self.arrived}

    async def listen(self):
        app = web.Application()
        app.router.add_post("/{step:measured|started|played|packed}/{index:[0-9]+}", self._arrive)
        app.router.add_get("/clock", self._clock)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.TCPSite(runner, "0.0.0.0", self.options.port).start()
        return runner

    async def _clock(self, _):
        return web.json_response(time.time())

    async def _arrive(self, request):
        if not hmac.compare_digest(request.headers.get("Secret", "").encode(), self.options.secret.encode()):
            raise web.HTTPForbidden
        step, index = request.match_info["step"], int(request.match_info["index"])
        if step == "measured":
            self.strengths[self.options.hosts[index]] = int(await request.text())
        elif step == "packed":
            with (self.options.data / f"from{index}.tgz").open("wb") as file:
                async for chunk in request.content.iter_any():
                    file.write(chunk)
        self.arrived[step].add(index)
        return web.json_response(await asyncio.shield(self.answers[step]))

    async def all_have(self, step, within_s):
        deadline = time.monotonic() + within_s
        while missing := set(range(len(self.options.hosts))) - self.arrived[step]:
            if time.monotonic() > deadline:
                raise UserError(f"machines {sorted(missing)} have not {step}")
            await asyncio.sleep(0.2)


async def reach(options, step, body=None):
    """Returns machine 0's answer. At the first step, that machine may not be listening yet."""
    url, deadline = f"http://{options.hosts[0]}:{options.port}/{step}/{options.index}", time.time() + options.within_s
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(), raise_for_status=True) as http:
        while True:
            try:
                async with http.post(url, data=body, headers={"Secret": options.secret}) as response:
                    return await response.json()
            except aiohttp.ClientConnectorError:
                if step != "measured" or time.time() > deadline:
                    raise
                await asyncio.sleep(1)


async def clock_ahead_s(options):
    """Of machine 0's, by the quickest of several readings. Uncorrected, a batch may seem to come before its ask."""
    readings = []
    async with aiohttp.ClientSession(raise_for_status=True) as http:
        for _ in range(CLOCK_READINGS):
            sent = time.time()
            async with http.get(f"http://{options.hosts[0]}:{options.port}/clock") as response:
                theirs, received = await response.json(), time.time()
            readings.append((received - sent, (sent + received) / 2 - theirs))
    trip_s, ahead_s = min(readings)
    say(f"this clock is {ahead_s * 1000:.1f} ms ahead of machine 0's, give or take {trip_s * 500:.1f} ms")
    return ahead_s


async def take_part(options, machine):
    machine.start()
    start = await reach(options, "started")
    await machine.play(start + await clock_ahead_s(options))
    await reach(options, "played")
    with (await machine.pack()).open("rb") as file:
        await reach(options, "packed", file)


async def share_strengths(meeting):
    await meeting.all_have("measured", meeting.options.within_s)
    say(f"strengths: {meeting.strengths}")
    meeting.answers["measured"].set_result(meeting.strengths)


async def direct(machine, meeting):
    """Returns what kept any cell from being read back."""
    options, cluster, fleet = machine.options, machine.cluster, machine.cluster.fleet
    began, wanted = time.time(), {cell.id: fleet.standbys_of(cell) for cell in fleet.cells}

    def look():
        return find_leads(cluster.admin, fleet.servers, LOOK_WITHIN_S)

    await meeting.all_have("started", options.within_s)
    while True:
        leads = await look()
        ready = sum(len(lead.status.standbys) >= wanted[cell] for cell, lead in leads.items())
        say(f"{ready} of {len(wanted)} cells have all their standbys, after {time.time() - began:.0f} s")
        if ready == len(wanted):
            break
        if time.time() > began + options.within_s:
            raise UserError("the cells were not ready in time")
        await asyncio.sleep(2)
    meeting.answers["started"].set_result(start := time.time() + options.head_start_s)
    await asyncio.sleep(options.head_start_s)
    while time.time() < start + machine.scenario.duration_s - 20:
        await asyncio.sleep(20)
        say(f"{time.time() - start:.0f} s: {describe(await look(), len(wanted))}")
    await meeting.all_have("played", options.within_s)
    with closing(History(machine.histories / "stored.jsonl")) as history:
        problems = await Readback(fleet, cluster.admin, look, RealClock(), history).finish()
    meeting.answers["played"].set_result(None)
    await meeting.all_have("packed", options.within_s)
    meeting.answers["packed"].set_result(None)
    return problems


def unpack(packed, folder):
    """Takes only plain files, by their last names. Debian 12's Python has no `filter` for `extractall`."""
    folder.mkdir(parents=True)
    with tarfile.open(packed) as archive:
        for member in archive:
            if member.isfile():
                (folder / Path(member.name).name).write_bytes(archive.extractfile(member).read())


def judge(options, scenario, problems):
    gathered, used, torn = options.data / "gathered", [], 0
    for index in range(len(options.hosts)):
        unpack(options.data / f"from{index}.tgz", folder := gathered / str(index))
        used.append(msgspec.json.decode((folder / USAGE_FILE).read_bytes(), type=Used))
        torn += merge_histories(sorted(folder.glob("*.jsonl")), gathered / f"{index}.jsonl", used[-1].start, from_s=0)
    merge_histories(sorted(gathered.glob("*.jsonl")), options.out / "history.jsonl", start_s=0)
    report = assess(options.out / "history.jsonl", scenario, "flow", options.clock_slack_ms / 1000)
    report.add_problems(problems + [problem for each in used for problem in each.problems])
    report.processes = [process for each in used for process in each.processes]
    series = {name: points for each in used for name, points in each.series.items()}
    report.extra |= {"seed": scenario.seed, "torn_lines": torn, "usage": series}
    report.extra["idle_percent"] = {host: each.idle_percent for host, each in zip(options.hosts, used, strict=True)}
    write_report(report, options.out / "report.json")
    print_summary(report)
    say(f"cores by machine: {[round(sum(p.cpu_percent for p in each.processes) / 100, 1) for each in used]}")
    say(f"percent idle by machine, in its worst sample: {[round(min(each.idle_percent)) for each in used]}")
    names = [f"s{number}" for number in range(scenario.servers) if has_verifier(scenario, number)]
    percent, name = max((max(series[name].cpu_percent), name) for name in names)
    say(f"the busiest main process with a verifier was {name}, at {percent:.0f}% of a core in its worst sample")
    return report.held


async def run(options, strength):
    measured = reach(options, "measured", str(strength))
    if options.index == 0:
        runner = await (meeting := Meeting(options)).listen()
        strengths, _ = await asyncio.gather(measured, share_strengths(meeting))
    else:
        strengths = await measured
    with closing(Children(options.out / "process-logs")) as children:
        machine = Machine(options, children, strengths)
        async with machine.cluster.admin:
            if options.index > 0:
                return await take_part(options, machine)
            _, problems = await asyncio.gather(take_part(options, machine), direct(machine, meeting))
            await runner.cleanup()
            return machine.scenario, problems


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--data", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--out", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--port", type=int, default=7400, help="the first of about five for each server")
    parser.add_argument("--within-s", type=float, default=240, help="for the fleet to start, and for each later step")
    parser.add_argument("--head-start-s", type=float, default=15, help="for the phones' processes to load")
    parser.add_argument("--clock-slack-ms", type=float, default=50)
    given = parser.parse_args()
    given.secret = given.secret_file.read_text().strip()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    prepare()
    interruptible()
    try:
        result = asyncio.run(run(given, measure_strength()))
    except UserError as error:
        sys.exit(f"machines.py: {error}")
    sys.exit(given.index == 0 and not judge(given, *result))
