"""A scenario in virtual time, with the history and the report that `draftcell bench` gives in real time."""

from collections.abc import Callable, Iterator
from math import ceil
from pathlib import Path

import msgspec

from draftcell.lab.report.report import Report, assess, write_report
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import READY_WITHIN_S, Cluster, as_events
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.world import LateError
from draftcell.settings import ControlSettings

ONE_MACHINE = Hardware()


def simulate(
    scenario: Scenario,
    control: ControlSettings,
    out: Path | None = None,
    hardware: Hardware = ONE_MACHINE,
    progress: Callable[[float], object] = lambda t: None,
) -> Report:
    """The same arguments always give the same report. `out` is a folder for history.jsonl and report.json.

    `progress` is told the time after each virtual second, and last of all the scenario's whole duration.
    """
    cluster = Cluster(scenario, fleet_for(scenario, control), hardware, scenario.seed)
    cluster.begin()
    faults = Faults(cluster)
    if any(fault.kind == "rollback" for fault in scenario.faults):
        faults.keep_backups()
    for fault in scenario.faults:
        faults.plan(fault)
    for t in (*range(1, ceil(scenario.duration_s)), scenario.duration_s):
        cluster.run_to(t)
        progress(t)
    cluster.dismiss()
    faults.end()
    problems = list(_read_back(cluster))
    rows = cluster.history()
    report = assess(as_events(rows), scenario, control.policy)
    report.add_problems(problems)
    if out is not None:
        (out / "history.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
        write_report(report, out / "report.json")
    return report


def _read_back(cluster: Cluster) -> Iterator[str]:
    """Yields what kept any cell from being read."""
    until_s = cluster.now_s + READY_WITHIN_S
    for cell in cluster.fleet.cells:
        try:
            cluster.read_back(cell.id, until_s - cluster.now_s)
        except LateError:
            yield f"cell {cell.id} could not be read back: it has no serving primary"
