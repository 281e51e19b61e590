"""`draftcell bench`"""

import sys
from pathlib import Path

from draftcell.lab.cluster.processes import interruptible
from draftcell.lab.cluster.runner import run_bench
from draftcell.lab.commands.run_options import DEFAULTS, RunOptions
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario
from draftcell.settings import ControlSettings, PolicyName

POLICY = ControlSettings().policy


def bench(scenario: str, /, *, out: Path, policy: PolicyName = POLICY, options: RunOptions = DEFAULTS) -> None:
    """Run a scenario on real processes and check the promises. Exits with 1 if one was broken.

    Examples: `draftcell bench rush-hour --out run`, `draftcell bench faults --etcd --secure --out run`,
    `draftcell bench my-station.toml --policy fifo --draft-length 6 --out run`

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    out
        A folder for report.json, history.jsonl and the processes' logs.
    policy
        Who decides lengths, shares and batches.
    """
    interruptible()
    report = run_bench(load_scenario(scenario, options.seed), options.setup(policy), out)
    print_summary(report)
    print(f"\nThe whole report is in {out / 'report.json'}")
    sys.exit(0 if report.held else 1)
