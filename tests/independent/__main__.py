"""Run the independent check: python -m tests.independent --help."""

import dataclasses
import json
import secrets
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import cyclopts
import uvloop

from .check_bench import BenchCheck
from .check_record import RecordCheck
from .credentials import DRAFTCELL
from .record import read
from .run import Layout, run

SCENARIOS = Path(__file__).parents[2] / "scenarios"
POOL = {"etcd": True, "lend": True, "cache_tokens": 400_000}
LAYOUTS = {
    "sqlite": Layout(servers=3, phones=(300,), etcd=False),
    "etcd": Layout(servers=3, phones=(300,), etcd=True),
    "secure": Layout(servers=3, phones=(200,), etcd=False, secure=True),
    "unshaped": Layout(servers=3, phones=(300,), etcd=False, shaped=False),
    "expiry": Layout(servers=3, phones=(300,), etcd=False, retention_s=30),
    "network": Layout(servers=4, phones=(220, 40, 25, 15), etcd=True, lend=True),
    "reserve": Layout(servers=5, phones=(200,), etcd=True, secure=True, retention_s=30),
    "cache": Layout(servers=3, phones=(250,), etcd=True, cache_tokens=250_000),
    "small-cache": Layout(servers=3, phones=(250,), etcd=False, cache_tokens=30_000, may_refuse=True),
    "cache-network": Layout(servers=6, phones=(200, 40, 25, 15), etcd=True, lend=True, cache_tokens=250_000),
    "corpus": Layout(servers=3, phones=(250,), etcd=False, corpus=True),
    "corpus-network": Layout(servers=5, phones=(200, 40, 25), corpus=True, **POOL),
    "fast": Layout(servers=3, phones=(120,), etcd=True, fast=True),
    "fast-network": Layout(servers=4, phones=(100, 15), fast=True, **POOL),
    "full": Layout(servers=4, phones=(150, 150, 60, 20), etcd=True, slow=True, may_refuse=True),
    "full-pool": Layout(servers=6, phones=(160, 120, 40, 20, 20, 20), slow=True, may_refuse=True, **POOL),
    "secure-pool": Layout(servers=5, phones=(60, 10, 10), secure=True, long_texts=True, **POOL),
    "wavering": Layout(servers=3, phones=(120,), etcd=False, cache_tokens=400_000, wavers=True),
    "wavering-network": Layout(servers=5, phones=(150, 40, 25), wavers=True, **POOL),
    "hub": Layout(servers=4, phones=(160, 80, 30), etcd=True, hub=True),
    "hub-pool": Layout(servers=4, phones=(120, 50, 20), hub=True, **POOL),
    "small-hub": Layout(servers=3, phones=(120, 50), hub=True, **POOL),
    "spares": Layout(servers=6, phones=(150,), etcd=True),
    "provider": Layout(servers=3, phones=(100,), etcd=False, secure=True, provider=True),
    "gateway": Layout(servers=4, phones=(100, 20), etcd=True, callers=12),
    "wavering-few": Layout(servers=4, phones=(20, 10), wavers=True, **POOL),
    "site": Layout(servers=5, phones=(150,), site=True, **POOL),
    "site-wavering": Layout(servers=4, phones=(30,), site=True, wavers=True, **POOL),
    "models": Layout(servers=5, phones=(100, 30, 20), two_models=True, **POOL),
    "models-unlent": Layout(servers=4, phones=(100, 30), etcd=True, two_models=True),
    "one-core": Layout(servers=3, phones=(330, 330, 330), etcd=True, hub=True, one_core=True, may_refuse=True),
    "pool": Layout(servers=10, phones=(220, 60, *[12] * 8), long_texts=True, **POOL),
}
app = cyclopts.App(name="python -m tests.independent")


def verdict(title, check):
    """Print what a check found, and return whether everything held."""
    print(f"{title}: {'BROKEN' if check.violations else 'held'}")
    print("  " + ", ".join(f"{name} {count:,}" for name, count in sorted(check.counts.items())))
    for name, count in Counter(violation.check for violation in check.violations).items():
        print(f"  {name}: {count}")
        # Violations come in bursts, so show the first of each.
        last_t, shown = float("-inf"), 0
        for violation in (each for each in check.violations if each.check == name):
            if violation.t - last_t > 3 and (shown := shown + 1) <= 8:
                print(f"    at {violation.t:.3f} s: {violation.detail}")
            last_t = violation.t
    sys.stdout.flush()
    return not check.violations


@app.command
def faults(
    layout: str,
    *,
    seed: int | None = None,
    seconds: float = 150,
    only: tuple[str, ...] = (),
    policy: str = "flow",
    released: str = "",
    first_port: int = Layout.first_port,
    out: Path = Path("out/independent"),
):
    """Play random faults on one of the README's layouts, after an upgrade from the command in --released."""
    seed = secrets.randbelow(10**6) if seed is None else seed
    folder = out.resolve() / f"{layout}-{seed}"
    folder.mkdir(parents=True)
    print(f"Playing faults for {seconds} s in {folder}", flush=True)
    chosen = dataclasses.replace(LAYOUTS[layout], policy=policy, released=released, first_port=first_port)
    events = uvloop.run(run(chosen, seed, seconds, folder, only))
    return verdict(f"{layout}, seed {seed}, {folder}", RecordCheck(events))


@app.command
def record(path: Path):
    """Check a record.jsonl again."""
    return verdict(path, RecordCheck(read(path)))


@app.command
def bench(scenario: str, *, seed: int | None = None, out: Path = Path("out/independent")):
    """Run `draftcell bench` on a packaged scenario, unless this seed's results are already there, and check them."""
    seed = secrets.randbelow(10**6) if seed is None else seed
    path, folder = SCENARIOS / f"{scenario}.toml", out / f"{scenario}-{seed}"
    if not folder.exists():
        command = [DRAFTCELL, "bench", path, "--seed", str(seed), "--out", folder]
        if code := subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode:
            print(f"draftcell bench exited with {code}")
    report = json.loads((folder / "report.json").read_text())
    check = BenchCheck(tomllib.loads(path.read_text()) | {"seed": seed}, read(folder / "history.jsonl"), report)
    return verdict(f"bench {scenario}, seed {seed}, {folder}", check) and report["held"]


@app.default
def everything(*, seed: int | None = None, out: Path = Path("out/independent")):
    """Play faults on SQLite and on a lending network with etcd, then check two bench runs. Takes about 6 minutes."""
    held = [faults(layout, seed=seed, seconds=75, out=out) for layout in ("sqlite", "network")]
    return all(held + [bench(scenario, seed=seed, out=out) for scenario in ("overload", "match-day")])


if __name__ == "__main__":
    app()
