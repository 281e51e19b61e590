"""How long each fault kept the phones waiting, and the worst for each group of faults."""

from math import inf

from msgspec import Struct

from draftcell.lab.check.waits import FROM_REPAIR, HARMLESS, FaultOutage
from draftcell.lab.report.times import Times
from draftcell.lab.scenario.spec import PhoneSpec

GOOD_CHANNEL = 0.35
DELIVERY_S = 0.05  # besides the radio, how long an ack may take to reach a phone from a server that has just died
GROUPS = {
    "primary_crash": ("kill", "wipe", "rollback", "corrupt"),
    "primary_silence": ("pause", "partition", "mute", "deafen"),
    "primary_sick": ("hang_verifier", "full_disk", "slow_disk"),
}


class FaultReport(Struct):
    """Resume times run to each waiting phone's next new token, from the fault or, if that counts, the repair."""

    at_s: float
    kind: str
    target: str
    cell: int | None  # unless it names `servers`
    server: int | None
    servers: tuple[int, ...]
    group: str
    longest_wait_s: float  # of those that it interrupted, and of any that ended by 5 s after its repair
    resume_s: Times
    resume_good_channel_s: Times  # channel of 0.35 or better
    resume_weak_channel_s: Times


class Worst(Struct):
    faults: int
    resume_good_channel_s: float
    resume_s: float
    longest_wait_s: float


def fault_reports(outages: list[FaultOutage], phones: list[PhoneSpec]) -> list[FaultReport]:
    return [_fault(outage, _group(outage, outages), phones) for outage in outages]


def worst_by_group(faults: list[FaultReport]) -> dict[str, Worst]:
    groups = {name: [fault for fault in faults if fault.group == name] for name in sorted({f.group for f in faults})}
    return {
        name: Worst(
            len(group),
            max(fault.resume_good_channel_s.max for fault in group),
            max(fault.resume_s.max for fault in group),
            max(fault.longest_wait_s for fault in group),
        )
        for name, group in groups.items()
    }


def _group(outage: FaultOutage, outages: list[FaultOutage]) -> str:
    fault = outage.fault
    for other in outages:
        near = other is not outage and (other.fault.cell == fault.cell or fault.servers or other.fault.servers)
        if near and other.fault.t <= outage.settled_s and fault.t <= other.settled_s:
            return "overlapping"
    if fault.kind in FROM_REPAIR:
        return "whole_cell"
    if fault.kind in HARMLESS:
        return "harmless"
    if fault.target != "primary" and not (fault.servers and fault.leads):
        return "standby"
    return next((name for name, kinds in GROUPS.items() if fault.kind in kinds), "other")


def _fault(outage: FaultOutage, group: str, phones: list[PhoneSpec]) -> FaultReport:
    fault = outage.fault
    from_s = fault.t if outage.counted_from_s == inf else outage.counted_from_s
    # An ack that was already on its way says nothing about resuming, so each phone's last wait to begin in time counts.
    last: dict[int, float] = {}
    judged: dict[int, float] = {}  # as the promise was
    for wait in (wait for wait in outage.waits if 0 <= wait.phone < len(phones)):
        if wait.excused_from_s is not None:
            judged[wait.phone] = max(judged.get(wait.phone, 0.0), wait.end_s - wait.excused_from_s)
        elif wait.start_s <= fault.t + phones[wait.phone].round_trip_ms / 2000 + DELIVERY_S:
            last[wait.phone] = wait.end_s - from_s
    resumes = [(time, phones[phone].channel) for phone, time in (last | judged).items() if time >= 0]
    return FaultReport(
        at_s=round(fault.t, 3),
        kind=fault.kind,
        target=fault.target,
        cell=fault.cell,
        server=fault.server,
        servers=fault.servers,
        group=group,
        longest_wait_s=round(outage.longest_wait_s, 4),
        resume_s=Times.of([time for time, _ in resumes]),
        resume_good_channel_s=Times.of([time for time, channel in resumes if channel >= GOOD_CHANNEL]),
        resume_weak_channel_s=Times.of([time for time, channel in resumes if channel < GOOD_CHANNEL]),
    )
