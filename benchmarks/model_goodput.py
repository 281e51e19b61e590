"""Goodput and waits of a real cell that runs a real model. Every reply is compared with the library's `generate`.

    python benchmarks/model_goodput.py [--phones 64] [--drafts trees] [--faults]

Three servers get `--cores` each, and the phones get the rest. Phones ask without pause, after one system prompt.
With `--faults`, the primary is then killed, and later paused, and each time the cell must go home again.
It exits 1 if a promise was broken.
"""

import asyncio
import itertools
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import cyclopts
import numpy as np
from model_prompts import DRAFTER, QUESTIONS, REPLY_TOKENS, TARGET, Recording, recordings, system_prompt
from model_replay import PlainReplay, RankedReplay
from msgspec.structs import replace

from draftcell.client import Client, Request
from draftcell.lab.cluster.fleet import FLEET_FILE, RealCluster
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.lab.scenario.spec import fleet_for, load_scenario
from draftcell.models.load import load_drafter, load_text
from draftcell.settings import ControlSettings, ModelSettings, PolicyName, cell_urls, save_fleet

Drafts = Literal["none", "plain", "confident", "trees", "live", "ngrams"]

TURN_S, RESUME_S = 2.0, 5.0
DOWN_S, CALM_S, HOME_WITHIN_S = 3.0, 8.0, 90.0


@dataclass
class Tally:
    tokens: list[tuple[float, int]] = field(default_factory=list)
    waits: list[tuple[float, float]] = field(default_factory=list)  # from admission or new tokens, to new tokens
    firsts: list[tuple[float, float]] = field(default_factory=list)  # from the first attempt, to the first token
    faults: dict[str, float] = field(default_factory=dict)
    seated: int = 0
    most_seated: int = 0


async def ride(client: Client, requests: Iterator[tuple[int, Recording]], tally: Tally, join_s: float) -> None:
    await asyncio.sleep(join_s)
    async with client:
        for seed, recording in requests:
            asked = time.monotonic()
            with client.ask(Request(recording.prompt, seed, REPLY_TOKENS, prefix=(recording.prefix,))) as reply:
                await reply.admission()
                since = admitted = time.monotonic()
                tally.seated += 1
                tally.most_seated = max(tally.most_seated, tally.seated)
                try:
                    async for update in reply.updates(drafts=False):
                        now = time.monotonic()
                        tally.firsts += [(asked, now)] * (since == admitted)
                        tally.waits.append((since, since := now))
                        tally.tokens.append((now, len(update.final)))
                finally:  # a wait that the end of the run cuts short counts too
                    tally.waits.append((since, time.monotonic()))
                    if reply.tokens != recording.reply[: len(reply.tokens)]:
                        raise RuntimeError(f"not the library's reply to {recording.prompt!r}")
                if reply.tokens != recording.reply:
                    raise RuntimeError(f"the reply to {recording.prompt!r} ended early")
                tally.seated -= 1


async def lateness(seconds: float) -> float:
    """Wait so long, and give the 99th percentile of how late the phones' loop ran."""
    end, delays = time.monotonic() + seconds, []
    while (began := time.monotonic()) < end:
        await asyncio.sleep(0.02)
        delays.append(time.monotonic() - began - 0.02)
    return float(np.percentile(delays, 99))


async def cause_faults(cluster: RealCluster, tally: Tally) -> None:
    home = cluster.fleet.cells[0].home
    server = cluster.servers[home]

    async def gone_home() -> None:
        async with asyncio.timeout(HOME_WITHIN_S):
            while (lead := (await cluster.look()).get(0)) is None or lead.server != home:
                await asyncio.sleep(0.5)
        await asyncio.sleep(CALM_S)

    tally.faults["kill"] = time.monotonic()
    server.kill()
    await asyncio.sleep(DOWN_S)
    server.reap()
    server.start()
    await gone_home()
    tally.faults["pause"] = time.monotonic()
    server.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(2 * DOWN_S)
    server.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(1)
    await gone_home()


def summary(tally: Tally, start: float, end: float) -> tuple[str, bool]:
    """Goodput and first tokens are from before the first fault, and waits from the whole run."""

    def interrupted(wait: tuple[float, float], fault_at: float) -> bool:
        return wait[0] - 0.1 < fault_at < wait[1]  # an ack may be on its way as the fault falls

    goodput = sum(count for at, count in tally.tokens if start <= at < end) / (end - start)
    first_s = [at - asked for asked, at in tally.firsts if start <= at < end] or [np.nan]
    faults = tally.faults.items()
    resumes = {kind: max(wait[1] - at for wait in tally.waits if interrupted(wait, at)) for kind, at in faults}
    calm = (wait for wait in tally.waits if not any(interrupted(wait, at) for _, at in faults))
    longest_s, longest_at = max((last - first, last) for first, last in calm)
    kept = longest_s <= TURN_S and all(resume_s <= RESUME_S for resume_s in resumes.values())
    return (
        f"{goodput:.1f} tokens/s, {tally.most_seated} seated, first token {np.median(first_s):.2f} s "
        f"(worst {max(first_s):.2f}), longest wait {longest_s:.2f} s at {longest_at - start:.0f} s"
        + "".join(f", resume after the {kind} {resume_s:.2f} s" for kind, resume_s in resumes.items())
        + ("" if kept else ": BROKEN")
    ), kept


def main(
    *,
    phones: tuple[int, ...] = (1, 8, 64),
    drafts: tuple[Drafts, ...] = ("trees",),
    policy: PolicyName = "flow",
    cores: int = 8,
    system_tokens: int = 1500,
    draft_steps_s: float = 30,
    warmup_s: float = 10,
    seconds: float = 30,
    faults: bool = False,
    system_file: Path | None = None,
    questions: Path | None = None,
    corpus: Path | None = None,
    table: Path | None = None,
    repeats: int = 1,
    logs: Path | None = None,
) -> int:
    """`confident` drafts are chains with confidences. `live` runs the drafter itself, on the phones' cores.

    `questions` has one on each line. Make the `corpus` with `draftcell samples`, from other questions, and
    the `table` for `ngrams` drafts with `draftcell ngrams`. The kinds of draft take turns, `repeats` times.
    """
    system = system_file.read_text().strip() if system_file else system_prompt(system_tokens)
    recorded = recordings(system_tokens, questions.read_text().splitlines() if questions else QUESTIONS, system)
    text, seeds = load_text(TARGET), itertools.count()
    allowed = sorted(os.sched_getaffinity(0))

    def new_drafter(kind: Drafts):
        replay = RankedReplay(text.tokenizer, recorded, draft_steps_s, 4 if kind == "trees" else 1)
        if kind == "ngrams":
            return load_drafter(str(table), text=text)
        if kind == "live":
            return load_drafter(DRAFTER, 4)
        return None if kind == "none" else PlainReplay(replay) if kind == "plain" else replay

    async def measure(cluster: RealCluster, count: int, kind: Drafts) -> bool:
        tally, requests, urls = Tally(), zip(seeds, itertools.cycle(recorded)), cell_urls(cluster.fleet, 0)
        clients = [Client(urls, f"{kind}{count}-{n}", text=text, drafter=new_drafter(kind)) for n in range(count)]
        async with asyncio.TaskGroup() as group:
            joins_s = np.linspace(0, warmup_s / 2, count)
            riders = [group.create_task(ride(c, requests, tally, at)) for c, at in zip(clients, joins_s, strict=True)]
            late_s = await lateness(warmup_s + seconds)
            end = time.monotonic()
            if faults:
                await cause_faults(cluster, tally)
            for rider in riders:
                rider.cancel()
        line, kept = summary(tally, end - seconds, end)
        print(
            f"{policy} {kind} {count} phones: {line}; load {os.getloadavg()[0]:.0f}, p99 late {late_s:.3f} s",
            flush=True,
        )
        return kept

    async def run(folder: Path) -> bool:
        with closing(Ports()) as ports, closing(Children(logs or folder / "logs")) as children:
            fleet = fleet_for(load_scenario("quiet"), ControlSettings(policy=policy), ports)
            model, prefixes = ModelSettings(name=TARGET, threads=cores), {"help": system}
            samples = corpus and str(corpus.absolute())
            save_fleet(folder / FLEET_FILE, replace(fleet, model=model, prefixes=prefixes, corpus=samples))
            os.sched_setaffinity(0, allowed[: cores * len(fleet.servers)])
            cluster = RealCluster(folder, children, ports, histories=logs)
            os.sched_setaffinity(0, allowed[cores * len(fleet.servers) :] or allowed)
            async with cluster.admin:
                await cluster.start()
                async with asyncio.timeout(HOME_WITHIN_S):  # a server serves before its corpus is indexed
                    while corpus and not all("guessing from" in s.log.read_text() for s in cluster.servers.values()):
                        await asyncio.sleep(0.5)
                return all([await measure(cluster, *run) for run in itertools.product(phones, drafts * repeats)])

    with tempfile.TemporaryDirectory() as folder:
        return 0 if asyncio.run(run(Path(folder))) else 1


if __name__ == "__main__":
    cyclopts.run(main)
