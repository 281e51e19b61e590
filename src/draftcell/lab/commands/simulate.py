"""`draftcell simulate`"""

import sys
from pathlib import Path
from typing import Annotated

from draftcell.cli.options import within
from draftcell.lab.commands.run_options import PolicyOptions
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim import run
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.world import ViolationError
from draftcell.settings import PolicyName

DEFAULTS = PolicyOptions()


def simulate(
    scenario: str,
    /,
    *,
    policy: PolicyName = "flow",
    out: Path | None = None,
    cores: Annotated[int, within(1)] = 1,
    options: PolicyOptions = DEFAULTS,
) -> None:
    """Run a scenario as `bench` does, but in virtual time and in one process. Exits with 1 if a promise was broken.

    Example: `draftcell simulate rush-hour --policy loose --out run`

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    policy
        Who picks lengths, shares and batches.
    out
        A folder for history.jsonl and report.json.
    cores
        Of each server. With more than one, a hub's cells run in workers that share its verifier.
    """
    plan, control = load_scenario(scenario, options.seed), options.control(policy)
    if out is not None:
        out.mkdir(parents=True, exist_ok=True)
    try:
        report = run.simulate(plan, control, out, Hardware(cores=cores))
    except ViolationError as error:
        sys.exit(f"draftcell: {error}")
    print_summary(report)
    sys.exit(0 if report.held else 1)
