"""report.json: the checker's verdicts, and the figures of a run."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from math import ceil, inf
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from draftcell.lab.checker import Checker
from draftcell.lab.checks.verdicts import Promise, Verdict
from draftcell.lab.checks.waits import Outage, Wait
from draftcell.lab.events import Event
from draftcell.lab.scenario import PhoneSpec, Scenario
from draftcell.lab.tally import WINDOW_S, Work

GOOD_CHANNEL = 0.35
DELIVERY_S = 0.05  # besides the radio, how long an ack may take to reach a phone from a server that has just died
LEAST_STAY_S = 2.0  # a phone that was there for less of the measured time has no rate to speak of


class Times(Struct):
    """In seconds. All are 0 if there was nothing to time."""

    count: int = 0
    mean: float = 0.0
    p50: float = 0.0
    p99: float = 0.0
    max: float = 0.0

    @classmethod
    def of(cls, values: Sequence[float]) -> "Times":
        if not len(values):
            return cls()
        figures = np.mean(values), *np.percentile(values, [50, 99, 100])
        return cls(len(values), *(round(float(figure), 4) for figure in figures))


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
    phones: int
    slowest_5_percent_tokens_s: float
    longest_wait_s: float
    first_token_s: Times
    reply_s: Times
    refusals: int
    seats_least: int  # admitted phones, looked at every second after the warm-up
    seats_mean: float
    seats_most: int


class VerifierReport(Struct):
    server: int
    batches: int
    batch_fill: float
    drafted_per_sequence: float
    busy: float


class FaultReport(Struct):
    """Resume times run to each waiting phone's next new token, from the fault or, if that counts, the repair."""

    at_s: float
    kind: str
    target: str
    cell: int
    server: int | None
    longest_wait_s: float
    resume_s: Times
    resume_good_channel_s: Times  # channel of 0.35 or better
    resume_weak_channel_s: Times


class ProcessReport(Struct):
    name: str
    cpu_s: float
    cpu_percent: float  # of one core
    peak_memory_mb: float


class Report(Struct, kw_only=True):
    held: bool
    policy: str
    goodput_tokens_s: float
    slowest_5_percent_tokens_s: float  # the 5th percentile of the phones' rates
    longest_wait_s: float
    longest_wait_without_fault_s: float
    baseline_waits_over_2_s: int  # which only a baseline is allowed
    first_token_s: Times  # from the first attempt
    reply_s: Times
    sessions: int
    refusals: int
    refused_phones: int
    promises: dict[Promise, Verdict]
    goodput_by_5_s: list[float]  # from the start, with the warm-up
    faults: list[FaultReport]
    verifiers: list[VerifierReport]
    processes: list[ProcessReport] = []  # the runner fills in these three
    load_lateness_s: Times | None = None
    extra: dict[str, Any] = {}
    cells: list[CellReport]
    phones: list[PhoneReport]


def assess(history: Iterable[Event], scenario: Scenario, policy: str, clock_slack_s: float = 0.0) -> Report:
    """Check a history and measure it."""
    checker = Checker(scenario, policy, clock_slack_s)
    verdicts = checker.judge(history)
    tally, waits = checker.tally, checker.waits
    phones = [_phone(spec, checker) for spec in checker.phones]
    by_cell = defaultdict(list)
    for phone in phones:
        by_cell[phone.cell].append(phone)
    return Report(
        held=all(verdict.held for verdict in verdicts.values()),
        policy=policy,
        goodput_tokens_s=round(tally.cell_tokens.total() / _measured_s(scenario), 2),
        slowest_5_percent_tokens_s=_slowest(phones),
        longest_wait_s=round(max(waits.longest_s.values(), default=0), 4),
        longest_wait_without_fault_s=round(waits.longest_without_fault_s, 4),
        baseline_waits_over_2_s=waits.excused,
        first_token_s=Times.of([time for times in tally.first_token_s.values() for time in times]),
        reply_s=Times.of([time for times in tally.reply_times_s.values() for time in times]),
        sessions=len(checker.replies),
        refusals=tally.refusals.total(),
        refused_phones=len(tally.refusals),
        promises=dict(verdicts),
        goodput_by_5_s=[
            round(tokens / min(WINDOW_S, scenario.duration_s - index * WINDOW_S), 1)
            for index, tokens in enumerate(tally.window_tokens)
        ],
        faults=[_fault(outage, checker.phones) for outage in waits.outages],
        verifiers=[_verifier(server, work, scenario) for server, work in sorted(tally.work.items())],
        cells=[_cell(cell, by_cell[cell], checker) for cell in scenario.cells],
        phones=phones,
    )


def write_report(report: Struct, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=1) + b"\n")


def _measured_s(scenario: Scenario) -> float:
    return scenario.duration_s - scenario.warmup_s


def _slowest(phones: list[PhoneReport]) -> float:
    rates = [phone.tokens_s for phone in phones if phone.tokens_s is not None]
    return round(float(np.percentile(rates, 5)), 3) if rates else 0.0


def _phone(spec: PhoneSpec, checker: Checker) -> PhoneReport:
    scenario, tally = checker.scenario, checker.tally
    stay_s = min(tally.left_s.get(spec.phone, inf), scenario.duration_s) - max(spec.join_s, scenario.warmup_s)
    counts = stay_s >= min(LEAST_STAY_S, _measured_s(scenario))
    return PhoneReport(
        phone=spec.phone,
        cell=spec.cell,
        draft_tokens_s=spec.draft_tokens_s,
        agreement=spec.agreement,
        channel=spec.channel,
        round_trip_ms=spec.round_trip_ms,
        tokens_s=round(tally.phone_tokens[spec.phone] / stay_s, 3) if counts else None,
        refusals=tally.refusals[spec.phone],
    )


def _cell(cell: int, phones: list[PhoneReport], checker: Checker) -> CellReport:
    tally = checker.tally
    seats = list(accumulate(tally.seat_changes[cell]))
    seats = seats[ceil(checker.scenario.warmup_s) :] or seats[-1:]
    return CellReport(
        cell=cell,
        goodput_tokens_s=round(tally.cell_tokens[cell] / _measured_s(checker.scenario), 2),
        phones=len(phones),
        slowest_5_percent_tokens_s=_slowest(phones),
        longest_wait_s=round(checker.waits.longest_s[cell], 4),
        first_token_s=Times.of(tally.first_token_s[cell]),
        reply_s=Times.of(tally.reply_times_s[cell]),
        refusals=sum(phone.refusals for phone in phones),
        seats_least=min(seats),
        seats_mean=round(sum(seats) / len(seats), 1),
        seats_most=max(seats),
    )


def _verifier(server: int, work: Work, scenario: Scenario) -> VerifierReport:
    return VerifierReport(
        server=server,
        batches=work.batches,
        batch_fill=round(work.sequences / max(work.batches * scenario.verifier.max_batch, 1), 4),
        drafted_per_sequence=round(work.drafted / max(work.sequences, 1), 3),
        busy=round(work.busy_s / _measured_s(scenario), 4),
    )


def _fault(outage: Outage, phones: list[PhoneSpec]) -> FaultReport:
    fault = outage.fault
    from_s = fault.t if outage.counted_from_s == inf else outage.counted_from_s
    # An ack that was already on its way says nothing about resuming, so each phone's last wait to begin in time counts.
    last: dict[int, Wait] = {}
    for wait in outage.waits:
        known = 0 <= wait.phone < len(phones)
        if known and wait.start_s <= fault.t + phones[wait.phone].round_trip_ms / 2000 + DELIVERY_S:
            last[wait.phone] = wait
    resumes = [(wait.end_s - from_s, phones[wait.phone].channel) for wait in last.values() if wait.end_s >= from_s]
    return FaultReport(
        at_s=round(fault.t, 3),
        kind=fault.kind,
        target=fault.target,
        cell=fault.cell,
        server=fault.server,
        longest_wait_s=round(max((wait.end_s - wait.start_s for wait in outage.waits), default=0), 4),
        resume_s=Times.of([time for time, _ in resumes]),
        resume_good_channel_s=Times.of([time for time, channel in resumes if channel >= GOOD_CHANNEL]),
        resume_weak_channel_s=Times.of([time for time, channel in resumes if channel < GOOD_CHANNEL]),
    )
