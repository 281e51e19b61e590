"""`draftcell check`"""

import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.check.merge import merge_histories
from draftcell.lab.check.parts import SUFFIX, PartChecker
from draftcell.lab.report.report import assess, measure, write_report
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
    part: Path | None = None,
) -> None:
    """Merge history files and judge them against the five promises. Exits with 1 if one was broken.

    Examples: `draftcell check faults run/history.jsonl`, or for the files of several machines,
    `draftcell check fleet-run.toml node*/ --start 1799100000 --clock-slack-ms 50 --out run`

    Parameters
    ----------
    scenario
        The scenario file that was run, or the name of a packaged one.
    histories
        History files, or folders to search for `*.jsonl`. Or the files that `--part` wrote, or folders of them.
    start
        When the run began, on the histories' clock: seconds since 1970, or 0 for a history that is already merged.
    policy
        The policy that ran. Only a baseline may miss the 2 s.
    clock_slack_ms
        How far apart the machines' clocks may be.
    out
        A folder for the merged history.jsonl and report.json.
    part
        Judge only one machine's histories, with the faults', and write what is left to judge to this `*.part` file.
    """
    plan = load_scenario(scenario)
    if not 0 <= clock_slack_ms <= MOST_SLACK_MS:
        raise UserError(f"--clock-slack-ms: must be from 0 to {MOST_SLACK_MS}")
    if part and (part.suffix != SUFFIX or any(group.move_s for group in plan.phones)):
        raise UserError(f"--part: needs a name that ends in {SUFFIX}, and a scenario whose riders stay in their cells")
    slack_s, torn = clock_slack_ms / 1000, 0
    with TemporaryDirectory() as scratch:
        merged = (out or Path(scratch)) / "history.jsonl"
        parts = [] if part else [file for file in _files(histories, SUFFIX) if file.suffix == SUFFIX]
        files = [] if parts else _histories(histories, merged)
        try:
            merged.parent.mkdir(parents=True, exist_ok=True)
            if parts:
                (checker := PartChecker(plan, policy, slack_s)).join(parts)
                report = measure(checker)
            elif part:
                with closing(History(given := Path(scratch, "prefixes"))) as history:
                    for name, text in plan.prefixes.items():
                        history.add(start, "prefix", name=name, text=text)
                merge_histories([given, *files], merged, start)
                part.write_bytes(msgspec.msgpack.encode(PartChecker(plan, policy, slack_s).judge_part(merged)))
                return
            else:
                torn = merge_histories(files, merged, start)
                report = assess(merged, plan, policy, slack_s)
            write_report(report, merged.with_name("report.json"))
        except OSError as error:
            raise UserError(f"{error.filename or merged.parent}: {error.strerror}") from error
    print_summary(report)
    if torn:
        print(f"Lines that were cut short, as by a crash, and left out: {torn}")
    sys.exit(0 if report.held else 1)


def _files(paths: tuple[Path, ...], suffix: str) -> list[Path]:
    found = (file for path in paths for file in (sorted(path.rglob(f"*{suffix}")) if path.is_dir() else [path]))
    return list(dict.fromkeys(file.resolve() for file in found))


def _histories(paths: tuple[Path, ...], merged: Path) -> list[Path]:
    files = _files(paths, ".jsonl")
    if merged.resolve() in files:
        raise UserError(f"{merged}: is one of the histories, so choose another folder for --out")
    if not files:
        raise UserError("no history to check: name at least one file, or a folder that holds *.jsonl")
    return files
