import tomllib
from pathlib import Path

import pytest

from .judge import Judge
from .scripts import HOLES, script
from .search import MUTANTS, run, search, trace

CATCHES = tomllib.loads(Path(__file__).with_name("catches.toml").read_text())
UNCAUGHT = {"forgotten-wins", "mark-first", "no-new-line"}  # journal/model-of-saved-state.md says why


@pytest.mark.parametrize("first", range(0, 4000, 500))
def test_the_rules_keep_every_promise(first):
    found, seen = search((), range(first, first + 500))
    assert [trace((), seed, kind) for kind, seed in found] == []
    assert {"a converted reply was owed", "a line closed", "cleared by a vouch", "copies differed"} <= seen.keys()


@pytest.mark.parametrize("mutant", sorted(set(MUTANTS) - UNCAUGHT - {"wait-untold"}))  # see the last test
def test_each_rule_is_needed(mutant):
    catch = CATCHES[mutant]
    assert catch["breaks"] in run([mutant], catch["setup"], script(catch["steps"])).found
    assert not run([], catch["setup"], script(catch["steps"])).found


@pytest.mark.parametrize("dates", ["right", "one in 2099"])
@pytest.mark.parametrize("hole", HOLES)
def test_known_holes_are_closed(hole, dates):
    assert not run([], (4, False, dates, 1), script(HOLES[hole] + "; calm")).found


def test_a_rider_who_turns_back_keeps_her_reply_although_her_cell_has_forgotten_where_it_went(monkeypatch):
    release = Judge.release
    monkeypatch.setattr(Judge, "release", lambda judge, why, test: "moved to" in why or release(judge, why, test))
    turns_back = "move 1; ask 1 1 31 4; token 1 0 31 False False; move 1; ask 1 0 31 31 True; recover 1 0 3; move 1"
    steps = script(f"{turns_back}; old_disks 29 0; recover 1 2 1; calm 2; calm")
    assert not run([], (4, True, "right", 0), steps).found
    assert "denied" in run(["wait-untold"], (4, True, "right", 0), steps).found


def test_a_converted_reply_has_its_whole_retention_after_the_old_releases_recoveries():
    assert not search((), [8906])[0]
