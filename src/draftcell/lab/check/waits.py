"""Resume and the 2 seconds of fair: how long admitted phones went without a new token.

A wait may end up to 5 s after a fault of its primary, unless it had passed 2 s when the fault came. That covers a wait
in progress at the fault or begun within 0.25 s of it, and the one that ends with the session's first new token from a
later epoch: a primary that wakes loses nothing by sending what it has saved. A move is such a fault for its rider.
So is a loss beyond those that the pool keeps room for, unless the cell has lost only its standbys (`losses`).
"""

from collections import Counter, defaultdict
from math import inf
from typing import NamedTuple

from msgspec import Struct

from draftcell.lab.check.events import KILLS_ALL, FaultEvent, RepairEvent
from draftcell.lab.check.losses import Losses
from draftcell.lab.check.replies import CheckedReply
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import Scenario

LONGEST_WAIT_S = 2.0
RESUME_WITHIN_S = 5.0
SETTLES_IN_S = 1.0  # a restarted server is catching up for about this long
IN_FLIGHT_S = 0.25  # an ack sent just before a fault can arrive this long after it
CUTS_PHONES = ("drop_phones", "dead_air", "new_address", "restart_shaper", "pause_shaper")
FROM_REPAIR = ("power_cut", "blackout", "lose_record", *CUTS_PHONES)
HARMLESS = ("drain", "clock_jump", "etcd_down")  # a healthy cell must not notice these


class PhoneWait(Struct, gc=False):
    phone: int
    start_s: float
    end_s: float
    excused_from_s: float | None = None  # if it was too long for any other time: when the fault's 5 s began


class FaultOutage(Struct):
    """A fault, and the waits that it ran into."""

    fault: FaultEvent
    counted_from_s: float  # the fault or its repair; infinite until a repair that is needed comes
    repaired_s: float = inf
    waits: list[PhoneWait] = []
    longest_wait_s: float = 0.0

    @property
    def settled_s(self) -> float:
        """A fault that is never repaired leaves a smaller cell, which is no longer an outage."""
        return (self.fault.t if self.repaired_s == inf else self.repaired_s) + SETTLES_IN_S

    @property
    def earns_time(self) -> bool:
        return self.fault.kind in FROM_REPAIR or (self.fault.target == "primary" and self.fault.kind not in HARMLESS)


class Stroke(NamedTuple):
    """An outage as one cell met it."""

    outage: FaultOutage
    earns_time: bool
    epoch: int  # the cell's at the fault
    powered: bool = False  # it struck other servers than the cell's primary, so its time counts from the fault

    @property
    def counted_from_s(self) -> float:
        return self.outage.fault.t if self.powered else self.outage.counted_from_s


class Waits:
    def __init__(
        self, verdicts: Verdicts, scenario: Scenario, baseline: bool, clock_slack_s: float, from_s: float
    ) -> None:
        self.from_s = from_s
        self.sooner_s: dict[int, float] = {}  # in place of that, for some cells
        self.outages: list[FaultOutage] = []
        self.longest_s: defaultdict[int, float] = defaultdict(float)  # by cell
        self.longest_without_fault_s = 0.0
        self.excused = 0  # a baseline's waits of over 2 s
        self.takeovers: Counter[int] = Counter()  # these two by cell
        self.handovers: Counter[int] = Counter()
        self.moved_early = 0  # cells that had changed primaries before the history began
        self._verdicts = verdicts
        self._cells = scenario.cells
        self._losses = Losses(scenario)
        self._baseline = baseline
        self._slack_s = clock_slack_s
        self._by_cell: defaultdict[int, list[Stroke]] = defaultdict(list)
        self._epochs: dict[int, int] = {}  # by cell

    def fault(self, fault: FaultEvent) -> None:
        outage = FaultOutage(fault, inf if fault.kind in FROM_REPAIR else fault.t)
        unrepaired = [each.fault for each in self.outages if fault.t < each.repaired_s + SETTLES_IN_S]
        self.outages.append(outage)
        strokes: dict[int, Stroke] = {}
        others = self._cells if fault.kind in KILLS_ALL else fault.leads
        for cell in others if fault.cell is None else {fault.cell, *others}:
            earns_time = outage.earns_time or (cell in others and fault.kind not in HARMLESS)
            powered = bool(fault.servers) and cell not in fault.leads
            strokes[cell] = Stroke(outage, earns_time, self._epochs.get(cell, 0), powered)
        for cell in self._losses.cells_given_time(fault, unrepaired):
            if cell not in strokes or not strokes[cell].earns_time:
                strokes[cell] = Stroke(outage, True, self._epochs.get(cell, 0), powered=True)
        for cell, stroke in strokes.items():
            self._by_cell[cell].append(stroke)

    def repair(self, repair: RepairEvent) -> None:
        for outage in self.outages:
            fault = outage.fault
            same = fault.servers == repair.servers and (fault.kind in FROM_REPAIR or fault.server == repair.server)
            if outage.repaired_s == inf and (fault.kind, fault.cell) == (repair.kind, repair.cell) and same:
                outage.repaired_s = repair.t
                outage.counted_from_s = min(outage.counted_from_s, repair.t)
                return

    def replay(self, outages: list[FaultOutage]) -> None:
        """Take over the outages that another checker saw."""
        for outage in outages:
            self.fault(outage.fault)
            ours = self.outages[-1]
            ours.counted_from_s, ours.repaired_s = outage.counted_from_s, outage.repaired_s
            ours.waits, ours.longest_wait_s = outage.waits, outage.longest_wait_s

    def cut_off_s(self, cell: int, t: float) -> float:
        """For how long the cell's phones have been dropped by faults that are not yet repaired."""
        faults = (outage.fault for outage, *_ in self._by_cell[cell] if outage.repaired_s == inf)
        return max((t - fault.t for fault in faults if fault.kind in CUTS_PHONES), default=0)

    def powered_s(self, cell: int, t: float) -> float:
        """The last moment before then, or repair after it, from which the cell had time to resume."""
        strokes = (each for each in self._by_cell[cell] if each.earns_time and not each.powered)
        return max((each.counted_from_s for each in strokes if each.outage.fault.t < t), default=-inf)

    def served(self, cell: int, epoch: int) -> None:
        """A primary of this epoch was seen at work. The first new one after a fault of the primary is its takeover."""
        if epoch <= (last := self._epochs.get(cell, 0)):
            return
        self._epochs[cell] = epoch
        if last:
            struck = any(each.earns_time and not each.powered and each.epoch == last for each in self._by_cell[cell])
            (self.takeovers if struck else self.handovers)[cell] += 1
        else:
            self.moved_early += epoch > 1

    def judge(self, reply: CheckedReply, end_s: float, epoch: int = 0) -> None:
        """The reply's wait is over: new tokens came from `epoch`, the phone left or the run ended."""
        start_s, slack_s = reply.progress_s, self._slack_s
        wait_s = end_s - start_s
        excuses = []  # when each fault came, and from when its 5 s count
        for moved_s, left in reply.moves:
            if start_s <= moved_s + IN_FLIGHT_S:
                excuses.append((moved_s, moved_s))
                excuses += [
                    (each.outage.fault.t - slack_s, each.counted_from_s + slack_s)
                    for each in self._by_cell[left]
                    if each.earns_time and start_s - IN_FLIGHT_S - slack_s <= each.outage.fault.t <= moved_s
                ]
        for stroke in self._by_cell[reply.cell]:
            outage, earns_time, struck_epoch, _ = stroke
            began_before = start_s <= outage.fault.t + IN_FLIGHT_S + slack_s
            resumes = reply.epoch <= struck_epoch < epoch and start_s <= stroke.counted_from_s + RESUME_WITHIN_S
            if wait_s > outage.longest_wait_s and (began_before or end_s <= outage.repaired_s + RESUME_WITHIN_S):
                outage.longest_wait_s = wait_s
            if excused := earns_time and (began_before or resumes):
                excuses.append((outage.fault.t - slack_s, stroke.counted_from_s + slack_s))
            if excused and wait_s > LONGEST_WAIT_S and stroke.counted_from_s <= end_s:
                outage.waits.append(PhoneWait(reply.phone, start_s, end_s, stroke.counted_from_s))
            elif began_before:
                outage.waits.append(PhoneWait(reply.phone, start_s, end_s))
        deadline_s, interrupted = start_s + LONGEST_WAIT_S, False
        for came_s, counted_from_s in excuses:
            if self._baseline or came_s <= start_s + LONGEST_WAIT_S:
                deadline_s, interrupted = max(deadline_s, counted_from_s + RESUME_WITHIN_S), True
        if wait_s > self.longest_s[reply.cell]:
            self.longest_s[reply.cell] = wait_s
        if wait_s > self.longest_without_fault_s and not interrupted:
            self.longest_without_fault_s = wait_s
        if end_s <= deadline_s or end_s <= self._counts_from_s(reply) + LONGEST_WAIT_S:
            return
        what = f"{reply} in cell {reply.cell} had waited {wait_s:.3f} s"
        if interrupted:
            self._verdicts.broken("resume", end_s, f"{what}, {end_s - deadline_s:.3f} s more than a fault allows")
        elif self._baseline:
            self.excused += 1
        else:
            self._verdicts.broken("fair", end_s, what)

    def _counts_from_s(self, reply: CheckedReply) -> float:
        cells = (reply.cell, *(left for _, left in reply.moves))
        return max(self.sooner_s.get(cell, self.from_s) for cell in cells)
