"""Real apps in Python and JavaScript, and real gateways, of this release and of the one that --released names."""

import asyncio
import contextlib
import itertools
import json
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from ..fleet import environment
from ..target import reply
from ..texts import spellings
from .case import holders
from .clients import Stream

HERE = Path(__file__).parent
PHONES = 4


class Riders:
    """What each was shown, and when. A gateway's stream counts as one."""

    def __init__(self, case):
        self.case, self.processes, self.errors = case, [], {}
        self.times, self.texts = {}, defaultdict(list)

    async def read(self, process):
        offset_s = time.monotonic() - time.time()
        async for line in process.stdout:
            name, seed, at, shown = json.loads(line)
            if isinstance(shown, str):
                self.errors[name] = shown
            else:
                self.texts[name, seed] += shown
                self.times[name].append(at + offset_s)

    def move(self, cell):
        for process in self.processes:
            process.stdin.write(b"%d\n" % cell)

    def served(self, since):
        return sorted({name.partition("-")[0] for name, times in self.times.items() if times[-1:] > [since]})

    async def wait_at_most(self, limit_s, what, for_s=7):
        """Judge each app's longest wait from now on."""
        began, longest = time.monotonic(), defaultdict(float)
        await asyncio.sleep(for_s + 0.5)
        for name in self.times.keys() - self.errors.keys():
            times = [began, *(at for at in self.times[name] if began < at < began + for_s), began + for_s]
            app = name.rpartition("-")[0]
            longest[app] = max(longest[app], *(round(b - a, 2) for a, b in itertools.pairwise(times)))
        late = [app for app, wait_s in longest.items() if wait_s > limit_s]
        self.case.expect(f"{what}, those of {sorted(longest.items())} that passed {limit_s} s", late, [])


@contextlib.asynccontextmanager
async def riding(case, fleet, gateways=True):
    releases = {"new": (Path(sys.executable).parent, HERE.parents[2])}
    if case.released:
        releases["old"] = case.released / ".venv/bin", case.released
    riders, streams, readers, pieces = Riders(case), [], [], await asyncio.to_thread(spellings)
    async with contextlib.AsyncExitStack() as stack:
        for age, (programs, root) in releases.items():
            program, pipes = str(programs / "draftcell"), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            node = "node", "--experimental-websocket", "--no-warnings", HERE / "app.mjs"
            apps = {
                "python": (programs / "python", "-P", HERE / "app.py"),
                "js": (*node, root / "clients/js/src/index.js"),
            }
            for language, words in apps.items():
                words = *words, (app := f"{age}-{language}"), str(PHONES), *fleet.urls
                process = await asyncio.create_subprocess_exec(*words, env=environment(program, fleet.folder), **pipes)
                stack.push_async_callback(process.wait)
                stack.callback(process.kill)
                riders.processes.append(process)
                riders.times |= {f"{app}-{n}": [] for n in range(PHONES)}
                readers.append(asyncio.create_task(riders.read(process)))
            if gateways:
                way = f"--url={fleet.urls[0]}" if age == "new" else f"--server={fleet.urls[0]}"
                http = await stack.enter_async_context(
                    case.gateway(fleet, "--patience-s=200", way=way, program=program)
                )
                streams.append(Stream(http, "completions"))
                riders.times[f"{age}-gateway-0"] = streams[-1].times
        async with asyncio.timeout(30):
            while not all(riders.times.values()):
                await asyncio.sleep(0.1)
        await riders.wait_at_most(2, "with no fault", 4)
        yield riders
        for stream in streams:
            case.expect("whether a stream ran on, and rightly", (stream.task.cancel(), stream.is_exact(pieces)), (1, 1))
    wrong = [key for key, text in riders.texts.items() if text != reply(1, f"<{key[0]}>", key[1], len(text))]
    case.expect(f"of {sum(map(len, riders.texts.values())):,} tokens, the wrong replies", wrong, [])
    case.expect("the errors", riders.errors, {})


async def erase_some(case, fleet, riders, code):
    """One rider of each app. Gives the check that is due once the cell can answer them."""
    names = [name for name in riders.times if name.endswith("-1")]
    codes = [each[0] for each in await asyncio.gather(*(fleet.command("erase", name) for name in names))]
    case.expect("the erasures' exit codes", set(codes), {code})

    def check():
        case.expect("the erased riders' errors", {riders.errors.pop(name, None) for name in names}, {"unknown_session"})
        case.expect("who has their text", [each for name in names for each in holders(fleet, f"<{name}>")], [])

    return check


async def apps_under_faults(case):
    async with case.fleet(servers=4, cells=2) as fleet, riding(case, fleet) as riders:

        async def primary(cell):
            return fleet.servers[(await fleet.settle(40))[cell][0]]

        (server := await primary(0)).signal(signal.SIGSTOP)
        await riders.wait_at_most(5, "in a primary's pause")
        server.signal(signal.SIGCONT)
        await riders.wait_at_most(2, "as it wakes")
        drain = asyncio.create_task(fleet.command("drain", (server := await primary(0)).name))
        await riders.wait_at_most(2, "in a drain")
        case.expect("its exit code", (await drain)[0], 0)
        await fleet.command("drain", "--undo", server.name)
        (server := await primary(0)).kill()
        riders.move(1)
        await riders.wait_at_most(5, "in a move from a crashed primary")
        server.start()
        await fleet.settle(40)
        for cell in 0, 1, 0, 1, 0:
            riders.move(cell)
            await asyncio.sleep(0.05)
        await riders.wait_at_most(5, "after five quick moves")
        fleet.cut_power()
        for server in fleet.servers:
            server.start()
        await riders.wait_at_most(5, "after a power cut", 10)
        check = await erase_some(case, fleet, riders, 0)
        await riders.wait_at_most(2, "beside erased riders", 3)
        check()


async def begin_doubt(case, fleet, riders):
    fleet.cut_power()
    await asyncio.sleep(0.5)
    began = time.monotonic()
    for server in fleet.servers[:2]:
        server.start()
    await asyncio.sleep(12)
    case.expect("whose phones are served in doubt", riders.served(began), ["new"])
    return began


async def apps_in_doubt(case):
    """It lasts until older phones repeat a resume only each 25 s, so the server must go on by itself."""
    async with case.fleet() as fleet, riding(case, fleet) as riders:
        began = await begin_doubt(case, fleet, riders)
        check = await erase_some(case, fleet, riders, 3)
        await asyncio.sleep(began + 54 - time.monotonic())
        case.expect("and after 54 s", riders.served(began), ["new"])
        fleet.servers[2].start()
        await riders.wait_at_most(5, "from the missing server's start", 10)
        check()


async def apps_outlast_a_doubt(case):
    """A reply that waits must not expire, though its phone is silent for most of the retention."""
    async with case.fleet(retention_s=30) as fleet, riding(case, fleet) as riders:
        await begin_doubt(case, fleet, riders)
        await asyncio.sleep(22)
        await riders.wait_at_most(5, "once the retention has passed", 10)


async def apps_move_across_a_split(case):
    """The new cell holds their resumes for longer than one lasts."""
    async with case.fleet(servers=6, cells=4) as fleet, riding(case, fleet, gateways=False) as riders:
        fleet.wires.cut((a, b) for a in range(6) for b in range(6) if (a < 3) != (b < 3))
        await asyncio.sleep(3)
        riders.move(3)
        await asyncio.sleep(20)
        check = await erase_some(case, fleet, riders, 0)
        await asyncio.sleep(12)
        case.expect("who was served meanwhile", riders.served(time.monotonic() - 30), [])
        fleet.wires.heal(reset=False)
        await riders.wait_at_most(5, "from the repair")
        check()


CASES = apps_under_faults, apps_in_doubt, apps_outlast_a_doubt, apps_move_across_a_split
