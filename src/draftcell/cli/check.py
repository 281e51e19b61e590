"""`draftcell check`"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from draftcell.errors import UserError
from draftcell.lab.check.merge import merge_histories
from draftcell.lab.report.report import assess, write_report
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario
from draftcell.settings import PolicyName

MOST_SLACK_MS = 1000


def check(
    scenario: str,
    /,
    *histories: Path,
    start: float = 0.0,
    policy: PolicyName = "flow",
    clock_slack_ms: float = 0.0,
    out: Path | None = None,
) -> None:
    """Merge history files and judge them against the five promises. Exits with 1 if one was broken.

    Examples: `draftcell check faults run/history.jsonl`, or for the files of several machines,
    `draftcell check fleet-run.toml node*/ --start 1799100000 --clock-slack-ms 50 --out run`

    Parameters
    ----------
    scenario
        The scenario file that was run, or the name of a packaged one.
    histories
        History files, or folders to search for `*.jsonl`.
    start
        When the run began, on the histories' clock: seconds since 1970, or 0 for a history that is already merged.
    policy
        The policy that ran. Only a baseline may miss the 2 s.
    clock_slack_ms
        How far apart the machines' clocks may be.
    out
        A folder for the merged history.jsonl and report.json.
    """
    plan = load_scenario(scenario)
    if not 0 <= clock_slack_ms <= MOST_SLACK_MS:
        raise UserError(f"--clock-slack-ms: must be from 0 to {MOST_SLACK_MS}")
    with TemporaryDirectory() as scratch:
        merged = (out or Path(scratch)) / "history.jsonl"
        files = _files(histories, merged)
        try:
            merged.parent.mkdir(parents=True, exist_ok=True)
            torn = merge_histories(files, merged, start)
            report = assess(merged, plan, policy, clock_slack_ms / 1000)
            write_report(report, merged.with_name("report.json"))
        except OSError as error:
            raise UserError(f"{merged.parent}: {error.strerror}") from error
    print_summary(report)
    if torn:
        print(f"Lines that were cut short, as by a crash, and left out: {torn}")
    sys.exit(0 if report.held else 1)


def _files(paths: tuple[Path, ...], merged: Path) -> list[Path]:
    found = (file for path in paths for file in (sorted(path.rglob("*.jsonl")) if path.is_dir() else [path]))
    files = list(dict.fromkeys(file.resolve() for file in found))
    if merged.resolve() in files:
        raise UserError(f"{merged}: is one of the histories, so choose another folder for --out")
    if not files:
        raise UserError("no history to check: name at least one file, or a folder that holds *.jsonl")
    return files
