import pytest

from .trails import shortest

CATCHES = {
    "no fence": 42,
    "a fence keeps its departure": 3503,
    "the asker sets no fence": 15925,
    "a vouch beats a report": 2170,
    "a refusal is not saved": 39225,
    "no recall": 53383,
    "no leap": 124445,
}


def test_no_history_of_three_cells_changes_a_reply():
    assert list(shortest([], range(40_000))) == []


@pytest.mark.parametrize("mutant", CATCHES)
def test_each_rule_is_needed(mutant):
    assert [promise for promise, *_ in shortest([mutant], [CATCHES[mutant]])] == ["changed"]
