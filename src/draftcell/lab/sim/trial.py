"""A small watched cluster with faults at hand: what random schedules and scripted failovers both run on."""

from math import inf
from typing import Any

from draftcell.lab.check.checker import Checker
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import Cluster, as_events
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.watch import EXPIRY_MARGIN_S, Watch
from draftcell.lab.sim.world import ViolationError
from draftcell.settings import ControlSettings, Fleet

CALM_S = 6.0  # longer than any wait may be, so that a phone that is stuck shows


class Trial(Cluster):
    def __init__(
        self, scenario: Scenario, control: ControlSettings, hardware: Hardware, seed: int, fleet: Fleet | None = None
    ) -> None:
        super().__init__(scenario, fleet or fleet_for(scenario, control), hardware, seed)
        self.watch = Watch(self)
        self.faults = Faults(self)
        self.begin()
        self.faults.keep_backups()

    def expect(self, checker: Checker, rows: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Tell the checker of any replies that are not the target's. Returns the rows to judge."""
        return rows

    def conclude(self, waits_from_s: float = -inf, outsiders: bool = False) -> Checker:
        """Run on for a while, and raise unless the history keeps every promise and no phone met an undue error.

        Waits and share floors count from `waits_from_s`, for faults so many that no promise of time covers them.
        """
        self.run_for(CALM_S)
        scenario = self.end()
        # A script may drive phones of its own, which leave no trace in the history but what was stored for them.
        asked = {row["session"] for row in self.rows if row["event"] == "ask"}
        rows = [row for row in self.history() if row["event"] != "stored" or row["session"] in asked]
        served_s: dict[str, float] = {}
        for row in rows:
            if row["event"] in ("admit", "ack"):
                served_s[row["session"]] = row["t"]
            elif row["event"] == "error":
                away_s = row["t"] - served_s.get(row["session"], inf)
                if "expired" not in row["message"] or away_s < self.fleet.retention_s - EXPIRY_MARGIN_S:
                    raise ViolationError(f"at {row['t']:.3f} s, phone {row['phone']} was told: {row['message']}")
                row["event"] = "leave"  # it was away for the whole retention time, and its wait is still judged
        checker = Checker(scenario, self.fleet.control.policy, waits_from_s=waits_from_s)
        checker.outsiders = outsiders
        rows = self.expect(checker, rows)
        for promise, verdict in checker.judge(as_events(rows)).items():
            if not verdict.held:
                raise ViolationError(f"{promise} was broken {verdict.examples[0]}")
        return checker
