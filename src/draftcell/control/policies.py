"""The policies, by name."""

from draftcell.control.base import Controller
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.flow.policy import Flow
from draftcell.control.policy import Policy
from draftcell.control.rivals.cohorts import Cohorts
from draftcell.control.rivals.fifo import Fifo
from draftcell.control.rivals.rounds import Lockstep, Loose, Naive
from draftcell.control.rivals.tetris import Tetris
from draftcell.control.rivals.verifier_only import VerifierOnly
from draftcell.errors import UserError
from draftcell.guess.guesses import Source, no_corpus
from draftcell.settings import CellSettings, ControlSettings

POLICIES: dict[str, type[Policy]] = {
    "flow": Flow,
    "cohorts": Cohorts,
    "fifo": Fifo,
    "tetris": Tetris,
    "lockstep": Lockstep,
    "loose": Loose,
    "naive": Naive,
    "verifier-only": VerifierOnly,
}


def make_controller(
    settings: ControlSettings, cell: CellSettings, cost: VerifierCost, tls: bool = False, corpus: Source = no_corpus
) -> Controller:
    if settings.policy not in POLICIES:
        raise UserError(f"policy: must be one of {', '.join(POLICIES)}")
    policy = POLICIES[settings.policy](settings, cell, cost)
    policy.reserves.size_for(tls)
    policy.guesses.corpus = corpus
    return policy
