"""`draftcell breakdown`"""

from pathlib import Path

import msgspec

from draftcell.errors import UserError
from draftcell.lab.breakdown.page import paragraphs
from draftcell.lab.breakdown.trace import Trace
from draftcell.lab.check.events import read_history
from draftcell.lab.cluster.runner import LOGS
from draftcell.lab.report.report import Report
from draftcell.lab.scenario.spec import load_scenario
from draftcell.textfile import read_text

MOST_REPORT_CHARS = 1 << 30  # it lists every phone


def breakdown(run: Path, /, *, scenario: str | None = None) -> None:
    """Print where a run's time went, as Markdown: its limit, each phase of a request, and each verifier and process.

    Examples: `draftcell breakdown run > run.md`, `draftcell breakdown simulated --scenario line`

    Parameters
    ----------
    run
        The folder that `bench` or `simulate` wrote.
    scenario
        The scenario that was run. The default is the copy that `bench` left in the folder.
    """
    try:
        report = msgspec.json.decode(read_text(run / "report.json", MOST_REPORT_CHARS), type=Report)
    except msgspec.DecodeError as error:
        raise UserError(f"{run / 'report.json'}: not a report of this release: {error}") from None
    copy = run / LOGS / "scenario.toml"
    if scenario is None and not copy.is_file():
        raise UserError(f"{run}: has no copy of its scenario, so give --scenario")
    plan = load_scenario(scenario or copy, report.extra.get("seed"))
    if plan.phone_counts.total() != len(report.phones):
        raise UserError(f"{scenario or copy}: is not the scenario of {run}, which had {len(report.phones)} phones")
    print(*paragraphs(Trace(plan, read_history(run / "history.jsonl")), report), sep="\n\n")
