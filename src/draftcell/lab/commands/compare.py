"""`draftcell compare`"""

import re
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any, cast, get_args

from draftcell.errors import UserError
from draftcell.lab.cluster.processes import interruptible
from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.commands.run_options import DEFAULTS, RunOptions
from draftcell.lab.report.comparison import Comparison, print_comparison
from draftcell.lab.report.report import write_report
from draftcell.lab.scenario.spec import load_scenario
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.settings import PolicyName

POLICIES = get_args(PolicyName)
RUN_NAME = re.compile(
    r"(fifo|tetris)(:(?P<draft_length>[0-9]{1,2})(x(?P<tree_tokens>[0-9]{1,2}))?)?(?P<fill_slots>\+fill)?"
    r"|(lockstep|loose)(?P<draft_ahead>\+ahead)|" + "|".join(POLICIES)
)


def compare(scenario: str, /, *policies: str, out: Path = Path("compare"), options: RunOptions = DEFAULTS) -> None:
    """Run several policies on one scenario, one after another, and print them beside the ceiling.

    Exits with 1 if any run broke a promise.

    Examples: `draftcell compare rush-hour`, `draftcell compare token-cost flow fifo:2 fifo:4 --out runs`

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    policies
        The default is all of them. `fifo:6` is fifo with drafts of 6 tokens, and `tetris:6x20` has trees of 6
        steps and 20 tokens. Those two may end in `+fill`, and `lockstep` and `loose` in `+ahead`.
    out
        A folder for compare.json, and for each run's own folder.
    """
    interruptible()
    plan = load_scenario(scenario, options.seed)
    runs = {name: _setup(name, options) for name in policies or POLICIES}
    comparison = Comparison.of(plan)
    for number, (name, setup) in enumerate(runs.items(), 1):
        print(f"Run {number} of {len(runs)}: {name}, for {plan.duration_s:g} s", file=sys.stderr)
        comparison.add(name, run_bench(plan, setup, out / name.replace(":", "-")))
        write_report(comparison, out / "compare.json")
    print_comparison(comparison)
    print(f"\nEach run's report is in {out}")
    sys.exit(0 if all(row.held for row in comparison.rows) else 1)


def _setup(name: str, options: RunOptions) -> Setup:
    match = RUN_NAME.fullmatch(name)
    sizes = {key: int(match[key]) for key in ("draft_length", "tree_tokens") if match[key]} if match else {}
    if not match or max(sizes.values(), default=0) > MAX_DRAFT_TOKENS:
        allowed = f"{', '.join(POLICIES)}, or fifo:0 to fifo:{MAX_DRAFT_TOKENS}"
        raise UserError(f"{name}: a policy must be one of {allowed}; --help lists the other forms")
    changes: dict[str, Any] = sizes | {key: True for key in ("fill_slots", "draft_ahead") if match[key]}
    return replace(options, **changes).setup(cast(PolicyName, name.partition(":")[0].partition("+")[0]))
