"""Upgrades a loaded fleet one server at a time: `python benchmarks/upgrade.py OLD_CHECKOUT OUT [SEED]`

Servers, shapers and phones start on the old checkout's code. Each server is then drained, and starts again on this
checkout's. The phones and shapers stay old, and this checkout judges the history. Exits with 1 if a promise was broken,
or if a server was not upgraded.
"""

import os
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario

HERE = Path(__file__).absolute().parent
OLD, NEW = str(Path(sys.argv[1]).absolute() / "src"), str(HERE.parent / "src")
scenario = load_scenario(str(HERE / "upgrade.toml"), int(sys.argv[3]) if sys.argv[3:] else None)
releases: dict[str, list[str]] = {}  # the code that each server has run, in order


def follow() -> None:
    """Whatever starts after the phones gets the new code."""
    while True:
        for child in psutil.Process().children():
            with suppress(psutil.Error):
                words, code = child.cmdline(), child.environ().get("PYTHONPATH", "")
                if "phones" in words:
                    os.environ["PYTHONPATH"] = NEW
                elif "serve" in words and code not in (
                    ran := releases.setdefault(words[words.index("--name") + 1], [])
                ):
                    ran.append(code)
        time.sleep(1)


if not Path(OLD, "draftcell").is_dir():
    sys.exit(f"{sys.argv[1]} is not a checkout of draftcell")
os.environ["PYTHONPATH"] = OLD
threading.Thread(target=follow, daemon=True).start()
report = run_bench(scenario, Setup(secure=True, load_processes=1), Path(sys.argv[2]))
print_summary(report)
upgraded = sorted(name for name, ran in releases.items() if ran == [OLD, NEW])
print(f"\nUpgraded {len(upgraded)} of {scenario.servers} servers: {', '.join(upgraded)}")
sys.exit(0 if report.held and len(upgraded) == scenario.servers else 1)
