"""A scenario in virtual time, with the history and the report that `draftcell bench` gives in real time."""

from pathlib import Path

import msgspec

from draftcell.lab.report.report import Report, assess, write_report
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import Cluster, as_events
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.machine import Hardware
from draftcell.settings import ControlSettings

ONE_MACHINE = Hardware()


def simulate(
    scenario: Scenario, control: ControlSettings, out: Path | None = None, hardware: Hardware = ONE_MACHINE
) -> Report:
    """The same arguments always give the same report. `out` is a folder for history.jsonl and report.json."""
    cluster = Cluster(scenario, fleet_for(scenario, control), hardware, scenario.seed)
    cluster.begin()
    faults = Faults(cluster)
    if any(fault.kind == "rollback" for fault in scenario.faults):
        faults.keep_backups()
    for fault in scenario.faults:
        faults.plan(fault)
    cluster.run_to(scenario.duration_s)
    cluster.end()
    rows = cluster.history()
    report = assess(as_events(rows), scenario, control.policy)
    if out is not None:
        (out / "history.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
        write_report(report, out / "report.json")
    return report
