"""The policies, by name."""

from draftcell.control.base import Controller
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.flow.policy import Flow
from draftcell.control.rivals.cohorts import Cohorts
from draftcell.control.rivals.fifo import Fifo, Tetris
from draftcell.control.rivals.rounds import Lockstep, Loose, Naive
from draftcell.guess.guesses import Source, no_corpus
from draftcell.settings import CellSettings, ControlSettings

POLICIES: dict[str, type[Controller]] = {
    "flow": Flow,
    "cohorts": Cohorts,
    "fifo": Fifo,
    "tetris": Tetris,
    "lockstep": Lockstep,
    "loose": Loose,
    "naive": Naive,
    "verifier-only": Controller,
}


def make_controller(
    settings: ControlSettings, cell: CellSettings, cost: VerifierCost, tls: bool = False, corpus: Source = no_corpus
) -> Controller:
    return POLICIES[settings.policy](settings, cell, cost, tls, corpus)
