"""One pass over a history, for each request's milestones, each verifier's time and each fault's recovery."""

from collections import defaultdict
from collections.abc import Iterable
from math import inf

from msgspec import Struct, field

from draftcell.lab.check import events
from draftcell.lab.check.replies import CheckedReply, count_ack, open_reply
from draftcell.lab.check.waits import IN_FLIGHT_S
from draftcell.lab.scenario.spec import NOT_OF_SERVERS, Scenario, VerifierSpec

USES = ("prefill", "decoding", "drafts", "fixed cost")


class TracedRequest(Struct, gc=False):
    """Each time is on the run's clock, and infinite if it never came."""

    reply: CheckedReply
    refusals: int = 0
    admitted_s: float = inf
    begun_s: float = inf  # by a verifier
    made_s: float = inf  # its first token
    first_token_s: float = inf
    ended_s: float = inf
    verifier: int | None = None  # the last to check it

    @property
    def asked_s(self) -> float:
        return self.reply.asked_s


class Period(Struct):
    """A stretch of the measured time in which no fault began or ended. A batch counts where it began."""

    start_s: float
    down: set[int]
    end_s: float = inf
    used_s: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))  # by `USES`
    busy_s: defaultdict[int, float] = field(default_factory=lambda: defaultdict(float))  # by server
    batches: int = 0
    sequences: int = 0


class Recovery(Struct):
    fault: events.FaultEvent
    struck: set[int]  # the verifiers among its servers
    waiting: set[str]  # replies that it interrupted, until their next token
    homeless: set[str]  # those that were on its verifiers, until another batch checks them
    resumed_s: list[float] = []
    taken_over_s: dict[int, list[float]] = {}  # by verifier, when it first checked each of those
    repaired_s: float = inf
    back_s: dict[int, float] = {}  # when each struck verifier next made a token


class Trace:
    def __init__(self, scenario: Scenario, history: Iterable[events.Event]) -> None:
        self.scenario = scenario
        self.verifiers = scenario.present_verifiers
        self.requests: dict[str, TracedRequest] = {}
        self.periods = [Period(scenario.warmup_s, set())]
        self.recoveries: list[Recovery] = []
        self.last_batch_s: dict[int, float] = {}
        self.left_s: dict[int, float] = {}  # by phone
        self.spent_s = 0.0  # by all verifiers, with the warm-up
        self._running: defaultdict[int, set[str]] = defaultdict(set)  # by phone, its admitted reply until that ends
        for event in history:
            if event.t <= scenario.duration_s:
                self._add(event)
        self.periods[-1].end_s = scenario.duration_s

    def _add(self, event: events.Event) -> None:
        match event:
            case events.AckEvent():
                self._ack(event)
            case events.BatchEvent():
                self._charge(event)
                for job in event.jobs or ():
                    self._job(event, job)
            case events.AskEvent():
                self.requests[event.session] = TracedRequest(open_reply(event, self.scenario, {}))
            case events.AdmitEvent():
                request = self.requests[event.session]
                request.admitted_s = min(request.admitted_s, event.t)
                self._running[event.phone].add(event.session)
            case events.RefuseEvent():
                self.requests[event.session].refusals += 1
            case events.LeaveEvent():
                self._running.pop(event.phone, None)
                self.left_s[event.phone] = event.t
            case events.FaultEvent():
                self._fault(event)
            case events.RepairEvent():
                self._repair(event)

    def _ack(self, ack: events.AckEvent) -> None:
        request = self.requests[ack.session]
        if not count_ack(request.reply, ack):
            return
        request.first_token_s = min(request.first_token_s, ack.t)
        if request.reply.shown >= request.reply.length:
            request.ended_s = ack.t
            self._running[ack.phone].discard(ack.session)
        for recovery in self.recoveries:
            if ack.session not in recovery.waiting:
                continue
            if ack.t > recovery.fault.t + IN_FLIGHT_S:
                recovery.resumed_s.append(ack.t)
                recovery.waiting.remove(ack.session)
            elif request.ended_s < inf:
                recovery.waiting.remove(ack.session)  # its last tokens were already on their way

    def _charge(self, batch: events.BatchEvent) -> None:
        """The batch's measured time is divided among its uses in the proportions of the stand-in's costs."""
        took_s = batch.end - batch.t
        self.spent_s += took_s
        self.last_batch_s[batch.server] = batch.end
        if batch.t < self.scenario.warmup_s:
            return
        period, costs_ms = self.periods[-1], _costs_ms(batch, self.verifiers[batch.server])
        total_ms = sum(costs_ms) or 1
        for use, cost_ms in zip(USES, costs_ms, strict=True):
            period.used_s[use] += took_s * cost_ms / total_ms
        period.busy_s[batch.server] += took_s
        period.batches += 1
        period.sequences += batch.sequences

    def _job(self, batch: events.BatchEvent, job: events.BatchJob) -> None:
        if (request := self.requests.get(job.name)) is None:
            return  # a prefix
        request.begun_s = min(request.begun_s, batch.t)
        if not job.yielded:
            return
        request.made_s = min(request.made_s, batch.end)
        request.verifier = batch.server
        for recovery in self.recoveries:
            if job.name in recovery.homeless:
                recovery.homeless.remove(job.name)
                recovery.taken_over_s.setdefault(batch.server, []).append(batch.end)
            if batch.t > recovery.repaired_s and batch.server in recovery.struck:
                recovery.back_s.setdefault(batch.server, batch.end)

    def _fault(self, fault: events.FaultEvent) -> None:
        of_servers = fault.kind not in NOT_OF_SERVERS
        struck = {server for server in self.verifiers if of_servers and fault.befalls(server)}
        running = [self.requests[session] for sessions in self._running.values() for session in sessions]
        homeless = {each.reply.session for each in running if each.verifier in struck}
        led = {each.reply.session for each in running if each.reply.cell in fault.leads}
        self.recoveries.append(Recovery(fault, struck, homeless | led, homeless))
        self._begin_period(fault.t)

    def _repair(self, repair: events.RepairEvent) -> None:
        for recovery in self.recoveries:
            if recovery.repaired_s == inf and _place(recovery.fault) == _place(repair):
                recovery.repaired_s = repair.t
                break
        self._begin_period(repair.t)

    def _begin_period(self, t: float) -> None:
        killed = [each for each in self.recoveries if each.repaired_s == inf and each.fault.kind in events.KILLS]
        down = {server for each in killed for server in each.struck}
        if t > self.periods[-1].start_s:
            self.periods[-1].end_s = t
            self.periods.append(Period(t, down))
        else:
            self.periods[-1].down = down


def _place(change: events.Change) -> object:
    return change.kind, change.cell, change.server, change.servers


def _costs_ms(batch: events.BatchEvent, verifier: VerifierSpec) -> tuple[float, float, float, float]:
    """In the order of `USES`. A sequence that is only prefilled takes a place, which counts as prefill."""
    turn_ms = verifier.per_sequence_ms + verifier.per_token_ms
    only_prefilled = sum(job.position is None for job in batch.jobs or ())
    prefill_ms = batch.prefilled * verifier.prefill_token_ms + only_prefilled * turn_ms
    decoding_ms = (batch.sequences - only_prefilled) * turn_ms
    return prefill_ms, decoding_ms, batch.drafted * verifier.per_token_ms, verifier.fixed_ms
