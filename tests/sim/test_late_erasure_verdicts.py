"""Random late erasures catch a rule that takes a later reply, or that spares an earlier one."""

import pytest
from planted import planted

from draftcell.cell.erasures.spared import SparedSessions
from draftcell.lab.sim.chaos import run_seed
from draftcell.lab.sim.findings import Harm


@pytest.mark.parametrize(
    ("bug", "harm"),
    [
        ("a birth that a restart forgets", Harm.LOST),
        ("a birth from another user's quote", Harm.LOST),
        ("a birth by the server's date alone", Harm.ERASED),
    ],
)
def test_they_catch_a_planted_bug(bug, harm, monkeypatch):
    if harm == Harm.ERASED:  # the second look would mend it, and leave the judge nothing to catch
        monkeypatch.setattr(SparedSessions, "check", lambda self: None)
    with planted(bug):
        assert any(each.kind == harm for seed in range(100) for each in run_seed(seed, only="erasures").failures)
