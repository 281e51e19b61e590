"""report.json: the checker's verdicts, and the figures of a run."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate, chain
from math import ceil, inf
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct, field
from msgspec.structs import asdict

from draftcell.lab.check.checker import Checker
from draftcell.lab.check.darkness import FirstWait
from draftcell.lab.check.events import KILLS, Event, LoadEvent
from draftcell.lab.check.verdicts import Promise, PromiseVerdict
from draftcell.lab.check.waits import LONGEST_WAIT_S, RESUME_WITHIN_S
from draftcell.lab.report.on_time import READING_TOKENS_S, Punctuality, punctuality
from draftcell.lab.report.resumes import FaultReport, Worst, fault_reports, worst_by_group
from draftcell.lab.report.tally import WINDOW_S, Work
from draftcell.lab.report.times import Times
from draftcell.lab.scenario.spec import PhoneSpec, Scenario

LEAST_STAY_S = 2.0  # a phone that was there for less of the measured time has no rate to speak of


class PhoneReport(Struct):
    phone: int
    cell: int
    draft_tokens_s: float
    agreement: float
    channel: float
    round_trip_ms: float
    tokens_s: float | None  # over its stay after the warm-up, with any thinking and refusals
    refusals: int


class CellReport(Struct):
    cell: int
    goodput_tokens_s: float
    goodput_before_fault_tokens_s: float | None  # from the warm-up to the run's first fault, if that comes later
    phones: int
    slowest_5_percent_tokens_s: float
    longest_wait_s: float
    first_token_s: Times
    first_token_outside_faults_s: Times
    reply_s: Times
    refusals: int
    refusals_before_fault: int
    seats_least: int  # admitted phones, looked at every second after the warm-up
    seats_mean: float
    seats_most: int
    takeovers: int
    handovers: int


class VerifierReport(Struct):
    server: int
    batches: int
    batch_fill: float
    drafted_per_sequence: float
    prefilled_tokens_s: float
    most_cached_tokens: int
    busy: float


class ThreadUse(Struct):
    """The sums over a process's threads, after the warm-up and while it lived, which was for `measured_s`."""

    measured_s: float = 0.0
    computing_s: float = 0.0
    kernel_s: float = 0.0
    no_core_s: float = 0.0  # ready to run, while other threads had the cores
    disk_s: float = 0.0


class ProcessReport(Struct):
    name: str
    cpu_s: float
    cpu_percent: float  # of one core
    peak_memory_mb: float
    threads: ThreadUse = field(default_factory=ThreadUse)


class Report(Punctuality, kw_only=True):
    held: bool
    policy: str
    goodput_tokens_s: float
    goodput_before_fault_tokens_s: float | None
    slowest_5_percent_tokens_s: float  # the 5th percentile of the phones' rates
    slowest_5_percent_before_fault_tokens_s: float
    median_tokens_s: float
    under_5_tokens_s: float  # as a share of the phones
    seats_mean: float
    takeovers: int  # new epochs that followed a fault of the primary
    handovers: int  # all other new epochs
    longest_wait_s: float
    longest_wait_without_fault_s: float
    baseline_waits_over_2_s: int  # which only a baseline is allowed
    first_token_s: Times  # from the first attempt. One that was kept waiting to the end counts with that time.
    first_token_outside_faults_s: Times
    first_token_before_fault_s: Times  # of the requests made from the warm-up to the first fault
    staff_first_token_s: Times | None = None  # these two if there are staff, who also count above
    staff_first_token_outside_faults_s: Times | None = None
    reply_s: Times
    unfinished_replies: int
    sessions: int
    refusals: int
    refusals_before_fault: int
    refusals_by_reason: dict[str, int]
    refused_phones: int
    put_off: dict[str, int]  # the times that an admitted reply was told to wait, by reason
    promises: dict[Promise, PromiseVerdict]
    goodput_by_5_s: list[float]  # from the start, with the warm-up
    worst_resumes: dict[str, Worst]  # by group of faults
    faults: list[FaultReport]
    verifiers: list[VerifierReport]
    load_lateness_s: Times | None
    shaper_lateness_s: Times | None
    processes: list[ProcessReport] = field(default_factory=list)  # the runner fills in these two
    extra: dict[str, Any] = field(default_factory=dict)
    worst_cell: CellReport  # the one with the least goodput
    cells: list[CellReport]
    phones: list[PhoneReport]

    def add_problems(self, problems: list[str]) -> None:
        """What went wrong with the run itself, such as a cell that could not be read back."""
        if problems:
            verdict = self.promises["bench"]
            self.held = verdict.held = False
            verdict.violations += len(problems)
            verdict.examples[:0] = problems


def assess(history: Iterable[Event] | Path, scenario: Scenario, policy: str, clock_slack_s: float = 0.0) -> Report:
    """Check a history and measure it."""
    checker = Checker(scenario, policy, clock_slack_s)
    if isinstance(history, Path):
        checker.read_file(history)
        checker.finish()
    else:
        checker.judge(history)
    return measure(checker)


def measure(checker: Checker) -> Report:
    """The report of a checker that has finished."""
    scenario, policy, verdicts = checker.scenario, checker.policy, checker.verdicts
    tally, waits = checker.tally, checker.waits
    phones = [_phone(spec, checker) for spec in checker.phones]
    by_cell = defaultdict(list)
    for phone in phones:
        by_cell[phone.cell].append(phone)
    firsts, staff = _firsts(checker), _firsts(checker, {spec.phone for spec in checker.phones if spec.group.staff})
    first_s, calm_s = _times_s(firsts), _times_s(_outside_faults(firsts, checker))
    unfinished_s = _unfinished_s(checker)
    cells = [_cell(n, by_cell[n], first_s[n], calm_s[n], unfinished_s[n], checker) for n in scenario.cells]
    rates = _rates(phones)
    early = (_rate(spec, tally.phone_tokens_before_fault, tally.first_fault_s, checker) for spec in checker.phones)
    faults = fault_reports(waits.outages, checker.phones)
    prefilled = sum(work.prefilled_in_all for work in tally.work.values())
    return Report(
        **asdict(punctuality(tally.readers.values(), tally.left_s, prefilled, scenario)),
        held=all(verdict.held for verdict in verdicts.values()),
        policy=policy,
        goodput_tokens_s=round(tally.cell_tokens.total() / _measured_s(scenario), 2),
        goodput_before_fault_tokens_s=_before_fault(tally.tokens_before_fault.total(), checker),
        slowest_5_percent_tokens_s=_percentile(rates, 5),
        slowest_5_percent_before_fault_tokens_s=_percentile([rate for rate in early if rate is not None], 5),
        median_tokens_s=_percentile(rates, 50),
        under_5_tokens_s=round(sum(rate < READING_TOKENS_S for rate in rates) / max(len(rates), 1), 4),
        seats_mean=round(sum(cell.seats_mean for cell in cells), 1),
        takeovers=waits.takeovers.total(),
        handovers=waits.handovers.total(),
        longest_wait_s=round(max(waits.longest_s.values(), default=0), 4),
        longest_wait_without_fault_s=round(waits.longest_without_fault_s, 4),
        baseline_waits_over_2_s=waits.excused,
        first_token_s=Times.of([*chain(*first_s.values())]),
        first_token_outside_faults_s=Times.of([*chain(*calm_s.values())]),
        first_token_before_fault_s=_spread(
            wait for wait in firsts if scenario.warmup_s <= wait[1] < tally.first_fault_s
        ),
        staff_first_token_s=_spread(staff) if scenario.has_staff else None,
        staff_first_token_outside_faults_s=_spread(_outside_faults(staff, checker)) if scenario.has_staff else None,
        reply_s=Times.at_least([*chain(*tally.reply_times_s.values())], [*chain(*unfinished_s.values())]),
        unfinished_replies=sum(map(len, unfinished_s.values())),
        sessions=len(checker.replies),
        refusals=tally.refusals.total(),
        refusals_before_fault=tally.refusals_before_fault.total(),
        refusals_by_reason=dict(tally.reasons.most_common()),
        refused_phones=len(tally.refusals),
        put_off=dict(tally.put_off.most_common()),
        promises=dict(verdicts),
        goodput_by_5_s=[
            round(tokens / min(WINDOW_S, scenario.duration_s - index * WINDOW_S), 1)
            for index, tokens in enumerate(tally.window_tokens)
        ],
        worst_resumes=worst_by_group(faults),
        faults=faults,
        verifiers=[_verifier(server, work, scenario) for server, work in sorted(tally.work.items())],
        load_lateness_s=_lateness([load for load in checker.loads if load.of == "phones"]),
        shaper_lateness_s=_lateness([load for load in checker.loads if load.of == "shaper"]),
        worst_cell=min((cell for cell in cells if cell.phones), key=lambda cell: cell.goodput_tokens_s),
        cells=cells,
        phones=phones,
    )


def write_report(report: Struct, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=1) + b"\n")


def _measured_s(scenario: Scenario) -> float:
    return scenario.duration_s - scenario.warmup_s


def _before_fault(tokens: int, checker: Checker) -> float | None:
    measured_s = checker.tally.first_fault_s - checker.scenario.warmup_s
    return round(tokens / measured_s, 2) if measured_s > 0 else None


def _firsts(checker: Checker, phones: set[int] | None = None) -> list[FirstWait]:
    unanswered = (wait for wait in checker.unanswered(phones) if wait[2] - wait[1] > LONGEST_WAIT_S)
    return [*checker.answered(phones), *unanswered]


def _spread(firsts: Iterable[FirstWait]) -> Times:
    return Times.of([end_s - start_s for _, start_s, end_s in firsts])


def _outside_faults(firsts: list[FirstWait], checker: Checker) -> Iterable[FirstWait]:
    """The requests that met no fault anywhere, nor the time to resume after its repair.

    A server that is dead for all of the measured time just makes a smaller fleet.
    """
    scenario = checker.scenario
    faults = [
        (each.fault.t, each.repaired_s + RESUME_WITHIN_S)
        for each in checker.waits.outages
        if each.fault.kind not in KILLS or each.fault.t > scenario.warmup_s or each.repaired_s < scenario.duration_s
    ]
    return (wait for wait in firsts if not any(wait[1] <= over_s and at_s <= wait[2] for at_s, over_s in faults))


def _times_s(firsts: Iterable[FirstWait]) -> defaultdict[int, list[float]]:
    times_s = defaultdict(list)
    for cell, start_s, end_s in firsts:
        times_s[cell].append(end_s - start_s)
    return times_s


def _unfinished_s(checker: Checker) -> defaultdict[int, list[float]]:
    """By cell, how long each reply had run when its phone left or the run ended."""
    times_s = defaultdict(list)
    for reply in checker.replies.values():
        if reply.shown < reply.length:
            end_s = min(checker.tally.left_s.get(reply.phone, inf), checker.scenario.duration_s)
            times_s[reply.cell].append(max(end_s - reply.asked_s, 0))
    return times_s


def _lateness(loads: list[LoadEvent]) -> Times | None:
    """The worst of each figure over the processes."""
    rows = [(load.late_mean_ms, load.late_p50_ms, load.late_p99_ms, load.late_max_ms) for load in loads]
    worst_s = [round(max(column) / 1000, 5) for column in zip(*rows, strict=True)]
    return Times(sum(load.probes for load in loads), *worst_s) if loads else None


def _rates(phones: list[PhoneReport]) -> list[float]:
    return [phone.tokens_s for phone in phones if phone.tokens_s is not None]


def _percentile(rates: list[float], percent: int) -> float:
    return round(float(np.percentile(rates, percent)), 3) if rates else 0.0


def _rate(spec: PhoneSpec, tokens: Counter[int], until_s: float, checker: Checker) -> float | None:
    scenario = checker.scenario
    stay_s = min(checker.tally.left_s.get(spec.phone, inf), until_s) - max(spec.join_s, scenario.warmup_s)
    return round(tokens[spec.phone] / stay_s, 3) if stay_s >= min(LEAST_STAY_S, _measured_s(scenario)) else None


def _phone(spec: PhoneSpec, checker: Checker) -> PhoneReport:
    tally = checker.tally
    return PhoneReport(
        phone=spec.phone,
        cell=spec.cell,
        draft_tokens_s=spec.draft_tokens_s,
        agreement=spec.agreement,
        channel=spec.channel,
        round_trip_ms=spec.round_trip_ms,
        tokens_s=_rate(spec, tally.phone_tokens, checker.scenario.duration_s, checker),
        refusals=tally.refusals[spec.phone],
    )


def _cell(
    cell: int,
    phones: list[PhoneReport],
    first_s: list[float],
    calm_s: list[float],
    unfinished_s: list[float],
    checker: Checker,
) -> CellReport:
    tally = checker.tally
    seats = list(accumulate(tally.seat_changes[cell]))
    seats = seats[ceil(checker.scenario.warmup_s) :] or seats[-1:]
    return CellReport(
        cell=cell,
        goodput_tokens_s=round(tally.cell_tokens[cell] / _measured_s(checker.scenario), 2),
        goodput_before_fault_tokens_s=_before_fault(tally.tokens_before_fault[cell], checker),
        phones=len(phones),
        slowest_5_percent_tokens_s=_percentile(_rates(phones), 5),
        longest_wait_s=round(checker.waits.longest_s[cell], 4),
        first_token_s=Times.of(first_s),
        first_token_outside_faults_s=Times.of(calm_s),
        reply_s=Times.at_least(tally.reply_times_s[cell], unfinished_s),
        refusals=sum(phone.refusals for phone in phones),
        refusals_before_fault=tally.refusals_before_fault[cell],
        seats_least=min(seats),
        seats_mean=round(sum(seats) / len(seats), 1),
        seats_most=max(seats),
        takeovers=checker.waits.takeovers[cell],
        handovers=checker.waits.handovers[cell],
    )


def _verifier(server: int, work: Work, scenario: Scenario) -> VerifierReport:
    return VerifierReport(
        server=server,
        batches=work.batches,
        batch_fill=round(work.sequences / max(work.batches * scenario.verifiers[server].max_batch, 1), 4),
        drafted_per_sequence=round(work.drafted / max(work.sequences, 1), 3),
        prefilled_tokens_s=round(work.prefilled / _measured_s(scenario), 1),
        most_cached_tokens=work.most_cached,
        busy=round(work.busy_s / _measured_s(scenario), 4),
    )
