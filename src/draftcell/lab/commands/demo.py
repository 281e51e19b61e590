"""`draftcell demo`"""

import shutil
import sys
from pathlib import Path
from tempfile import mkdtemp

from draftcell.lab.cluster.processes import interruptible
from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import PACKAGED, load_scenario


def demo(*, out: Path | None = None) -> None:
    """Run a cell of 300 phones for half a minute, kill its primary halfway, and check the promises.

    Example: `draftcell demo`

    Parameters
    ----------
    out
        Keep the report, the history and the logs in this folder.
    """
    interruptible()
    scenario = load_scenario(PACKAGED / "demo.toml")
    phones, kill_s = scenario.phone_counts.total(), scenario.faults[0].at_s
    print(f"{phones} phones share one verifier for {scenario.duration_s:.0f} s. The primary dies at {kill_s:.0f} s.")
    folder = out or Path(mkdtemp(prefix="draftcell-demo-"))
    try:
        report = run_bench(scenario, Setup(), folder)
    except KeyboardInterrupt:
        if out is None:
            shutil.rmtree(folder)
        raise
    print_summary(report)
    if out is None and report.held:
        shutil.rmtree(folder)
    else:
        print(f"\nThe report, the history and the logs are in {folder}")
    print("\nNext: `draftcell up --phones 300` leaves a cell running, and `draftcell --help` lists the rest.")
    sys.exit(0 if report.held else 1)
