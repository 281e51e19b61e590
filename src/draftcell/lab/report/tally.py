"""Running totals for the report, gathered during the checker's pass."""

from collections import Counter, defaultdict
from math import ceil

from msgspec import Struct

from draftcell.lab.check.darkness import FirstWait
from draftcell.lab.check.events import KILLS, BatchEvent
from draftcell.lab.check.replies import CheckedReply
from draftcell.lab.report.on_time import RiderRequest
from draftcell.lab.scenario.spec import Scenario

WINDOW_S = 5.0


class Work(Struct):
    """What one verifier did after the warm-up."""

    batches: int = 0
    sequences: int = 0
    drafted: int = 0
    prefilled: int = 0
    most_cached: int = 0
    busy_s: float = 0.0
    prefilled_in_all: int = 0  # this alone counts the warm-up too


class Tally:
    def __init__(self, scenario: Scenario) -> None:
        self._from_s, self._to_s = scenario.warmup_s, scenario.duration_s
        # A server that is dead for all of the measured time just makes a smaller fleet.
        dead = [fault for fault in scenario.faults if fault.kind in KILLS and fault.at_s <= self._from_s]
        dead = [fault for fault in dead if fault.at_s + fault.for_s >= self._to_s]
        self.first_fault_s = min((fault.at_s for fault in scenario.faults if fault not in dead), default=self._to_s)
        self._seconds = ceil(scenario.duration_s)
        self.phone_tokens: Counter[int] = Counter()  # these two leave out the warm-up
        self.cell_tokens: Counter[int] = Counter()
        self.phone_tokens_before_fault: Counter[int] = Counter()
        self.tokens_before_fault: Counter[int] = Counter()  # these two by cell
        self.refusals_before_fault: Counter[int] = Counter()
        self.window_tokens = [0] * ceil(scenario.duration_s / WINDOW_S)
        self.first_tokens_s: list[tuple[int, FirstWait]] = []  # each with its phone
        self.reply_times_s: defaultdict[int, list[float]] = defaultdict(list)  # by cell
        self.refusals: Counter[int] = Counter()
        self.reasons: Counter[str] = Counter()  # of those refusals
        self.put_off: Counter[str] = Counter()  # why admitted replies were told to wait
        self.readers: dict[str, RiderRequest] = {}  # by session
        self.left_s: dict[int, float] = {}
        self.cells_with_shares: set[int] = set()
        self.work: defaultdict[int, Work] = defaultdict(Work)
        # For each cell, how the number of admitted phones changed on the way to each whole second.
        self.seat_changes: defaultdict[int, list[int]] = defaultdict(lambda: [0] * self._seconds)

    def asked(self, reply: CheckedReply, t: float) -> None:
        self.readers.setdefault(reply.session, RiderRequest(reply.phone, t, reply.prompt_tokens))

    def admitted(self, reply: CheckedReply) -> None:
        self.readers[reply.session].admitted = True

    def shown(self, reply: CheckedReply, t: float, tokens: int, first: bool) -> None:
        self.readers[reply.session].read(t, tokens, reply.shown >= reply.length)
        if first:
            self.first_tokens_s.append((reply.phone, (reply.cell, reply.asked_s, t)))
        if 0 <= t < self._to_s:
            self.window_tokens[int(t / WINDOW_S)] += tokens
            if t >= self._from_s:
                self.phone_tokens[reply.phone] += tokens
                self.cell_tokens[reply.cell] += tokens
                if t < self.first_fault_s:
                    self.tokens_before_fault[reply.cell] += tokens
                    self.phone_tokens_before_fault[reply.phone] += tokens

    def refused(self, reply: CheckedReply, t: float, reason: str) -> None:
        self.readers[reply.session].refused(t)
        self.reasons[reason] += 1
        self.refusals[reply.phone] += 1
        if t < self.first_fault_s:
            self.refusals_before_fault[reply.cell] += 1

    def seat(self, cell: int, t: float, change: int) -> None:
        if ceil(t) < self._seconds:
            self.seat_changes[cell][max(ceil(t), 0)] += change

    def batch(self, batch: BatchEvent) -> None:
        work = self.work[batch.server]
        work.prefilled_in_all += batch.prefilled
        work.busy_s += max(min(batch.end, self._to_s) - max(batch.t, self._from_s), 0)
        if self._from_s <= batch.t < self._to_s:
            work.batches += 1
            work.sequences += batch.sequences
            work.drafted += batch.drafted
            work.prefilled += batch.prefilled
            work.most_cached = max(work.most_cached, batch.cached or 0)
