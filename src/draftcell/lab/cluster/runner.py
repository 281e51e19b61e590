"""Runs a scenario on real processes, in real time, and judges what happened."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from contextlib import closing
from math import ceil
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct

from draftcell.errors import UserError
from draftcell.guess.load import load_corpus
from draftcell.history import History
from draftcell.lab.check.merge import merge_histories
from draftcell.lab.cluster.fleet import RealCluster, cluster_for
from draftcell.lab.cluster.progress import Display
from draftcell.lab.cluster.readback import Readback
from draftcell.lab.cluster.usage import Usage
from draftcell.lab.faults.schedule import FaultSchedule
from draftcell.lab.report.report import Report, assess, write_report
from draftcell.lab.scenario.spec import Scenario
from draftcell.models.standin.recording import Ids
from draftcell.models.standin.words import Words
from draftcell.net.clock import RealClock
from draftcell.server.hub.plan import usable_cores
from draftcell.settings import ControlSettings
from draftcell.tomlfile import write_toml

LOGS = "process-logs"
HEAD_START_S = 2.0  # for the phones' processes to load
TICK_S = 1.0
SERVERS_A_TICK = 20  # a larger fleet is sampled less often, so that this costs no more
ENDS_WITHIN_S = 15.0
CORES = usable_cores()

Operator = Callable[[RealCluster, float], Awaitable[None]]  # works on the fleet during a run that starts at that time


class Setup(Struct, frozen=True):
    control: ControlSettings = ControlSettings()
    etcd: bool = False  # `RunOptions` says what this and the next gain, why they are off, and when to turn them on
    secure: bool = False
    load_processes: int = max(CORES // 2, min(CORES, 8))  # at most; one on every core would keep the servers waiting


class _Run:
    """The part that happens in real time."""

    def __init__(self, scenario: Scenario, cluster: RealCluster, history: History, display: Display) -> None:
        self.problems: list[str] = []
        self.usage = Usage(cluster, scenario.warmup_s)
        self._clock = RealClock()
        self.start = self._clock.time() + HEAD_START_S
        self._scenario = scenario
        self._cluster = cluster
        self._history = history
        self._display = display

    async def play(self, load_processes: int) -> None:
        scenario, cluster = self._scenario, self._cluster
        write_toml(plan := cluster.folder / "scenario.toml", scenario)
        phones = cluster.start_phones(plan, scenario.phones_at_once(scenario.cells), self.start, load_processes)
        faults = FaultSchedule(scenario, cluster, self._clock, self.start, self._history, self._say)
        readback = Readback(cluster.fleet, cluster.admin, cluster.look, self._clock, self._history)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(faults.run())
            reading = tasks.create_task(readback.keep_up(scenario.duration_s))
            await self._watch()
            for part in phones:
                crashed = not part.wanted
                await part.ended(ENDS_WITHIN_S)
                if part.process.returncode and not crashed:
                    self.problems.append(f"{part.name} failed: {part.last_words()}")
            reading.cancel()
            faults.end()
        self._display.stage("Reading every session back")
        self.problems += await readback.finish()
        self._note_crashes()
        for shaper in cluster.shapers.values():
            shaper.terminate()  # which makes it write down how late it ran
        for shaper in cluster.shapers.values():
            await shaper.ended(ENDS_WITHIN_S)

    async def _watch(self) -> None:
        tick_s = TICK_S * ceil(self._scenario.servers / SERVERS_A_TICK)
        await asyncio.sleep(-self._elapsed_s())
        while (t := self._elapsed_s()) < self._scenario.duration_s:
            self.usage.sample(t)
            self._note_crashes()
            if self._display.due(t):
                self._display.show(t, await self._cluster.look(), len(self._scenario.cells))
            await asyncio.sleep(min(t + tick_s, self._scenario.duration_s) - self._elapsed_s())
        self.usage.sample(t)

    def _note_crashes(self) -> None:
        over = self._elapsed_s() >= self._scenario.duration_s
        for child in self._cluster.children.all:
            if child.wanted and not child.running and (child.process.returncode or not over):
                child.wanted = False
                self.problems.append(f"{child.name} stopped by itself: {child.last_words()}")
                self._say(self.problems[-1])

    def _elapsed_s(self) -> float:
        return self._clock.time() - self.start

    def _say(self, text: str) -> None:
        self._display.say(self._elapsed_s(), text)


def run_bench(scenario: Scenario, setup: Setup, out: Path, operator: Operator | None = None) -> Report:
    """Leave report.json, history.jsonl and the processes' logs in `out`."""
    out = out.absolute()
    load_corpus(
        scenario.corpus, Ids() if scenario.replies else Words()
    )  # which reports a bad file, and compiles once for all the servers
    try:
        (out / LOGS).mkdir(parents=True, exist_ok=True)
        for stale in (out / "report.json", out / "history.jsonl", *(out / LOGS).glob("*.log")):
            stale.unlink(missing_ok=True)
        # Beside the results and not in /tmp, which is often memory and would make syncing free.
        scratch = TemporaryDirectory(prefix="cluster-", dir=out)
    except OSError as error:
        raise UserError(f"{out}: cannot write the results there: {error.strerror}") from None
    with scratch as name, Display(scenario.duration_s) as display:
        folder = Path(name)
        run = asyncio.run(_play(scenario, setup, folder, out / LOGS, display, operator))
        display.stage("Checking the promises")
        torn = merge_histories(sorted(folder.glob("*.jsonl")), out / "history.jsonl", run.start, from_s=0)
        report = assess(out / "history.jsonl", scenario, setup.control.policy)
        shutil.copyfile(folder / "scenario.toml", out / LOGS / "scenario.toml")
    report.add_problems(run.problems)
    report.processes = run.usage.totals()
    report.extra |= {"setup": setup, "seed": scenario.seed, "cores": CORES, "torn_lines": torn}
    report.extra["usage"] = run.usage.series()
    write_report(report, out / "report.json")
    return report


async def _play(
    scenario: Scenario, setup: Setup, folder: Path, logs: Path, display: Display, operator: Operator | None
) -> _Run:
    display.stage(f"Starting {scenario.servers} servers")
    async with cluster_for(scenario, setup.control, folder, logs, etcd=setup.etcd, secure=setup.secure) as cluster:
        with closing(History(folder / "runner.jsonl")) as history:
            run = _Run(scenario, cluster, history, display)
            await asyncio.gather(run.play(setup.load_processes), *([operator(cluster, run.start)] if operator else []))
            return run
