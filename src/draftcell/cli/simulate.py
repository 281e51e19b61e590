"""`draftcell simulate`"""

import sys
from pathlib import Path

from draftcell.errors import UserError
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim import run
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.settings import ControlSettings, PolicyName

DEFAULT = ControlSettings()


def simulate(
    scenario: str,
    /,
    *,
    policy: PolicyName = DEFAULT.policy,
    draft_length: int = DEFAULT.draft_length,
    floor: float = DEFAULT.floor_tokens_s,
    equal_shares: bool = False,
    seed: int | None = None,
    out: Path | None = None,
) -> None:
    """Run a scenario as `bench` does, but in virtual time and in one process. Exits with 1 if a promise was broken.

    Example: `draftcell simulate rush-hour --policy loose --out run`

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    policy
        Who picks lengths, shares and batches.
    draft_length
        The one length that fifo uses.
    floor
        The rate that every phone should get, if the verifier can afford it.
    equal_shares
        Give every phone the same share of the uplink.
    seed
        Use this in place of the scenario's seed.
    out
        A folder for history.jsonl and report.json.
    """
    plan = load_scenario(scenario, seed)
    if not 0 <= draft_length <= MAX_DRAFT_TOKENS:
        raise UserError(f"--draft-length: must be from 0 to {MAX_DRAFT_TOKENS}")
    if not 0 <= floor <= 1000:
        raise UserError("--floor: must be from 0 to 1000")
    control = ControlSettings(policy=policy, draft_length=draft_length, floor_tokens_s=floor, equal_shares=equal_shares)
    try:
        if out is not None:
            out.mkdir(parents=True, exist_ok=True)
        report = run.simulate(plan, control, out)
    except OSError as error:
        raise UserError(f"{out}: {error.strerror}") from error
    except ViolationError as error:
        sys.exit(f"draftcell: {error}")
    print_summary(report)
    sys.exit(0 if report.held else 1)
