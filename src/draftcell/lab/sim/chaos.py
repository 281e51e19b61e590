"""Random fault schedules. The seed decides the fleets, the faults and every delay.

Every seed runs a small fleet, which most often meets a storm of faults. Most seeds then run a second fleet, whose
faults come one at a time so that every wait can be judged. Some second fleets have hundreds of phones. A third
fleet, in a quarter of the seeds, has verifiers with a cache. In a fifth of the seeds, a last fleet is under pressure.
In a quarter, a fleet whose engines are not deterministic meets a storm. Some have a fleet with `notices` and staff.
Every seed has a history of `restores`.
Three seeds in ten have a hub, whose workers also die and hang one by one.
In a fifth, a fleet changes its model.
In two fifths, a fleet has stations with a disk on site, whose backhaul is cut.
In a tenth, a fleet meets its faults while computing takes time.
In three tenths, a fleet has zones that fail whole, room for one loss or two, and often stations with no verifier.
"""

import logging
import random
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import accumulate
from typing import get_args

from msgspec import Struct
from msgspec.json import decode
from msgspec.structs import replace

from draftcell.lab.check.checker import BASELINES, Checker
from draftcell.lab.phones.greedy import GreedyPhone
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import LONGEST_S, Group, Scenario, StationSpec, UplinkSpec, VerifierSpec, draw_phones
from draftcell.lab.sim import late_erasures, switching
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.pressures import PRESSURES, Pressure
from draftcell.lab.sim.restores import Restores, draw_fleet
from draftcell.lab.sim.strikes import Strikes
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import LateError, ViolationError
from draftcell.protocol.peer import Record
from draftcell.replication import catch_up
from draftcell.replication import session_log as copy
from draftcell.settings import ControlSettings, OwnVerifier, PolicyName

# So that a cell of a dozen phones compacts its log and catches up in chunks, as a full one does.
SMALL_LIMITS = (
    (catch_up, "CHUNK_SESSIONS", 6),
    (catch_up, "PAGE_SESSIONS", 8),
    (copy, "COMPACT_EVERY_ENTRIES", 12),
    (copy, "COMPACT_AT_BYTES", 1000),
    (copy, "SHORTEST_LOG_BYTES", 3000),
)
POLICIES: tuple[PolicyName, ...] = get_args(PolicyName) + ("flow",) * 5
PROMISING = tuple(policy for policy in POLICIES if policy not in BASELINES)
SHORT_RETENTION_S = 15
CROWD = 200  # phones in one cell
CROWD_JOINS_S = 3.0
CALL_S = 2e-6  # as on a real core
CACHED_TEXT_TOKENS = 800  # the longest prompt and reply in a fleet with a cache


class RunKind(Struct, frozen=True):
    """What kind of fleet to draw, and what kind of faults."""

    orderly: bool
    crowded: bool = False
    cached: bool = False  # its verifiers must prefill
    wide: bool = False  # it has many servers, which lend
    policies: tuple[PolicyName, ...] = POLICIES
    wavering: bool = False  # its engines sometimes differ
    noticed: bool = False  # its cells have notices that keep changing, and some phones are staff's
    hub: bool = False  # one server has several cells, and all have workers
    switching: bool = False  # its model changes
    sited: bool = False  # some of its stations have a site disk
    busy: bool = False  # computing takes time
    zoned: bool = False  # its servers are in zones, and some may have no verifier


SECOND_RUNS = {  # and the share of seeds that have each
    RunKind(orderly=True, policies=PROMISING): 0.50,
    RunKind(orderly=True, crowded=True, policies=PROMISING): 0.06,
    RunKind(orderly=False, crowded=True): 0.02,
    None: 0.42,
}
THIRD_RUNS = {
    RunKind(orderly=True, cached=True, policies=PROMISING): 0.15,
    RunKind(orderly=False, cached=True): 0.10,
    RunKind(orderly=False, cached=True, wide=True): 0.02,
    None: 0.73,
}
WAVERING_RUNS = {
    RunKind(orderly=False, wavering=True): 0.20,
    RunKind(orderly=False, cached=True, wavering=True): 0.05,
    None: 0.75,
}
SWITCHING_RUNS = {
    RunKind(orderly=True, switching=True, policies=PROMISING): 0.06,
    RunKind(orderly=True, cached=True, switching=True, policies=PROMISING): 0.03,
    RunKind(orderly=False, switching=True): 0.08,
    RunKind(orderly=False, cached=True, switching=True): 0.03,
    None: 0.80,
}
HUB_RUNS = {
    RunKind(orderly=True, hub=True, policies=PROMISING): 0.08,
    RunKind(orderly=True, cached=True, hub=True, policies=PROMISING): 0.06,
    RunKind(orderly=False, hub=True): 0.08,
    RunKind(orderly=False, cached=True, hub=True): 0.08,
    None: 0.70,
}
SITED_RUNS = {
    RunKind(orderly=False, wavering=True, sited=True): 0.25,
    RunKind(orderly=False, cached=True, sited=True): 0.05,
    RunKind(orderly=True, sited=True, policies=PROMISING): 0.10,
    None: 0.60,
}
NOTICED_RUNS = {
    RunKind(orderly=True, noticed=True, policies=PROMISING): 0.03,
    RunKind(orderly=True, cached=True, noticed=True, policies=PROMISING): 0.05,
    RunKind(orderly=True, cached=True, noticed=True, hub=True, policies=PROMISING): 0.02,
    RunKind(orderly=False, cached=True, noticed=True): 0.04,
    RunKind(orderly=False, noticed=True, switching=True): 0.01,
    None: 0.85,
}
BUSY_RUNS = {
    RunKind(orderly=True, busy=True, policies=PROMISING): 0.04,
    RunKind(orderly=True, crowded=True, busy=True, policies=PROMISING): 0.01,
    RunKind(orderly=False, busy=True): 0.05,
    None: 0.90,
}
ZONED_RUNS = {
    RunKind(orderly=True, zoned=True, policies=PROMISING): 0.06,
    RunKind(orderly=True, cached=True, zoned=True, policies=PROMISING): 0.12,
    RunKind(orderly=False, zoned=True, wavering=True): 0.06,
    RunKind(orderly=False, cached=True, zoned=True): 0.06,
    None: 0.70,
}
LATER_RUNS = {"second": SECOND_RUNS, "third": THIRD_RUNS, "wavering": WAVERING_RUNS, "hub": HUB_RUNS}
LATER_RUNS |= {"models": SWITCHING_RUNS, "notices": NOTICED_RUNS, "sited": SITED_RUNS, "busy": BUSY_RUNS}
LATER_RUNS |= {"zones": ZONED_RUNS}

FLEETS = ("first", *LATER_RUNS, "restores", "erasures", *(draw.__name__ for draw in PRESSURES))


class ChaosFailure(Struct):
    fleet: str
    kind: str  # a `Harm` to text, "unsafe" for any other rule of safety, "late", or "crash"
    what: str


class SeedOutcome(Struct):
    seed: int
    failure: str = ""  # the first
    failures: list[ChaosFailure] = []  # for each fleet, at most one that is late and one that is not
    excused: Counter[str] = Counter()  # sessions, by what no design could have done better
    faults: Counter[str] = Counter()
    epochs: int = 0
    checks: int = 0  # admissions and acks that were checked against the disks
    simulated_s: float = 0.0
    waits_judged: bool = False  # every wait of a run was held to the promises, also during its faults
    most_seated: int = 0  # in one cell at once
    fleet: str = ""  # the first that failed, or else the last that ran


def run_seed(seed: int, narrate: Callable[[str], object] | None = None, only: str | None = None) -> SeedOutcome:
    """`only` names one of `FLEETS`. Any exception from the core counts as a failure, as it would stop a real server."""
    storm, log = Storm(seed, narrate), logging.getLogger("draftcell")
    handler, level = _Narrator(storm), log.level
    log.addHandler(handler)
    log.setLevel(logging.INFO if narrate else logging.CRITICAL)
    try:
        storm.run(only)
    finally:
        log.removeHandler(handler)
        log.setLevel(level)
    return storm.outcome


class Storm:
    def __init__(self, seed: int, narrate: Callable[[str], object] | None) -> None:
        self.outcome = SeedOutcome(seed, faults=Counter(), excused=Counter())
        self.trial: Trial | None = None
        self._narrate = narrate
        self._rng = random.Random(f"storm/{seed}")

    def say(self, sentence: str) -> None:
        if self._narrate is not None:
            self._narrate(f"{self.trial.now_s if self.trial else 0:8.3f}  {sentence}")

    def run(self, only: str | None = None) -> None:
        """Each fleet has a random stream of its own, so it runs alone just as it does among the others."""
        if only in (None, "first"):
            self._try("first", partial(self._run, RunKind(orderly=self._rng.random() < 0.15)))
        for name, runs in LATER_RUNS.items():
            self._rng = random.Random(f"{name}/{self.outcome.seed}")
            if (run := self._rng.choices(list(runs), list(runs.values()))[0]) and only in (None, name):
                self._try(name, partial(self._run, run))
        if only in (None, "restores"):
            self._try("restores", self._restore)
        if only in (None, "erasures"):
            self._try("erasures", self._erase_late)
        weights = [*PRESSURES.values(), 1 - sum(PRESSURES.values())]
        (drawn,) = random.Random(f"pressure/{self.outcome.seed}").choices([*PRESSURES, None], weights)
        for draw in PRESSURES:
            if (draw is drawn and only is None) or draw.__name__ == only:
                pressure = draw(random.Random(f"{draw.__name__}/{self.outcome.seed}"))
                self._try(draw.__name__, partial(self._press, pressure))

    def _try(self, fleet: str, run: Callable[[], object]) -> None:
        """A failure ends only its own fleet, so a late wait in one cannot hide lost text in the next."""
        self.trial, self.outcome.fleet = None, fleet
        self.say(f"Fleet: {fleet}")
        try:
            run()
        except ViolationError as error:
            self.outcome.failures.append(ChaosFailure(fleet, error.kind, str(error)))
        except Exception:
            self.outcome.failures.append(ChaosFailure(fleet, "crash", traceback.format_exc(limit=-4)))
        for first in self.outcome.failures[:1]:
            self.outcome.fleet, self.outcome.failure = first.fleet, first.what
        if self.trial is not None:
            self.outcome.excused.update({str(excuse): len(each) for excuse, each in self.trial.excused.items()})

    def _run(self, run: RunKind) -> None:
        rng, outcome, orderly = self._rng, self.outcome, run.orderly
        seed = outcome.seed
        scenario, hardware = _draw_scenario(rng, seed, orderly), _draw_hardware(rng, orderly)
        if run.hub:
            scenario, hardware = _hub(rng, scenario), replace(hardware, workers=rng.choice((2, 2, 3)))
        if run.busy:
            hardware = replace(hardware, call_s=CALL_S)
        if run.crowded:
            scenario = _crowded(rng, scenario)
        if run.cached:
            scenario = _cached(rng, scenario)
        if not run.crowded:
            scenario = _awkward(rng, scenario)
        if run.noticed:
            scenario = _noticed(rng, scenario)
        if run.wide:
            scenario = replace(scenario, servers=rng.choice((8, 12, 20)), lend=True)
        if run.switching:
            scenario = replace(scenario, servers=max(scenario.servers, rng.choice((4, 5, 6))))
        if run.sited:
            homes = [cell for cell in scenario.cells if cell == scenario.phones[0].cell or rng.random() < 0.3]
            scenario = replace(scenario, stations=tuple(StationSpec(server=home, site_disk=True) for home in homes))
            self.say(f"site disks at {homes}")
        if run.zoned:
            scenario = _zoned(rng, scenario)
            self.say(f"zones {[station.zone for station in scenario.stations]}, with room to lose {scenario.losses}")
            self.say(f"no verifier at {[station.server for station in scenario.stations if station.verifier.absent]}")
        control = ControlSettings(policy=rng.choice(run.policies))
        lending = "lending" if scenario.lend else "no lending"
        self.say(f"{scenario.servers} servers, {scenario.standbys} standbys, cells {scenario.cells}, {lending}")
        self.say(f"{' + '.join(str(group.count) for group in scenario.phones)} phones, {scenario.uplink}")
        self.say(f"{control.policy}, retention {scenario.retention_s} s, {scenario.verifier}, {hardware}")
        with _small_limits() if not orderly and not run.crowded and rng.random() < 0.5 else ExitStack():
            trial = self.trial = (WaveringTrial if run.wavering else Trial)(scenario, control, hardware, seed)
            custody = Custody(trial, sound=not run.wavering)
            strikes = Strikes(trial, custody, rng, outcome.faults, self.say)
            try:
                self._count(trial, trial.conclude(self._strike(run, trial, strikes)))
            except LateError as error:  # the last checks of text are made all the same
                outcome.failures.append(ChaosFailure(outcome.fleet, error.kind, str(error)))
                strikes.call_off()
                trial.conclude_text()
                if not trial.whole():
                    return
            if scenario.retention_s == SHORT_RETENTION_S and not run.crowded:
                if scenario.servers > 2 and rng.random() < 0.3:  # it keeps running, with no cell to expire its text
                    rng.choice(list(trial.machines.values())).node.drain()
                custody.await_expiry()
        outcome.waits_judged |= orderly and control.policy not in BASELINES

    def _strike(self, run: RunKind, trial: Trial, strikes: Strikes) -> float:
        """Returns the time from which waits count."""
        rng, waits_from_s = self._rng, 0.0
        trial.run_for(rng.uniform(1, 3) + run.crowded * CROWD_JOINS_S + run.cached * rng.uniform(0, 12))
        if run.switching and not run.orderly:
            switching.at_random(trial, rng, self.say)
        if run.switching and run.orderly:
            switching.in_order(trial, rng, self.say, strikes.one_at_a_time)
        elif run.orderly:
            strikes.one_at_a_time()
        else:
            waits_from_s = strikes.all_at_once(_prefill_s(trial))
            if run.switching:
                switching.run_out(trial)
        trial.settle()
        trial.run_to(waits_from_s)
        return waits_from_s

    def _restore(self) -> None:
        rng, outcome = random.Random(f"restores/{self.outcome.seed}"), self.outcome
        trial = self.trial = draw_fleet(rng, outcome.seed)
        with _small_limits() if rng.random() < 0.5 else ExitStack():
            Restores(trial, rng, outcome.faults, self.say).run()
        outcome.checks += trial.watch.checks
        outcome.simulated_s += trial.now_s

    def _erase_late(self) -> None:
        rng, outcome = random.Random(f"erasures/{self.outcome.seed}"), self.outcome
        trial = self.trial = late_erasures.draw_fleet(rng, outcome.seed)
        late_erasures.LateErasures(trial, rng, outcome.faults, self.say).run()
        outcome.checks += trial.watch.checks
        outcome.simulated_s += trial.now_s

    def _press(self, pressure: Pressure) -> None:
        """Every wait is judged. With no fault, a cell has nothing to gain by moving."""
        scenario = replace(pressure.scenario, seed=self.outcome.seed)
        self.say(str(pressure))
        trial = self.trial = Trial(scenario, ControlSettings(), pressure.hardware, scenario.seed)
        for fault in scenario.faults:
            trial.faults.plan(fault)
            self.outcome.faults[fault.kind] += 1
        trial.run_for(pressure.for_s / 2)
        if pressure.greedy:
            spec = replace(draw_phones(scenario)[0], phone=-1, channel=1.0)
            url = trial.fleet.phone_url(trial.fleet.servers[trial.primary().number])
            GreedyPhone(trial.world, partial(trial.stations[0].dial, spec), url, 0, str(spec.phone), pressure.greedy)
        trial.run_for(pressure.for_s / 2)
        checker = trial.conclude(outsiders=bool(pressure.greedy))
        if checker.waits.handovers and not scenario.faults:
            raise LateError(f"with no fault, cells changed servers {checker.waits.handovers.total()} times")
        for reply in checker.replies.values():
            waited_s = (checker.scenario.duration_s if reply.admitted_s is None else reply.admitted_s) - reply.asked_s
            if waited_s > pressure.starts_within_s:
                raise LateError(f"{reply}, of {reply.prompt_tokens} tokens, waited {waited_s:.0f} s to start")
        self._count(trial, checker)
        self.outcome.waits_judged = True

    def _count(self, trial: Trial, checker: Checker) -> None:
        outcome, seat_changes = self.outcome, checker.tally.seat_changes.values()
        records = (trial.store.versions[cell] for cell in trial.scenario.cells)
        outcome.epochs += sum(len({decode(value, type=Record).epoch for value in values}) for values in records)
        outcome.checks += trial.watch.checks
        outcome.simulated_s += trial.now_s
        outcome.most_seated = max(outcome.most_seated, *(max(accumulate(changes)) for changes in seat_changes))


class _Narrator(logging.Handler):
    def __init__(self, storm: Storm) -> None:
        super().__init__()
        self._storm = storm

    def emit(self, record: logging.LogRecord) -> None:
        self._storm.say(record.getMessage())


def _small_limits() -> ExitStack:
    stack = ExitStack()
    for module, name, value in SMALL_LIMITS:
        stack.enter_context(overridden(vars(module), {name: value}))
    return stack


def _draw_scenario(rng: random.Random, seed: int, orderly: bool) -> Scenario:
    servers = rng.choice((3, 3, 4, 5, 6) if orderly else (2, 3, 3, 3, 4, 4, 5, 6))
    cells = rng.sample(range(servers), rng.choice((1, 1, 2, min(3, servers))))
    crowds = [rng.choice((3, 6, 14)), *(rng.randint(1, 4) for _ in cells[1:])]
    return Scenario(
        seed=seed,
        duration_s=LONGEST_S,
        servers=servers,
        standbys=min(2 if orderly else rng.choice((1, 2, 2, 2, 3)), servers - 1),
        losses=2 if not orderly and seed % 4 == 3 else 1,  # most storms meet the default
        lend=rng.random() < 0.5,
        retention_s=rng.choice((SHORT_RETENTION_S, SHORT_RETENTION_S, 900)),
        station_round_trip_ms=rng.choice((0, 2, 10, 30)),
        verifier=VerifierSpec(max_batch=rng.choice((6, 8, 64)), fixed_ms=rng.choice((60, 100, 120))),
        uplink=UplinkSpec(capacity_mbit_s=40, bytes_per_draft_token=rng.choice((0, 0, 500))),
        phones=tuple(
            Group(
                cell=cell,
                count=count,
                join_s=(0, 1),
                draft_tokens_s=(3, 20),
                agreement=(0.2, 0.9),
                channel=(0.1, 1),
                round_trip_ms=(10, 100),
                prompt_bytes=(0, 100),
                reply_tokens=((0, 1), (50, 30), (100, 300)),
                think_s=((0, 0), (50, 0), (100, 3)),
                vouches=(seed + cell) % 3 > 0,
            )
            for cell, count in zip(cells, crowds, strict=True)
        ),
    )


def _crowded(rng: random.Random, scenario: Scenario) -> Scenario:
    """The first cell gets hundreds of phones, which is sometimes more than its verifier has seats for."""
    first, *others = scenario.phones
    count = rng.choice((250, 250, 400, 400, 800))
    crowd = replace(first, count=count, join_s=(0, CROWD_JOINS_S), reply_tokens=((0, 1), (20, 30), (100, 300)))
    return replace(scenario, phones=(crowd, *others), verifier=replace(scenario.verifier, max_batch=64))


def _hub(rng: random.Random, scenario: Scenario) -> Scenario:
    """The first cell's home gets further cells, of uneven sizes."""
    first = scenario.phones[0]
    cells = range(scenario.servers, scenario.servers + rng.randint(1, 3))
    groups = [replace(first, cell=cell, count=rng.choice((1, 3, 8))) for cell in cells]
    station = StationSpec(server=first.cell, cells=(first.cell, *cells))
    return replace(scenario, phones=(*scenario.phones, *groups), stations=(station,))


def _zoned(rng: random.Random, scenario: Scenario) -> Scenario:
    """Three or four zones of two or three neighbours. Each zone keeps a verifier, so that any two may be lost."""
    zones, size = rng.choice(((3, 2), (3, 3), (4, 2), (4, 2), (4, 3)))
    absent_share = rng.choice((0, 0.5, 1))
    stations = []
    for zone in range(zones):
        servers = range(zone * size, (zone + 1) * size)
        equipped = rng.choice(servers)
        for server in servers:
            absent = server != equipped and rng.random() < absent_share
            verifier = OwnVerifier(absent=True) if absent else OwnVerifier()
            stations.append(StationSpec(server=server, zone=f"z{zone}", verifier=verifier))
    lend = scenario.lend or absent_share > 0
    return replace(scenario, servers=zones * size, stations=tuple(stations), lend=lend, losses=rng.choice((1, 2)))


def _cached(rng: random.Random, scenario: Scenario) -> Scenario:
    """Often the live text is more than one verifier could prefill in 5 s, and sometimes more than a cache holds."""
    verifier = replace(
        scenario.verifier,
        fixed_ms=rng.choice((20, 60)),
        prefill_token_ms=rng.choice((0.1, 1, 2)),
        jitter=rng.choice((0, 0.2)),
        max_batch_tokens=rng.choice((None, None, 128, 512)),
        cache_tokens=rng.choice((None, 4000, 8000)),
    )
    groups = [
        replace(group, prefix=rng.choice((None, "long", "short")), prompt_bytes=(0, rng.choice((100, 2000))))
        for group in scenario.phones
    ]
    return replace(scenario, verifier=verifier, phones=tuple(groups), prefix_bytes={"long": 3000, "short": 200})


def _noticed(rng: random.Random, scenario: Scenario) -> Scenario:
    """Some outlast the retention. The checker knows a notice by one name, so all phones have the same prefix."""
    groups = [replace(group, prefix=scenario.phones[0].prefix) for group in scenario.phones]
    staff = replace(groups[0], count=rng.randint(1, 2), staff=True)
    notices = {"notice_bytes": rng.choice((300, 1200)), "notice_every_s": rng.choice((2.0, 7.0, 25.0))}
    return replace(scenario, phones=(*groups, staff), **notices)


def _awkward(rng: random.Random, scenario: Scenario) -> Scenario:
    """Some verifiers have uneven batches, and some have a slot or two, or room for less than one prompt."""
    verifier = scenario.verifier
    if rng.random() < 0.3:
        verifier = replace(verifier, jitter=rng.choice((0.2, 0.5)))
    if rng.random() < 0.2:
        verifier = replace(verifier, max_batch=rng.choice((1, 1, 2, 3)), fixed_ms=rng.choice((10, 30)))
    if rng.random() < 0.2:
        verifier = replace(verifier, max_batch_tokens=rng.choice((64, 128)))
    return replace(scenario, verifier=verifier)


def _prefill_s(trial: Trial) -> float:
    """How long one verifier could take to prefill a text for every phone, if a storm has emptied every cache."""
    scenario = trial.scenario
    tokens = (
        sum(group.count for group in scenario.phones) * CACHED_TEXT_TOKENS + sum(scenario.prefix_bytes.values()) / 4
    )
    return tokens * scenario.verifier.prefill_token_ms / 1000


def _draw_hardware(rng: random.Random, orderly: bool) -> Hardware:
    return Hardware(
        jitter_s=rng.choice((0.0005, 0.01, 0.03 if orderly else 0.08)),
        sync_s=rng.choice((0.001, 0.01, 0.05)),
        record_s=rng.choice((0.003, 0.02, 0.1)),
        launch_s=rng.choice((0.02, 0.6)),
        clock_error=rng.choice((0, 0.01, 0.05)),
        clock_offset_s=rng.choice((0, 0.1, 100_000)),
    )
