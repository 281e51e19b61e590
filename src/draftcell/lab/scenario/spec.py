"""Scenario files: a crowd of phones, the stand-ins that serve it, and the faults that befall them."""

import random
import string
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator
from itertools import count, pairwise
from math import ceil
from pathlib import Path
from typing import Annotated, Literal, cast

from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from draftcell.control.policies import POLICIES
from draftcell.errors import UserError
from draftcell.models.standin.recording import Recording, load_recording
from draftcell.protocol.limits import MAX_NOTICE_BYTES, MAX_PROMPT_BYTES, MAX_REPLY_TOKENS
from draftcell.settings import (
    BatchSize,
    BatchTokens,
    CellSettings,
    ControlSettings,
    FileName,
    Fleet,
    Jitter,
    Losses,
    Milliseconds,
    ModelSettings,
    Name,
    OwnVerifier,
    ServerSettings,
    SettingsTable,
    TokenLimit,
)
from draftcell.tomlfile import read_toml

PACKAGED = Path(__file__).parents[1] / "scenarios"
FIRST_PORT = 7400
LONGEST_S = 1_000_000
USUAL_REPLY_S = 4.0  # only sizes the load generator
MOST_PHONES = 1_000_000
MOST_SEED = 2**63 - 1
MOST_PREFIX_BYTES = MAX_PROMPT_BYTES
SPREAD_FORMS = "a number, [low, high], or [percentile, value] points from 0 to 100"

Spread = Annotated[float | tuple[float | tuple[float, float], ...], Meta(description=SPREAD_FORMS)]
Seconds = Annotated[float, Meta(ge=0, le=LONGEST_S)]
CellId = Annotated[int, Meta(ge=0, lt=2**31)]
ServerNumber = Annotated[int, Meta(ge=0)]
PrefixSizes = Annotated[
    dict[Name, Annotated[int, Meta(ge=1, le=MOST_PREFIX_BYTES)]],
    Meta(description=f"a table of names, each with a length from 1 to {MOST_PREFIX_BYTES}"),
]
Target = Literal["primary", "standby"]
FaultKind = Literal[
    "kill",
    "pause",
    "partition",
    "backhaul_cut",
    "wipe",
    "rollback",
    "power_cut",
    "drop_phones",
    "dead_air",
    "new_address",
    "mute",
    "deafen",
    "drain",
    "corrupt",
    "full_disk",
    "slow_disk",
    "hang_verifier",
    "clock_jump",
    "restart_shaper",
    "etcd_down",
    "etcd_leader",
    "lose_record",
    "rollback_record",
]
# These befall a cell or the record store, so they cannot name `servers`.
NOT_OF_SERVERS = {
    "drop_phones",
    "dead_air",
    "new_address",
    "restart_shaper",
    "lose_record",
    "rollback_record",
    "etcd_down",
    "etcd_leader",
}

_LETTERS = ((string.ascii_lowercase + " " * 6) * 8).encode()  # one for each value of a byte
_SPREAD_RANGES = {
    "join_s": (0, LONGEST_S),
    "stay_s": (0, LONGEST_S),
    "move_s": (1, LONGEST_S),
    "draft_tokens_s": (0.001, 100_000),
    "agreement": (0, 1),
    "channel": (1e-6, 1),
    "round_trip_ms": (0, 60_000),
    "prompt_bytes": (0, MAX_PROMPT_BYTES),
    "reply_tokens": (1, MAX_REPLY_TOKENS),
    "think_s": (0, LONGEST_S),
    "confidence_bias": (0, 100),
    "fading": (0, 1),
    "gap_s": (1, LONGEST_S),
    "for_s": (0, LONGEST_S),
}


def points(spread: Spread | None) -> list[tuple[float, float]]:
    """Any spread as [percentile, value] points; none if it is not well formed."""
    if spread is None:
        return []
    if isinstance(spread, int | float):
        return [(0, spread), (100, spread)]
    pairs = [point for point in spread if not isinstance(point, int | float)]
    if not pairs and len(spread) == 2:
        low, high = cast(tuple[float, float], spread)
        return [(0, low), (100, high)] if low <= high else []
    if len(pairs) < max(len(spread), 2) or (pairs[0][0], pairs[-1][0]) != (0, 100):
        return []
    return pairs if all(left[0] <= right[0] for left, right in pairwise(pairs)) else []


def draw(spread: Spread | None, rng: random.Random) -> float:
    """Always takes one number from `rng`, so that changing one spread leaves the other draws alone."""
    percentile = rng.random() * 100
    (x0, y0), (x1, y1) = next(pair for pair in pairwise(points(spread)) if percentile < pair[1][0])
    return y0 + (y1 - y0) * (percentile - x0) / (x1 - x0)


def random_text(size_bytes: int, rng: random.Random) -> str:
    return rng.randbytes(size_bytes).translate(_LETTERS).decode()


def _check_spreads(table: SettingsTable) -> None:
    for key, (least, most) in _SPREAD_RANGES.items():
        if (spread := getattr(table, key, None)) is None:
            continue
        if not points(spread):
            raise ValueError(f"{key}: must be {SPREAD_FORMS}")
        if not all(least <= value <= most for _, value in points(spread)):
            raise ValueError(f"{key}: every value must be from {least} to {most}")


class VerifierSpec(SettingsTable, frozen=True, kw_only=True):
    max_batch: BatchSize
    fixed_ms: Milliseconds
    per_sequence_ms: Milliseconds = 0.0
    per_token_ms: Milliseconds = 0.0
    prefill_token_ms: Milliseconds = 0.0
    jitter: Jitter = 0.0
    max_batch_tokens: BatchTokens | None = None
    cache_tokens: TokenLimit | None = None


class StationSpec(SettingsTable, frozen=True, kw_only=True):
    """A server that differs from the rest."""

    server: ServerNumber
    cells: tuple[CellId, ...] = ()  # whose home it is
    zone: Name | None = None  # as in `ServerSettings`
    verifier: OwnVerifier = OwnVerifier()
    site_disk: bool = False  # as in `CellSettings`, which says what it gains, why it is off, and when to turn it on


class UplinkSpec(SettingsTable, frozen=True, kw_only=True):
    capacity_mbit_s: Annotated[float, Meta(gt=0, le=1e6)]
    bytes_per_draft_token: Annotated[int, Meta(ge=0, le=65_536)] = 0
    packet_overhead_bytes: Annotated[int, Meta(ge=0, le=1400)] = 52


class Group(SettingsTable, frozen=True, kw_only=True):
    cell: CellId = 0
    cells: Annotated[int, Meta(ge=1, le=1000)] = 1  # `count` phones in each of this many cells, from `cell` up
    count: Annotated[int, Meta(ge=0, le=MOST_PHONES)]
    join_s: Spread = 0.0
    stay_s: Spread | None = None
    questions: Annotated[int, Meta(ge=1)] | None = None  # after which a phone leaves
    move_s: Spread | None = None  # between moves to the next cell and back
    draft_tokens_s: Spread
    agreement: Spread | None = None  # these three may be left out only with `replies`
    prompt_bytes: Spread | None = None
    reply_tokens: Spread | None = None
    agreement_drift: Annotated[float, Meta(ge=0, le=1)] = 0.0
    channel: Spread
    round_trip_ms: Spread
    think_s: Spread = 0.0
    prefix: Name | None = None
    ranked: Annotated[int, Meta(ge=0, le=4)] = 0  # guesses a step; 0 is a plain drafter, with no confidences
    confidence_bias: Spread = 1.0
    fading: Spread = 0.0
    vouches: bool = True  # phones of 0.4.0 cannot, and so wait at a cell that is in doubt
    staff: bool = False

    def __post_init__(self) -> None:
        _check_spreads(self)

    @property
    def at_once(self) -> float:
        """About how many are there together. Riders who ask a few questions and leave make way for later ones."""
        if self.questions is None:
            return self.count
        stay_s = self.questions * (USUAL_REPLY_S + points(self.think_s)[-1][1])
        spans = ((end - start, until_s - from_s) for (start, from_s), (end, until_s) in pairwise(points(self.join_s)))
        busiest = max(percent / 100 * stay_s / max(span_s, stay_s / 100) for percent, span_s in spans)
        return self.count * min(busiest, 1)


class Fault(SettingsTable, frozen=True, kw_only=True):
    at_s: Seconds
    kind: FaultKind
    target: Target = "primary"
    cell: CellId = 0
    servers: Annotated[tuple[ServerNumber, ...], Meta(min_length=1)] | None = None
    for_s: Seconds

    def __post_init__(self) -> None:
        if self.servers is None:
            return
        if self.kind in NOT_OF_SERVERS:
            raise ValueError(f"servers: {self.kind} is not a fault of servers, so give its cell")
        if self.cell or self.target != "primary":
            raise ValueError("servers: give these, or else target and cell")
        if len(set(self.servers)) < len(self.servers):
            raise ValueError("servers: names one twice")


class RandomFaults(SettingsTable, frozen=True, kw_only=True):
    """Faults one after another, drawn from the scenario's seed. Each kind comes once before any comes again."""

    kinds: Annotated[tuple[FaultKind, ...], Meta(min_length=1)]
    gap_s: Spread  # from one repair to the next fault
    for_s: Spread

    def __post_init__(self) -> None:
        _check_spreads(self)


class Scenario(SettingsTable, frozen=True, kw_only=True):
    seed: Annotated[int, Meta(ge=0, le=MOST_SEED)]
    duration_s: Annotated[float, Meta(gt=0, le=LONGEST_S)]
    warmup_s: Seconds = 0.0
    servers: Annotated[int, Meta(ge=2, le=1000)] = 3
    # Gains: about 1.8 times one verifier's ceiling on `match-day`. Off, unlike a fleet file's, so that a scenario
    # measures one verifier. Turn it on to measure a fleet that shares them. See journal/lending.md.
    lend: bool = False
    standbys: Annotated[int, Meta(ge=1, le=4)] = 2
    losses: Losses = 1
    retention_s: Annotated[int, Meta(ge=15, le=86_400)] = 900
    station_round_trip_ms: Milliseconds = 0.0
    replies: FileName | None = None  # recorded text, in place of the hash
    # As `corpus` in `Fleet`, which says what it gains, why it is off, and when to turn it on.
    corpus: FileName | None = None
    verifier: VerifierSpec
    uplink: UplinkSpec
    prefix_bytes: PrefixSizes = field(default_factory=dict)
    notice_bytes: Annotated[int, Meta(ge=32, le=MAX_NOTICE_BYTES)] | None = None  # of each cell's own
    notice_every_s: Annotated[float, Meta(ge=1, le=LONGEST_S)] | None = None  # or else it never changes
    stations: tuple[StationSpec, ...] = ()
    phones: Annotated[tuple[Group, ...], Meta(min_length=1)]
    faults: tuple[Fault, ...] = ()
    random_faults: RandomFaults | None = None

    def __post_init__(self) -> None:
        if self.warmup_s >= self.duration_s:
            raise ValueError(f"warmup_s: must be less than duration_s, which is {self.duration_s:g}")
        if not 0 < sum(group.count * group.cells for group in self.phones) <= MOST_PHONES:
            raise ValueError(f"phones: the counts must add up to between 1 and {MOST_PHONES}")
        if self.notice_every_s and not self.notice_bytes:
            raise ValueError("notice_every_s: needs notice_bytes")
        self._check_stations()
        homes = self.homes
        for index, group in enumerate(self.phones):
            for key in () if self.replies else ("agreement", "prompt_bytes", "reply_tokens"):
                if getattr(group, key) is None:
                    raise ValueError(f"phones[{index}].{key}: missing; it must be {SPREAD_FORMS}")
            if group.prefix is not None and group.prefix not in self.prefix_bytes:
                raise ValueError(f"phones[{index}].prefix: must be a name in [prefix_bytes], not {group.prefix!r}")
            room = next(step for step in count() if group.cell + step not in homes)
            if not room:
                allowed = f"from 0 to {self.servers - 1}, a server's number, or among a station's cells"
                raise ValueError(f"phones[{index}].cell: must be {allowed}")
            if group.cells > room:
                raise ValueError(f"phones[{index}].cells: must be from 1 to {room}, so that each has a home server")
            if group.move_s is not None and len(self.cells) < 2:
                raise ValueError(f"phones[{index}].move_s: needs a second cell to move to")
        for index, fault in enumerate(self.faults):
            if fault.servers and max(fault.servers) >= self.servers:
                raise ValueError(f"faults[{index}].servers: each must be from 0 to {self.servers - 1}")
            if fault.cell not in self.cells and not fault.servers:
                raise ValueError(f"faults[{index}].cell: must be a cell with phones, one of {self.cells}")
            if fault.at_s >= self.duration_s:
                raise ValueError(f"faults[{index}].at_s: must be less than duration_s, which is {self.duration_s:g}")

    def _check_stations(self) -> None:
        for index, station in enumerate(self.stations):
            key, earlier = f"stations[{index}]", self.stations[:index]
            if station.server >= self.servers:
                raise ValueError(f"{key}.server: must be from 0 to {self.servers - 1}")
            if any(station.server == other.server for other in earlier):
                raise ValueError(f"{key}.server: an earlier station is server {station.server} too")
            if taken := [cell for other in earlier for cell in other.cells if cell in station.cells]:
                raise ValueError(f"{key}.cells: an earlier station is the home of cell {taken[0]} too")
            if station.verifier.threads or station.verifier.cache_mb:
                raise ValueError(f"{key}.verifier: threads and cache_mb are for real models, and not the stand-in")
            station.verifier.check(f"{key}.verifier", self.verifier.prefill_token_ms)

    def __hash__(self) -> int:
        return hash((self.seed, self.verifier, self.phones))  # the default would fail on the table of prefixes

    @property
    def cells(self) -> list[int]:
        return sorted({cell for cell, _ in self.placed()})

    @property
    def homes(self) -> dict[int, int]:
        """The server of each cell that may have phones."""
        stationed = {cell: station.server for station in self.stations for cell in station.cells}
        return {server: server for server in range(self.servers)} | stationed

    @property
    def verifiers(self) -> defaultdict[int, VerifierSpec]:
        """By server."""
        own = {station.server: station.verifier.over(self.verifier) for station in self.stations}
        return defaultdict(lambda: self.verifier, own)

    @property
    def present_verifiers(self) -> dict[int, VerifierSpec]:
        """By server, without the servers that have none."""
        absent, verifiers = {station.server for station in self.stations if station.verifier.absent}, self.verifiers
        return {server: verifiers[server] for server in range(self.servers) if server not in absent}

    @property
    def phone_counts(self) -> Counter[int]:
        return sum((Counter({cell: group.count}) for cell, group in self.placed()), Counter[int]())

    def phones_at_once(self, cells: Container[int]) -> int:
        return ceil(sum(group.at_once for cell, group in self.placed() if cell in cells))

    @property
    def recording(self) -> Recording | None:
        return load_recording(self.replies) if self.replies else None

    @property
    def prefixes(self) -> dict[str, str]:
        """Each prefix's text, which follows from the seed and its name."""
        sizes = self.prefix_bytes.items()
        return {name: random_text(size, random.Random(f"{self.seed}/prefix/{name}")) for name, size in sizes}

    @property
    def has_staff(self) -> bool:
        return any(group.staff for group in self.phones)

    def placed(self) -> list[tuple[int, Group]]:
        return [(group.cell + step, group) for group in self.phones for step in range(group.cells)]


class PhoneSpec(Struct, frozen=True, kw_only=True):
    """One phone's true parameters. Neither its client code nor the server may see them."""

    phone: int
    cell: int
    seed: int  # for its drafter and its draws for each request
    join_s: float
    stay_s: float | None  # counted from `join_s`
    draft_tokens_s: float
    agreement: float
    channel: float
    round_trip_ms: float
    confidence_bias: float = 1.0
    fading: float = 0.0
    group: Group  # holds the spreads that are drawn for each request


def scenario_path(source: str | Path) -> Path:
    """The file itself, or else the packaged scenario of that name."""
    names = sorted(path.stem for path in PACKAGED.glob("*.toml"))
    if str(source) in names and not Path(source).is_file():
        return PACKAGED / f"{source}.toml"
    if not Path(source).exists():
        raise UserError(f"{source}: no such file; the packaged scenarios are {', '.join(names)}")
    return Path(source)


def load_scenario(source: str | Path, seed: int | None = None) -> Scenario:
    """Read a scenario, with another seed if one is given. Its random faults come back drawn, among `faults`."""
    scenario = read_toml(path := scenario_path(source), Scenario)
    replies, corpus = (name and str(path.absolute().parent / name) for name in (scenario.replies, scenario.corpus))
    scenario = replace(scenario, replies=replies, corpus=corpus)
    if replies:
        load_recording(replies)  # so that a bad file is reported before anything starts
    if seed is not None:
        if not 0 <= seed <= MOST_SEED:
            raise UserError(f"--seed: must be from 0 to {MOST_SEED}")
        scenario = replace(scenario, seed=seed)
    return replace(scenario, faults=(*scenario.faults, *_draw_faults(scenario)), random_faults=None)


def _draw_faults(scenario: Scenario) -> Iterator[Fault]:
    if (plan := scenario.random_faults) is None:
        return
    rng = random.Random(f"{scenario.seed}/faults")
    at_s = scenario.warmup_s
    while True:
        for kind in rng.sample(plan.kinds, len(plan.kinds)):
            for_s, gap_s = round(draw(plan.for_s, rng), 1), round(draw(plan.gap_s, rng), 1)
            if at_s + for_s + gap_s > scenario.duration_s:
                return
            target: Target = "primary" if rng.random() < 0.5 else "standby"
            yield Fault(at_s=round(at_s, 1), kind=kind, target=target, cell=rng.choice(scenario.cells), for_s=for_s)
            at_s += for_s + gap_s


def draw_phones(scenario: Scenario, only_cells: Container[int] | None = None) -> list[PhoneSpec]:
    """Each phone draws from a generator of its own, so no policy or split over processes changes it."""
    places = enumerate(place for place in scenario.placed() for _ in range(place[1].count))
    wanted = ((phone, place) for phone, place in places if only_cells is None or place[0] in only_cells)
    return [_draw_phone(phone, cell, group, scenario) for phone, (cell, group) in wanted]


def _draw_phone(phone: int, cell: int, group: Group, scenario: Scenario) -> PhoneSpec:
    seed, recording = scenario.seed, scenario.recording
    rng, optional = random.Random(f"{seed}/{phone}"), random.Random(f"{seed}/{phone}/optional")
    return PhoneSpec(
        phone=phone,
        cell=cell,
        seed=rng.getrandbits(63),
        join_s=draw(group.join_s, rng),
        draft_tokens_s=draw(group.draft_tokens_s, rng),
        agreement=draw(recording.agreement if recording else group.agreement, rng),
        channel=draw(group.channel, rng),
        round_trip_ms=draw(group.round_trip_ms, rng),
        stay_s=None if group.stay_s is None else draw(group.stay_s, rng),
        confidence_bias=draw(group.confidence_bias, optional),
        fading=draw(group.fading, optional),
        group=group,
    )


def fleet_for(scenario: Scenario, control: ControlSettings, ports: Iterator[int] | None = None) -> Fleet:
    """The scenario's servers and cells on loopback, with ports taken from `ports`, or from 7400 up."""
    port: Callable[[], int] = (ports or count(FIRST_PORT)).__next__
    verifier, uplink = scenario.verifier, scenario.uplink
    homes = scenario.homes
    disks = {station.server: f"s{station.server}-disk" for station in scenario.stations if station.site_disk}
    servers = [ServerSettings(name=f"s{number}") for number in range(scenario.servers)]
    for station in scenario.stations:
        servers[station.server] = replace(servers[station.server], zone=station.zone, verifier=station.verifier)
    servers += [ServerSettings(name=name, disk_only=True) for name in disks.values()]
    return Fleet(
        servers=tuple(replace(server, port=port(), peer_port=port(), admin_port=port()) for server in servers),
        cells=tuple(
            CellSettings(
                id=cell,
                home=f"s{homes[cell]}",
                capacity_mbit_s=uplink.capacity_mbit_s,
                bytes_per_draft_token=uplink.bytes_per_draft_token,
                packet_overhead_bytes=uplink.packet_overhead_bytes,
                shaper=f"127.0.0.1:{port()}",
                site_disk=disks.get(homes[cell]),
            )
            for cell in scenario.cells
        ),
        standbys=min(scenario.standbys, scenario.servers - 1),
        losses=scenario.losses,
        lend=scenario.lend,
        retention_s=scenario.retention_s,
        model=ModelSettings(seed=scenario.seed, replies=scenario.replies, **asdict(verifier)),
        control=replace(control, as_published=not POLICIES[control.policy].keeps_promise),
        prefixes=scenario.prefixes,
        corpus=scenario.corpus,
    )
