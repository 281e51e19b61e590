"""An edit is refused if it would leave a cell no verifier of its model, at once or after the restarts."""

import pytest
from msgspec.structs import replace

from draftcell.admin.groups import needed
from draftcell.editions.coverage import uncovered
from draftcell.editions.edition import Edition, FleetFile
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.server import own_file
from draftcell.settings import (
    CellSettings,
    Fleet,
    ModelSettings,
    OwnVerifier,
    PilotSettings,
    ServerSettings,
    save_fleet,
)

NAMES = [f"s{number}" for number in range(12)]


def line(verifiers, pilot=None, lend=True):
    """Twelve servers, of which the first two are homes. The last three are no candidates of theirs."""
    servers = tuple(
        ServerSettings(name=name, host=name, verifier=OwnVerifier(absent=name not in verifiers.split()))
        for name in NAMES
    )
    cells = tuple(CellSettings(id=number, home=NAMES[number]) for number in range(2))
    if pilot is not None:
        pilot = PilotSettings(stations=("s0",), servers=tuple(pilot.split()), model=ModelSettings(seed=2))
    return Fleet(servers=servers, cells=cells, pilot=pilot, lend=lend)


@pytest.mark.parametrize(
    ("old", "new", "objection"),
    [
        (line("s10 s11"), line("s10 s11", lend=False), "without lending, cells 0, 1 would have no verifier"),
        (line("s8 s11"), line("s8 s11", lend=False), "without lending, cell 0 would have no verifier"),
        (line("s2 s11"), line("s2 s11", lend=False), None),
        (line("s10 s11", lend=False), line("s9 s10 s11", lend=False), None),  # it is no worse
        (line("s2 s3"), line("s2 s3", pilot=""), "it takes every verifier of cell 1"),
        (line("s2 s3 s4"), line("s2 s3 s4", pilot=""), None),
        (line("s2 s10 s11"), line("s2 s10 s11", pilot="s10 s11", lend=False), "cell 0 could use none of its servers"),
        (line("s10 s11"), line("s2 s3"), "cells 0, 1 would have no verifier that is running now"),
        (line("s10 s11"), line("s2 s11"), None),
        (line("s10 s11"), line("s2 s3 s10 s11", lend=False), "would have no verifier that is running now"),
        (line("s2 s3"), line("s2 s3 s4 s5", pilot="s2 s3"), "cell 1 would have no verifier that is running now"),
        (line("s2 s3"), line("s2 s3 s4 s5", pilot="s4 s5"), None),
        (None, line("s10 s11", lend=False), "would have no verifier"),
    ],
)
def test_objections(old, new, objection):
    found = list(uncovered(old, new, old.verifiers() if old else ()))
    assert len(found) == bool(objection)
    assert all(objection in each for each in found)


def test_with_no_verifier_running_they_may_all_be_replaced():
    assert not list(uncovered(line("s10 s11"), line("s2 s3"), running=()))


def test_a_server_that_runs_on_its_own_file_refuses_such_an_edit_too(tmp_path):
    save_fleet(path := tmp_path / "fleet.toml", line("s10 s11"))
    before = Edition(FleetFile(path).shared)
    save_fleet(path, line("s10 s11", lend=False))
    with pytest.raises(UserError, match="would have no verifier"):
        own_file.for_reload(FleetFile(path), before)


def test_the_last_running_verifier_restarts_only_after_one_that_gains_its_own():
    fleet, up = line("s2 s11"), {name: ServerStatus(name, 1, False, "", []) for name in NAMES}
    up["s11"] = replace(up["s11"], engine="hash")
    up["s2"] = replace(up["s2"], outdated=True)
    assert list(needed(fleet, up)) == ["s11"]
    up["s2"] = replace(up["s2"], outdated=False, engine="hash")
    assert not needed(fleet, up)
