"""The cells that are studied: `rush-hour` with one thing changed at a time, and what each is run under."""

from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from draftcell.lab.scenario.spec import PACKAGED, Scenario, load_scenario
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.settings import ControlSettings, PolicyName


def vary(scenario: Scenario, **changes: Any) -> Scenario:
    """Each change goes to whichever of the verifier, the uplink and the one group of phones has its key."""
    parts: list[Any] = [scenario.verifier, scenario.uplink, *scenario.phones]
    for key, value in changes.items():
        (index,) = (index for index, part in enumerate(parts) if hasattr(part, key))
        parts[index] = replace(parts[index], **{key: value})
    return replace(scenario, verifier=parts[0], uplink=parts[1], phones=(parts[2],))


# The packaged scenarios differ in their seeds. Here they share them, so that only the change is seen.
RUSH_HOUR, TOKEN_COST, HEAVY_DRAFTS = (
    replace(load_scenario(PACKAGED / f"{name}.toml"), seed=1) for name in ("rush-hour", "token-cost", "heavy-drafts")
)
PACKED = {"rush-hour": RUSH_HOUR, "token-cost": TOKEN_COST, "heavy-drafts": HEAVY_DRAFTS}


def policy(name: PolicyName, **settings: Any) -> Arm:
    return Arm(ControlSettings(policy=name, **settings))


MODES = {
    "lockstep": policy("lockstep"),
    "loose": policy("loose"),
    "cohorts": policy("cohorts"),
    "fifo": Arm(ControlSettings(policy="fifo"), best_length=True),
    "flow": policy("flow"),
    "verifier-only": policy("verifier-only"),
}
# The rivals with all that can be done for them.
BEST_MODES = {
    "lockstep": Arm(ControlSettings(policy="lockstep"), best=True),
    "lockstep+ahead": Arm(ControlSettings(policy="lockstep", draft_ahead=True), best=True),
    "loose": Arm(ControlSettings(policy="loose"), best=True),
    "loose+ahead": Arm(ControlSettings(policy="loose", draft_ahead=True), best=True),
    "cohorts": MODES["cohorts"],
    "fifo": Arm(ControlSettings(policy="fifo"), best=True),
    "flow": MODES["flow"],
    "verifier-only": MODES["verifier-only"],
}
MODES_AND_CEILING: dict[str, Arm | Ceiling] = {**MODES, "ceiling": Ceiling()}


class Effort(Struct, frozen=True):
    seeds: int
    duration_s: float
    warmup_s: float
    shrink: int = 1  # a cell this many times smaller, in which each phone has as much verifier and uplink

    def repeats(self, cell: Scenario) -> list[Scenario]:
        verifier = cell.verifier
        cell = vary(
            cell,
            count=max(round(cell.phones[0].count / self.shrink), 2),
            max_batch=max(verifier.max_batch // self.shrink, 1),
            per_sequence_ms=verifier.per_sequence_ms * self.shrink,
            per_token_ms=verifier.per_token_ms * self.shrink,
            prefill_token_ms=verifier.prefill_token_ms * self.shrink,
            max_batch_tokens=verifier.max_batch_tokens and verifier.max_batch_tokens // self.shrink,
            cache_tokens=verifier.cache_tokens and verifier.cache_tokens // self.shrink,
            capacity_mbit_s=cell.uplink.capacity_mbit_s / self.shrink,
        )
        cell = replace(cell, duration_s=self.duration_s, warmup_s=self.warmup_s)
        return [replace(cell, seed=cell.seed + step) for step in range(self.seeds)]


FULL = Effort(seeds=3, duration_s=35, warmup_s=10)
QUICK = Effort(seeds=1, duration_s=16, warmup_s=8, shrink=8)
