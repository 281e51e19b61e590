"""How many verifiers a fleet needs to keep its riders on time through the loss of a zone.

A whole fleet is too slow to simulate. So each size is tried on a slice: one verifier from each of a few zones, with
its part of the asks. A wider pool evens out its load better than a slice does, so the answer errs towards more.
"""

from dataclasses import dataclass
from itertools import pairwise
from math import ceil
from statistics import fmean

from msgspec.structs import replace

from draftcell.lab.plan.riders import NO_DRAFTS, station
from draftcell.lab.plan.workers import simulate_in_view
from draftcell.lab.scenario.limit import least_busy_s
from draftcell.lab.scenario.spec import Fault, Scenario, Spread, StationSpec, points
from draftcell.models.standin.words import TOKEN_BYTES
from draftcell.settings import ControlSettings, OwnVerifier

ON_TIME = 0.99
MOST_ZONES = 5  # in a slice
LEAST_STATIONS = 3  # so that a cell's standbys need no verifier either
STATION_ASKS_S = 40  # at most, so that no cell runs out of seats
WARMUP_S, LOSS_AT_S = 5, 15
SHORTEST_S, LONGEST_S = 60, 200
ENOUGH_ASKS = 1000  # to tell 99% from 98%
STEP = 1.1  # from one size to the next
MOST_OVER_LIMIT = 3  # if that many are not enough, something other than verifiers is lacking


@dataclass(frozen=True)
class FleetDemand:
    asks_s: float
    zones: int
    losses: int  # the zones that are lost together, which are fewer than a slice has


@dataclass(frozen=True)
class Tried:
    verifiers: int
    on_time: float
    first_token_s: float  # at p99
    held: bool

    @property
    def enough(self) -> bool:
        return self.held and self.on_time >= ON_TIME


def always_busy(scenario: Scenario, demand: FleetDemand) -> float:
    """How many verifiers the asks would keep busy if every batch were full, and nothing prefilled twice."""
    if recording := scenario.recording:
        prompt_bytes = fmean(map(len, recording.prompts))
        reply_tokens = fmean(len(line.reply) for line in recording.lines.values())
    else:
        groups = station(scenario, NO_DRAFTS, ENOUGH_ASKS).phones
        counts = [group.count for group in groups]
        prompt_bytes = fmean([_mean(group.prompt_bytes) for group in groups], counts)
        reply_tokens = fmean([_mean(group.reply_tokens) for group in groups], counts)
    return demand.asks_s * least_busy_s(scenario.verifier, prompt_bytes / TOKEN_BYTES, reply_tokens)


def _mean(spread: Spread | None) -> float:
    return sum((x1 - x0) * (y0 + y1) / 2 for (x0, y0), (x1, y1) in pairwise(points(spread))) / 100


def sizes(busy: float, demand: FleetDemand) -> list[int]:
    """The fleets to try, with as many verifiers in each zone. The first is the least whose survivors could keep up."""
    each = [max(ceil(busy / (demand.zones - demand.losses)), 1)]
    while each[-1] < MOST_OVER_LIMIT * each[0]:
        each.append(max(round(STEP * each[-1]), each[-1] + 1))
    return [demand.zones * count for count in each]


def try_size(scenario: Scenario, demand: FleetDemand, verifiers: int) -> Tried:
    report = simulate_in_view(f"{verifiers} verifiers", fleet_slice(scenario, demand, verifiers), ControlSettings())
    return Tried(verifiers, report.on_time, report.first_token_s.p99, report.held)


def fleet_slice(scenario: Scenario, demand: FleetDemand, verifiers: int) -> Scenario:
    """Stations with no verifier, whose riders ask once and do not draft. Some zones are soon lost, for good."""
    zones = min(demand.zones, MOST_ZONES)
    asks_s = demand.asks_s * zones / verifiers
    stations = max(ceil(asks_s / STATION_ASKS_S), LEAST_STATIONS)
    duration_s = min(max(ENOUGH_ASKS / asks_s, SHORTEST_S), LONGEST_S)
    timed = replace(scenario, duration_s=duration_s, warmup_s=WARMUP_S, faults=())
    one = station(timed, NO_DRAFTS, ceil(asks_s * duration_s / stations), passing=True)
    lost = tuple(range(stations, stations + demand.losses))
    return replace(
        one,
        servers=stations + zones,
        lend=True,
        losses=demand.losses,
        stations=tuple(StationSpec(server=number, verifier=OwnVerifier(absent=True)) for number in range(stations)),
        phones=tuple(replace(group, cells=stations) for group in one.phones),
        faults=(Fault(at_s=LOSS_AT_S, kind="kill", servers=lost, for_s=duration_s),),
    )
