"""A small watched cluster with faults at hand: what random schedules and scripted failovers both run on."""

from collections import defaultdict
from math import inf
from typing import Any, NoReturn

from draftcell.lab.check.checker import Checker
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import Cluster, as_events
from draftcell.lab.sim.erasures import EraseRuns, Quirk
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.findings import Excuse, Harm, TextError
from draftcell.lab.sim.ledger import AckLedger
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.watch import Watch
from draftcell.lab.sim.world import LateError, ViolationError
from draftcell.settings import ControlSettings, Fleet

CALM_S = 6.0  # longer than any wait may be, so that a phone that is stuck shows
HARMS = {"exact": Harm.WRONG, "saved": Harm.LOST, "once": Harm.WRONG}


class Trial(Cluster):
    def __init__(
        self, scenario: Scenario, control: ControlSettings, hardware: Hardware, seed: int, fleet: Fleet | None = None
    ) -> None:
        super().__init__(scenario, fleet or fleet_for(scenario, control), hardware, seed)
        self.excused: defaultdict[Excuse, set[bytes]] = defaultdict(set)
        self.waits_sooner_s: dict[int, float] = {}  # for cells that a storm has left alone since then
        self.ledger = AckLedger(self)
        self.quirks: set[Quirk] = set()
        self.erasures = EraseRuns(self, self.quirks)
        self.watch = Watch(self, self.ledger, self.erasures)
        self.watch.on_shown.append(self.ledger.note)
        self.erased = self.watch.erased
        self.faults = Faults(self)
        self.begin()
        self.faults.keep_backups()

    def fail(self, harm: Harm, what: str) -> NoReturn:
        raise TextError(harm, f"at {self.now_s:.3f} s, {what}")

    def expect(self, checker: Checker, rows: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Tell the checker of any replies that are not the target's. Returns the rows to judge."""
        return rows

    def conclude(self, waits_from_s: float = -inf, outsiders: bool = False) -> Checker:
        """Run on for a while, and raise unless the history keeps every promise and no phone met an undue error.

        Waits and share floors count from `waits_from_s`, for faults so many that no promise of time covers them.
        """
        self.run_for(CALM_S)
        scenario = self.end()
        checker = Checker(scenario, self.fleet.control.policy, waits_from_s=waits_from_s)
        checker.outsiders, checker.erased = outsiders, {session.hex() for session in self.erased}
        checker.waits.sooner_s = self.waits_sooner_s
        self._judge_text(checker, self._own_rows())
        for promise, verdict in checker.verdicts.items():
            if not verdict.held:
                what = f"{promise} was broken {verdict.examples[0]}"
                raise ViolationError(what) if promise == "bench" else LateError(what)
        return checker

    def conclude_text(self) -> None:
        """For a run that is late already. If a cell cannot be read back, what phones were shown is still judged."""
        checker = Checker(self.scenario, self.fleet.control.policy)
        try:
            self.end()
            checker.erased = {session.hex() for session in self.erased}
        except LateError:
            checker.erased = {row["session"] for row in self.rows if row["event"] == "ask"}
        self._judge_text(checker, self._own_rows())

    def _own_rows(self) -> list[dict[str, Any]]:
        """A script may drive phones of its own, which leave no trace in the history but what was stored for them."""
        asked = {row["session"] for row in self.rows if row["event"] == "ask"}
        return [row for row in self.history() if row["event"] != "stored" or row["session"] in asked]

    def _judge_text(self, checker: Checker, rows: list[dict[str, Any]]) -> None:
        self._judge_errors(rows)
        for promise, verdict in checker.judge(as_events(self.expect(checker, rows))).items():
            if promise in HARMS and not verdict.held:
                raise TextError(HARMS[promise], f"{promise} was broken {verdict.examples[0]}")

    def _judge_errors(self, rows: list[dict[str, Any]]) -> None:
        """A reply may fail only once it is erased or has expired. That counts as leaving, so its wait is judged."""
        in_cell: dict[int, int] = {}  # by phone
        served_in: dict[str, int] = {}  # by session
        for row in rows:
            if row["event"] in ("ask", "move"):
                in_cell[row["phone"]] = row["cell"]
            elif row["event"] in ("admit", "ack"):
                served_in[row["session"]] = in_cell[row["phone"]]
            elif row["event"] == "error":
                cell, at = served_in.get(row["session"]), self.start_s + row["t"]
                expired = cell is not None and not self.ledger.kept(cell, bytes.fromhex(row["session"]), at)
                unadmitted = cell is None and any(each.phone == str(row["phone"]) for each in self.erasures)
                erased = unadmitted or bytes.fromhex(row["session"]) in self.erased
                short = bytes.fromhex(row["session"]) in self.excused.get(Excuse.REMOVAL_FORGOTTEN, ())
                due = {"expired": expired or erased, "erased": erased, "tokens are saved": short}
                if not any(words in row["message"] and fair for words, fair in due.items()):
                    what = f"at {row['t']:.3f} s, phone {row['phone']} was told: {row['message']}"
                    raise TextError(Harm.WRONG if row["kind"] == "ContradictionError" else Harm.LOST, what)
                row["event"] = "leave"
