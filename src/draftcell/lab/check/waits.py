"""Resume and the 2 seconds of fair: how long admitted phones went without a new token."""

from collections import defaultdict
from math import inf

from msgspec import Struct

from draftcell.lab.check.events import Fault, Repair
from draftcell.lab.check.replies import Reply
from draftcell.lab.check.verdicts import Verdicts

LONGEST_WAIT_S = 2.0
RESUME_WITHIN_S = 5.0
SETTLES_IN_S = 1.0  # a restarted server is catching up for about this long
IN_FLIGHT_S = 0.25  # an ack sent just before a fault can arrive this long after it
CUTS_PHONES = ("drop_phones", "restart_shaper", "pause_shaper")
FROM_REPAIR = ("power_cut", "blackout", "lose_record", *CUTS_PHONES)
HARMLESS = ("drain", "clock_jump", "etcd_down")  # a healthy cell must not notice these


class Wait(Struct, gc=False):
    phone: int
    start_s: float
    end_s: float


class Outage(Struct):
    """A fault, and the waits that it ran into."""

    fault: Fault
    counted_from_s: float  # the fault or its repair; infinite until a repair that is needed comes
    repaired_s: float = inf
    waits: list[Wait] = []
    longest_wait_s: float = 0.0

    @property
    def settled_s(self) -> float:
        """A fault that is never repaired leaves a smaller cell, which is no longer an outage."""
        return (self.fault.t if self.repaired_s == inf else self.repaired_s) + SETTLES_IN_S

    @property
    def earns_time(self) -> bool:
        return self.fault.kind in FROM_REPAIR or (self.fault.target == "primary" and self.fault.kind not in HARMLESS)


class Waits:
    def __init__(
        self, verdicts: Verdicts, cells: list[int], baseline: bool, clock_slack_s: float, from_s: float
    ) -> None:
        self.from_s = from_s
        self.outages: list[Outage] = []
        self.longest_s: defaultdict[int, float] = defaultdict(float)  # by cell
        self.longest_without_fault_s = 0.0
        self.excused = 0  # a baseline's waits of over 2 s
        self._verdicts = verdicts
        self._cells = cells
        self._baseline = baseline
        self._slack_s = clock_slack_s
        self._by_cell: defaultdict[int, list[tuple[Outage, bool]]] = defaultdict(list)  # and whether it earns time

    def fault(self, fault: Fault) -> None:
        outage = Outage(fault, inf if fault.kind in FROM_REPAIR else fault.t)
        self.outages.append(outage)
        others = self._cells if fault.kind in ("power_cut", "blackout") else fault.leads
        for cell in {fault.cell, *others}:
            earns_time = outage.earns_time or (cell in others and fault.kind not in HARMLESS)
            self._by_cell[cell].append((outage, earns_time))

    def repair(self, repair: Repair) -> None:
        for outage in self.outages:
            fault = outage.fault
            same = fault.kind in FROM_REPAIR or (fault.server == repair.server)
            if outage.repaired_s == inf and (fault.kind, fault.cell) == (repair.kind, repair.cell) and same:
                outage.repaired_s = repair.t
                outage.counted_from_s = min(outage.counted_from_s, repair.t)
                return

    def cut_off_s(self, cell: int, start_s: float, end_s: float) -> float:
        """The longest that the cell's phones were dropped by a fault that overlaps this span."""
        dropped = (outage for outage, _ in self._by_cell[cell] if outage.fault.kind in CUTS_PHONES)
        spans = ((outage.fault.t, outage.counted_from_s) for outage in dropped)
        return max((up - down for down, up in spans if down <= end_s and start_s <= up + RESUME_WITHIN_S), default=0)

    def _move_by_s(self, reply: Reply) -> float:
        """A wait is saved by a move only if it was not yet too long in the cell that the rider left."""
        deadline_s = reply.progress_s + LONGEST_WAIT_S
        for outage, earns_time in self._by_cell[reply.left_cell]:
            if earns_time and reply.progress_s - IN_FLIGHT_S <= outage.fault.t <= deadline_s:
                deadline_s = max(deadline_s, outage.counted_from_s + RESUME_WITHIN_S)
        return deadline_s

    def judge(self, reply: Reply, end_s: float) -> None:
        """The reply's wait is over: new tokens came, the phone left or the run ended."""
        start_s = reply.progress_s
        wait_s, deadline_s = end_s - start_s, start_s + LONGEST_WAIT_S
        if interrupted := start_s <= reply.moved_s <= self._move_by_s(reply):
            deadline_s = reply.moved_s + RESUME_WITHIN_S
        for outage, earns_time in self._by_cell[reply.cell]:
            began_before = start_s <= outage.fault.t + IN_FLIGHT_S + self._slack_s
            if wait_s > outage.longest_wait_s and (began_before or end_s <= outage.repaired_s + RESUME_WITHIN_S):
                outage.longest_wait_s = wait_s
            if not began_before:
                continue
            outage.waits.append(Wait(reply.phone, start_s, end_s))
            # A wait that was already too long when the fault came is not saved by it.
            if earns_time and (self._baseline or outage.fault.t <= deadline_s + self._slack_s):
                deadline_s = max(deadline_s, outage.counted_from_s + RESUME_WITHIN_S + self._slack_s)
                interrupted = True
        if wait_s > self.longest_s[reply.cell]:
            self.longest_s[reply.cell] = wait_s
        if wait_s > self.longest_without_fault_s and not interrupted:
            self.longest_without_fault_s = wait_s
        if end_s <= deadline_s or end_s <= self.from_s + LONGEST_WAIT_S:
            return
        what = f"{reply} in cell {reply.cell} had waited {wait_s:.3f} s"
        if interrupted:
            self._verdicts.broken("resume", end_s, f"{what}, {end_s - deadline_s:.3f} s more than a fault allows")
        elif self._baseline:
            self.excused += 1
        else:
            self._verdicts.broken("fair", end_s, what)
