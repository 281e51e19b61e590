"""An operator's jobs under load, with a server dead: python benchmarks/jobs.py OUT [SCENARIO] [JOB...]

It runs jobs.toml with etcd and TLS, and the bench's checker judges every token and wait. The commands earn no extra
time. Another scenario must have one fault too. The dead server returns near the end. The jobs are apply and restart,
or those that are named: switch-model restarts every server too, so it needs a run of its own.
"""

import asyncio
import shutil
import sys
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from draftcell.admin.client import answering
from draftcell.history import History
from draftcell.lab.cluster.fleet import FLEET_FILE, RealCluster
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.scenario.spec import load_scenario
from draftcell.net.clock import RealClock
from draftcell.settings import OwnVerifier, load_fleet, save_fleet

FIRST_AT_S = 18
RETURNS_BEFORE_END_S = 8


async def command(desk: Path, *words: str, expected: int = 0) -> None:
    print(f"$ draftcell {' '.join(words)}", flush=True)
    began = time.monotonic()
    process = await asyncio.create_subprocess_exec(*DRAFTCELL, *words, "--fleet", desk)
    try:
        results.append(f"{words[0]} exited with {await process.wait()} after {time.monotonic() - began:.1f} s")
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode != expected:
        problems.append(results[-1])


async def apply(cluster: RealCluster, desk: Path) -> None:
    """One change that is in force at once, and one that waits for each server's restart."""
    fleet = load_fleet(desk)
    servers = tuple(replace(server, verifier=OwnVerifier(cache_tokens=240_000)) for server in fleet.servers)
    save_fleet(desk, replace(fleet, revoked=("thief",), servers=servers))
    await command(desk, "apply", expected=3)


async def restart(cluster: RealCluster, desk: Path) -> None:
    before = answering(await cluster.admin.statuses(cluster.fleet.servers))
    await command(desk, "restart")
    after = answering(await cluster.admin.statuses(cluster.fleet.servers))
    problems.extend(
        f"{name} did not restart" for name, old in before.items() if after.get(name, old).start == old.start
    )


async def switch_model(cluster: RealCluster, desk: Path) -> None:
    """The phones' drafters stay those of the old model, so they guess none of the new one's tokens."""
    fleet = load_fleet(desk)
    save_fleet(desk, replace(fleet, model=(model := replace(fleet.model, seed=fleet.model.seed + 1))))
    with closing(History(cluster.folder / "operator.jsonl")) as history:
        history.add(RealClock().time(), "model", seed=model.seed)
    await command(desk, "switch-model")
    after = answering(await cluster.admin.statuses(cluster.fleet.servers))
    problems.extend(
        f"{name} runs [{each.engine}]" for name, each in after.items() if f"seed {model.seed}" not in each.engine
    )


JOBS = {"apply": apply, "restart": restart, "switch-model": switch_model}


async def operate(cluster: RealCluster, start: float) -> None:
    desk, clock = shutil.copy(cluster.folder / FLEET_FILE, cluster.folder / "desk.toml"), RealClock()
    await asyncio.sleep(start + FIRST_AT_S - clock.time())
    try:
        async with asyncio.timeout(scenario.duration_s - RETURNS_BEFORE_END_S - FIRST_AT_S):
            for name in chosen:
                await JOBS[name](cluster, desk)
    except TimeoutError:
        problems.append("the jobs outlasted the dead server's absence, so raise duration_s")
    await asyncio.sleep(start + scenario.duration_s - clock.time())
    up, edition = answering(await cluster.admin.statuses(cluster.fleet.servers)), load_fleet(desk).edition
    if behind := [
        each.name for each in cluster.fleet.servers if each.name not in up or up[each.name].edition != edition
    ]:
        problems.append(f"at the end, these lack the last edition: {behind}")


if __name__ == "__main__":
    out, *rest = sys.argv[1:]
    chosen, results, problems = [word for word in rest if word in JOBS] or ["apply", "restart"], [], []
    scenario = load_scenario(next((word for word in rest if word not in JOBS), Path(__file__).with_suffix(".toml")))
    (death,) = scenario.faults
    scenario = replace(
        scenario, faults=(replace(death, for_s=scenario.duration_s - RETURNS_BEFORE_END_S - death.at_s),)
    )
    report = run_bench(scenario, Setup(etcd=True, secure=True, load_processes=4), Path(out), operate)
    problems += [f"{name}: {each.examples[:3]}" for name, each in report.promises.items() if not each.held]
    print(*results, sep="\n")
    print(f"{report.sessions:,} replies, {report.handovers} handovers, {report.takeovers} takeovers")
    print(f"{report.refusals} refusals; first token: {report.first_token_s}")
    print(f"{sum(each.cpu_percent for each in report.processes):.0f}% of a core; late by {report.load_lateness_s}")
    print(f"longest wait {report.longest_wait_s} s, or {report.longest_wait_without_fault_s} s away from the death")
    print(*problems or ["every promise held"], sep="\n")
    sys.exit(bool(problems))
