import tomllib
from pathlib import Path

import pytest

from .scripts import HOLES, script
from .search import MUTANTS, run, search, trace

CATCHES = tomllib.loads(Path(__file__).with_name("catches.toml").read_text())
UNCAUGHT = {"forgotten-wins", "mark-first", "no-new-line"}  # journal/model-of-saved-state.md says why


@pytest.mark.parametrize("first", range(0, 4000, 500))
def test_the_rules_keep_every_promise(first):
    found, seen = search((), range(first, first + 500))
    assert [trace((), seed, kind) for kind, seed in found] == []
    assert {"a converted reply was owed", "a line closed", "cleared by a vouch", "copies differed"} <= seen.keys()


@pytest.mark.parametrize("mutant", sorted(set(MUTANTS) - UNCAUGHT))
def test_each_rule_is_needed(mutant):
    catch = CATCHES[mutant]
    assert catch["breaks"] in run([mutant], catch["setup"], script(catch["steps"])).found
    assert not run([], catch["setup"], script(catch["steps"])).found


@pytest.mark.parametrize("dates", ["right", "one in 2099"])
@pytest.mark.parametrize("hole", HOLES)
def test_known_holes_are_closed(hole, dates):
    assert not run([], (4, False, dates, 1), script(HOLES[hole] + "; calm")).found
