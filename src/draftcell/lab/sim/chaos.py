"""Random fault schedules. The seed decides the fleets, the faults and every delay.

Every seed runs a small fleet, which most often meets a storm of faults. Most seeds then run a second fleet, whose
faults come one at a time so that every wait can be judged. Some second fleets have hundreds of phones. A third
fleet, in a quarter of the seeds, has verifiers with a cache. In a fifth of the seeds, a last fleet is under pressure.
In a tenth, a fleet whose engines are not deterministic meets a storm.
"""

import logging
import random
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import accumulate, pairwise
from math import inf
from typing import get_args

from msgspec import Struct
from msgspec.structs import replace

from draftcell.lab.check.checker import BASELINES, Checker
from draftcell.lab.check.waits import RESUME_WITHIN_S
from draftcell.lab.phones.greedy import Greedy
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import LONGEST_S, Group, Scenario, UplinkSpec, VerifierSpec, draw_phones
from draftcell.lab.sim.faults import LATE_DISK_S, Repair
from draftcell.lab.sim.machine import Hardware, Machine
from draftcell.lab.sim.pressures import PRESSURES, Pressure
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import ViolationError
from draftcell.replication import catch_up
from draftcell.replication import session_log as copy
from draftcell.settings import ControlSettings, PolicyName

# Each of these loses state. The design rides out one at a time, so the next waits until every cell is whole again.
FORGETFUL = ("wipe", "corrupt", "rollback", "lose_record", "rollback_record")
# These can put a short copy in charge. Phones must then wait for the good one, and no more state is lost in that run.
MISLEADING = ("restore_records", "one_good_disk")
CRASHES = ("kill", "power_loss", "power_cut", "blackout", "etcd_leader", "drain")
SILENCES = ("pause", "partition", "split", "mute", "deafen", "cut_one_way", "break_links")
# TCP backs off while these last, so some of their messages arrive long after the repair.
LATE = ("isolate", "cut_from_phones", "stall_links")
LONG_CUT_S = 16.0
AILMENTS = ("full_disk", "slow_disk", "hang_verifier", "clock_jump", "drop_phones", "restart_shaper", "lose_guests")
SLOWNESS = ("stutter", "pause_shaper")
OF_RECORDS = ("etcd_down", "cut_from_records", "vague_records", "late_and_listed", "late_and_listed")
KINDS = (*FORGETFUL, *MISLEADING, *CRASHES, *SILENCES, *LATE, *AILMENTS, *SLOWNESS, *OF_RECORDS, "move", "edit_fleet")
ONE_AT_A_TIME = (
    *("wipe", "rollback", "kill", "power_loss", "power_cut", "blackout", "drain", "pause", "partition", "mute"),
    *("deafen", "full_disk", "slow_disk", "hang_verifier", "clock_jump", "drop_phones", "restart_shaper", "etcd_down"),
    *("isolate", "cut_from_phones", "stutter"),
)
EMPTY_EVERY_CACHE = ("power_cut", "blackout")  # after which the time to resume follows the live text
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
CROWD = 200  # phones in one cell
CROWD_JOINS_S = 3.0
CACHED_TEXT_TOKENS = 800  # the longest prompt and reply in a fleet with a cache


class Run(Struct, frozen=True):
    """What kind of fleet to draw, and what kind of faults."""

    orderly: bool
    crowded: bool = False
    cached: bool = False  # its verifiers must prefill
    wide: bool = False  # it has many servers, which lend
    policies: tuple[PolicyName, ...] = POLICIES
    wavering: bool = False  # its engines sometimes differ


SECOND_RUNS = {  # and the share of seeds that have each
    Run(orderly=True, policies=PROMISING): 0.50,
    Run(orderly=True, crowded=True, policies=PROMISING): 0.06,
    Run(orderly=False, crowded=True): 0.02,
    None: 0.42,
}
THIRD_RUNS = {
    Run(orderly=True, cached=True, policies=PROMISING): 0.15,
    Run(orderly=False, cached=True): 0.10,
    Run(orderly=False, cached=True, wide=True): 0.02,
    None: 0.73,
}
WAVERING_RUNS = {
    Run(orderly=False, wavering=True): 0.06,
    Run(orderly=False, cached=True, wavering=True): 0.04,
    None: 0.90,
}


FLEETS = ("first", "second", "third", "wavering", *(draw.__name__ for draw in PRESSURES))


class Outcome(Struct):
    seed: int
    failure: str = ""
    faults: Counter[str] = Counter()
    epochs: int = 0
    checks: int = 0  # admissions and acks that were checked against the disks
    simulated_s: float = 0.0
    waits_judged: bool = False  # every wait of a run was held to the promises, also during its faults
    most_seated: int = 0  # in one cell at once
    fleet: str = ""  # the last that ran, which is the one that failed


def run_seed(seed: int, narrate: Callable[[str], object] | None = None, only: str | None = None) -> Outcome:
    """`only` names one of `FLEETS`. Any exception from the core counts as a failure, as it would stop a real server."""
    storm, log = Storm(seed, narrate), logging.getLogger("draftcell")
    handler, level = _Narrator(storm), log.level
    log.addHandler(handler)
    log.setLevel(logging.INFO if narrate else logging.CRITICAL)
    try:
        storm.run(only)
    except ViolationError as error:
        storm.outcome.failure = str(error)
    except Exception:
        storm.outcome.failure = traceback.format_exc(limit=-4)
    finally:
        log.removeHandler(handler)
        log.setLevel(level)
    return storm.outcome


class Storm:
    def __init__(self, seed: int, narrate: Callable[[str], object] | None) -> None:
        self.outcome = Outcome(seed, faults=Counter())
        self.trial: Trial | None = None
        self._narrate = narrate
        self._rng = random.Random(f"storm/{seed}")
        self._repairs: dict[int, tuple[str, Repair]] = {}
        self._may_forget_at = 0.0

    def say(self, sentence: str) -> None:
        if self._narrate is not None:
            self._narrate(f"{self.trial.now_s if self.trial else 0:8.3f}  {sentence}")

    def run(self, only: str | None = None) -> None:
        """Each fleet has a random stream of its own, so it runs alone just as it does among the others."""
        if only in (None, "first"):
            self._begin("first")
            self._run(Run(orderly=self._rng.random() < 0.15))
        for name, runs in ("second", SECOND_RUNS), ("third", THIRD_RUNS), ("wavering", WAVERING_RUNS):
            self._rng = random.Random(f"{name}/{self.outcome.seed}")
            if (run := self._rng.choices(list(runs), list(runs.values()))[0]) and only in (None, name):
                self._begin(name)
                self._run(run)
        weights = [*PRESSURES.values(), 1 - sum(PRESSURES.values())]
        (drawn,) = random.Random(f"pressure/{self.outcome.seed}").choices([*PRESSURES, None], weights)
        for draw in PRESSURES:
            if (draw is drawn and only is None) or draw.__name__ == only:
                self._begin(draw.__name__)
                self._press(draw(random.Random(f"{draw.__name__}/{self.outcome.seed}")))

    def _begin(self, fleet: str) -> None:
        self.trial, self._may_forget_at, self.outcome.fleet = None, 0.0, fleet
        self.say(f"Fleet: {fleet}")

    def _run(self, run: Run) -> None:
        rng, outcome, orderly = self._rng, self.outcome, run.orderly
        seed = outcome.seed
        scenario, hardware = _draw_scenario(rng, seed, orderly), _draw_hardware(rng, orderly)
        if run.crowded:
            scenario = _crowded(rng, scenario)
        if run.cached:
            scenario = _cached(rng, scenario)
        if run.wide:
            scenario = replace(scenario, servers=rng.choice((8, 12, 20)), lend=True)
        control = ControlSettings(policy=rng.choice(run.policies))
        lending = "lending" if scenario.lend else "no lending"
        self.say(f"{scenario.servers} servers, {scenario.standbys} standbys, cells {scenario.cells}, {lending}")
        self.say(f"{' + '.join(str(group.count) for group in scenario.phones)} phones, {scenario.uplink}")
        self.say(f"{control.policy}, retention {scenario.retention_s} s, {scenario.verifier}, {hardware}")
        with ExitStack() as stack:
            if not orderly and not run.crowded and rng.random() < 0.5:
                for module, name, value in SMALL_LIMITS:
                    stack.enter_context(overridden(vars(module), {name: value}))
            trial = self.trial = (WaveringTrial if run.wavering else Trial)(scenario, control, hardware, seed)
            trial.run_for(rng.uniform(1, 3) + run.crowded * CROWD_JOINS_S + run.cached * rng.uniform(0, 12))
            waits_from_s = self._one_at_a_time(trial) if orderly else self._all_at_once(trial)
            trial.settle()
            trial.run_to(waits_from_s)
            self._count(trial, trial.conclude(waits_from_s))
        outcome.waits_judged |= orderly and control.policy not in BASELINES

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
            Greedy(trial.world, partial(trial.stations[0].dial, spec), url, 0, str(spec.phone), pressure.greedy)
        trial.run_for(pressure.for_s / 2)
        checker = trial.conclude(outsiders=bool(pressure.greedy))
        if checker.waits.handovers and not scenario.faults:
            raise ViolationError(f"with no fault, cells changed servers {checker.waits.handovers.total()} times")
        for reply in checker.replies.values():
            waited_s = (checker.scenario.duration_s if reply.admitted_s is None else reply.admitted_s) - reply.asked_s
            if waited_s > pressure.starts_within_s:
                raise ViolationError(f"{reply}, of {reply.prompt_tokens} tokens, waited {waited_s:.0f} s to start")
        self._count(trial, checker)
        self.outcome.waits_judged = True

    def _count(self, trial: Trial, checker: Checker) -> None:
        outcome, seat_changes = self.outcome, checker.tally.seat_changes.values()
        outcome.epochs += sum(record.epoch for cell in trial.scenario.cells if (record := trial.record(cell)))
        outcome.checks += trial.watch.checks
        outcome.simulated_s += trial.now_s
        outcome.most_seated = max(outcome.most_seated, *(max(accumulate(changes)) for changes in seat_changes))

    def _one_at_a_time(self, trial: Trial) -> float:
        """Faults that the promises of time cover in full."""
        cached = trial.scenario.verifier.prefill_token_ms > 0
        kinds = [kind for kind in ONE_AT_A_TIME if not (cached and kind in EMPTY_EVERY_CACHE)]
        for _ in range(2):
            self._strike(trial, self._rng.choice(kinds), for_s := self._rng.uniform(0.1, 4), alone=cached)
            trial.run_for(for_s + 1)
            trial.settle()
            trial.run_for(self._rng.uniform(3, 5))  # for the phones to open their spare links again
        return 0.0

    def _all_at_once(self, trial: Trial) -> float:
        """Each run favours a few kinds of fault, since a mix of everything rarely repeats any one race."""
        rng = self._rng
        kinds, late_disks = rng.sample(KINDS, rng.randint(2, 9)), self.outcome.faults["one_good_disk"]
        gap_s, end_s = rng.choice((0.2, 0.6, 1.5)), trial.now_s + rng.uniform(5, 20)
        while trial.now_s < end_s:
            kind = rng.choice(kinds)
            self._strike(trial, kind, rng.choice((0.3, 1.5, 5, *[LONG_CUT_S] * (kind in LATE))) * rng.random())
            epochs = len(trial.store.versions[cell := rng.choice(trial.scenario.cells)])
            if rng.random() < 0.4:  # strike again just as a record changes, when a catch-up is likely to be under way
                for _ in range(150):
                    if len(trial.store.versions[cell]) == epochs:
                        trial.run_for(0.01)
                trial.run_for(rng.random() ** 3 * 0.1)
            else:
                trial.run_for(rng.expovariate(1 / gap_s))
        for number in list(self._repairs):
            self._repair(number)
        # The cells get as long as after a power cut, and then a wait may still last its 2 s.
        late_s = LATE_DISK_S if self.outcome.faults["one_good_disk"] > late_disks else 0.0
        return trial.now_s + RESUME_WITHIN_S + _prefill_s(trial) + late_s

    def _strike(self, trial: Trial, kind: str, for_s: float, alone: bool = False) -> None:
        rng = self._rng
        cell = rng.choice(trial.scenario.cells)
        members = trial.members(cell)
        machine: Machine = rng.choice((members[0], rng.choice(members), rng.choice(list(trial.machines.values()))))
        if kind in MISLEADING and isinstance(trial, WaveringTrial):
            return  # two lines of primaries may then both show tokens, and only a sound engine makes those agree
        if kind in FORGETFUL or kind == "one_good_disk":
            if not trial.whole() or trial.now_s < self._may_forget_at:
                return
            self._may_forget_at = trial.now_s + for_s
        if kind in MISLEADING:
            self._may_forget_at, trial.watch.short_copies = inf, True
        self.outcome.faults[kind] += 1
        if kind == "move":
            self._move(trial, cell)
            return
        if kind == "split" and rng.random() < 0.7:  # a deposed primary is then asked for riders' sessions
            for _ in range(rng.randint(1, 8)):
                trial.world.after(rng.uniform(0, for_s), partial(self._move, trial, rng.choice(trial.scenario.cells)))
        what, number = f"{kind} of {machine} or cell {cell}", self.outcome.faults.total()
        self.say(f"* {what}")
        self._repairs[number] = what, trial.faults.inject(kind, machine, cell)
        trial.world.after(for_s, lambda: self._repair(number))
        # A loss matters most when no running process can make up for it.
        if kind in (*FORGETFUL, "restore_records") and not alone and rng.random() < 0.3:
            self._strike(trial, "power_cut", for_s * rng.uniform(0.5, 1.5))

    def _move(self, trial: Trial, cell: int) -> None:
        """Each cell's first rider stays, since the checker wants to see every cell serve somebody."""
        movers = [spec.phone for before, spec in pairwise(draw_phones(trial.scenario)) if before.cell == spec.cell]
        trial.move(phone := self._rng.choice(movers), cell)
        self.say(f"* phone {phone} moves to cell {cell}")

    def _repair(self, number: int) -> None:
        if number in self._repairs:
            what, repair = self._repairs.pop(number)
            self.say(f"* repair: {what}")
            repair()


class _Narrator(logging.Handler):
    def __init__(self, storm: Storm) -> None:
        super().__init__()
        self._storm = storm

    def emit(self, record: logging.LogRecord) -> None:
        self._storm.say(record.getMessage())


def _draw_scenario(rng: random.Random, seed: int, orderly: bool) -> Scenario:
    servers = rng.choice((3, 3, 4, 5, 6) if orderly else (2, 3, 3, 3, 4, 4, 5, 6))
    cells = rng.sample(range(servers), rng.choice((1, 1, 2, min(3, servers))))
    crowds = [rng.choice((3, 6, 14)), *(rng.randint(1, 4) for _ in cells[1:])]
    return Scenario(
        seed=seed,
        duration_s=LONGEST_S,
        servers=servers,
        standbys=min(2 if orderly else rng.choice((1, 2, 2, 2, 3)), servers - 1),
        lend=rng.random() < 0.5,
        retention_s=rng.choice((15, 15, 900)),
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
