"""One simulated run, boiled down to what the study needs."""

from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
from msgspec import Struct

from draftcell.control.policies import POLICIES
from draftcell.errors import UserError
from draftcell.lab.check.events import SharesEvent
from draftcell.lab.scenario import yardstick
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import Scenario, draw_phones
from draftcell.lab.sim.run import simulate
from draftcell.lab.study.variants import VARIANTS
from draftcell.settings import ControlSettings


class Arm(Struct, frozen=True):
    """What a cell is run under."""

    control: ControlSettings
    variant: str = ""  # takes the place of the policy
    best_length: bool = False  # search for fifo's length
    best: bool = False  # search all the settings that the policy has


class Ceiling(Struct, frozen=True):
    """Asks for the linear program's answer in place of a run."""

    floor_tokens_s: float = 0.0


class StudyRun(Struct, kw_only=True):
    goodput_tokens_s: float | None  # None for a ceiling that does not exist
    slowest_5_percent_tokens_s: float = 0.0
    longest_wait_s: float = 0.0
    refused_phones: int = 0
    broken: list[str] = []  # promises, with no allowance for being a baseline
    draft_length: int = 0  # these three as set
    tree_tokens: int = 0
    fill_slots: bool = False
    drafted_per_sequence: float = 0.0
    shares: list[float] = []  # each phone's mean after the warm-up


def measure(scenario: Scenario, arm: Arm | Ceiling) -> StudyRun:
    if isinstance(arm, Ceiling):
        try:
            most = yardstick.ceiling(scenario, draw_phones(scenario), floor_tokens_s=arm.floor_tokens_s)
        except UserError:
            return StudyRun(goodput_tokens_s=None)
        return StudyRun(goodput_tokens_s=most)
    swapped = {arm.control.policy: VARIANTS[arm.variant]} if arm.variant else {}
    with TemporaryDirectory(prefix="draftcell-study-") as folder, overridden(POLICIES, swapped):
        report = simulate(scenario, arm.control, Path(folder))
        with Path(folder, "history.jsonl").open("rb") as lines:
            changes = [msgspec.json.decode(line, type=SharesEvent) for line in lines if b'"event":"shares"' in line]
    broken = {name for name, verdict in report.promises.items() if not verdict.held}
    return StudyRun(
        goodput_tokens_s=report.goodput_tokens_s,
        slowest_5_percent_tokens_s=report.slowest_5_percent_tokens_s,
        longest_wait_s=report.longest_wait_s,
        refused_phones=report.refused_phones,
        broken=sorted(broken | {"fair"} if report.baseline_waits_over_2_s else broken),
        draft_length=arm.control.draft_length,
        tree_tokens=arm.control.tree_tokens,
        fill_slots=arm.control.fill_slots,
        drafted_per_sequence=max((verifier.drafted_per_sequence for verifier in report.verifiers), default=0.0),
        shares=mean_shares(changes, len(report.phones), scenario.warmup_s, scenario.duration_s),
    )


def mean_shares(changes: list[SharesEvent], phones: int, from_s: float, to_s: float) -> list[float]:
    table, total = np.zeros(phones), np.zeros(phones)
    since_s = from_s
    for change in changes:
        now_s = min(max(change.t, from_s), to_s)
        total += table * (now_s - since_s)
        since_s = now_s
        table[[int(phone) for phone in change.set]] = list(change.set.values())
    total += table * (to_s - since_s)
    return [round(share, 7) for share in (total / (to_s - from_s)).tolist()]
