"""Fleets whose trouble is their load. Each can keep every promise, if only by turning newcomers away.

Most are a station at an eighth of its size, so that they are quick: an eighth of the phones, turns a second, prefill
rate and cache.
"""

import random
from collections.abc import Callable
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from draftcell.lab.phones.greedy import HABITS, Habit
from draftcell.lab.scenario.spec import Fault, FaultKind, Group, Scenario, UplinkSpec, VerifierSpec
from draftcell.lab.sim.machine import Hardware

LOSSES: tuple[FaultKind, ...] = ("kill", "pause", "partition")
STATION = VerifierSpec(
    max_batch=32, fixed_ms=64, per_sequence_ms=0.4, per_token_ms=0.8, prefill_token_ms=0.8, cache_tokens=31_250
)
RIDERS = Group(
    count=0,
    join_s=(0, 4),
    draft_tokens_s=(5, 30),
    agreement=(0.4, 0.9),
    channel=(0.35, 1),
    round_trip_ms=(10, 60),
    prompt_bytes=(30, 300),
    reply_tokens=((0, 16), (50, 129), (90, 424), (100, 600)),
    prefix="trips",
)


class Pressure(Struct, frozen=True):
    scenario: Scenario
    for_s: float
    hardware: Hardware = Hardware()
    greedy: Habit | None = None  # of one more phone, in the second half of the run
    starts_within_s: float = inf  # every request, where the cell has room for all in their turn


def _fleet(verifier: VerifierSpec, *phones: Group, servers: int = 3, lend: bool = False) -> Scenario:
    uplink, prefixes = UplinkSpec(capacity_mbit_s=40), {"trips": 1000}
    return Scenario(
        seed=0,
        duration_s=60,
        verifier=verifier,
        uplink=uplink,
        prefix_bytes=prefixes,
        phones=phones,
        servers=servers,
        lend=lend,
    )


def _losing(rng: random.Random, scenario: Scenario, *strikes: tuple[float, int], for_s: float) -> Scenario:
    """Each strike is a time, and the cell whose primary is then lost. Half of the fleets keep room for only one."""
    faults = tuple(Fault(at_s=at_s, kind=rng.choice(LOSSES), cell=cell, for_s=for_s) for at_s, cell in strikes)
    return replace(scenario, faults=faults, losses=rng.choice((1, len(strikes))))


def train(rng: random.Random) -> Pressure:
    """A crowd joins a busy station within seconds, and its prompts must be prefilled."""
    scale = rng.choice((1, 1, 4))
    verifier = VerifierSpec(max_batch=64, fixed_ms=16 * scale, cache_tokens=250_000 // scale)
    verifier = replace(verifier, per_sequence_ms=scale / 20, per_token_ms=scale / 10, prefill_token_ms=scale / 10)
    busy = replace(RIDERS, count=rng.randint(300, 450) // scale, draft_tokens_s=(3, 10), reply_tokens=(300, 600))
    crowd = replace(busy, count=rng.randint(400, 700) // scale, join_s=(5, rng.uniform(5, 10)), reply_tokens=(30, 100))
    return Pressure(_fleet(verifier, busy, replace(crowd, prompt_bytes=(100, rng.choice((400, 800, 2000))))), 10)


def moving_train(rng: random.Random) -> Pressure:
    """A crowd moves in mid-reply, to a busy station that has none of its text."""
    riding = replace(RIDERS, count=rng.randint(25, 45), join_s=(0, 1), move_s=12, prompt_bytes=(300, 900))
    staying = replace(RIDERS, cell=3, count=rng.randint(20, 60))
    return Pressure(_fleet(STATION, riding, staying, servers=4, lend=rng.random() < 0.3), 14)


def mixed_prompts(rng: random.Random) -> Pressure:
    """Many short requests keep the cache nearly full, and a few long ones must still start."""
    verifier = replace(STATION, max_batch=8, prefill_token_ms=0.2, cache_tokens=rng.choice((3000, 4000)))
    short = replace(RIDERS, count=rng.randint(25, 40), prompt_bytes=(200, 400), reply_tokens=(20, 40))
    long = replace(short, count=rng.randint(1, 3), join_s=(5, 8), prompt_bytes=(2000, 4000), think_s=60)
    return Pressure(_fleet(verifier, short, long), 34, starts_within_s=30)


def slow_verifier(rng: random.Random) -> Pressure:
    """A small real model on a few cores, at full size, with more riders than it can serve."""
    verifier = VerifierSpec(
        max_batch=rng.choice((16, 64)), fixed_ms=35, cache_tokens=50_000, jitter=rng.choice((0, 0.2))
    )
    verifier = replace(verifier, per_token_ms=rng.uniform(2, 8), prefill_token_ms=rng.uniform(1, 4))
    crowd = replace(RIDERS, count=rng.randint(150, 300), prompt_bytes=(60, 100), reply_tokens=(15, 100))
    return Pressure(_fleet(verifier, crowd), 20)


def full_heirs(rng: random.Random) -> Pressure:
    """Every station is as full as its verifier allows, and one server is lost."""
    servers = rng.choice((3, 4))
    crowds = replace(RIDERS, cells=servers, count=rng.randint(50, 62), draft_tokens_s=(3, 10), prefix=None)
    fleet = _fleet(VerifierSpec(max_batch=4, fixed_ms=85), crowds, servers=servers, lend=rng.random() < 0.7)
    return Pressure(_losing(rng, fleet, (9, 0), for_s=9), 18)


def lost_helper(rng: random.Random) -> Pressure:
    """A full station's server is lost, and then a neighbour that checks some of its sessions."""
    full = replace(RIDERS, count=rng.randint(60, 100), prompt_bytes=(100, 900), draft_tokens_s=(3, 10))
    fleet = _fleet(STATION, full, replace(full, cell=1, cells=4, count=rng.randint(5, 18)), servers=5, lend=True)
    second_s = 14 + rng.uniform(3, 7)
    return Pressure(_losing(rng, fleet, (14, 0), (second_s, rng.choice((3, 4))), for_s=12), second_s + 1)


def greedy_phone(rng: random.Random) -> Pressure:
    verifier = replace(STATION, max_batch=rng.choice((8, 64)), prefill_token_ms=rng.choice((0.1, 0.8)))
    fleet = _fleet(verifier, replace(RIDERS, count=rng.randint(6, 20), join_s=(0, 1)))
    return Pressure(fleet, 8, Hardware(call_s=rng.choice((0, 2e-6))), greedy=rng.choice(HABITS))


def slow_disks(rng: random.Random) -> Pressure:
    """All are as slow, so no handover could help."""
    fleet = _fleet(VerifierSpec(max_batch=8, fixed_ms=60), replace(RIDERS, count=rng.randint(5, 40)))
    return Pressure(fleet, 12, Hardware(sync_s=rng.uniform(0.2, 0.5)))


def short_of_cpu(rng: random.Random) -> Pressure:
    """A crowd asks at once, on a quick verifier. Work that grows with the crowd shows only near full size."""
    verifier = VerifierSpec(max_batch=64, fixed_ms=9, per_token_ms=0.025, prefill_token_ms=0.03, cache_tokens=1_000_000)
    asking = {"prompt_bytes": (100, 3000), "reply_tokens": (8, 60), "think_s": (2, 10)}
    crowd = replace(RIDERS, count=rng.randint(500, 1000), join_s=(0, rng.uniform(1, 4)), **asking)
    return Pressure(_fleet(verifier, crowd), 2, Hardware(call_s=rng.uniform(1.5e-6, 4e-6)))


def wide_fleet(rng: random.Random) -> Pressure:
    """More text than a few neighbours could prefill in time, and many servers to share it."""
    servers = rng.choice((10, 14, 20, 34))
    busy = replace(RIDERS, count=rng.randint(40, 70), prompt_bytes=(100, 900), draft_tokens_s=(3, 10))
    quiet = replace(busy, cell=1, cells=servers - 1, count=1, reply_tokens=(5, 30), think_s=(2, 10))
    fleet = _fleet(STATION, busy, quiet, servers=servers, lend=True)
    strikes = [(9.0, 0), (9 + rng.uniform(0, 3), rng.randrange(3, servers - 2))][: rng.randint(1, 2)]
    return Pressure(_losing(rng, fleet, *strikes, for_s=rng.uniform(1, 5)), 12)


PRESSURES: dict[Callable[[random.Random], Pressure], float] = {  # and the share of seeds that have each
    train: 0.02,
    moving_train: 0.015,
    mixed_prompts: 0.02,
    slow_verifier: 0.025,
    full_heirs: 0.015,
    lost_helper: 0.015,
    greedy_phone: 0.04,
    slow_disks: 0.02,
    short_of_cpu: 0.005,
    wide_fleet: 0.01,
}
